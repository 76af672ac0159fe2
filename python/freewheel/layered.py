"""Solves a layered groundwater model that is an xarray dataset. Install with `pip install '.[xarray]'`.

docs/models.md lists the variables. The equations are made by the solver's workers, from Zarr. `solve` brings back every
head, and `simulate` leaves them on a cluster, for a model that is too large for one machine.
"""

import functools
import os
import tempfile
import uuid
import warnings
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from types import EllipsisType
from typing import Any, Literal, Unpack

import numpy as np
from numpy.typing import ArrayLike

from . import arrays, command, datasets
from .cluster import Cluster
from .errors import BadInput
from .extras import needing
from .files import temporary_files
from .flows import Paths, Zones, budget, budgets, chosen, paths, zone_budget, zone_budgets, zones_file
from .options import JobOptions, job_flags
from .progress import Count
from .records import Certificate, Change, Edit, Job, Model, Shortfall

with needing("xarray"):
    import xarray as xr

AXES = ("y", "x", "layer")
"""In the order in which cells are numbered."""
_STEP = "solved step"
"""The dimension of results until they have their times, since a steady model may have a single `time` of its own."""
Interval = Literal["month", "year", "all"]
Ends = float | tuple[float, float] | EllipsisType


# For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
# `flows` is off by default: see `Outputs::flows` in crates/cli/src/commands/options/outputs.rs.
# With a `cluster` the model is sent from here: see `Simulate::send` in crates/cli/src/commands/simulate.rs.
def solve(
    model: xr.Dataset | str | os.PathLike[str],
    *,
    flows: bool = False,
    variables: Sequence[str] | None = None,
    statistics: Interval | None = None,
    zones: Zones | None = None,
    files: Paths | None = None,
    x: Ends = ...,
    y: Ends = ...,
    rtol: float | None = None,
    atol: float = 0.0,
    max_error: float | None = None,
    time_limit_s: float | None = None,
    method: str | None = None,
    cluster: Cluster | None = None,
    progress: bool | None = None,
) -> xr.Dataset:
    """Finds the steady state or, if the model has a `time`, the state at each time. Raises unless each is certified.

    Args:
        model: A dataset, a Zarr folder or its zip file, or a NetCDF file. It is read on this machine.
        flows: Also return every flow, `water_table` and `dry`, which docs/flows.md lists.
        variables: Also return only these of them.
        statistics: Return only the steps that end such an interval, with the statistics of docs/transient.md.
        zones: Also return their budgets, as `State.zone_budget` does, with `zone_` before each inflow and outflow.
        files: Also write these, as `State.to_files` does.
        x, y: Return and write only the cells between these ends, as `State.window` does. Budgets are still of all.
        rtol, atol, max_error, time_limit_s, method: For each step, as for `freewheel.solve`.
        cluster: Solve there, and leave nothing behind.

    Returns:
        `head`, with the model's coordinates and NaN where a cell is inactive; `inflow` and `outflow` by kind of
        `boundary`; `well_shortfall`, which is how much less each `well` got than it asked for; `observation_head`;
        and the certified `residual` and `relative_residual`.
    """
    name = f"layered-{uuid.uuid4().hex[:12]}"
    with temporary_files() as scratch, datasets.opened(model, scratch.folder) as (dataset, store):
        maps = [str(scratch.folder / "flows.nc")] if flows or variables or statistics else []
        options = {"here": not cluster, "send": bool(cluster), "discard": True, "out": scratch.folder / "heads"}
        options |= {"also": paths(files) + maps, "zones": zones_file(zones, scratch.folder), **chosen(flows, variables)}
        options |= _spans(y=y, x=x) if options["also"] else {}
        try:
            run, steps = cluster._run if cluster else command.run, dataset.sizes.get("time", 1)
            lines = _simulate(
                run,
                store,
                steps,
                progress,
                name=name,
                rtol=rtol,
                atol=atol,
                max_error=max_error,
                time_limit=time_limit_s,
                method=method,
                statistics=statistics,
                **options,
            )
        finally:
            if cluster:
                cluster._discard(lambda stored: stored.name.startswith(name))
        command.run("floors", store, scratch.folder / "floors")
        floors = np.fromfile(scratch.folder / "floors").reshape([dataset.sizes[axis] for axis in AXES])
        result = _result(dataset, floors, lines)
        if zones is not None:
            each = zone_budgets([line["zones"] for line in lines])
            # A step with no drains has no lines for their systems.
            nothing = {name: xr.zeros_like(it) for step in each for name, it in step.items()}
            each = [step.assign({name: it for name, it in nothing.items() if name not in step}) for step in each]
            pair = result, xr.concat(each, _STEP, join="outer", fill_value=0.0)
            result = xr.merge(pair, compat="override", join="outer", fill_value=0.0)
        if "time" in dataset.dims:
            times = dataset["time"].variable[[line["step"] for line in lines]]
            result = result.rename({_STEP: "time"}).assign_coords(time=times)
        else:
            result = result.squeeze(_STEP)
        for axis, span in _spans(y=y, x=x).items():
            ends = list(map(float, span.split(":")))
            (cells,) = _cells(result, **{axis: {"ends": np.nan_to_num([min(ends), max(ends)])}})
            result = result.isel({axis: cells})
        for found in map(xr.load_dataset, maps):
            if "well_flow" in found and "well" not in found.dims:
                unknown = np.nan * found["well_flow"].sum(["layer", "y", "x"])
                found = found.assign(flow_by_well=unknown.expand_dims("well", axis=-1))
            if "well" in found.dims and found.sizes["well"] < dataset.sizes.get("well", 1):
                places = found["well_number"].values if "well_number" in found else range(found.sizes["well"])
                found = found.assign_coords(well=places).reindex(well=range(dataset.sizes["well"]))
            elif "well" in found.dims and "well" not in dataset.dims:
                found = found.squeeze("well")
            result = result.assign({name: _unlabelled(it, result) for name, it in found.items() if name != "head"})
        return result


