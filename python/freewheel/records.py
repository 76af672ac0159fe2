"""Models, jobs and certificates, with the names that they have in the HTTP API."""

import os
from dataclasses import dataclass, field, fields
from typing import TYPE_CHECKING, Any, Literal, Required, Self, TypedDict, TypeVar

import numpy as np
from numpy.typing import NDArray

from .errors import NotCertified

if TYPE_CHECKING:
    from _typeshed import DataclassInstance

Vector = NDArray[np.float64]
Norm = Literal["two", "max"]
Record = TypeVar("Record", bound="DataclassInstance")
UNENDED = ("queued", "running", "paused")
Span = int | tuple[int, int]
"""One index, or all from the first up to but not including the second. They count from 0."""


class Zone(TypedDict, total=False):
    """The unknowns that meet every limit that is given. Only a grid has rows, columns and layers."""

    row: Span
    column: Span
    layer: Span
    unknown: Span


class Edit(Zone, total=False):
    """One change within a zone: to `b` by `add`, `scale` or `set`, or else to `A`."""

    add: float
    scale: float
    set: float
    add_diagonal: float
    scale_couplings: float
    """Multiplies the entries that couple two unknowns of the zone, and keeps each row's sum."""


class Change(Zone, total=False):
    """One of `set`, `scale` and `add` to a variable of a layered model: a number, or the path of a Zarr store."""

    variable: str
    step: int | tuple[int, int]
    period: str | int
    system: str | int
    well: str | int
    set: float | str | os.PathLike[str]
    scale: float | str | os.PathLike[str]
    add: float | str | os.PathLike[str]


class Capacity(Zone, total=False):
    capacity: Required[float]
    """The volume that each cell takes up when its head rises by one unit."""


def read(kind: type[Record], json: dict[str, Any]) -> Record:
    return kind(**{field.name: json[field.name] for field in fields(kind)})


@dataclass(frozen=True)
class Certificate:
    """Says that `x` meets its tolerance, rounding included, for the data with these hashes."""

    relative_residual: float
    """`‖b − A x‖₂` over `‖b‖₂`, or over `outer_flows` if there are any. The absolute residual if that is 0."""
    absolute_residual: float
    rounding_bound: float
    """How far the exact absolute residual, or one computed in float64 in any order, can be from ours."""
    error_bound: float | None
    """No unknown is further than this from the exact solution. Ask for it with `max_error`."""
    rtol: float
    atol: float
    reduction: float = field(repr=False)
    norm: Norm = field(repr=False)
    max_error: float | None = field(repr=False)
    starting_residual: float | None = field(repr=False)
    """With a `reduction`: the least that `‖b − A x0‖` can be."""
    unknowns: int
    rhs_norm: float = field(repr=False)
    outer_flows: float | None = field(repr=False)
    """In a groundwater model, the 2-norm of the cells' net gains from wells, recharge, boundaries and storage."""
    worst_row: int = field(repr=False)
    worst_residual: float = field(repr=False)
    budget_error: float = field(repr=False)
    """The sum of the rows' residuals: in a groundwater model, the error of the water budget."""
    snapshot: int = field(repr=False)
    matrix_hash: str = field(repr=False)
    rhs_hash: str = field(repr=False)
    vector_hash: str = field(repr=False)


@dataclass(frozen=True)
class ShortWell:
    """A well that got less than it asked for. Its cell's place counts from 0, as in a `Zone`."""

    unknown: int
    row: int | None
    column: int | None
    layer: int | None
    boundary: Literal["wells", "edits"]
    asked: float
    got: float
    well: int | None = None
    """Its place along a layered model's dimension `well`."""
    name: str | None = None
    place: str | None = None
    """Its layer, y and x."""


@dataclass(frozen=True)
class Shortfall:
    """The wells whose cells ran dry. `pandas.DataFrame(shortfall.wells)` makes a table of them."""

    count: int = 0
    total: float = 0.0
    """How much less they got than they asked for, as a volume for each unit of time."""
    wells: tuple[ShortWell, ...] = field(default=(), repr=False)
    """The one that lacks most comes first."""

    @classmethod
    def of_cells(cls, wells: list[tuple[int, float, float]]) -> Self:
        """From each well's cell, what it asked for and what it got."""
        listed = [ShortWell(cell, None, None, None, "wells", asked, got) for cell, asked, got in wells]
        listed.sort(key=lambda it: (it.got - it.asked, it.unknown))
        return cls(len(listed), sum((it.asked - it.got for it in listed), 0.0), tuple(listed))

    @classmethod
    def from_json(cls, json: dict[str, Any] | None) -> Self:
        return cls(json["count"], json["total"], tuple(read(ShortWell, it) for it in json["wells"])) if json else cls()


@dataclass(frozen=True)
class Model:
    """A matrix and a right-hand side that a cluster stores."""

    id: int
    name: str
    unknowns: int
    """The length of a vector. On a grid it counts the inactive cells too."""
    active: int
    nonzeros: int
    blocks: int
    matrix_hash: str = field(repr=False)
    rhs_hash: str = field(repr=False)


@dataclass(frozen=True)
class Survival:
    """The losses after which a certified result could still be read, by the copies that it has now."""

    counted: bool
    """False while its copies are being counted, as after the loss of a machine. The rest is then false or 0."""
    readable: bool
    machines: int
    """Any so many at once."""
    rack: bool
    site: bool
    site_with_equations: bool
    """After the loss of any site it could also be verified, and give its budget."""


@dataclass(frozen=True)
class Job:
    """A job as it was committed at one moment. It does not change: ask again for news."""

    id: int
    """0 for a solve by a `Solver`, which no cluster has recorded."""
    state: Literal["queued", "running", "paused", "converged", "not-certified", "cancelled"]
    message: str | None
    """Whom the job is waiting for, why it is paused and what to do, or why it was not certified."""
    method: str
    elapsed_s: float
    relative_residual: float | None
    """That of the latest snapshot, if there has been one."""
    certificate: Certificate | None = field(repr=False)
    loss: str | None
    """From `Cluster.status` with `live`, if some block of a certified result has no copy: which, and what to do."""
    survives: Survival | None
    """From `Cluster.status` with `live`, if it is certified."""
    json: dict[str, Any] = field(repr=False, compare=False)
    """Every field of the API's answer, such as `history` and `events`."""

    @classmethod
    def from_json(cls, json: dict[str, Any]) -> Self:
        return cls(
            **{name: json[name] for name in ("id", "state", "message", "method", "elapsed_s")},
            relative_residual=json.get("relative_residual"),
            certificate=read(Certificate, json) if json["certified"] else None,
            loss=json.get("loss", {}).get("message"),
            survives=read(Survival, json["survives"]) if "survives" in json else None,
            json=json,
        )

    def certified(self) -> Certificate:
        """The certificate, or else `NotCertified` with the reason."""
        if self.certificate is None:
            reason = f": {self.message}" if self.message else ""
            raise NotCertified(f"the job is {self.state.replace('-', ' ')}{reason}", self)
        return self.certificate


@dataclass(frozen=True, eq=False)
class Result:
    """A certified solution. There is no other kind."""

    x: Vector
    certificate: Certificate
    job: Job
