"""Projections, units and times count wherever and however a store states them."""

import numpy as np
import pytest
import rasterio
import xarray as xr
from rasterio.crs import CRS

from freewheel import BadInput, layered
from test_inherited_attributes import stating
from test_missing_values import in_degrees
from test_national_models import dated, heads, near
from test_stated import after, mapped, rain
from valley import STRESSES, field, valley, write

pytestmark = pytest.mark.filterwarnings("ignore:The data type")


def as_json(crs):
    return {key: it for key, it in CRS.from_user_input(crs).to_dict(projjson=True).items() if key != "id"}


def on_a_letter(model, crs):
    return model.assign(crs=((), b"", {"crs_wkt": crs.to_wkt()}), top=model.top.assign_attrs(grid_mapping="crs"))


PLACES = {
    "a code": lambda model, crs: model.assign_attrs(crs=crs.to_string()),
    "JSON": lambda model, crs: model.assign_attrs({"proj:projjson": crs.to_dict(projjson=True)}),
    "GDAL's Zarr": lambda model, crs: model.assign(top=model.top.assign_attrs(_CRS={"wkt": crs.to_wkt()})),
    "GDAL's NetCDF": on_a_letter,
    "another name": lambda model, crs: model.assign_attrs(projection=crs.to_wkt()),
}


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize(("code", "model"), [(4301, in_degrees), (28992, valley)])
def test_any_projection_is_solved_on_and_kept_in_the_results(tmp_path, place, code, model):
    store = write(PLACES[place](model(), CRS.from_epsg(code)), tmp_path / "m.zarr", seal=True)
    assert heads(store, files=[tmp_path / "a.tif", tmp_path / "a.nc"]) == near(heads(mapped(model(), code)))
    for file in tmp_path / "a.tif", f"netcdf:{tmp_path}/a.nc:head":
        with rasterio.open(file) as found:
            assert found.crs.to_epsg() == code


@pytest.mark.parametrize(("code", "model"), [(4301, in_degrees), (28992, valley)])
def test_a_projection_that_is_given_by_code_and_in_esris_words_is_kept(tmp_path, code, model):
    stated = model().assign_attrs(crs=f"EPSG:{code}", esri_wkt=CRS.from_epsg(code).to_wkt("WKT1_ESRI"))
    heads(write(stated, tmp_path / "m.zarr", seal=True), files=[tmp_path / "a.tif"])
    with rasterio.open(tmp_path / "a.tif") as found:
        assert found.crs and found.crs.to_epsg() == code


@pytest.mark.parametrize("figure", ["+R=6371000", "+ellps=bessel", "+datum=NAD27", "+a=6378388 +rf=297"])
def test_the_figure_of_the_earth_counts_in_projs_words_and_json(figure):
    words = f"+proj=longlat {figure}"
    for crs in words, as_json(words):
        assert rain(in_degrees().assign_attrs(crs=crs)) == pytest.approx(rain(mapped(in_degrees(), words)), rel=1e-9)


@pytest.mark.parametrize("crs", ["ESRI:102718", "EPSG:9749", as_json(2263)])
def test_a_map_that_may_be_in_feet_is_not_taken_for_metres(crs):
    with pytest.raises(BadInput, match="map projection"):
        layered.solve(stating(valley(), k="m/d").assign_attrs(crs=crs))


REMARKS = ["m p.a.", "m annually", "m/d x 1000", "m/d E-3", "m/d (log10)", "m/d in thousands", ["mm/d"]]


@pytest.mark.parametrize(("name", "unit"), [*(("recharge", it) for it in REMARKS), ("fixed_head", "m below surface")])
def test_what_follows_a_unit_is_not_dropped(name, unit):
    with pytest.raises(BadInput, match=f"{name} is in "):
        layered.solve(stating(valley(), k="m/d", **{name: unit}))


def test_a_factor_in_per_cent_is_refused(connected, tmp_path):
    layered.simulate(write(valley(), tmp_path / "m.zarr"), connected, name=tmp_path.name)
    factors = write(stating(field(110), multiplier="%"), tmp_path / "f.zarr")
    with pytest.raises(BadInput, match='multiplier is in "%"'):
        connected.submit(tmp_path.name, changes=[{"variable": "recharge", "scale": factors}])


@pytest.mark.parametrize("unit", [1.0, np.timedelta64(1, "D")])
def test_a_start_time_counts_beside_numbers_and_durations(unit):
    assert heads(dated(np.array([3680, 3710]) * unit, start_time=3650 * unit)) == after(30, 60)


