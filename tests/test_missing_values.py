"""Whatever a file calls missing is never solved as a number, and what it says of its units is heeded."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

from freewheel import BadInput, layered, series
from valley import STRESSES, WELL, field, through, true_head, true_heads, valley, write

pytestmark = pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")


def head(model):
    return layered.solve(model)["head"].isel(layer=0, y=WELL["row"], x=WELL["column"]).values


def marked(variable, kind, present, absent, **attributes):
    return xr.Variable(variable.dims, np.where(variable.isnull(), absent, present).astype(kind), attributes)


def by_netcdf4(model, path, **kinds):
    """As the format's own library writes masked arrays: with no attribute that says what marks them."""
    with netCDF4.Dataset(path, "w") as file:
        for dimension, size in model.sizes.items():
            file.createDimension(dimension, size)
        for name, variable in model.variables.items():
            written = file.createVariable(name, kinds.get(name, "f8"), variable.dims)
            written.setncatts(variable.attrs)
            written[...] = np.ma.array(np.nan_to_num(variable.values), mask=variable.isnull())
    return path


def by_zarr(model, path, version, **fills):
    group = zarr.open_group(path, mode="w", zarr_format=version)
    for name, it in model.variables.items():
        names = {"dimension_names": it.dims} if version == 3 else {}
        attributes = it.attrs | ({"_ARRAY_DIMENSIONS": it.dims} if version == 2 else {})
        options = {"shape": it.shape, "dtype": it.dtype, "fill_value": fills.get(name, 0), "attributes": attributes}
        group.create_array(name, **options, **names, config={"write_empty_chunks": True})[...] = it.values
    zarr.consolidate_metadata(path)
    return path


# The type, how it holds a head of 20, what marks a free cell, and the attributes.
MARKINGS = {
    "_FillValue": ("f4", 20, -9999, {"_FillValue": np.float32(-9999)}),
    "missing_value in double": ("f4", 20, 1e20, {"missing_value": 1e20}),
    "missing_value as text": ("f8", 20, -9999, {"missing_value": "-9999"}),
    "nodata": ("f8", 20, -9999, {"nodata": -9999.0}),
    "nodatavals": ("i2", 20, -1, {"nodatavals": [-1.0]}),
    "NODATA_value in six digits": ("f4", 20, np.finfo("f4").min, {"NODATA_value": -3.40282e38}),
    "valid_range": ("f8", 20, -9999, {"valid_range": [-500.0, 9000.0]}),
    "valid_min": ("i4", 20, -1, {"valid_min": 20}),
    "valid_max": ("f4", 20, 1e30, {"valid_max": 20.0}),
    "the default double": ("f8", 20, netCDF4.default_fillvals["f8"], {}),
    "the default float": ("f4", 20, netCDF4.default_fillvals["f4"], {}),
    "the default short": ("i2", 20, netCDF4.default_fillvals["i2"], {}),
    "the default long": ("i8", 20, netCDF4.default_fillvals["i8"], {}),
    "packed, by range": ("i2", 1000, 5, {"scale_factor": 0.01, "add_offset": 10.0, "valid_range": [100, 2000]}),
    "packed downwards": ("i2", -40, 5, {"scale_factor": -0.5, "valid_max": 0}),
    "packed, by nodata": ("i2", 40, 20, {"scale_factor": np.float32(0.5), "nodata": 20}),
    "unsigned": ("i1", -96, -1, {"_Unsigned": "true", "scale_factor": 0.125, "_FillValue": np.int8(-1)}),
    "unsigned, by range": ("i1", -96, -2, {"_Unsigned": "true", "scale_factor": 0.125, "valid_range": [0, -6]}),
}


@pytest.mark.parametrize("marking", MARKINGS)
def test_every_marking_of_a_missing_value_is_obeyed_at_every_door(tmp_path, marking):
    *numbers, attributes = MARKINGS[marking]
    model = valley().assign(fixed_head=marked(valley().fixed_head, *numbers, **attributes))
    model.to_netcdf(file := tmp_path / "m.nc")
    stores = [write(model, tmp_path / f"{version}.zarr", zarr_format=version) for version in (2, 3)]
    found = [head(given) for given in (model, file, xr.load_dataset(file), *stores)]
    assert found == pytest.approx([true_head(valley())] * 5)


@pytest.mark.parametrize("kind", ["f4", "i1", "i4", "u2"])
def test_what_netcdf_masked_is_inactive_and_has_no_head(tmp_path, kind):
    coast = valley().assign(active=xr.where((valley().x > 900) & (valley().y < 400), np.nan, 1))
    coast.fixed_head.attrs["scale_factor"] = 0.5
    file = by_netcdf4(coast, tmp_path / "m.nc", active=kind, fixed_head="i2")
    right = layered.solve(valley().assign(active=coast.active.notnull()))["head"]
    for given in (file, xr.load_dataset(file)):
        xr.testing.assert_allclose(layered.solve(given)["head"], right)


