"""What a store states is understood or refused, and a gap in it is never a value."""

import shutil

import numcodecs
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from rasterio.crs import CRS
from zarr import codecs

from freewheel import BadInput, layered
from object_store import ObjectStore
from support import freewheel
from test_inherited_attributes import stating
from test_missing_values import head, in_degrees
from test_national_models import bounded, dated, heads, near
from valley import STRESSES, through, true_head, valley, write

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")


def mapped(model, code, version="WKT1_GDAL", name="spatial_ref"):
    return model.assign_coords({name: ((), 0, {"crs_wkt": CRS.from_user_input(code).to_wkt(version=version)})})


def rain(model):
    return layered.solve(model).inflow.sel(boundary="recharge").item()


@pytest.mark.parametrize(
    ("crs", "version"),
    [
        ("EPSG:4269", None),
        ("urn:ogc:def:crs:EPSG::4258", None),
        ("OGC:CRS84", None),
        (4326, None),
        ("+datum=WGS84 +proj=latlong", None),
        ("EPSG:5498", "WKT1_GDAL"),
        ("EPSG:9518", "WKT2_2019"),
        ("EPSG:4326", "WKT2_2015"),
        ("+proj=longlat +ellps=GRS80 +towgs84=1,2,3", "WKT2_2019"),
    ],
)
def test_any_geographic_projection_puts_a_grid_in_degrees(crs, version):
    model = mapped(in_degrees(), crs, version) if version else in_degrees().assign_attrs(crs=crs)
    assert rain(model) == pytest.approx(1e-3 * 11 * 12 * 1105.743 * 1113.195, rel=1e-5)


def test_a_code_gives_its_own_ellipsoid():
    assert rain(in_degrees().assign_attrs(crs="EPSG:4289")) == pytest.approx(rain(mapped(in_degrees(), 4289)), rel=1e-9)


@pytest.mark.parametrize("crs", ["EPSG:4807", "ESRI:104199", "ours"])
def test_a_projection_in_grads_or_unknown_needs_units_on_the_axes(crs):
    model = in_degrees().assign_attrs(crs=crs)
    with pytest.raises(BadInput, match="give y and x the attribute units"):
        layered.solve(model)
    assert rain(stating(model, y="m", x="m")) == pytest.approx(1e-3 * 11 * 12 * 1e-4)
    assert head(valley().assign_attrs(crs=crs)) == pytest.approx(true_head(valley()))


@pytest.mark.parametrize("version", ["WKT1_GDAL", "WKT1_ESRI", "WKT2_2019"])
def test_the_unit_of_a_map_counts_where_the_axes_state_none(version):
    model = mapped(valley(), "EPSG:2263+5703", version)
    with pytest.raises(BadInput, match=r"by the map projection .* one unit of length"):
        layered.solve(stating(model, k="m/d"))
    for sound in stating(model, k="ft/d", top="ft"), stating(model, k="m/d", y="m", x="m"):
        assert head(sound) == pytest.approx(true_head(model))


def test_a_projection_that_is_given_twice_is_kept(tmp_path):
    model = mapped(mapped(valley(), 28992), 28992, "WKT2_2019", name="crs")
    layered.solve(model, files=[tmp_path / "map.nc"])
    assert CRS.from_wkt(xr.load_dataset(tmp_path / "map.nc").spatial_ref.crs_wkt).to_epsg() == 28992


@pytest.mark.parametrize("unit", ["mmday-1", "mmd-1", "l/m2/d", "ms-1", "m/week", "m/jaar", "m3/d", "W m-2"])
def test_no_stated_unit_is_ignored(unit):
    with pytest.raises(BadInput, match=f'recharge is in "{unit}"'):
        layered.solve(stating(valley(), k="m/d", recharge=unit))


@pytest.mark.parametrize("name", ["recharge", "convertible"])
def test_a_gap_is_refused_only_over_cells_that_need_a_value(name):
    model = valley().assign(convertible=0.0)
    gapped = model.assign({name: model[name].where(model.x < model.x[-1].item())})
    with pytest.raises(BadInput, match=f"x 1150.0 has no value for (its )?{name}"):
        layered.solve(gapped)
    land = model.x < model.x[-1].item()
    assert head(gapped.assign(active=land)) == pytest.approx(head(model.assign(active=land)))


