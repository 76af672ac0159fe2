"""Scenarios and time steps, given as small edits to one model. Each is warm-started and has its own certificate.

    well = {"row": 40, "column": 7, "layer": 3, "add": -500}
    outcomes = freewheel.series.scenarios("basin:side=200", {"new well": [well], "dry": [{"layer": 0, "add": -0.2}]})

docs/series.md describes the edits, and docs/ensembles.md the changes to a layered model and what can be observed.
"""

import contextlib
import json
import os
import shutil
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypedDict, Unpack

import numpy as np

from . import command
from .cluster import Cluster
from .errors import BadInput, Error, Unavailable
from .files import Matrix, Values, temporary_files
from .options import JobOptions, job_flags
from .progress import Count
from .records import Capacity, Certificate, Change, Edit, Job, Model, Shortfall, Vector, Zone

if TYPE_CHECKING:
    import xarray


@dataclass(frozen=True, eq=False)
class Outcome:
    """A certified scenario or step."""

    certificate: Certificate
    job: Job
    observed: Vector
    """The values of each of `observe`, one after another. An inactive cell is NaN."""
    x: Vector | None
    """The whole result, if it was fetched."""
    shortfall: Shortfall
    """The wells that got less than they asked for."""


class Conductivity(Zone, total=False):
    factor: float
    field: str
    """The path of a Zarr store whose variable `multiplier` has a further factor for each cell."""


class Member(TypedDict, total=False):
    """How one member of a batch differs from the model as it was stored."""

    edits: Sequence[Edit]
    changes: Sequence[Change]
    conductivity: Sequence[Conductivity]
    night: int
    stresses: str


class Borehole(TypedDict, total=False):
    """The head at `x` and `y`: in a `layer` as the model numbers it, or in a screen between two elevations."""

    x: float
    y: float
    layer: float
    screen_top: float
    screen_bottom: float
    name: str


class Table(TypedDict):
    """The head at each of the model's own observations."""

    table: Literal["observations"]


class Flow(Zone, total=False):
    """The net inflow by a line of the budget, such as `"rivers"`: in all, in a box, or in each `zone` of `zones`."""

    flow: str
    system: str | int
    zones: str | os.PathLike[str]
    zone: int | tuple[int, int]


Observation = Zone | Borehole | Table | Flow


class Options(JobOptions, total=False):
    b: Values
    """As for `freewheel.solve`, if the model is not a stored one."""
    cluster: Cluster
    """Where the model is stored. Without one, everything is done on this machine."""
    start: Job | int | Literal["last"]
    """A job on that cluster to start from. The default is first to solve the model as it is."""
    observe: Sequence[Observation]
    fetch: bool
    """Whether to bring each whole result back. The default is to, unless there is a `cluster` or `observe`."""
    # Off by default: see `Keeping::discard` in crates/cli/src/commands/options/keeping.rs.
    discard: bool
    """Whether the cluster deletes each job once it has been read. An error then names a folder with those so far."""
    table: str | os.PathLike[str]
    """A CSV file that gets a row for each member."""
    progress: bool


def scenarios(
    model: Model | Matrix, edits: Mapping[str, Sequence[Edit] | Member], **options: Unpack[Options]
) -> dict[str, Outcome]:
    """Solves the model under each list of edits or `Member`. Raises `NotCertified` unless all are certified.

    A member that fails or is lost hides no other: the error has the rest as its `outcomes`.
    """
    members = [{"name": name, **(it if isinstance(it, Mapping) else {"edits": list(it)})} for name, it in edits.items()]
    return _outcomes(_run(model, {"scenarios": members}, options))


# `observe` keeps only those zones: see `BatchPlan::keep_only` in crates/wire/src/json/batch.rs.
def batch(model: Model | Matrix, members: Mapping[str, Member], **options: Unpack[Options]) -> "xarray.Dataset":
    """Solves an ensemble, and keeps of each member only its certificate and the values of `observe`,
    which must be given.

    A cluster sees it to its end even if this process dies, and the same call then collects the answers. A member that
    fails does not raise. It has `certified` false, a `message` that says why, and values of NaN.

    Returns:
        `observed` by `member` and `point`, and by `member` also `certified`, `relative_residual`, `job` and `message`.
        `shortfall` is how much less its wells got than they asked for, and `short_wells` lists them, as JSON.
        `to_dataframe()` makes one table of it. If the model has times, each is by `step` too.
    """
    return _dataset(_run(model, _ensemble(members), options))


def start_batch(model: Model | str, members: Mapping[str, Member], **options: Unpack[Options]) -> int:
    """Leaves the same to a `cluster`, and returns the batch's number as soon as that has undertaken it."""
    return int(_run(model, _ensemble(members), options, detach=True)[0]["id"])


def collect(
    batch: int, cluster: Cluster, *, table: str | os.PathLike[str] | None = None, progress: bool | None = None
) -> "xarray.Dataset":
    """Waits for the batch with this number, and returns what `batch` does."""
    lines: list[Any] = []
    with Count(progress, "scenarios", None) as count:
        cluster._run("batches", batch, table=table, hear=count.collector(lines))
    return _dataset(lines)


def _ensemble(members: Mapping[str, Member]) -> dict[str, Any]:
    return {"scenarios": [{"name": name, **member} for name, member in members.items()], "keep_only_observed": True}