def save(dataset: xr.Dataset, store: str | os.PathLike[str], **options: Any) -> None:
    """Writes a model, a night or a field as Zarr, and seals it. `options` are those of `Dataset.to_zarr`.

    With `append_dim`, `region` or a `mode` that keeps what is there, the store must match its seal before it is changed,
    since the new seal vouches for all of it. With `mode="w"`, the dataset may have been opened from the store that it replaces.
    """
    is_changed = options.get("append_dim") or options.get("region") or options.get("mode") in ("a", "a-", "r+")
    is_absent = "://" not in os.fspath(store) and not os.path.exists(store)
    if is_changed and not is_absent:
        seal(store, check=True)
    # xarray would empty the store first, and then read whatever it has not yet loaded from there as missing.
    if options.get("mode") == "w" and os.path.isdir(store) and not options.get("group"):
        place = Path(store).resolve()
        with tempfile.TemporaryDirectory(prefix=f".{place.name}.", dir=place.parent) as beside:
            save(dataset, new := Path(beside, "new"), **options)
            new.chmod(place.stat().st_mode)
            old = place.rename(Path(beside, "old"))
            try:
                new.rename(place)
            except BaseException:
                old.rename(place)
                raise
        return
    if options.get("mode") == "w" and not is_absent:
        dataset = dataset.compute()
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Consolidated metadata is currently not part")
        datasets.with_plain_periods(dataset).to_zarr(os.fspath(store), compute=True, **options)
    seal(store)


def seal(store: str | os.PathLike[str], *, check: bool = False, partial: bool = False) -> dict[str, float]:
    """Records the hash of every file of a Zarr store, so that a chunk that is later lost or changed is refused.

    Call it as soon as the store is written, and before it is copied. With `check`, raises `BadInput` unless every file
    is still as it was sealed. With `partial`, only declares that the chunks which this copy lacks are at other sites.

    Returns the variables that have no chunk at all, such as `convertible=False`, each with the value that it is taken for.
    """
    filled = command.run("seal", os.fspath(store), check=check, partial=partial).get("filled", [])
    return {it["variable"]: np.nan if it["value"] is None else it["value"] for it in filled if it["is_constant"]}


