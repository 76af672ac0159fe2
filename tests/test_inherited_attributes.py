"""Attributes as xarray, rioxarray and NCO leave them, which do not always mean what they say."""

import shutil

import netCDF4
import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, Solver, layered, series, solve
from valley import STRESSES, WELL, through, true_head, true_heads, valley, write

pytestmark = pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")


def head(model):
    return layered.solve(model)["head"].isel(layer=0, y=WELL["row"], x=WELL["column"]).values


def files(model, folder):
    model.to_netcdf(folder / "m.nc")
    return [folder / "m.nc", write(model, folder / "m.zarr")]


def stating(model, **units):
    return model.assign({name: model[name].assign_attrs(units=unit).variable for name, unit in units.items()})


@pytest.mark.parametrize(
    ("name", "ends"), [("recharge", [5.0, 100.0]), ("fixed_head", [20.5, 100.0]), ("convertible", [5.0, 100.0])]
)
def test_values_are_not_dropped_for_the_valid_range_of_the_raster_that_they_were_made_from(tmp_path, name, ends):
    model = valley().assign(fixed_head=valley().fixed_head + valley().y / 1000, convertible=True)
    model[name].attrs["valid_range"] = ends
    for given in (model, *files(model, tmp_path)):
        with pytest.raises(BadInput, match=f"{name} has values outside its valid range .* drop the attribute"):
            layered.solve(given)


@pytest.mark.parametrize("highest", [99.0, 999.0, 1e4])
def test_nor_are_heads_that_are_merely_near_a_marker(tmp_path, highest):
    fixed = valley().fixed_head + valley().y / 1000 + highest - 20.5
    model = valley().assign(fixed_head=fixed.assign_attrs(valid_range=[0.0, highest]))
    for given in (model, *files(model, tmp_path)):
        with pytest.raises(BadInput, match="fixed_head has values outside its valid range"):
            layered.solve(given)


def test_nor_are_packed_heads_that_were_changed_in_place(tmp_path):
    fixed = (valley().fixed_head + valley().y / 1000).assign_attrs(valid_range=np.int16([0, 21500]))
    model, packing = valley().assign(fixed_head=fixed), dict(dtype="i2", scale_factor=1e-3, _FillValue=-32768)
    model.fillna(30.0).to_netcdf(tmp_path / "m.nc", encoding={"fixed_head": packing})
    loaded = xr.load_dataset(tmp_path / "m.nc")
    assert head(loaded) == pytest.approx(true_head(model))
    loaded["fixed_head"] += 1
    with pytest.raises(BadInput, match="fixed_head has values outside its valid range"):
        layered.solve(loaded)


def test_nor_is_a_nights_rain(connected, tmp_path):
    layered.simulate(write(valley(), tmp_path / "dem.zarr"), connected)
    night = valley()[STRESSES].assign(recharge=valley().recharge.assign_attrs(valid_min=5.0))
    with pytest.raises(BadInput, match="recharge has values outside its valid range"):
        layered.night("dem", write(night, tmp_path / "night.zarr"), connected)


@pytest.mark.parametrize("marker", [-99, -99.99, 999, -999.9, -32768, 1e20])
def test_a_marker_outside_the_range_is_missing(marker):
    fixed = valley().fixed_head.fillna(marker).astype("f4").assign_attrs(valid_range=[0.0, 50.0])
    assert head(valley().assign(fixed_head=fixed)) == pytest.approx(true_head(valley()))


def test_the_gaps_that_nco_packed_as_0_are_not_fixed_heads(tmp_path):
    """`ncpdq` does so to a file from xarray, and leaves the integers a `_FillValue` of NaN."""
    valley().drop_vars("fixed_head").to_netcdf(file := tmp_path / "m.nc")
    with netCDF4.Dataset(file, "a") as opened:
        fixed = opened.createVariable("fixed_head", "i2", "x")
        fixed[:] = [1000] + [0] * 11
        fixed.setncatts({"scale_factor": 1e-3, "add_offset": 19.0, "fill": np.nan})
        fixed.renameAttribute("fill", "_FillValue")
    loaded = xr.load_dataset(file)
    renamed = valley().assign(general_head=loaded.fixed_head, general_head_conductance=1.0)
    with xr.open_dataset(file) as lazy:
        for given in (file, loaded, renamed, lazy):
            with pytest.raises(BadInput, match="head is packed into integers, which cannot hold its _FillValue of NaN"):
                layered.solve(given)


def test_what_says_how_a_variable_was_quantized_is_a_label(tmp_path):
    model = valley().assign(quantization_info=((), b"", {"algorithm": "granular_bitround"}))
    model.k.attrs["quantization"] = "quantization_info"
    assert [head(given) for given in (model, *files(model, tmp_path))] == pytest.approx([true_head(model)] * 3)


def test_feet_as_rioxarray_spells_them_are_feet():
    model = stating(valley(), x="0.30480060960121924 metre", y="0.30480060960121924 metre")
    assert head(stating(model, k="ft/d", top="feet")) == pytest.approx(true_head(model))
    with pytest.raises(BadInput, match="one unit of length"):
        layered.solve(stating(model, k="m/d"))