def with_a_river():
    model = valley()
    return model.assign(river_stage=(25.0 + 0 * model.y).where(model.x == 650), river_conductance=9.0, river_bottom=9.0)


QUARTERS = {"river_stage": {"chunks": (6, 6)}}


@pytest.mark.parametrize("version", [2, 3])
def test_a_lost_chunk_of_a_river_is_refused_in_a_model_and_in_a_night(connected, tmp_path, version):
    model, options = with_a_river(), dict(encoding=QUARTERS, zarr_format=version)
    layered.simulate(write(model, tmp_path / "whole.zarr", **options), connected, name=tmp_path.name)
    store = write(model, tmp_path / "m.zarr", **options)
    (tmp_path / "m.zarr/river_stage" / ("1.1" if version == 2 else "c/1/1")).unlink()
    for door in layered.solve, lambda store: layered.night(tmp_path.name, store, connected):
        with pytest.raises(BadInput, match=r"river_stage lacks its chunk .* `freewheel seal`"):
            door(store)


def without_the_chunk_of(name, value, path, **options):
    valley().assign({name: value}).to_zarr(path, **options)
    (chunk,) = (it for it in (path / name).rglob("*") if it.is_file() and it.name in "c0")
    chunk.unlink()
    return path


SMALL = {"fixed_head": ("layer", [20.0]), "barrier_x": 1e-3}


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("name", SMALL)
def test_a_lost_chunk_of_one_value_or_of_one_for_each_layer_is_refused(tmp_path, name, version):
    with pytest.raises(BadInput, match=f"{name} lacks its chunk .* `freewheel seal`"):
        layered.solve(without_the_chunk_of(name, SMALL[name], tmp_path / "m.zarr", zarr_format=version))


@pytest.mark.parametrize(("name", "value"), [("convertible", True), ("bottom", -20)])
def test_a_lost_chunk_of_flags_by_layer_is_known_by_its_folder(tmp_path, name, value):
    with pytest.raises(BadInput, match=f"{name} lacks its chunk"):
        layered.solve(without_the_chunk_of(name, ("layer", [value]), tmp_path / "m.zarr"))


@pytest.mark.parametrize(
    ("name", "value", "zero", "version"),
    [
        *(("convertible", True, False, version) for version in (2, 3)),
        *(("bottom", -20, 0, version) for version in (2, 3)),
        ("convertible", ("layer", [True]), ("layer", [False]), 2),
    ],
)
def test_a_lost_chunk_of_a_single_flag_is_refused(tmp_path, name, value, zero, version):
    """Its files and folders are those of a sound store, so that one is refused too, until it is sealed."""

    def contents(store):
        return {it.relative_to(store): it.is_file() and it.read_bytes() for it in store.rglob("*")}

    options = dict(zarr_format=version)
    store = without_the_chunk_of(name, value, tmp_path / "m.zarr", **options)
    valley().assign({name: zero}).to_zarr(sound := tmp_path / "sound.zarr", **options)
    assert contents(store) == contents(sound)
    for each in store, sound:
        with pytest.raises(BadInput, match=f"{name} lacks its chunk .* run `freewheel seal` on {each}"):
            layered.solve(each)
    assert layered.seal(sound) == {name: 0}
    assert head(sound) == pytest.approx(head(valley().assign({name: zero})))


@pytest.mark.parametrize("version", [2, 3])
def test_a_lost_variable_is_missed_by_the_list_that_xarray_writes(tmp_path, version):
    valley().to_zarr(store := tmp_path / "m.zarr", zarr_format=version)
    shutil.rmtree(store / "recharge")
    with pytest.raises(BadInput, match="lists the variable recharge, but has lost it"):
        layered.solve(store)
    with pytest.raises(BadInput, match="lists the variable recharge, but has lost it"):
        layered.seal(store)
    zarr.consolidate_metadata(store)
    layered.seal(store)
    assert head(store) == pytest.approx(head(valley().drop_vars("recharge")))


