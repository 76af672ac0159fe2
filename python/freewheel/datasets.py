"""Hands a dataset or a NetCDF file to the solver as a Zarr store.

Nothing here decides what is missing. The solver does, in crates/layered/src/decoding.rs, so each variable takes along
its attributes, and what xarray remembers of how it was stored.
"""

import contextlib
import os
import re
import warnings
import zipfile
from collections.abc import Hashable, Iterator, Mapping
from datetime import date
from numbers import Real
from pathlib import Path
from typing import Any

import numpy as np

from . import command
from .errors import BadInput
from .extras import needing

with needing("xarray"):
    import pandas as pd
    import xarray as xr
    import zarr

GRID = ("y", "x", "layer", "time")
ALIASES = {"lat": "y", "latitude": "y", "lon": "x", "longitude": "x", "Y": "y", "X": "x"}
NAMES = re.compile(r"(well|observation)(_name)?|(river|drain|general_head)_system")
PERIODS = ("period", "step_period")
PACKING = {"scale_factor": 1.0, "add_offset": 0.0}
MOST_COMPARED = 50_000_000
"""No more values than this are read of a file, to see whether a piece of it has been changed."""


@contextlib.contextmanager
def opened(model: xr.Dataset | str | os.PathLike[str], scratch: Path) -> Iterator[tuple[xr.Dataset, str]]:
    """The model, for the sake of its coordinates, and a Zarr store that holds it."""
    if isinstance(model, xr.Dataset):
        # The solver doubts whole times, which in a file may stand for durations. These do not.
        is_whole = "time" in model.indexes and model["time"].dtype.kind == "i"
        floats = {"time": model["time"].variable.copy(data=model["time"].values.astype(float))} if is_whole else {}
        yield along_y_and_x(model), _saved(with_plain_periods(_with_local_start(model.assign_coords(floats))), scratch)
        return
    with contextlib.ExitStack() as afterwards:
        is_zarr = Path(model).is_dir() or Path(model).suffix == ".zip"
        try:
            raw = afterwards.enter_context(_zarr(Path(model)) if is_zarr else xr.open_dataset(model, decode_cf=False))
            labelled = raw.copy()
            for axis in {*GRID, *ALIASES} & set(raw.variables):
                # Zarr's version 2 has 0 here by default, and no axis can have a missing value.
                labelled.variables[axis].attrs.pop("_FillValue", None)
            labelled = xr.decode_cf(labelled, decode_coords="all", decode_timedelta=False)
        except (OSError, TypeError, ValueError, zipfile.BadZipFile) as error:
            if Path(model, "freewheel-partial.json").exists():
                raise BadInput(f"{model} is declared to be partial; give a whole copy") from error
            raise BadInput(f"cannot read {model} as Zarr or NetCDF: {error}") from error
        # A classic file has text as arrays of letters.
        names = {name: it for name, it in labelled.variables.items() if NAMES.fullmatch(str(name))}
        names |= {name: it for name, it in labelled.variables.items() if name in PERIODS and it.dtype.kind in "OSU"}
        store = os.fspath(model) if is_zarr else _saved(raw.assign(names).set_coords(list(labelled.coords)), scratch)
        yield along_y_and_x(labelled), store


def along_y_and_x(model: xr.Dataset) -> xr.Dataset:
    """The same, with `lat` and `lon` by the names that results have."""
    return model.rename({alias: axis for alias, axis in ALIASES.items() if alias in model.dims and axis not in model})


def with_plain_periods(model: xr.Dataset) -> xr.Dataset:
    """No store can hold pandas' periods or intervals, so they become text, and the times at which they begin and end."""
    spans = model.indexes.get("period")
    if not isinstance(spans, pd.PeriodIndex | pd.IntervalIndex):
        return model
    texts = {
        name: (model[name].dims, np.array(list(map(str, model[name].to_index())), dtype=object))
        for name in PERIODS
        if name in model and model[name].ndim == 1
    }
    if not {"step_period", "period_end"} & set(model.variables):
        is_dated = isinstance(spans, pd.PeriodIndex)
        starts, ends = (spans.start_time, (spans + 1).start_time) if is_dated else (spans.left, spans.right)
        texts |= {"period_start": (("period",), np.asarray(starts)), "period_end": (("period",), np.asarray(ends))}
    return model.assign_coords(texts)


def _with_local_start(model: xr.Dataset) -> xr.Dataset:
    """The solver gets dates in UTC, so it is told the start of those that are whole months or days apart in their zone."""
    dates = model.indexes.get("time")
    if "start_time" in model or not isinstance(dates, pd.DatetimeIndex) or dates.tz is None or len(dates) < 2:
        return model
    local = dates.tz_localize(None)
    if local.hasnans or not local[0] < local[1]:
        return model
    months = 12 * (local[1].year - local[0].year) + local[1].month - local[0].month
    for step in (
        pd.offsets.MonthEnd(months),
        pd.DateOffset(months=months),
        pd.Timedelta(days=(local[1] - local[0]).days),
    ):
        if (local[:-1] + step).equals(local[1:]) and local[1] - step == local[0]:
            start = (local[0] - step).tz_localize(dates.tz, ambiguous=True, nonexistent="shift_forward")
            return model.assign_coords(start_time=start.tz_convert(None))
    return model


