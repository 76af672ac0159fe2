"""The unit of a model's heights counts wherever it is stated, and what is written opens in its place."""

import numpy as np
import pytest
import rasterio
import xarray as xr

from freewheel import BadInput, layered
from local_cluster import LocalCluster
from test_inherited_attributes import stating
from test_stated import mapped

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")
DEGREES, UTM = (40.0, -75.0, 0.001), (4.4e6, 5e5, 100.0)


def strip(y, x, width):
    model = xr.Dataset(coords={"layer": [1], "y": y - width * np.arange(6), "x": x + width * np.arange(20)})
    fixed = xr.where(model.x == x, 60.0, np.nan)
    return model.assign(top=100.0, bottom=0.0, k=10.0, recharge=3e-3, fixed_head=fixed)


def mound(model):
    return layered.solve(model)["head"].max().item() - 60


@pytest.mark.parametrize("version", ["WKT1_GDAL", "WKT1_ESRI", "WKT2_2019", None])
def test_a_projections_unit_of_height_counts_unless_an_elevation_states_one(version):
    def on(grid, code):
        return mapped(strip(*grid), code, version) if version else strip(*grid).assign_attrs(crs=code)

    plain, in_feet = on(DEGREES, "EPSG:4269"), on(DEGREES, "EPSG:4269+6360")
    assert mound(in_feet) == pytest.approx(mound(stating(plain, top="ft")), rel=1e-4)
    assert mound(stating(in_feet, top="m")) == pytest.approx(mound(plain), rel=1e-4)
    with pytest.raises(BadInput, match="one unit of length"):
        mound(on(UTM, "EPSG:26918+6360"))
    for sound in on(UTM, "EPSG:26918+5703"), stating(on(UTM, "EPSG:26918+6360"), top="m"):
        assert mound(sound) == pytest.approx(mound(strip(*UTM)))


@pytest.mark.parametrize("units", [{}, {"k": "m/d"}])
def test_a_model_whose_cells_were_measured_without_the_unit_of_height_is_still_read(tmp_path, units):
    """As format 10 measured them."""
    model, store = stating(strip(*DEGREES), **units), tmp_path / "model.zarr"
    model.assign_attrs(crs="EPSG:4269").to_zarr(store, write_empty_chunks=True)
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", store).json()
        job = cluster.run("submit", "model", "--wait").json()["id"]
        model.assign_attrs(crs="EPSG:4269+6360").to_zarr(store, mode="w", write_empty_chunks=True)
        cluster.run("fetch", job, "--out", tmp_path / "heads.zarr").json()
    assert xr.load_dataset(tmp_path / "heads.zarr")["head"].max().item() - 60 == pytest.approx(4.157, abs=1e-3)


def test_time_steps_do_not_start_from_heads_in_another_unit(tmp_path):
    days = strip(*DEGREES).assign_coords(time=[1.0, 2.0]).assign(initial_head=60.0, specific_storage=1e-3)
    stating(days, top="m").to_zarr(tmp_path / "days.zarr", write_empty_chunks=True)
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        for unit in "m", "ft":
            stating(strip(*DEGREES), top=unit).to_zarr(store := tmp_path / f"{unit}.zarr", write_empty_chunks=True)
            job = cluster.run("simulate", store, "--out", heads := tmp_path / f"heads-{unit}.zarr").json()["id"]
            for option, start in ("--from-job", job), ("--from-heads", heads):
                outcome = cluster.run("simulate", tmp_path / "days.zarr", "--name", unit + option, option, start)
                assert outcome.status == (2 if unit == "ft" else 0), outcome
                assert ("one unit of length" in outcome.stdout) == (unit == "ft")


@pytest.mark.parametrize(("west", "unit"), [(200.0, "m"), (500.0, "km")])
def test_gdal_does_not_take_a_small_projected_x_for_a_longitude(tmp_path, west, unit):
    model = stating(mapped(strip(5500.0, west, 1.0), 32632), y=unit, x=unit)
    layered.solve(model, files=[tmp_path / "heads.nc"])
    with rasterio.open(f"netcdf:{tmp_path / 'heads.nc'}:head") as raster:
        assert tuple(raster.bounds) == pytest.approx((west - 0.5, 5494.5, west + 19.5, 5500.5))
        assert raster.crs.is_projected
