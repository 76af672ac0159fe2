"""The default tolerance gives way to rounding, but rounding excuses nothing that is large beside the real flows."""

import numpy as np
import pytest
import xarray as xr

import freewheel
from freewheel import NotCertified, layered

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def valley(datum, side=40, recharge=1e-3, rate=-800.0, convertible=False):
    """Two layers, held along the west, with rain and a well."""
    centres = np.arange(side) * 100.0 + 50
    model = xr.Dataset(coords={"layer": [1, 2], "y": centres, "x": centres})
    model["top"], model["bottom"] = datum + 60.0, ("layer", [datum, datum - 50.0])
    model["k"], model["recharge"] = 50.0, recharge + 0 * model.y * model.x
    model["convertible"] = ("layer", [convertible, False])
    model["fixed_head"] = xr.where((model.x == 50) & (model.layer == 1), datum + 20.0, np.nan)
    return model.assign(well_layer=2, well_y=1050.0, well_x=1250.0, well_rate=("well", [rate]))


def pumped_island(datum, rate, lake, **options):
    """The east is cut off, and has only the well."""
    model = valley(datum, rate=rate, **options)
    model["active"], model["recharge"] = model.x != 650, model.recharge.where(model.x < 600, 0)
    stage = xr.where((model.x < 300) & (model.layer == 1), datum + 20.0, np.nan)
    return model.assign(general_head=stage, general_head_conductance=lake)


def solve(model):
    return layered.solve(model, time_limit_s=60, progress=False)


@pytest.mark.parametrize("datum", [0, 1500, 5000])
@pytest.mark.parametrize(("rate", "lake"), [(-30.0, 1e6), (-1.0, 1e4), (-0.01, 1e8)])
def test_a_pumped_island_is_not_certified_at_any_datum(datum, rate, lake):
    with pytest.raises(NotCertified, match="singular and inconsistent"):
        solve(pumped_island(datum, rate, lake))


def test_a_stiff_lake_does_not_excuse_a_small_well_on_an_island():
    """The well takes a fiftieth of all the flows, which is less than the lake's rounding may leave the budget open by."""
    with pytest.raises(NotCertified):
        solve(pumped_island(1500, -0.05, 1e10, recharge=5e-7))


@pytest.mark.parametrize("blocks", [1, 6])
def test_nor_does_it_from_a_guess_that_spreads_the_well_over_the_whole_island(tmp_path, blocks):
    """Each cell is then short of next to nothing, and only the island's own budget shows the well."""
    pumped = pumped_island(1500, -0.01, 1e10, recharge=5e-7).assign(initial_head=1520.0)
    fed = pumped.assign(recharge=pumped.recharge.where(pumped.x < 600, 0.01 / (33 * 40 * 1e4)))
    for name, model in ("pumped", pumped), ("fed", fed):
        model.to_zarr(tmp_path / f"{name}.zarr", write_empty_chunks=True)
    guess = freewheel.solve(tmp_path / "fed.zarr", blocks=blocks).x
    with pytest.raises(NotCertified, match="singular and inconsistent"):
        freewheel.solve(tmp_path / "pumped.zarr", x0=guess, method="gauss-seidel", blocks=blocks, time_limit_s=60)


@pytest.mark.parametrize("conductance", [1e18, 1e20])
def test_a_boundary_too_stiff_for_the_budget_to_close_is_not_certified(conductance):
    with pytest.raises(NotCertified, match="rounding"):
        solve(valley(0).rename(fixed_head="general_head").assign(general_head_conductance=conductance))


def test_hills_beside_a_stiff_sea_near_the_datum_have_not_run_away():
    coast = valley(-19).rename(fixed_head="general_head").assign(k=2.0)
    soft, stiff = (solve(coast.assign(general_head_conductance=it))["head"] for it in (1e10, 1e13))
    assert abs(stiff - soft).max() < 1e-5


@pytest.mark.parametrize("convertible", [False, True])
@pytest.mark.parametrize("datum", [0, 1500, 5000])
@pytest.mark.parametrize("recharge", [0, 1e-13, 1e-10, 1e-7])
def test_an_aquifer_that_is_at_rest_or_barely_flows_still_is(datum, recharge, convertible):
    result = solve(valley(datum, recharge=recharge, rate=0.0, convertible=convertible))
    assert abs(result["head"] - (datum + 20)).max() <= 1e-8 + 4e3 * recharge
