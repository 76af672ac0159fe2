"""A progress bar for terminals and notebooks, which counts the digits that a residual has lost."""

import math
import sys
import warnings
from collections.abc import Callable
from typing import Any, Self

from .records import UNENDED

with warnings.catch_warnings():
    # In a notebook without widgets it falls back on text, which needs no apology.
    warnings.simplefilter("ignore")
    from tqdm.auto import tqdm


class Descent:
    """The way from a relative residual of 1 down to a tolerance. `shown=None` shows it where someone is looking."""

    def __init__(self, shown: bool | None, tolerance: float = 1e-8) -> None:
        self.shown = _someone_is_looking() if shown is None else shown
        self._tolerance, self._said = tolerance, ""
        look = "{desc:36} {bar} {percentage:3.0f}%  {elapsed}"
        self._bar = tqdm(desc="setting up", total=1.0, bar_format=look, leave=False, disable=not self.shown)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error: object, *_: object) -> None:
        # A notebook keeps an unfinished bar, in red.
        if error is None:
            self._bar.n = 1.0
        self._bar.close()

    def show(self, text: str, residual: float) -> None:
        digits = math.log(max(residual, 1e-300)) / math.log(min(max(self._tolerance, 1e-300), 0.5))
        self._bar.n = min(digits, 1.0) if digits > 0 else 0.0
        self._bar.set_description_str(f"{text} {residual:.1e} → {self._tolerance:.0e}")

    def hear(self, news: dict[str, Any]) -> None:
        """Takes a line of the command's output. As there, `≈` marks an estimate from live values."""
        if (estimate := news.get("estimate", {}).get("estimated_relative_residual")) is not None:
            self.show("solving ≈", estimate)
        if "state" not in news:
            return
        self._tolerance = news["target_relative_residual"]
        if (residual := news.get("relative_residual")) is not None:
            self.show(f"{news['state']}, snapshot", residual)
        # Also where no bar is shown: a job that is paused, or is waiting for a machine, must say what to do.
        if news["state"] in UNENDED and news["message"] not in (None, self._said):
            self._said = news["message"]
            tqdm.write(f"job {news['id']} is {news['state']}: {self._said}", file=sys.stderr)


class Count:
    """How many of a series are done."""

    def __init__(self, shown: bool | None, what: str, total: int | None) -> None:
        shown = _someone_is_looking() if shown is None else shown
        self._bar = tqdm(desc=what, total=total, leave=False, disable=not shown)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._bar.close()

    def collector(self, lines: list[Any]) -> Callable[[Any], None]:
        """Takes each line of the command's output, and counts it."""

        def collect(line: Any) -> None:
            lines.append(line)
            self._bar.update()

        return collect


def _someone_is_looking() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
