"""A model gives the same heads with whatever codecs, labels and litter its tools have left on it."""

import datetime
import json
import shutil
from pathlib import Path

import numcodecs
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from freewheel import BadInput, layered
from object_store import ObjectStore
from support import freewheel
from valley import STRESSES, true_head, valley, write

pytestmark = pytest.mark.filterwarnings(
    "ignore:Numcodecs codecs", "ignore:The data type", "ignore:Duplicate name", "ignore:Object at"
)


def rainy():
    """Its rain differs from cell to cell, and is exact even in half precision."""
    rain = np.random.default_rng(1).integers(1, 32, (12, 12)) / 2**14
    return valley().assign(recharge=(("y", "x"), rain))


def assert_right(given):
    assert layered.solve(given)["head"].sel(layer=1, y=650, x=850) == pytest.approx(true_head(rainy()))


def named(name, **configuration):
    return {"name": f"numcodecs.{name}", "configuration": configuration}


SCALED = {"offset": 0, "scale": 2**14, "dtype": "<f8", "astype": "|u1"}
ENCODINGS = [
    *((2, {"compressors": [codec]}) for codec in (numcodecs.LZ4(), numcodecs.BZ2(), numcodecs.LZMA())),
    (2, {"filters": [numcodecs.BitRound(12)]}),
    (2, {"filters": [numcodecs.Delta("<f8")], "chunks": (6, 4)}),
    (2, {"filters": [numcodecs.FixedScaleOffset(**SCALED), numcodecs.Delta("|u1")], "chunks": (6, 4)}),
    (2, {"filters": [numcodecs.Quantize(6, "<f8", "<f4")]}),
    (2, {"filters": [numcodecs.AsType("<f4", "<f8"), numcodecs.Shuffle(4)]}),
    *((2, {"filters": [codec]}) for codec in (numcodecs.Fletcher32(), numcodecs.Adler32(), numcodecs.CRC32())),
    (2, {"dtype": ">f4"}),
    *((version, {"dtype": "float16"}) for version in (2, 3)),
    *((3, {"compressors": [named(name)]}) for name in ("blosc", "zstd", "zlib", "gzip", "lz4", "bz2", "lzma")),
    *((3, {"compressors": [named(name), named("zlib")]}) for name in ("fletcher32", "adler32", "crc32", "shuffle")),
    (3, {"filters": [named("delta", dtype="float64")], "chunks": (6, 4), "shards": (12, 8)}),
    (3, {"filters": [named("bitround", keepbits=12)]}),
    (3, {"filters": [named("quantize", digits=6)]}),
    (3, {"filters": [named("fixedscaleoffset", **SCALED)], "chunks": (6, 4)}),
    *(
        (3, {"filters": [named("fixedscaleoffset", **SCALED | {"astype": it})], "chunks": (6, 4)})
        for it in ("<u1", ">u1")
    ),
    (3, {"filters": [zarr.codecs.TransposeCodec(order=(1, 0))]}),
]


@pytest.mark.parametrize(("version", "encoding"), ENCODINGS, ids=str)
def test_every_usual_codec_is_read(tmp_path, version, encoding):
    encoding = {"recharge": {"chunks": (5, 7)} | encoding}
    assert_right(write(rainy(), tmp_path / "m.zarr", zarr_format=version, encoding=encoding))


def test_an_array_in_fortrans_order_is_read(tmp_path):
    store = write(rainy().drop_vars("recharge"), tmp_path / "m.zarr", zarr_format=2)
    options = {"order": "F", "chunks": (6, 4), "zarr_format": 2, "attributes": {"_ARRAY_DIMENSIONS": ["y", "x"]}}
    zarr.create_array(store, name="recharge", data=rainy().recharge.values, filters=[numcodecs.Delta("<f8")], **options)
    zarr.consolidate_metadata(store)
    assert_right(store)


def test_a_mask_that_is_packed_into_bits_is_read(tmp_path):
    model = rainy().assign(active=(rainy().y > 300) | (rainy().x < 800))
    encoding = {"active": {"filters": [numcodecs.PackBits()], "chunks": (5, 7)}}
    store = write(model, tmp_path / "m.zarr", seal=True, zarr_format=2, encoding=encoding)
    xr.testing.assert_allclose(layered.solve(store)["head"], layered.solve(model)["head"])