def test_255_is_doubtful_in_netcdf_but_is_a_number_in_a_mask_from_gdal(tmp_path):
    model = valley().assign(active=xr.full_like(valley().recharge, 255, "u1"))
    assert head(model) == pytest.approx(true_head(model))
    with pytest.raises(BadInput, match="active holds 255.0, .* NetCDF writes that for a masked byte"):
        layered.solve(by_netcdf4(model, tmp_path / "m.nc", active="u1"))


def test_a_tiny_marker_is_not_taken_for_0():
    sea = valley().assign(fixed_head=marked(valley().fixed_head, "f8", 0, 1e-300, missing_value=1e-300))
    assert head(sea) == pytest.approx(true_head(valley()) - 20)


def test_a_marker_is_obeyed_though_an_encoding_would_pack_the_values():
    model = valley().assign(fixed_head=marked(valley().fixed_head, "f8", 20, -9999, nodata=-9999))
    model.fixed_head.encoding |= {"dtype": "int16", "scale_factor": 0.01}
    assert head(model) == pytest.approx(true_head(valley()))


def test_a_value_at_the_end_of_its_valid_range_is_kept_in_single_precision():
    model = valley()
    model["recharge"] = model.recharge.astype("f4").assign_attrs(valid_range=[1e-3, 1e-3])
    assert head(model) == pytest.approx(true_head(valley()))


@pytest.mark.parametrize(
    ("attributes", "message"),
    [
        ({"scale_factor": 0.01, "valid_range": [0.0, 100.0]}, "may be of the packed or the unpacked values"),
        ({"nodata": "sea"}, "nodata of fixed_head is no number"),
        ({"valid_range": 3}, "must be two numbers"),
        ({"valid_range": [3, 2]}, "valid range of fixed_head is empty"),
    ],
)
def test_attributes_that_leave_it_open_what_is_missing_are_refused(attributes, message):
    with pytest.raises(BadInput, match=message):
        layered.solve(valley().assign(fixed_head=marked(valley().fixed_head, "i2", 2000, -1, **attributes)))


def test_zeros_that_are_the_fill_value_of_version_2_are_refused_where_that_matters(tmp_path):
    model, path = valley().assign(top=40.0, bottom=-10.0), tmp_path / "m.zarr"
    sea = model.assign(fixed_head=0 * model.fixed_head)
    with pytest.raises(BadInput, match="fixed_head holds 0.0, .* version 2.* fill value NaN"):
        layered.solve(by_zarr(sea, path, 2))
    assert head(by_zarr(sea, path, 2, fixed_head=np.nan)) == pytest.approx(true_head(sea))
    said = model.assign(fixed_head=model.fixed_head.fillna(0).assign_attrs(missing_value=0))
    assert head(by_zarr(said, path, 2)) == pytest.approx(true_head(model))
    with pytest.raises(BadInput, match="Zeros in bottom were read as missing"):
        layered.solve(by_zarr(valley(), path, 2))
    from_0 = model.assign_coords(y=model.y - 50).assign(well_y=model.well_y - 50, convertible=0)
    found = layered.solve(by_zarr(from_0, path, 2))["head"]
    assert found.y[0] == 0 and found[0, 6, 8] == pytest.approx(true_head(model))


def test_a_fill_value_of_version_3_that_looks_like_a_marker_must_be_named_as_one(tmp_path):
    model, path = valley().assign(fixed_head=valley().fixed_head.fillna(-9999)), tmp_path / "m.zarr"
    with pytest.raises(BadInput, match="fixed_head holds -9999.0, .* missing_value=-9999.0"):
        layered.solve(by_zarr(model, path, 3, fixed_head=-9999))
    model.fixed_head.attrs["missing_value"] = -9999.0
    assert head(by_zarr(model, path, 3, fixed_head=-9999, k=5)) == pytest.approx(true_head(valley()))


def member(connected, model, multiplier):
    return series.batch(model, {"a": {"conductivity": [multiplier]}}, observe=[WELL], cluster=connected)


def observed(*arguments):
    return member(*arguments).observed.item()


def refusal_of(*arguments):
    assert not (found := member(*arguments)).certified
    return found.message.item()


