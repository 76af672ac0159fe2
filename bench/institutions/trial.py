"""One playing of one chapter: its dice, and what it has found."""

import random
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from lab import SITES, Fleet, Lab
from lab.firewalls import WalledSites
from lab.network import Sites, Unavailable, why_no_namespaces

from .consortium import Consortium


class Trial:
    def __init__(self, chapter: str, seed: int, is_slice: bool, keep: Path | None) -> None:
        self.dice = random.Random(f"{chapter} {seed}")
        self.is_slice = is_slice
        """Whether to do only what fits in CI, where times are not judged."""
        self.breaches: list[str] = []
        self._chapter, self._keep, self._began, self._labs = chapter, keep, time.monotonic(), 0

    @contextmanager
    def consortium(self, machines: int = 3, gateways: int = 1, start: bool = True) -> Iterator[Consortium]:
        """With so many of each at each site. With no gateways there are no firewalls either."""
        if reason := why_no_namespaces():
            raise Unavailable(reason)
        self._labs += 1
        keep = self._keep and self._keep / f"{self._chapter}-{self._labs}"
        with Lab(Fleet(SITES * machines, slow_quarter=False), keep, WalledSites if gateways else Sites) as lab:
            consortium = Consortium(lab, gateways)
            if start:
                consortium.start()
            yield consortium

    def check(self, holds: object, claim: str) -> None:
        self.note(f"{'ok' if holds else 'BREACH'}: {claim}")
        self.breaches += [] if holds else [claim]

    def within(self, figure: float, limit: float, what: str) -> None:
        """For a time, or a ratio of times."""
        claim = f"{what}: {figure:.2f}, where the limit is {limit:g}"
        if self.is_slice:
            self.note(f"not judged: {claim}")
        else:
            self.check(figure <= limit, claim)

    def note(self, news: str) -> None:
        print(f"[{self._chapter} {time.monotonic() - self._began:5.1f}] {news}", flush=True)