def test_filters_that_would_be_undone_out_of_turn_are_refused(tmp_path):
    filters = [zarr.codecs.TransposeCodec(order=(1, 0)), named("delta", dtype="<f8")]
    with pytest.raises(BadInput, match="recharge: the filter delta is not supported together with"):
        layered.solve(write(rainy(), tmp_path / "m.zarr", encoding={"recharge": {"filters": filters}}))


@pytest.mark.parametrize("codec", [numcodecs.LZ4(), numcodecs.BZ2(), numcodecs.LZMA()], ids=str)
def test_no_compressor_unpacks_more_than_a_chunk(tmp_path, codec):
    store = write(rainy(), tmp_path / "m.zarr", zarr_format=2, encoding={"recharge": {"compressors": [codec]}})
    Path(store, "recharge/0.0").write_bytes(codec.encode(bytes(1 << 20)))
    assert "more than the 1152 bytes that it should have" in freewheel("solve", store).stderr


@pytest.mark.parametrize("version", [2, 3])
def test_groups_and_stray_folders_are_passed_over_but_a_variable_without_its_description_is_not(tmp_path, version):
    store = write(rainy(), tmp_path / "m.zarr", seal=True, zarr_format=version)
    Path(store, ".ipynb_checkpoints").mkdir()
    Path(store, ".ipynb_checkpoints/notes.txt").write_text("notes")
    write(valley()[["recharge"]], store, mode="a", group="observations", zarr_format=version)
    assert_right(store)
    layered.seal(store, check=True)
    store = write(rainy(), store, zarr_format=version)
    Path(store, "recharge", {2: ".zarray", 3: "zarr.json"}[version]).unlink()
    assert "as Zarr: recharge: " in freewheel("solve", store).stderr


def test_a_zipped_store_is_read_however_it_was_zipped(connected, tmp_path):
    with zarr.storage.ZipStore(tmp_path / "direct.zarr.zip", mode="w") as store:
        shards = {"recharge": {"chunks": (4, 512), "shards": (4096, 1024)}}
        rainy().to_zarr(store, encoding=shards, write_empty_chunks=True)
    write(rainy(), tmp_path / "m.zarr", seal=True, zarr_format=2)
    contents = shutil.make_archive(tmp_path / "contents", "zip", tmp_path / "m.zarr")
    folder = shutil.make_archive(tmp_path / "folder", "zip", tmp_path, "m.zarr")
    for file in (tmp_path / "direct.zarr.zip", contents, folder):
        assert_right(file)
        (state,) = layered.simulate(file, connected)
        assert state.window()[0, 6, 8] == pytest.approx(true_head(rainy()))
    layered.seal(folder, check=True)
    assert "a zip file is only read" in freewheel("seal", folder).stderr
    Path(contents).write_bytes(Path(contents).read_bytes()[:-30])
    assert freewheel("solve", contents).status == 2


def projected():
    """As `rio.write_crs` and CF's cell bounds leave it."""
    model = rainy().assign_coords(spatial_ref=((), 0, {"crs_wkt": 'PROJCS["RD New"]'}), band=1)
    model.coords["x_bnds"] = ("x", "nv"), np.c_[model.x - 50, model.x + 50]
    model.x.encoding["bounds"], model.recharge.encoding["grid_mapping"] = "x_bnds", "spatial_ref"
    return model


def test_a_projection_and_bounds_are_labels_in_a_model_and_in_a_night(connected, tmp_path):
    projected().to_netcdf(file := tmp_path / "m.nc")
    store, reopened = write(projected(), tmp_path / "projected.zarr"), xr.load_dataset(file)
    unlinked = reopened.assign(recharge=rainy().recharge.variable)
    for given in (projected(), file, store, reopened, unlinked):
        assert_right(given)
    for given in (file, store, reopened):
        assert layered.solve(given).spatial_ref.crs_wkt == 'PROJCS["RD New"]'
    layered.simulate(store, connected)
    night = layered.night("projected", write(projected()[STRESSES], tmp_path / "night.zarr"), connected)
    night.to_zarr(out := tmp_path / "heads.zarr")
    layered.seal(out, check=True)
    heads = xr.open_zarr(out, chunks=None)["head"]
    assert heads[0, 6, 8] == pytest.approx(true_head(rainy()))
    assert heads[heads.grid_mapping].crs_wkt == 'PROJCS["RD New"]'


