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
    threads: int = 1
    """Of each worker, which gets as many cores."""

    @staticmethod
    def riverbend(workers=24, mbit=200, threads=1):
        return Fleet(workers, Link(mbit=mbit), threads=threads)

    @staticmethod
    def ideal(workers=24, threads=1):
        return Fleet(workers, link=None, slow_quarter=False, threads=threads)

    def site_of(self, worker):
        return worker * SITES // self.workers

    def is_slow(self, worker):
        return self.slow_down(worker) > 1

    def slow_down(self, worker: int) -> float:
        """A quarter of the cores are slow. Where a site has too few machines for a quarter of those, one is partly slow."""
        if not self.slow_quarter:
            return 1
        mates = [other for other in range(self.workers) if self.site_of(other) == self.site_of(worker)]
        if self.threads == 1 or len(mates) >= 4:
            return SLOW_DOWN if worker % 8 in (2, 5) else 1
        slow_part = len(mates) / 4 if worker == mates[-1] else 0
        return 1 / (1 - slow_part + slow_part / SLOW_DOWN)