def test_plain_numbers_beside_durations_are_in_the_unit_of_k(tmp_path):
    hours = np.timedelta64(1, "h")
    bounded = dated(
        xr.Variable("time", [12 * hours, 36 * hours], {"bounds": "edges"}), edges=(("time", "nv"), [[0.0, 1], [1, 2]])
    )
    for model in (bounded, dated(np.array([276, 300]) * hours, start_time=10.5)):
        assert heads(model) == after(1, 2) and heads(write(model, tmp_path / "m.zarr")) == after(1, 2)
    with pytest.raises(BadInput, match="start_time is 3650"):
        layered.solve(dated([1.0, 2.0], start_time=3650))


def test_a_remark_that_changes_nothing_is_taken():
    units = dict(top="m (ground surface elevation)", fixed_head="m NAP (total head, annual mean)")
    assert heads(stating(valley(), recharge="m d-1 (daily mean)", **units)) == near(heads(valley()))


@pytest.mark.filterwarnings("ignore::Warning")
@pytest.mark.parametrize("version", [2, 3])
def test_constants_for_which_xarray_writes_no_chunk_are_read_once_they_are_sealed(tmp_path, version):
    model = valley().assign_coords(layer=[0]).assign(bottom=0, initial_head=0, convertible=("layer", [False]))
    model.assign(well_layer=("well", [0])).to_zarr(tmp_path / "m.zarr", zarr_format=version)
    zeros = layered.seal(tmp_path / "m.zarr")
    assert zeros == dict.fromkeys(["layer", "bottom", "initial_head", "convertible", "well_layer"], 0)
    assert heads(tmp_path / "m.zarr") == near(heads(valley()))


@pytest.mark.parametrize(
    "stated", [{"positive": "down"}, *({"units": f"m {it}"} for it in ("b.g.l.", "bsl", "u. GOK"))]
)
def test_a_depth_is_no_elevation(stated):
    with pytest.raises(BadInput, match="bottom is (positive down|in )"):
        layered.solve(valley().assign(bottom=valley().bottom.assign_attrs(stated)))


@pytest.mark.parametrize("year", [2050, "2100"])
def test_the_year_of_a_climate_projection_is_no_map(tmp_path, year):
    layered.solve(valley().assign_attrs(crs="EPSG:28992", projection=year), files=tmp_path / "map.tif")
    with rasterio.open(tmp_path / "map.tif") as raster:
        assert raster.crs == CRS.from_epsg(28992)


def test_bounds_may_miss_each_other_by_rounding():
    ends = 0.1 * np.arange(1, 8)
    model = dated(xr.Variable("time", ends, {"bounds": "edges"}), edges=(("time", "nv"), np.c_[ends - 0.1, ends]))
    assert heads(model) == after(*ends)


def test_a_nights_wells_may_be_in_the_degrees_of_its_model(connected, tmp_path):
    model = stating(mapped(in_degrees(), 4326).reset_coords("spatial_ref"), well_x="degrees_east")
    layered.simulate(write(model, tmp_path / "m.zarr"), connected, name=tmp_path.name)
    night = layered.night(tmp_path.name, write(model[STRESSES], tmp_path / "n.zarr"), connected, rtol=1e-10)
    assert night.window().values == pytest.approx(heads(model))


def test_a_code_on_grs_80_leaves_a_model_on_the_grid_that_format_8_gave_it(connected, tmp_path):
    model = in_degrees().rename(y="lat", x="lon")
    (first,) = layered.simulate(write(model, tmp_path / "m.zarr"), connected, name=tmp_path.name)
    coded = write(model.assign_attrs(crs="EPSG:4269"), tmp_path / "coded.zarr")
    (second,) = layered.simulate(coded, connected, name=f"{tmp_path.name}-coded")
    night = layered.night(tmp_path.name, coded, connected)
    assert first.certificate.matrix_hash == second.certificate.matrix_hash == night.certificate.matrix_hash


def test_a_store_that_was_sealed_after_its_load_is_the_same_model(connected, tmp_path):
    store = write(valley(), tmp_path / "m.zarr")
    first = connected._run("load", store, name=tmp_path.name)
    layered.seal(store)
    assert connected._run("load", store, name=tmp_path.name)["id"] == first["id"]
    with pytest.raises(BadInput, match="other data"):
        connected._run("load", write(valley(k=6.0), tmp_path / "m.zarr", seal=True), name=tmp_path.name)
