"""How the heads and flows of a steady layered model depend on each of its cells. See docs/sensitivities.md."""

import contextlib
import math
import os
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeAlias, TypedDict, Unpack

import numpy as np

from . import command, datasets
from .errors import BadInput
from .extras import needing
from .files import temporary_files
from .layered import State
from .records import Job

with needing("xarray"):
    import pandas as pd
    import xarray as xr

Source: TypeAlias = xr.Dataset | str | os.PathLike[str] | State
Table: TypeAlias = Mapping[str, Any] | Sequence[Mapping[str, Any]] | pd.DataFrame
"""One record, a list of them, or a data frame with one in each row."""


class Options(TypedDict, total=False):
    heads: Table
    """Each has `x`, `y`, and a `layer` or a `screen_top` and a `screen_bottom`. Each head and each flow may have a
    `name`, a `weight` and an `observed` value."""
    flows: Table
    """Each has a `boundary`, such as `"rivers"`, and may have a `system` and the ends of a window along `x`, `y` and
    `layer`. It is positive into the aquifer."""
    by: str | Sequence[str]
    """Only these parameters. The default is all that the model has."""
    out: str | os.PathLike[str]
    """Keep it there: in a new store `NAME.zarr`, which the workers write, or in a `.nc` or `.tif` file here. With a
    store, no more of it than you use passes through this machine."""
    chunk: int
    # Off by default: see `ZarrOutput::by_site` in crates/cli/src/commands/options/zarr_output.rs.
    by_site: bool
    # Off by default: see `Gradient::discard` in crates/cli/src/commands/gradient.rs.
    discard: bool
    """On a cluster, delete each adjoint job once its gradient is written, and then their model."""
    blocks: int
    # For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
    rtol: float
    time_limit_s: float
    method: str
    priority: str


def gradient(model: Source, **options: Unpack[Options]) -> xr.Dataset:
    """The derivatives of one objective by every cell's parameters, from one certified adjoint solve.

    Each of the `heads` and `flows` adds `weight · value` to the objective, or if it was `observed`,
    `(weight · (value − observed))²`.

    Args:
        model: A dataset, a Zarr store or a NetCDF file, which is solved on this machine, or a `State` on a cluster.

    Returns:
        The `objective`, each `simulated` value by `observation`, and the derivatives by `k`, `recharge`, `pumping` and
        so on. Those are left out if they went to GeoTIFF, or to a store that is not on this machine's disks.
    """
    with _written(model, options, is_each=False) as ((line,), names):
        found = _opened(line)
        simulated = xr.DataArray(line["values"], {"observation": names})
        return found.assign(objective=line["objective"], simulated=simulated)


def jacobian(model: Source, **options: Unpack[Options]) -> xr.Dataset:
    """The same for each head and flow by itself, along `observation`. Weights and observed values play no part.

    Each takes one adjoint solve, and all share one set-up. With `out`, each is a file or store of its own, numbered from 0.
    """
    with _written(model, options, is_each=True) as (lines, names):
        rows = [_opened(line).assign(simulated=line["objective"]) for line in lines]
        return xr.concat(rows, pd.Index(names, name="observation"), data_vars="all", combine_attrs="drop_conflicts")


def for_pest(rows: xr.Dataset, model: xr.Dataset, zones: Mapping[str, xr.DataArray | None]) -> pd.DataFrame:
    """A `jacobian` as PEST has it: by observation, and by the decimal logarithm of a factor on each zone.

    `pyemu.Jco.from_dataframe` takes it as it is.

    Args:
        model: The one that the Jacobian is of.
        zones: For each variable that is adjusted, the name or number of each cell's zone, or NaN where it is not
            adjusted. With `None`, each active cell is a zone. Columns are called like `k_3`, or `k_0_12_40`.
    """
    columns, model = [], datasets.along_y_and_x(model)
    for name, zoning in zones.items():
        labels = None if zoning is None else datasets.along_y_and_x(xr.Dataset({"zone": zoning}))["zone"]
        if name not in rows or name not in model:
            raise BadInput(f"{name} must be a variable of both the Jacobian and the model")
        try:
            with xr.set_options(arithmetic_join="exact"):
                scaled = (math.log(10) * rows[name] * model[name]).transpose(*rows[name].dims)
                if name == "recharge":
                    # A factor on no rain does nothing. Any other derivative that is missing must outlast the sums below.
                    active = _active_columns(model)
                    scaled = scaled.where(~active | (model[name] != 0), 0.0)
                    scaled = scaled.where(~active | scaled.notnull() | model[name].isnull(), np.inf)
            cells = scaled.isel(observation=0, drop=True)
            labels = None if labels is None else xr.align(labels, cells, join="exact")[0].broadcast_like(cells)
            given = None if labels is None else labels.transpose(*cells.dims).values.ravel()
        except ValueError as error:
            raise BadInput(f"{name} and its zones must have the Jacobian's coordinates: {error}") from error
        table = pd.DataFrame(scaled.transpose(..., "observation").values.reshape(cells.size, -1))
        if given is None:
            table = table.set_axis(["_".join(map(str, at)) for at in np.ndindex(cells.shape)]).dropna()
        else:
            table = table.groupby(given).sum()
        columns.append(table.rename({zone: f"{name}_{str(zone).removesuffix('.0')}" for zone in table.index}))
    whole = pd.concat(columns).replace(np.inf, np.nan)
    return whole.set_axis(rows["observation"].values.tolist(), axis="columns").T