def test_a_night_a_field_and_initial_heads_are_read_by_the_same_rules(connected, tmp_path):
    model, is_east = valley(), valley().x > 600
    layered.simulate(write(model, tmp_path / "rules.zarr"), connected)
    night = model[STRESSES].assign(recharge=model.recharge.where(is_east, 999).assign_attrs(valid_max=1))
    with pytest.raises(BadInput, match=r"x 150\.0 has no value for its recharge"):
        layered.night("rules", write(night, tmp_path / "night.zarr"), connected)
    # Over fixed heads it may be missing. The rest is packed, and is thrice the model's.
    packed = marked(model.recharge.where(model.fixed_head.isnull()), "i2", 30, 999, scale_factor=1e-4, valid_max=100)
    found = layered.night("rules", write(night.assign(recharge=packed), tmp_path / "masked.zarr"), connected)
    assert found.window()[0, 6, 8] == pytest.approx(true_head(valley(rain=3e-3)))
    holed = field(2.0).assign(multiplier=field(2.0).multiplier.where(is_east, 9999).assign_attrs(nodata=9999))
    assert "positive conductivity" in refusal_of(connected, "rules", {"field": write(holed, tmp_path / "field.zarr")})
    with pytest.raises(BadInput, match="the cell at layer 1"):
        layered.solve(through([1], model).assign(initial_head=((), -9999.0, {"nodata": -9999})))


def test_a_field_that_was_cut_to_one_layer_or_row_multiplies_no_other(connected, tmp_path):
    model = valley().drop_vars("layer").assign_coords(layer=[1, 2]).assign(bottom=("layer", [25.0, 0]))
    layered.simulate(write(model, tmp_path / "two.zarr"), connected)
    whole = field(10.0) + 0 * model.layer
    for axis, cut in ("layer", whole.sel(layer=2)), ("y", whole.isel(y=3)):
        store = write(cut, tmp_path / f"{axis}.zarr")
        assert f"drop its coordinate {axis} if it is meant for all" in refusal_of(connected, "two", {"field": store})
    one = {"field": str(tmp_path / "layer.zarr")}
    assert "says that it is of layer 2" in refusal_of(connected, "two", one | {"layer": 0})
    assert observed(connected, "two", one | {"layer": 1}) == pytest.approx(head(model.assign(k=("layer", [5, 50]))))
    store = write(whole.sel(layer=2, drop=True), tmp_path / "all.zarr")
    assert observed(connected, "two", {"field": store}) == pytest.approx(head(model.assign(k=50)))


@pytest.mark.parametrize(("unit", "times"), [("seconds", [864000, 1728000]), ("days", [0.5, 1, 1.5])])
def test_times_keep_their_unit_though_xarray_makes_durations_of_them(tmp_path, monkeypatch, unit, times):
    """Its versions up to 2025 do that unless they are told not to."""
    model = through(times, valley()).assign(specific_storage=1e-4 * times[0])
    model.time.attrs["units"] = unit
    model.to_netcdf(file := tmp_path / "m.nc")
    for name in "open_dataset", "decode_cf":
        real = getattr(xr, name)
        monkeypatch.setattr(xr, name, lambda it, real=real, **more: real(it, **{"decode_timedelta": True} | more))
    with xr.open_dataset(file) as decoded:
        assert decoded.time.dtype.kind == "m"
        for given in (file, decoded):
            assert head(given) == pytest.approx(true_heads(model))
        with pytest.raises(BadInput, match="durations do not say which"):
            layered.solve(decoded.drop_encoding())


def in_degrees():
    model = valley()
    return model.assign_coords(x=model.x / 1e4, y=model.y / 1e4).assign(well_x=0.085, well_y=0.065)


@pytest.mark.parametrize(
    ("name", "attributes"),
    [
        ("x", {"units": "degrees_east"}),
        ("y", {"standard_name": "latitude"}),
        ("crs", {"grid_mapping_name": "latitude_longitude"}),
        ("crs", {"crs_wkt": 'GEOGCS["WGS 84"]'}),
        ("k", {"crs": "EPSG:4326"}),
    ],
)
def test_degrees_are_not_taken_for_lengths(tmp_path, name, attributes):
    model = in_degrees().assign_coords(crs=0)
    model[name].attrs |= attributes
    for given in (model, write(model, tmp_path / "m.zarr")):
        if name in "yx":
            with pytest.raises(BadInput, match=f"{name} is in degrees, but . is not"):
                layered.solve(given)
        else:
            rain = layered.solve(given).inflow.sel(boundary="recharge")
            assert rain == pytest.approx(1e-3 * 11 * 12 * 1105.743 * 1113.195, rel=1e-5)


def test_units_that_are_stated_must_agree():
    model = through([1], valley()).assign_coords(crs=((), 0, {"crs_wkt": 'PROJCS["RD New",GEOGCS["Amersfoort"]]'}))
    units = {"x": "metre", "top": "m above NAP", "k": "m d-1", "recharge": "meters/day", "well_rate": "m3/d"}
    for name, unit in (units | {"time": "days", "specific_storage": "1/m"}).items():
        model[name].attrs["units"] = unit
    assert head(model) == pytest.approx(true_heads(model))
    for name, unit, kind in ("y", "km", "length"), ("recharge", "mm/day", "length"), ("time", "hours", "time"):
        with pytest.raises(BadInput, match=f'{name} is in "{unit}".* one unit of {kind}'):
            layered.solve(model.assign({name: model[name].assign_attrs(units=unit).variable}))