def _dataset(lines: list[Any]) -> "xarray.Dataset":
    import xarray

    values = np.full((len(lines), max(len(line["observed"]) for line in lines)), np.nan)
    for row, line in zip(values, lines, strict=True):
        row[: len(line["observed"])] = line["observed"]
    facts: dict[str, Any] = {
        "certified": [line.get("certified", False) for line in lines],
        "relative_residual": [line.get("relative_residual", np.nan) for line in lines],
        "job": [line.get("id", -1) for line in lines],
        "message": [line.get("refusal", line).get("message") or "" for line in lines],
        "shortfall": [
            line.get("shortfall", {}).get("total", 0.0) if line.get("certified") else np.nan for line in lines
        ],
        "short_wells": np.array([json.dumps(line.get("shortfall", {}).get("wells", [])) for line in lines], object),
    }
    names = list(dict.fromkeys(line.get("scenario", line["name"]) for line in lines))
    sizes = {"member": len(names)} | ({"step": len(lines) // len(names)} if "step" in lines[0] else {})
    found = {name: (tuple(sizes), np.reshape(fact, tuple(sizes.values()))) for name, fact in facts.items()}
    observed = (*sizes, "point"), values.reshape(*sizes.values(), values.shape[1])
    return xarray.Dataset({"observed": observed, **found}, {"member": names})


def steps(
    model: Model | Matrix,
    storage: float | Sequence[Capacity],
    durations: Sequence[float],
    edits: Sequence[Sequence[Edit]] | None = None,
    **options: Unpack[Options],
) -> list[Outcome]:
    """Steps `S dx/dt = b − A x` by the backward Euler method, from the steady state or from `start`.

    Args:
        storage: The diagonal of `S`: one number, or zones with a `capacity`, of which the last counts.
        edits: For each step, its edits to the model as it was given.
    """
    if edits is not None and len(edits) != len(durations):
        raise BadInput(f"there are {len(durations)} durations, but edits for {len(edits)} steps")
    members = [{"duration": span, "edits": list(edits[at]) if edits else []} for at, span in enumerate(durations)]
    zones: Sequence[Capacity] = storage if isinstance(storage, Sequence) else [{"capacity": storage}]
    return list(_outcomes(_run(model, {"steps": members, "storage": list(zones)}, options)).values())


def _run(model: Model | Matrix, series: dict[str, Any], options: Options, detach: bool = False) -> list[Any]:
    """A line of JSON for each member, with its result as `x` if that was fetched."""
    kind = "steps" if "steps" in series else "scenarios"
    flags = job_flags(options, Options.__optional_keys__)
    cluster, observe, start = options.get("cluster"), list(options.get("observe", ())), options.get("start")
    if not (isinstance(model, Model | str) if cluster else not isinstance(model, Model)):
        raise BadInput("give either a stored model and its `cluster`, or a matrix and no cluster")
    if isinstance(start, Job):
        start = cluster._number(start) if cluster else start.id
    lines: list[Any] = []
    results = _folder_for_results(lines, bool(cluster and options.get("discard")))
    with results as out, temporary_files() as files, Count(options.get("progress"), kind, len(series[kind])) as count:
        source, form = (cluster._name(model), {}) if cluster else files.problem(model)
        (cluster._run if cluster else command.run)(
            "series",
            source,
            files.json("series", series | {"observe": observe}),
            here=not cluster,
            rhs=files.vector("b", options.get("b")),
            from_job=start,
            out=out if options.get("fetch", not (cluster or observe)) else None,
            discard=options.get("discard"),
            table=options.get("table"),
            detach=detach,
            hear=count.collector(lines),
            **flags,
            **form,
        )
        return [line | {"x": np.load(line["out"]) if line.get("out") else None} for line in lines]


@contextlib.contextmanager
def _folder_for_results(lines: list[Any], are_discarded: bool) -> Iterator[Path]:
    """If the call fails, it has the only copy of what the cluster has discarded, and so it stays."""
    folder, stays = Path(tempfile.mkdtemp(prefix="freewheel-results-")), False
    try:
        yield folder
    except BaseException as error:
        if stays := are_discarded and (bool(lines) or any(folder.iterdir())):
            error.add_note(f"The results so far, which the cluster may have discarded, are in {folder}")
            with contextlib.suppress(OSError):
                (folder / "members.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        raise
    finally:
        if not stays:
            shutil.rmtree(folder)


def _outcomes(lines: list[Any]) -> dict[str, Outcome]:
    outcomes, errors = {}, {}
    for line in lines:
        try:
            outcomes[line["name"]] = _outcome(line)
        except Error as error:
            errors[line["name"]] = error
    if first := next(iter(errors.values()), None):
        first.outcomes = outcomes
        first.add_note(f"No answer for: {', '.join(map(repr, errors))}. This error's `outcomes` has any others.")
        raise first
    return outcomes


def _outcome(line: dict[str, Any]) -> Outcome:
    if "refusal" in line:
        kind = Unavailable if line["refusal"]["kind"] in ("storage", "unavailable") else BadInput
        raise kind(f"member {line['name']!r}: {line['refusal']['message']}")
    job = Job.from_json(line)
    return Outcome(
        job.certified(), job, np.array(line["observed"], float), line["x"], Shortfall.from_json(line.get("shortfall"))
    )