def _active_columns(model: xr.Dataset) -> xr.DataArray:
    active = (model.get("active", 1) > 0) & (model["top"] > model["bottom"]) & model["k"].notnull()
    return active.any(set(active.dims) - {"y", "x"})


@contextlib.contextmanager
def _written(model: Source, options: Options, is_each: bool) -> Iterator[tuple[list[Any], list[str]]]:
    """The command's line for each gradient, and the observations' names. A file that nobody named lasts this long."""
    if unknown := options.keys() - Options.__annotations__.keys():
        raise TypeError(f"there is no option {min(unknown)!r}")
    flags: dict[str, Any] = dict(options)
    objective = {kind: _records(kind, flags.pop(kind, None)) for kind in ("heads", "flows")}
    names = [it.get("name", f"{kind[:-1]}_{at}") for kind, table in objective.items() for at, it in enumerate(table)]
    by, time_limit = flags.pop("by", None), flags.pop("time_limit_s", None)
    flags |= {"by": by if by is None or isinstance(by, str) else list(by), "time_limit": time_limit}
    with temporary_files() as files, contextlib.ExitStack() as afterwards:
        lines: list[Any] = []
        flags |= {"of": files.json("objective", objective), "each": is_each, "hear": lines.append}
        flags["out"] = flags.get("out") or files.folder / "gradient.nc"
        if isinstance(model, State):
            model.cluster._run("gradient", model.cluster._number(model.job), **flags)
        else:
            _, store = afterwards.enter_context(datasets.opened(model, files.folder))
            command.run("gradient", Path(store).absolute(), **flags)
        Job.from_json(lines[-1]).certified()
        yield lines, names


def _records(kind: str, table: Table | None) -> list[dict[str, Any]]:
    """An empty cell of a table is left out, unless that would silently change what is summed."""
    if isinstance(table, pd.DataFrame):
        table = table.to_dict("records")
    records: list[dict[str, Any]] = []
    for given in [table] if isinstance(table, Mapping) else table or []:
        record = {key: np.asarray(value).tolist() for key, value in given.items()}
        empty = {key for key, value in record.items() if not isinstance(value, list) and pd.isna(value)}
        if lacking := empty & {"observed", "weight"}:
            raise BadInput(f"{min(lacking)} is missing in row {len(records)} of the {kind}; drop that row")
        if kind == "flows" and (lacking := empty & {"system", "x", "y", "layer"}):
            advice = "fill it in, or to take all, give the flows as a list of records and leave it out of that one"
            raise BadInput(f"{min(lacking)} is missing in row {len(records)} of the flows; {advice}")
        texts = {key: str(record[key]).removesuffix(".0") for key in record.keys() & {"name", "system"}}
        numbered = {key: text for key, text in texts.items() if not isinstance(record[key], str)}
        records.append({key: value for key, value in (record | numbered).items() if key not in empty})
    return records


def _opened(line: dict[str, Any]) -> xr.Dataset:
    """Whatever else this machine has by the path that the workers wrote to is not taken for their store."""
    if Path(line["out"]).suffix == ".nc":
        return xr.load_dataset(line["out"], engine="scipy")
    facts = {"adjoint_job": line["id"], "adjoint_hash": line["vector_hash"]}
    if Path(line["out"], "zarr.json").exists():
        found: xr.Dataset = xr.open_zarr(line["out"], chunks=None)
        if facts.items() <= found.attrs.items() and "freewheel_by_site" not in found.attrs:
            return found
    return xr.Dataset(attrs=facts)