@contextlib.contextmanager
def _zarr(path: Path) -> Iterator[xr.Dataset]:
    with contextlib.ExitStack() as afterwards:
        store: Any = path
        group = None
        if not path.is_dir():
            # The archive may hold the store's folder, and not only what is in that.
            files = map(Path, afterwards.enter_context(zipfile.ZipFile(path)).namelist())
            groups = [file.parent.parts for file in files if file.name in ("zarr.json", ".zgroup")]
            outermost = min(groups, key=len, default=())
            group = "/".join(outermost) or None
            store = zarr.storage.ZipStore(path, mode="r")
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Object at .* is not recognized")
            dataset = xr.open_dataset(store, engine="zarr", group=group, consolidated=False, decode_cf=False)
        if store is not path:
            afterwards.callback(store.close)
        yield dataset


def _saved(dataset: xr.Dataset, scratch: Path) -> str:
    variables = {}
    for name, variable in dataset.variables.items():
        if re.fullmatch(r"[A-Za-z]\w*", str(name), re.ASCII):
            variables[name] = _plain(name, variable, dataset)
        elif name not in dataset.coords:
            raise BadInput(f"not supported: the variables {name}; drop them, or see docs/models.md for names")
    plain = xr.Dataset(
        {name: it for name, it in variables.items() if it.dims or name not in dataset.dims},
        attrs=_plain_attributes(dataset.attrs),
    )
    # Said here, since xarray would leave out any coordinate that an outdated attribute does not list.
    plain.attrs["coordinates"] = " ".join(str(name) for name in dataset.coords if name in variables)
    plain.to_zarr(store := scratch / "model.zarr", consolidated=False)
    command.run("seal", store)
    return str(store)


def _is_netcdf(variable: xr.Variable, dataset: xr.Dataset) -> bool:
    """xarray notes HDF5's filters for each variable of a NetCDF 4 file. Of a classic one it notes only the path."""
    if "fletcher32" in variable.encoding:
        return True
    with contextlib.suppress(OSError), open(str(dataset.encoding.get("source", "")), "rb") as file:
        return "dtype" in variable.encoding and file.read(3) == b"CDF"
    return False


def _packing(attributes: Mapping[Any, Any]) -> list[float]:
    return [np.asarray(attributes.get(key, usual), float).item() for key, usual in PACKING.items()]


def _lost_in_unpacking(variable: xr.Variable, dataset: xr.Dataset) -> dict[str, bool]:
    """What only its NetCDF file can still tell. It may have been renamed since, so it is known there by its packing."""
    path = str(variable.encoding.get("source", dataset.encoding.get("source", "")))
    if not (_is_netcdf(variable, dataset) and os.path.isfile(path)):
        return {}
    with xr.open_dataset(path, decode_cf=False) as file:
        twins = {name: it for name, it in file.variables.items() if _packing(it.attrs) == _packing(variable.encoding)}
        if any(it.dtype.kind in "iu" and pd.isna(it.attrs.get("_FillValue", 0)) for it in twins.values()):
            return {"had_nan_for_fill": True}
        has_range = any(str(key).startswith("valid_") for key in variable.attrs)
        if not has_range or not 0 < sum(it.size for it in twins.values()) <= max(variable.size, MOST_COMPARED):
            return {}
        known = [xr.conventions.decode_cf_variable(name, it).values.ravel() for name, it in twins.items()]
    return {"is_changed": not (np.isin(variable.values, np.concatenate(known)) | pd.isna(variable.values)).all()}