def at_wells(
    result: xr.Dataset, *, x: ArrayLike, y: ArrayLike, layer: ArrayLike, names: Sequence[str] | None = None
) -> xr.DataArray:
    """From the result of `solve`, the head in the cell that holds each well. For a window, use `result.head.sel`."""
    y, x, layer = np.broadcast_arrays(*map(np.atleast_1d, (y, x, layer)))
    indices = [*_cells(result, y={"places": y}, x={"places": x}), result.indexes["layer"].get_indexer(layer)]
    for well in np.flatnonzero(np.min(indices, axis=0) < 0):
        raise BadInput(f"the well at layer {layer[well]}, y {y[well]}, x {x[well]} is outside the grid")
    found = result["head"].isel({axis: xr.DataArray(at, dims="well") for axis, at in zip(AXES, indices, strict=True)})
    return found if names is None else found.assign_coords(well=list(names))


@dataclass(frozen=True, eq=False)
class State:
    """A certified steady state or time step, whose heads are on a cluster."""

    time: float | None
    certificate: Certificate
    job: Job = field(repr=False)
    cluster: Cluster = field(repr=False)
    date: str | None = None
    """Its `time` as ISO 8601 has it, if the model has dates."""

    @functools.cached_property
    def budget(self) -> xr.Dataset:
        """`inflow` and `outflow` by kind of `boundary`, and `river_inflow` and the like by system. No store is read."""
        return budget(self.cluster._run("budget", self.cluster._number(self.job)))

    def zone_budget(self, zones: Zones) -> xr.Dataset:
        """The same for each `zone`, and the `border_flow` that crosses from each `from_zone` to each `to_zone`."""
        with temporary_files() as files:
            job, path = self.cluster._number(self.job), zones_file(zones, files.folder)
            return zone_budget(self.cluster._run("budget", job, zones=path))

    @functools.cached_property
    def shortfall(self) -> Shortfall:
        """The wells that got less than they asked for."""
        return self.cluster.shortfall(self.job)

    # `by_site` is off by default: see `ZarrOutput::by_site` in crates/cli/src/commands/options/zarr_output.rs.
    # `flows` is off by default: see `Outputs::flows` in crates/cli/src/commands/options/outputs.rs.
    def to_zarr(
        self,
        store: str | os.PathLike[str],
        *,
        flows: bool = False,
        variables: Sequence[str] | None = None,
        chunk: int | None = None,
        by_site: bool = False,
    ) -> None:
        """Has the workers write `head` with its coordinates, to a new store that `xarray.open_zarr` reads.

        Args:
            store: A path or an `s3://` address, as the workers see it, which ends in `.zarr`.
            flows: Write every flow too, `water_table` and `dry`, which docs/flows.md lists.
            variables: Write only these.
            chunk: The rows and columns of each chunk. The default is 128.
            by_site: Whether the sites share no storage, so that each is to write its own chunks to its own.
        """
        job, wanted = self.cluster._number(self.job), chosen(flows, variables)
        self.cluster._run("fetch", job, out=_zarr_name(store), chunk=chunk, by_site=by_site, **wanted)

    # `flows` is off by default: see `Outputs::flows` in crates/cli/src/commands/options/outputs.rs.
    def to_files(
        self, files: Paths, *, flows: bool = False, variables: Sequence[str] | None = None, x: Ends = ..., y: Ends = ...
    ) -> None:
        """Writes one file or several on this machine, each in the format that its name ends in.

        Args:
            files: NetCDF (`.nc`), GeoTIFF (`.tif`), or MODFLOW's heads (`.hds`), budget (`.cbc`) or grid (`.grb`).
            flows, variables: What NetCDF and GeoTIFF get, as for `to_zarr`.
            x, y: The ends of a window, as for `window`.
        """
        if not (names := paths(files)):
            raise BadInput("no files were given")
        spans = _spans(y=y, x=x)
        self.cluster._run("fetch", self.cluster._number(self.job), also=names, **chosen(flows, variables) | spans)

    def window(self, *, x: Ends = ..., y: Ends = ..., layer: Ends = ...) -> xr.DataArray:
        """The heads of the cells whose centres lie between these ends, which are included. NaN where inactive."""
        spans = _spans(y=y, x=x, layer=layer)
        found = self.cluster._run("heads", self.cluster._number(self.job), **spans)
        heads = np.array(found["head"], dtype=float).reshape([len(found[axis]) for axis in AXES])
        labels = {axis: found[axis] for axis in AXES} | ({"date": self.date} if self.date else {})
        labels |= {"spatial_ref": ((), 0, found["spatial_ref"])} if "spatial_ref" in found else {}
        return xr.DataArray(heads, labels, AXES, "head").transpose("layer", "y", "x")

    def at_wells(
        self,
        *,
        x: ArrayLike,
        y: ArrayLike,
        layer: ArrayLike | None = None,
        screen_top: ArrayLike | None = None,
        screen_bottom: ArrayLike | None = None,
        names: Sequence[str] | None = None,
    ) -> xr.DataArray:
        """Along a dimension `well`: the head in each well's cell, or the mean over its screen by transmissivity."""
        given = {"x": x, "y": y, "layer": layer, "screen_top": screen_top, "screen_bottom": screen_bottom}
        columns = {key: np.atleast_1d(arrays.plain(key, it)) for key, it in given.items() if it is not None}
        rows = np.column_stack(np.broadcast_arrays(*columns.values())).tolist()
        if not rows:
            raise BadInput("no wells were given")
        wells = [dict(zip(columns, row, strict=True)) for row in rows]
        if layer is not None and screen_top is not None:
            wells = [{key: it for key, it in well.items() if str(it) != "nan"} for well in wells]
        for well, name in zip(wells, () if names is None else names, strict=False):
            well["name"] = str(name)
        with temporary_files() as files:
            found = self.cluster._run("heads", self.cluster._number(self.job), wells=files.json("wells", wells))
        heads = _at_wells(found, "well")
        return heads if names is None else heads.assign_coords(well=list(names))

    @functools.cached_property
    def observation_head(self) -> xr.DataArray:
        """The head at each of the model's own observations."""
        found = self.cluster._run("heads", self.cluster._number(self.job), observations=True)
        return _at_wells(found, "observation").assign_coords(observation=found.get("name", []))


