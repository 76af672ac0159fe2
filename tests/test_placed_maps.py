"""What is written opens in the right place in GDAL."""

import numpy as np
import pytest
import rasterio
import rasterio.warp

from freewheel import layered
from valley import valley

pytestmark = pytest.mark.filterwarnings("ignore::Warning")


def mapped(crs, size=1.0, **form):
    """In units of that size, at 100 km east and 400 km north."""
    model, wkt = valley().drop_vars(["well_y", "well_x", "well_layer", "well_rate"]), crs.to_wkt(**form)
    model["fixed_head"] = model.fixed_head + model.y / 100
    return model.assign_coords(x=(model.x + 1e5) / size, y=(model.y + 4e5) / size, crs=((), 0, {"crs_wkt": wkt}))


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("axes", ["x", "y", "xy"])
def test_a_single_row_or_column_is_in_its_place(tmp_path, order, axes):
    model = mapped(rasterio.CRS.from_epsg(28992)).isel(y=slice(None, None, order))
    ends = {"x": (100_200, 100_300), "y": (400_500, 400_600)}
    heads = layered.solve(model, files=tmp_path / "line.nc", **{it: ends[it] for it in axes})["head"][0]
    with rasterio.open(f"netcdf:{tmp_path}/line.nc:head") as raster:
        found = list(raster.sample([(x, y) for y in heads.y.values for x in heads.x.values]))
    np.testing.assert_allclose(np.ravel(found), heads.values.ravel())


@pytest.mark.parametrize("version", ["WKT1_GDAL", "WKT1_ESRI", "WKT2_2019"])
@pytest.mark.parametrize(("code", "unit", "size"), [(28992, "km", 1e3), (7415, "km", 1e3), (32615, "ft", 0.3048)])
def test_so_is_a_map_whose_axes_have_another_unit_than_its_projection(tmp_path, version, code, unit, size):
    model = mapped(crs := rasterio.CRS.from_epsg(code), size, version=version)
    model.x.attrs["units"] = model.y.attrs["units"] = model.top.attrs["units"] = unit
    layered.solve(model, files=[tmp_path / "map.nc", tmp_path / "map.tif"])
    for name in (f"netcdf:{tmp_path}/map.nc:head", tmp_path / "map.tif"):
        with rasterio.open(name) as raster:
            corner = rasterio.warp.transform(raster.crs, crs, [raster.bounds.left], [raster.bounds.bottom])
        assert np.ravel(corner) == pytest.approx([1e5, 4e5], abs=0.01)


@pytest.mark.parametrize("names", [{}, {"grid_mapping_name": "transverse_mercator"}], ids=["none", "by CF's names"])
def test_a_single_row_is_in_its_place_with_no_well_known_text(tmp_path, names):
    model = valley().assign_coords({"crs": ((), 0, names)} if names else {})
    heads = layered.solve(model, files=tmp_path / "line.nc", y=(500, 600), flows=True)["head"][0]
    with rasterio.open(f"netcdf:{tmp_path}/line.nc:head") as raster:
        assert raster.bounds == (0, 500, 100 * model.sizes["x"], 600)
        np.testing.assert_allclose(raster.read(1), heads.values)