def _plain(name: Hashable, variable: xr.Variable, dataset: xr.Dataset) -> xr.Variable:
    """The same in NumPy's own numbers, with no chunks and no encoding."""
    values, stored, is_netcdf = np.asarray(variable.values), variable.encoding, _is_netcdf(variable, dataset)
    if name == "time" and variable.dims and values.dtype.kind == "m":
        return _numbered_times(variable)
    if ({"time", "period"} & set(variable.dims) or name == "start_time") and values.dtype.kind == "m":
        return _durations(variable)
    is_text = name in PERIODS and all(isinstance(it, str | bytes) for it in values.flat)
    if is_text or (NAMES.fullmatch(str(name)) and values.dtype.kind not in "biuf"):
        names = [it.decode(errors="replace") if isinstance(it, bytes) else str(it) for it in values.flat]
        return xr.Variable(variable.dims, np.array(names, dtype=object).reshape(values.shape))
    forms = date | str if name in ("time", "start_time", "period_start", "period_end") else date
    if values.size and all(isinstance(it, forms) for it in values.flat):
        # Such as dates with a time zone, or as text. If they are none, the solver says so.
        with contextlib.suppress(ValueError):
            dates = pd.to_datetime(list(map(str, values.flat)), utc=True, format="ISO8601")
            values = dates.tz_convert(None).to_numpy().reshape(values.shape)
    if values.dtype.kind == "M" or (values.size and hasattr(values.flat[0], "calendar")):
        # The solver reads dates as a file has them: numbers since some date.
        kept = {key: it for key, it in variable.attrs.items() if key not in ("units", "calendar")}
        variable = xr.conventions.encode_cf_variable(xr.Variable(variable.dims, values, kept))
        values, stored = np.asarray(variable.values), {key: stored[key] for key in ("bounds",) if key in stored}
    if values.dtype == object:
        # Such as pandas' columns that may have gaps.
        values = np.where(pd.isna(values), np.nan, values)
        values = values.astype(float) if all(isinstance(it, Real | np.bool_) for it in values.flat) else values
    if values.dtype.kind not in "biuf":
        if name in GRID and variable.dims:
            end = " above 0: the end of each step, in the unit that k is in. Or give dates"
            raise BadInput(f"time must be rising numbers{end}" if name == "time" else f"{name} must hold plain numbers")
        # The solver knows the model's names, and refuses this if it stands for one of them.
        kept = {key: it for key, it in _plain_attributes(variable.attrs).items() if key not in (*PACKING, "units")}
        return xr.Variable((), np.array("no numbers", dtype=object), kept)

    source: dict[str, Any] = {"has_default_fill": is_netcdf and stored.get("_FillValue") is None}
    attributes = dict(variable.attrs)
    if "bounds" in stored:
        attributes["bounds"] = stored["bounds"]
    if hasattr(variable.data, "units"):
        # As pint's arrays have.
        attributes["units"] = variable.data.units
    kind = np.dtype(stored.get("rasterio_dtype", stored.get("dtype", values.dtype)))
    if (packing := _packing(stored)) != list(PACKING.values()):
        source |= {"unpacked_by": packing, **_lost_in_unpacking(variable, dataset)}
    if "_Unsigned" in stored:
        attributes["_Unsigned"] = stored["_Unsigned"]
    if np.any(stored.get("missing_value")):
        # xarray takes this attribute away even where it matches nothing for being text, or of another precision.
        attributes.setdefault("missing_value", stored["missing_value"])
    if "_FillValue" in attributes:
        # By another name, which the solver knows too, xarray does not make it the array's fill value.
        attributes["FillValue"], source["has_default_fill"] = attributes.pop("_FillValue"), False
    attributes = {**_plain_attributes(attributes), "freewheel_source": source | {"dtype": kind.newbyteorder("<").str}}
    is_odd = values.dtype.kind == "f" and values.dtype.itemsize > 8
    return xr.Variable(
        variable.dims, values.astype(float if is_odd else values.dtype.newbyteorder("="), copy=False), attributes
    )


def _numbered_times(time: xr.Variable) -> xr.Variable:
    """Older versions of xarray make durations of any numbers with a unit of time. This gives the file's back."""
    unit, kind = time.encoding.get("units"), np.dtype(time.encoding.get("dtype", "int64"))
    # Later ones mark true durations in the file, where they are int64, and take the mark off as they read it.
    may_be_marked = kind == "int64" and tuple(map(int, xr.__version__.split(".")[:2])) >= (2025, 6)
    if not unit or may_be_marked:
        return _durations(time)
    numbers = time.values / pd.Timedelta(1, unit).to_timedelta64()
    is_whole = kind.kind == "i" and not (numbers % 1).any()
    attributes = _plain_attributes(time.attrs) | {
        it: time.encoding[it] for it in {"units", "bounds"} & set(time.encoding)
    }
    return xr.Variable(time.dims, numbers.astype(int) if is_whole else numbers, attributes)


def _durations(time: xr.Variable) -> xr.Variable:
    """As later versions of xarray save them."""
    bounds = {it: time.encoding[it] for it in {"bounds"} & set(time.encoding)}
    attributes = _plain_attributes(time.attrs) | bounds | {"units": "seconds", "dtype": "timedelta64[ns]"}
    return xr.Variable(time.dims, time.values / np.timedelta64(1, "s"), attributes)


def _plain_attributes(attributes: Mapping[Any, Any]) -> dict[Any, Any]:
    """Numbers, lists and mappings stay so, and all else becomes text, which JSON can hold."""

    def plain(value: Any) -> Any:
        value = value.tolist() if isinstance(value, np.ndarray | np.generic) else value
        if isinstance(value, Mapping):
            return {str(key): plain(it) for key, it in value.items()}
        if isinstance(value, list | tuple):
            return list(map(plain, value))
        return value if isinstance(value, int | float | None) else str(value)

    return {str(key): plain(value) for key, value in attributes.items() if key != "coordinates"}
