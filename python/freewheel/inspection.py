"""What kind of matrix this is, how it would be solved, and what is guaranteed."""

from dataclasses import dataclass, field
from typing import Any, Self

from . import command
from .files import Matrix, Values, temporary_files


@dataclass(frozen=True)
class Finding:
    guaranteed: bool
    """It holds in float64, down to the rounding of the residual."""
    in_exact_arithmetic: bool
    """If this is all, float64 falls short when the system is nearly singular, which only a solve can show."""
    reason: str

    def __bool__(self) -> bool:
        return self.guaranteed


@dataclass(frozen=True)
class Inspection:
    """Sums are compared to within rounding, so this is advice. Only a certificate is a proof."""

    unknowns: int
    nonzeros: int
    symmetric: bool
    negative_diagonals: int
    like_signed_couplings: int
    """Entries off the diagonal that have its sign. An M-matrix has none."""
    loose_parts: int
    """Connected parts that are tied to no boundary, each of which makes the matrix singular."""
    first_loose_row: int | None
    methods: list[str]
    """A job starts with the first, and steps down if need be."""
    convergence: Finding
    error_bound: Finding
    json: dict[str, Any] = field(repr=False, compare=False)
    """Every field of the API's answer, such as the dominance of the `rows` and `columns`."""

    @classmethod
    def from_json(cls, json: dict[str, Any]) -> Self:
        findings = {name: Finding(**json[name]) for name in ("convergence", "error_bound")}
        known: dict[str, Any] = json | findings | {"json": json}
        return cls(**{name: known[name] for name in cls.__dataclass_fields__})


def inspect(A: Matrix, b: Values | None = None, *, blocks: int | None = None) -> Inspection:
    """Looks over a system, given as to `solve`, on this machine. A plain matrix needs no `b`."""
    with temporary_files() as files:
        source, form = files.problem(A)
        answer = command.run("inspect", source, rhs=files.vector("b", b), blocks=blocks, **form)
    return Inspection.from_json(answer)