def with_wells_from_pandas(model):
    table = pd.DataFrame({"well_rate": [-800.0], "well_layer": [1], "owner": ["town"], "number": [3]})
    wells = table.convert_dtypes().rename_axis("well").to_xarray().set_index(well=["owner", "number"])
    return model.drop_vars(list(wells.data_vars)).merge(wells)


def with_stale_encodings(model):
    model.recharge.encoding |= {"chunks": (3, 3), "zlib": True, "coordinates": "gone", "dtype": np.dtype("int16")}
    return model.assign_coords(zone=model.recharge.variable)


ODD = {"made": datetime.date(2024, 1, 1), "flag": np.True_, "transform": np.eye(3), "raw": b"\xff", 3: {"a": {1}}}
HELD = {
    "attributes that JSON lacks": lambda it: it.assign(k=it.k.assign_attrs(ODD)).assign_attrs(ODD),
    "wells from pandas": with_wells_from_pandas,
    "a column with gaps": lambda it: it.assign(fixed_head=it.fixed_head.to_series().convert_dtypes().to_xarray()),
    "None for missing": lambda it: it.assign(fixed_head=("x", [20] + [None] * 11)),
    "stale encodings": with_stale_encodings,
    "scalar labels": lambda it: it.assign_coords({"time": np.datetime64("2024-01-01"), "run": "dry", "a/b": 1, 7: 2}),
    "falling and transposed": lambda it: it.isel(x=slice(None, None, -1), y=slice(None, None, -1)).transpose(),
    "other widths of float": lambda it: it.assign(k=np.longdouble(5), recharge=it.recharge.astype(">f2")),
}


@pytest.mark.parametrize("oddity", HELD)
def test_whatever_a_dataset_can_hold_is_solved(oddity):
    assert_right(HELD[oddity](rainy()))


def test_coordinates_in_single_precision_need_no_widths_unless_they_are_too_rough():
    model = valley(rate=0.0).assign(well_x=655_500)
    exact = model.assign_coords(x=655_000.3 + 100.1 * np.arange(12))
    found = layered.solve(exact.assign_coords(x=exact.x.astype("f4")))
    well = {"x": 655_800, "y": 650, "layer": 1}
    assert layered.at_wells(found, **well) == pytest.approx(layered.at_wells(layered.solve(exact), **well).values, 1e-4)
    with pytest.raises(BadInput, match="give the cells' widths"):
        layered.solve(model.assign_coords(x=(655_499 + 0.3 * np.arange(12)).astype("f4")))


def test_a_passing_refusal_of_an_object_store_is_outlasted_and_a_key_may_have_an_at_sign(tmp_path):
    store = write(rainy(), tmp_path / "models/me@example.org/m.zarr")
    with ObjectStore(tmp_path) as server:
        faults = {verb: [(400, b"<Error><Code>RequestTimeout</Code></Error>")] for verb in ("GET", "PUT", "LIST")}
        server.fault = lambda request: faults.get(request.verb) and faults[request.verb].pop()
        sealed = freewheel("seal", "s3://models/me@example.org/m.zarr", "--json", **server.environment).json()
        assert not any(faults.values()) and sealed == json.loads(freewheel("seal", store, "--check", "--json").stdout)
        for name in ("s3://key:secret@models/m.zarr", "s3://key:sec/ret@models/m.zarr"):
            assert "credentials go in each worker's" in freewheel("seal", name, **server.environment).stderr


def test_a_partial_copy_is_not_solved_by_itself_though_no_seal_misses_its_chunks(connected, tmp_path):
    model = valley().assign(fixed_head=xr.where(valley().x.isin([50, 1150]), 20.0, np.nan))
    store = write(model, tmp_path / "west.zarr", encoding={"fixed_head": {"chunks": 4}})
    (tmp_path / "west.zarr/fixed_head/c/2").unlink()
    layered.seal(store, partial=True)
    for door in layered.solve, lambda store: layered.simulate(store, connected):
        with pytest.raises(BadInput, match="declared to be partial"):
            door(store)
