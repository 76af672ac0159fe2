"""What a lab is to look like: how many workers, which of them are slow, and the links between their sites."""

from dataclasses import dataclass

SITES = 3
SLOW_DOWN = 5


@dataclass(frozen=True)
class Link:
    """One direction between two sites. The defaults are Riverbend's; the queue holds one round trip."""

    delay_ms: float = 40
    mbit: float = 200
    queue_ms: float = 80
    loss: float = 0


@dataclass(frozen=True)
class Fleet:
    workers: int = 24
    link: Link | None = Link()
    """None joins the sites as fast as the machines within one."""
    slow_quarter: bool = True

    @staticmethod
    def riverbend(workers=24, mbit=200):
        return Fleet(workers, Link(mbit=mbit))

    @staticmethod
    def ideal(workers=24):
        return Fleet(workers, link=None, slow_quarter=False)

    def site_of(self, worker):
        return worker * SITES // self.workers

    def is_slow(self, worker):
        return self.slow_quarter and worker % 8 in (2, 5)
