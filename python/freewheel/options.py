"""The options that every job takes, as the command does."""

from collections.abc import Mapping
from typing import Any, Literal, TypedDict

from .records import Norm


# For those that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
class JobOptions(TypedDict, total=False):
    """The tolerances, the time limit and the method are those of `freewheel.solve`."""

    rtol: float | None
    atol: float
    reduction: float | None
    norm: Norm
    max_error: float | None
    time_limit_s: float | None
    method: str | None
    status_share: float | None
    """The share of compute for reports, checkpoints and supervision."""
    priority: Literal["low", "normal", "high"] | None
    """Who starts first, and gets most of the processors. See docs/sharing.md."""


def job_flags(options: Mapping[str, object], known: frozenset[str] = JobOptions.__optional_keys__) -> dict[str, Any]:
    """Those of these options that are a job's, by the names of the command's flags. Any that is not `known` raises."""
    if unknown := set(options) - known:
        raise TypeError(f"there is no option {unknown.pop()!r}")
    return {name.removesuffix("_s"): options.get(name) for name in JobOptions.__annotations__}
