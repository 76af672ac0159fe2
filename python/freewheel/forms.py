"""Problems that are not written `A x = b`. Each can be given wherever `A` can."""

import os
from dataclasses import dataclass
from typing import Any

from numpy.typing import ArrayLike


@dataclass(frozen=True, eq=False)
class FixedPoint:
    """`x = M x + c`, where `c` is given as `b`. The certificate is of `(I − M) x = c`.

    result = freewheel.solve(freewheel.FixedPoint(M), c)
    """

    M: Any
    """A square SciPy matrix, or the path of one. Its diagonal may be zero, but not 1."""


@dataclass(frozen=True, eq=False)
class PageRank:
    """`x = damping · P x + b`, where `P` shares each page's score among its links, and `b` is 1 unless it is given.

    Divided by its sum, `x` is PageRank for a surfer who jumps by the weights `b`, also from pages with no links.

        x = freewheel.solve(freewheel.PageRank(links)).x
        ranks = x / x.sum()
    """

    links: ArrayLike | os.PathLike[str]
    """Pairs (from, to) of pages that count from 0; or the path of a list of them, or a name like `"web:pages=1000"`."""
    damping: float = 0.85
    heading: bool | None = None
    """Whether a text file begins with a heading. It must be given if the first line is `0 1` or `1 0`."""