# `discard` is off by default: see `Keeping::discard` in crates/cli/src/commands/options/keeping.rs.
# `send` is off by default: see `Simulate::send` in crates/cli/src/commands/simulate.rs.
# `keep` is off by default: see `Plan::keep` in crates/wire/src/json/simulation.rs.
# `by_site` is off by default: see `ZarrOutput::by_site` in crates/cli/src/commands/options/zarr_output.rs.
# `flows` is off by default: see `Outputs::flows` in crates/cli/src/commands/options/outputs.rs.
# For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
def simulate(
    store: str | os.PathLike[str],
    cluster: Cluster,
    *,
    name: str | None = None,
    start: State | Job | int | str | os.PathLike[str] | None = None,
    keep: Iterable[int] | None = None,
    out: str | os.PathLike[str] | None = None,
    files: Paths | None = None,
    x: Ends = ...,
    y: Ends = ...,
    flows: bool = False,
    variables: Sequence[str] | None = None,
    chunk: int | None = None,
    by_site: bool = False,
    keep_every: int | None = None,
    statistics: Interval | None = None,
    discard: bool = False,
    detach: bool = False,
    send: bool = False,
    progress: bool | None = None,
    **options: Unpack[JobOptions],
) -> list[State]:
    """Has a cluster solve a model in Zarr, and returns its steady state or its state at each time.

    The workers read the store, each its own windows, so every one must find it by this path. This machine need not.
    The cluster takes the time steps by itself, and goes on if this process dies. Called again with the same `name`,
    which is by default the folder's, it follows them again, or takes them up where they stopped. If times have been
    appended to the store, it solves only those.

    Args:
        start: The heads before the first step, in place of `initial_head`: those of a certified state or job on the
            same grid, or the last in a store that `out` or `State.to_zarr` wrote.
        keep: The steps whose heads stay stored and are returned, counted from 0, besides the last. The default is all.
        out, chunk, by_site: A new store to which the workers write those steps along `time`, as for `State.to_zarr`.
        files, x, y: Files on this machine that get those steps, as for `State.to_files`.
        flows, variables: What is written, as there.
        keep_every: Keep each so many'th step, in place of `keep`.
        statistics: Sum those of docs/transient.md over each such interval, and keep the steps that end one.
        discard: Delete each step but the last once it has been written. Such a state has only its certificate.
        detach: Return no states, as soon as the cluster has undertaken the steps. The same call later collects them.
        send: Read the store on this machine, and send the workers their blocks.
        options: For each step, as for `Cluster.submit`.
    """
    keep = None if keep is None else list(keep)
    start = start.job if isinstance(start, State) else start
    start = int(start) if isinstance(start, np.integer) else start
    if isinstance(start, bool) or not isinstance(start, Job | int | str | os.PathLike | None):
        raise BadInput(
            f"start must be one state, a job or its number, or the path of a store of heads, and not a {type(start).__name__}"
        )
    lines = _simulate(
        cluster._run,
        os.fspath(store),
        None,
        progress,
        name=name,
        from_job=cluster._number(start) if isinstance(start, Job | int) else None,
        from_heads=os.fspath(start) if isinstance(start, str | os.PathLike) else None,
        keep=keep,
        keep_last=keep == [],
        no_budget=True,
        out=None if out is None else _zarr_name(out),
        also=paths(files),
        **_spans(y=y, x=x),
        **chosen(flows, variables),
        chunk=chunk,
        by_site=by_site,
        keep_every=keep_every,
        statistics=statistics,
        discard=discard,
        detach=detach,
        send=send,
        # An unfinished export is known by its plan as that was written, in which `atol` is stated.
        **job_flags({"atol": 0.0, **options}),
    )
    return [
        State(it["time"], job.certified(), job, cluster, it.get("date")) for it in lines for job in [Job.from_json(it)]
    ]