@pytest.mark.parametrize("version", [2, 3])
def test_a_store_that_does_not_list_its_variables_needs_its_seal(tmp_path, version):
    valley().to_zarr(store := tmp_path / "m.zarr", zarr_format=version, consolidated=False, write_empty_chunks=True)
    shutil.rmtree(shutil.copytree(store, lossy := tmp_path / "lossy.zarr") / "recharge")
    for each in store, lossy:
        with pytest.raises(BadInput, match=f"no consolidated metadata.* run `freewheel seal` on {each}"):
            layered.solve(each)
    layered.seal(store)
    assert head(store) == pytest.approx(true_head(valley()))


CHECKSUMS = ["Adler32", "CRC32", "CRC32C", "Fletcher32"]


@pytest.mark.parametrize("layout", [dict(chunks=(1472, 1472)), dict(chunks=(64, 64), shards=(1472, 1472))])
@pytest.mark.parametrize("checksum", ["Crc32cCodec", *CHECKSUMS])
def test_the_checksum_of_a_large_chunk_is_checked(tmp_path, checksum, layout):
    model = valley().assign(k=(("y", "x"), np.full((12, 12), k := float(valley().k))))
    store = write(model, tmp_path / "m.zarr", encoding={"k": layout | {"compressors": [getattr(codecs, checksum)()]}})
    assert head(store) == pytest.approx(true_head(valley()))
    chunk = tmp_path / "m.zarr/k/c/0/0"
    chunk.write_bytes(chunk.read_bytes().replace(np.float64(k).tobytes(), np.float64(k / 2).tobytes(), 1))
    with pytest.raises(BadInput, match="checksum is wrong"):
        layered.solve(store)


@pytest.mark.parametrize("checksum", CHECKSUMS)
def test_sound_stores_are_read_whatever_stands_before_a_checksum(tmp_path, checksum):
    k = np.random.default_rng(1).uniform(4, 6, (12, 12)).round(1).astype("f4")
    model, own = valley().assign(k=(("y", "x"), k)), getattr(codecs, checksum)()
    right = head(model)
    for version, encoding in [
        (3, dict(chunks=(3, 3), compressors=[codecs.Zlib(), own])),
        (3, dict(chunks=(6, 2064), shards=(2064, 2064), compressors=[codecs.Shuffle(elementsize=4), own])),
        (2, dict(filters=[getattr(numcodecs, checksum)()])),
    ]:
        store = write(model, tmp_path / "m.zarr", zarr_format=version, encoding={"k": encoding})
        assert head(store) == pytest.approx(right)


def after(*days):
    return near(heads(through(list(days), valley()).assign(recharge=1e-3)))


def test_bounds_of_time_are_never_dropped(tmp_path):
    model, right = bounded(pd.date_range("2024-01-01", periods=3, freq="MS")), after(31, 60)
    model.time.encoding["units"] = "hours since 2024-01-01"
    model.to_netcdf(file := tmp_path / "m.nc")
    assert heads(xr.load_dataset(file, decode_times=False, decode_coords="all")) == right
    numbered = dated(
        xr.Variable("time", [15.5, 45.5], {"bounds": "edges"}), edges=(("time", "nv"), [[0, 31], [31, 60]])
    )
    assert heads(numbered) == right
    with pytest.raises(BadInput, match='bounds in "time_bounds", which the model lacks'):
        layered.solve(model.drop_vars("time_bounds"))


@pytest.mark.parametrize(
    ("first", "every", "zone", "days"),
    [
        ("2024-01-31", "ME", "Australia/Brisbane", [31, 60]),
        ("2024-01-31", "ME", "Australia/Brisbane", [31, 60, 91]),
        ("2024-04-01", "MS", "Europe/Amsterdam", [31 - 1 / 24, 61 - 1 / 24]),
        ("2024-03-30", "D", "Europe/Amsterdam", [1, 2, 3 - 1 / 24]),
    ],
)
def test_months_and_days_are_counted_in_the_zone_of_the_dates(first, every, zone, days):
    assert heads(dated(pd.date_range(first, periods=len(days), freq=every, tz=zone))) == after(*days)


