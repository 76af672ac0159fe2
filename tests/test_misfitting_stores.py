"""Values are never put in other cells, or at other times, than their store meant."""

import json

import numpy as np
import pytest
import rasterio
import zarr

from freewheel import BadInput, layered
from valley import STRESSES, through, valley, write

pytestmark = pytest.mark.filterwarnings("ignore::Warning")


def test_a_night_with_more_cells_than_its_coordinates_is_refused(connected, tmp_path):
    connected._run("load", write(valley(), tmp_path / "model.zarr"), name=tmp_path.name)
    valley()[STRESSES].to_zarr(night := tmp_path / "night.zarr", write_empty_chunks=True)
    fine = np.full((2 * valley().sizes["y"], 2 * valley().sizes["x"]), 1e-3)
    zarr.open_group(night).create_array("recharge", data=fine, dimension_names=["y", "x"], overwrite=True)
    with pytest.raises(BadInput, match="recharge is longer along y"):
        layered.night(tmp_path.name, night, connected)


def test_so_is_an_append_that_was_repeated_until_it_is_mended(connected, tmp_path):
    model = through([1.0, 2.0], valley()).assign(recharge=("time", [1e-3, 2e-3]))
    model.to_zarr(store := tmp_path / "days.zarr", write_empty_chunks=True)
    before = layered.simulate(store, connected, name=tmp_path.name)[-1]
    heads, group = before.window(), zarr.open_group(store)
    group["recharge"].append(np.array([3e-3, 3e-3]))
    group["time"].append(np.array([3.0]))
    with pytest.raises(BadInput, match="recharge is longer along time"):
        layered.simulate(store, connected, name=tmp_path.name)
    assert before.window().equals(heads)
    group["recharge"].resize((3,))
    assert len(layered.simulate(store, connected, name=tmp_path.name)) == 3


def held(**attributes):
    return lambda dataset: dataset.assign_coords(spatial_ref=((), 0, attributes))


def spellings(code):
    crs = rasterio.CRS.from_epsg(code)
    yield from (held(crs_wkt=crs.to_wkt(version=it)) for it in ("WKT1_GDAL", "WKT1_ESRI", "WKT2_2019"))
    yield lambda dataset: dataset.assign_attrs(crs=f"EPSG:{code}")
    yield lambda dataset: dataset.assign_attrs(proj4=crs.to_proj4())


@pytest.mark.parametrize(
    ("own", "alike", "others"),
    [(32632, 25832, [32633, 32732]), (28992, 7415, [32631]), (5514, 5221, []), (5070, 6350, [3035])],
)
def test_a_night_in_another_zone_is_refused_but_not_one_in_other_words(connected, tmp_path, own, alike, others):
    connected._run("load", write(next(spellings(own))(valley()), tmp_path / "model.zarr"), name=tmp_path.name)

    def solve(spelt):
        return layered.night(tmp_path.name, write(spelt(valley()[STRESSES]), tmp_path / "night.zarr"), connected)

    for spelt in (lambda it: it, *spellings(own), *spellings(alike)):
        assert solve(spelt).certificate
    by_cf = held(grid_mapping_name="transverse_mercator", longitude_of_central_meridian=15.0)
    for spelt in (by_cf, *(it for code in others for it in spellings(code))):
        with pytest.raises(BadInput, match="another map projection"):
            solve(spelt)


def test_a_night_is_held_against_the_zone_that_was_loaded_whatever_its_store_now_says(connected, tmp_path):
    def zone(dataset, code, name):
        return write(dataset.assign_attrs(crs=f"EPSG:{code}"), tmp_path / name)

    connected._run("load", zone(valley(), 32632, "model.zarr"), name=tmp_path.name)
    zone(valley(), 32633, "model.zarr")
    assert layered.night(tmp_path.name, zone(valley()[STRESSES], 32632, "night.zarr"), connected).certificate
    with pytest.raises(BadInput, match="another map projection"):
        layered.night(tmp_path.name, zone(valley()[STRESSES], 32633, "night.zarr"), connected)


def test_so_are_heads_to_start_from(connected, tmp_path):
    model = through([1.0, 2.0], valley()).assign_attrs(crs="EPSG:32632")
    heads = (20 + 0 * model.y * model.x * model.layer).to_dataset(name="head").assign_attrs(crs="EPSG:32633")
    store, start = write(model, tmp_path / "days.zarr"), write(heads, tmp_path / "heads.zarr")
    with pytest.raises(BadInput, match="another map projection"):
        layered.simulate(store, connected, name=tmp_path.name, start=start)


@pytest.mark.parametrize("door", ["simulate", "send", "steps", "scenarios"])
def test_so_is_a_job_as_the_state_before_a_step_but_not_as_a_guess(connected, tmp_path, door):
    def solved(code):
        name = f"zone-{door}-{code}"
        connected._run("load", write(valley().assign_attrs(crs=f"EPSG:{code}"), tmp_path / f"{code}.zarr"), name=name)
        return connected._run("submit", name, wait=True)["id"]

    def start(job):
        if door in ("simulate", "send"):
            return connected._run("simulate", days, name=f"days-{door}", from_job=job, send=door == "send")
        return connected._run("series", model, file, from_job=job)

    alike, other, _ = solved(25832), solved(32633), solved(32632)
    days = write(through([1.0, 2.0], valley()).assign_attrs(crs="EPSG:32632"), tmp_path / "days.zarr")
    model, file = f"zone-{door}-32632", tmp_path / "series.json"
    assert connected._run("submit", model, from_job=other, wait=True)["certified"]
    file.write_text(json.dumps({"storage": [{"capacity": 2}], "steps": [{"duration": 30}]}))
    if door == "scenarios":
        file.write_text(json.dumps({"scenarios": [{"name": "same"}]}))
        connected._run("simulate", days, name=(model := "days-of-scenarios"))
    with pytest.raises(BadInput, match="another map projection"):
        start(other)
    assert start(alike)["certified"]