@pytest.mark.parametrize(
    ("k", "other"),
    [
        ("ft/d", {"recharge": "in/d"}),
        ("ft/d", {"recharge": "inches per day"}),
        ("ft/d", {"well_rate": "gpm"}),
        ("ft/d", {"well_rate": "cfs"}),
        ("ft/d", {"well_rate": "acre-ft/d"}),
        ("m/s", {"well_rate": "L/s"}),
        ("m/d", {"well_rate": "1000 m3/d"}),
        ("m/d", {"recharge": "m/a"}),
    ],
)
def test_the_trades_own_units_are_known(k, other):
    with pytest.raises(BadInput, match="a model must have one unit of"):
        layered.solve(stating(valley(), k=k, **other))


def test_words_that_look_like_those_are_not():
    units = dict(k="in metres a day", top="a.s.l.", recharge="L/T", time="time in days", specific_storage="1 / m")
    model = stating(through([1], valley()), x="m", well_rate="m3/d", **units)
    assert head(model) == pytest.approx(true_heads(model))


def test_units_that_the_array_itself_carries_count():
    class Quantity:
        """As much of pint's as xarray needs."""

        units, shape, ndim, dtype = "millimeter / day", (), 0, np.dtype(float)
        __array_function__ = __array_ufunc__ = None

        def __array__(self, *_, **__):
            return np.array(1.0)

    with pytest.raises(BadInput, match='recharge is in "millimeter / day"'):
        layered.solve(stating(valley(), k="m/d").assign(recharge=xr.Variable((), Quantity())))


@pytest.mark.parametrize(("unit", "times"), [("hours", [12, 24, 36]), ("nanoseconds", [12342857142857])])
def test_whole_times_that_an_old_xarray_may_have_made_of_durations_need_the_unit_of_k(tmp_path, unit, times):
    model = stating(through(times, valley()).assign_coords(time=times), time=unit)
    for given in files(model, tmp_path):
        with pytest.raises(BadInput, match=f"time is in whole {unit}, as an old xarray saves durations"):
            layered.solve(given)
    with pytest.raises(BadInput, match="one unit of time"):
        layered.solve(stating(model, k="m/d"))
    for given in (model, *files(stating(model, k=f"m/{unit}"), tmp_path)):
        assert head(given) == pytest.approx(true_heads(model))


@pytest.mark.parametrize(("unit", "times"), [("days", [1, 2, 3]), ("seconds", [60, 3600]), ("hours", [24, 48])])
def test_other_whole_times_are_read_also_when_such_an_xarray_has_opened_them(tmp_path, monkeypatch, unit, times):
    monkeypatch.setattr(xr, "__version__", "2024.7.0")
    model = stating(through(times, valley()).assign_coords(time=times), time=unit)
    file, store = files(model, tmp_path)
    for given in (file, store, xr.load_dataset(file, decode_timedelta=True)):
        assert head(given) == pytest.approx(true_heads(model))


def test_a_vector_from_a_file_keeps_its_gaps(tmp_path):
    with netCDF4.Dataset(tmp_path / "b.nc", "w") as file:
        file.createDimension("row", 2)
        (unwritten := file.createVariable("b", "f8", "row"))[0] = 1
        for vector in unwritten, xr.DataArray(np.float32([1, -9999]), attrs={"_FillValue": -9999.0}):
            for door in Solver(np.eye(2)).solve, lambda b: solve(np.eye(2), b, blocks=1):
                with pytest.raises(BadInput, match="b has masked values"):
                    door(vector)
            assert solve(np.eye(2), [1, 2], x0=vector).x == pytest.approx([1, 2])


def raining(units):
    return valley().assign(recharge=valley().recharge.assign_attrs(units=units))


@pytest.mark.parametrize("stated_by", ["k", "recharge"])
def test_a_night_in_other_units_than_the_stored_model_is_refused(connected, tmp_path, stated_by):
    model, name = valley(), f"metric-{stated_by}"
    model[stated_by].attrs["units"] = "m/d"
    layered.simulate(write(model, tmp_path / f"{name}.zarr"), connected)
    units = ["mm/day", "m s-1", "metres per day", ""]
    nights = [write(raining(it)[STRESSES], tmp_path / f"{at}.zarr") for at, it in enumerate(units)]
    why = f'the stored model\'s {stated_by} is in "m/d", but recharge is in "'

    for more in {}, {"conductivity": [{"factor": 2}]}:
        members = {str(at): {"stresses": night, **more} for at, night in enumerate(nights)}
        found = series.batch(name, members, observe=[WELL], cluster=connected)
        assert all(why in it for it in found.message.values[:2])
        assert found.observed.values[2:, 0] == pytest.approx(true_head(model, 2 if more else 1))

    shutil.rmtree(tmp_path / f"{name}.zarr")
    with pytest.raises(BadInput, match=why + "mm/day"):
        layered.night(name, nights[0], connected)