# For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
def night(
    model: Model | str,
    stresses: str | os.PathLike[str],
    cluster: Cluster,
    *,
    start: State | Job | Literal["last"] | None = None,
    edits: Sequence[Edit] = (),
    changes: Sequence[Change] = (),
    key: str | None = None,
    keep_last: int | None = None,
    progress: bool | None = None,
    **options: Unpack[JobOptions],
) -> State:
    """Solves a stored steady model under the recharge, wells and boundaries of another Zarr store, with no new load.

    Args:
        model: A stored model, or its name.
        stresses: A store with the model's coordinates, which every worker must find by this path.
        start: An earlier night, whose heads are then the starting guess. `"last"` is the model's newest.
        edits, changes, key, keep_last, options: As for `Cluster.submit`.
    """
    x0 = start.job if isinstance(start, State) else start
    job = cluster.submit(
        model, stresses=stresses, x0=x0, edits=edits, changes=changes, key=key, keep_last=keep_last, **options
    )
    job = cluster.watch(job, progress=progress)
    return State(None, job.certified(), job, cluster)


def _zarr_name(store: str | os.PathLike[str]) -> str:
    if Path(store).suffix != ".zarr":
        raise BadInput(f"the name of a store for heads must end in .zarr, and {store} does not")
    return os.fspath(store)


def _simulate(
    run: Callable[..., Any], store: str, steps: int | None, progress: bool | None, **options: Any
) -> list[Any]:
    lines: list[Any] = []
    if options.get("detach"):
        run("simulate", store, **options)
        return lines
    with Count(progress, "steps", steps) as count:
        run("simulate", store, hear=count.collector(lines), **options)
    Job.from_json(lines[-1]).certified()
    return lines