@pytest.mark.parametrize(
    ("units", "calendar"),
    [
        ("days since 2020-01", "standard"),
        ("Days since 2020", "standard"),
        ("days since 20200101T0600", "standard"),
        ("days since 2020/01/01", "standard"),
        ("hrs since 2020-01-01 12:00:00", "standard"),
        ("hours since 2020-01-01 12:00:00 +0530", "standard"),
        ("hours since 2020-01-01 00:00:00 GMT", "standard"),
        ("ms since 2020-01-01", "noleap"),
        ("months since 2020-01-01", "360_day"),
        ("common_years since 2020-01-01", "noleap"),
    ],
)
def test_dates_are_read_in_any_units_that_xarray_reads(units, calendar):
    ticks = np.array([1.0, 3.0]) * (1e8 if units.startswith("ms") else 1)
    model = dated(
        xr.Variable("time", ticks, {"units": units, "calendar": calendar}), start_time=np.datetime64("2019-12-30")
    )
    assert heads(model) == near(heads(xr.decode_cf(model)))


def test_months_are_counted_in_the_zone_of_a_files_epoch():
    assert heads(dated(xr.Variable("time", [30.0, 59.0], {"units": "days since 2024-01-01 00:00 +10:00"}))) == after(
        31, 60
    )


def uneven():
    widths = np.linspace(80, 135, 12)
    return valley().assign_coords(x=widths.cumsum() - widths / 2).assign(dx=("x", widths))


GRIDS = {
    "widths that are no coordinate": uneven(),
    "a projection that is none": mapped(in_degrees(), 4269).reset_coords("spatial_ref"),
    "a projection on k alone": in_degrees().assign(k=valley().k.assign_attrs(crs="EPSG:4326")),
}


@pytest.mark.parametrize("grid", GRIDS)
def test_a_night_that_is_taken_from_its_model_is_on_its_grid(connected, tmp_path, grid):
    model, name = GRIDS[grid], tmp_path.name
    layered.simulate(write(model, tmp_path / "m.zarr"), connected, name=name)
    wetter = model.assign(recharge=2 * model.recharge)
    store = write(wetter[STRESSES], tmp_path / "night.zarr")
    assert layered.night(name, store, connected, rtol=1e-10).window().values == pytest.approx(heads(wetter))
    elsewhere = wetter[STRESSES].assign_coords(x=model.x * 1.01)
    for other in elsewhere, mapped(stating(wetter[STRESSES], y="degrees", x="degrees"), 4289):
        with pytest.raises(BadInput, match=r"other coordinates|not evenly spaced"):
            layered.night(name, write(other, tmp_path / "other.zarr"), connected)


def test_a_listing_that_is_cut_with_no_token_is_refused(tmp_path):
    write(valley(), tmp_path / "models/m.zarr")
    page = b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
    with ObjectStore(tmp_path) as store:
        store.fault = lambda it: it.verb == "LIST" and "recharge" in it.key and (200, page)
        outcome = freewheel("seal", "s3://models/m.zarr", **store.environment)
    assert outcome.status and "cut its listing short" in outcome.stderr
    assert not list(tmp_path.rglob("freewheel-seal.json"))


def test_marks_of_folders_are_no_strays_of_an_export(tmp_path):
    model, marked = write(valley(), tmp_path / "models/m.zarr"), []
    mark = b"<Key>h.zarr/head/c/0/</Key><Size>0</Size><LastModified>2024-01-01T00:00:00Z</LastModified>"

    def with_a_mark(request):
        if request.verb != "LIST" or not request.key.endswith("h.zarr/head/"):
            return None
        marked.append(request.key)
        status, page, _ = store.forward(request, b"")
        return status, page.replace(b"<Contents>", b"<Contents>" + mark + b"</Contents><Contents>", 1)

    with ObjectStore(tmp_path) as store:
        store.fault = with_a_mark
        outcome = freewheel("simulate", "--here", model, "--out", "s3://models/h.zarr", **store.environment)
    assert marked and outcome.status == 0, outcome.stderr
    found = xr.open_zarr(tmp_path / "models/h.zarr", chunks=None)["head"]
    assert found.values[0, 6, 8] == pytest.approx(true_head(valley()))