def _result(dataset: xr.Dataset, floors: Any, lines: list[dict[str, Any]]) -> xr.Dataset:
    """Of all the steps. `floors` are the heads below which the cells are dry, and NaN where they are inactive."""
    maps = {name for name, it in dataset.items() if not it.dims and {"crs_wkt", "grid_mapping_name"} & set(it.attrs)}
    dataset = dataset.set_coords(maps | {"dy", "dx"} & set(dataset.variables))
    coordinates = {name: values.compute() for name, values in dataset.coords.items() if set(values.dims) <= set(AXES)}
    found = np.stack([np.where(np.isnan(floors), np.nan, np.load(it["out"]).reshape(floors.shape)) for it in lines])
    heads, dry = xr.DataArray(found, coordinates, (_STEP, *AXES)), max(int((it < floors + 1e-6).sum()) for it in found)
    if dry and not dataset.get("upstream_weighting", False):
        message = f"{dry} cells have heads below their bottoms; water hardly enters them from the side without upstream_weighting"
        warnings.warn(message, RuntimeWarning, stacklevel=4)
    result = budgets([line["budget"] for line in lines], _STEP).assign(
        head=heads.transpose(_STEP, "layer", "y", "x"),
        residual=(_STEP, [line["absolute_residual"] for line in lines]),
        relative_residual=(_STEP, np.array([line["relative_residual"] for line in lines], float)),
    )
    if "observations" in lines[0]:
        result["observation_head"] = _along("observation", dataset, [line["observations"]["head"] for line in lines])
    return result.assign(well_shortfall=_well_shortfall(dataset, lines)) if "well_rate" in dataset else result


def _well_shortfall(dataset: xr.Dataset, lines: list[dict[str, Any]]) -> xr.DataArray:
    lacks = np.zeros((len(lines), dataset.sizes.get("well", 1)))
    for step, line in enumerate(lines):
        for well in Shortfall.from_json(line.get("shortfall")).wells:
            lacks[step, well.well] = well.asked - well.got
    return _along("well", dataset, lacks)


def _along(table: str, dataset: xr.Dataset, values: ArrayLike) -> xr.DataArray:
    """Each step's values for the rows of the table of wells or of observations. One row need have no dimension."""
    labels = {name: it.variable.compute() for name, it in dataset.coords.items() if it.dims == (table,)}
    found = xr.DataArray(np.array(values, dtype=float), labels, (_STEP, table))
    return found if table in dataset.dims else found.squeeze(table)


def _at_wells(found: dict[str, Any], dimension: str) -> xr.DataArray:
    coordinates = {axis: (dimension, found[axis]) for axis in AXES}
    return xr.DataArray(np.array(found["head"], dtype=float), coordinates, dimension, "head")


def _unlabelled(found: xr.DataArray, result: xr.Dataset) -> xr.Variable:
    """It is to have the model's own coordinates, and its projection by the model's own name."""
    attributes = {key: it for key, it in found.attrs.items() if key != "grid_mapping" or it in result.coords}
    return xr.Variable(found.dims, found.values, attributes)


def _cells(result: xr.Dataset, **questions: dict[str, Any]) -> list[Any]:
    """Along each axis, the solver's cell for each of some `places`, or -1, or its cells between two `ends`."""

    def described(axis: str) -> dict[str, Any]:
        widths = result[f"d{axis}"].broadcast_like(result[axis]).values if f"d{axis}" in result.variables else None
        return {"axis": axis, "centres": result[axis].values.astype(float), "widths": widths}

    with temporary_files() as files:
        asked = files.json("wells", [described(axis) | question for axis, question in questions.items()])
        return [np.array(cells, dtype=int) for cells in command.run("cells", asked)]


def _spans(**axes: Ends) -> dict[str, Any]:
    return {axis: _span(axis, ends) for axis, ends in axes.items() if ends is not ...}


def _span(axis: str, ends: Any) -> str:
    try:
        return ":".join(repr(float(end)) for end in np.atleast_1d(arrays.plain(axis, ends)))
    except TypeError:
        raise BadInput(f"{axis} is {ends}; give a number or two, or leave it out to take all") from None
