"""No cell is ever taken out, so a dry one must neither carry water sideways nor give any that it has not got."""

import shutil

import numpy as np
import pytest
import xarray as xr
from flopy import mf6
from scipy.optimize import least_squares

import freewheel
from aquifer_trials import Ending, trial
from freewheel import layered, modflow
from lab.build import ROOT

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def section(folder, dis, npf, fixed, start, recharge=None, rtol=None, **model):
    """The heads of one row of cells, by layer and column. `fixed` maps a layer and a column to a head."""
    simulation = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    mf6.ModflowTdis(simulation), mf6.ModflowIms(simulation)
    flow = mf6.ModflowGwf(simulation, modelname="flow", **model)
    mf6.ModflowGwfdis(flow, nrow=1, **dis), mf6.ModflowGwfnpf(flow, **npf), mf6.ModflowGwfic(flow, strt=start)
    mf6.ModflowGwfchd(flow, stress_period_data=[((layer, 0, column), h) for (layer, column), h in fixed.items()])
    if recharge is not None:
        mf6.ModflowGwfrcha(flow, recharge=recharge)
    simulation.write_simulation(silent=True)
    return modflow.solve(folder, rtol=rtol, own_equations=True).steps[0].heads.reshape(dis["nlay"], -1)


@pytest.mark.parametrize("newton", ["NEWTON", None])
@pytest.mark.parametrize("lowest", [0, 1])
@pytest.mark.parametrize(("gravel", "rock"), [(100, 1e-3), (1000, 1e-4), (1000, 1e-5)])
def test_dry_gravel_does_not_drain_the_tight_rock_beneath_it(tmp_path, gravel, rock, newton, lowest):
    def water_table(k):
        dis = dict(nlay=3, ncol=21, delr=50.0, delc=50.0, top=150.0, botm=[120.0, 100.0, 0.0])
        npf, fixed = dict(k=[k, k, rock], icelltype=[1, 1, lowest]), {(2, 0): 40.0, (2, 20): 40.0}
        return section(tmp_path / str(k), dis, npf, fixed, 60.0, 0.02 * rock, rtol=1e-5, newtonoptions=newton)[2]

    found = water_table(gravel)
    dupuits, confined = np.sqrt(40**2 + 0.02 * 500**2), 40 + 0.02 * 500**2 / 200
    assert found.max() == pytest.approx(dupuits if lowest else confined, abs=1.5)
    assert found == pytest.approx(water_table(rock), abs=2e-3)


def test_nor_does_it_in_a_layered_model_with_a_layer_that_is_passed_through():
    model = xr.Dataset(coords={"layer": [1, 2, 3], "y": [0.0, 50.0], "x": 50.0 * np.arange(21)})
    model = model.assign(top=150.0, bottom=("layer", [120.0, 100, 0]), k=("layer", [1000, 1, 1e-4]), recharge=2e-6)
    model["fixed_head"] = xr.where((model.x % 1000 == 0) & (model.layer == 3), 40.0, np.nan)
    model = model.assign(active=("layer", [1, -1, 1]), convertible=True, upstream_weighting=True)
    heads = layered.solve(model, progress=False)["head"].sel(layer=3)
    assert float(heads.max()) == pytest.approx(79.8, abs=0.1)


def gravel_on_confined_rock(reach, rows=2, **flags):
    """The heads in the rock. The top layer is dry, and is gravel from the western edge as far as `reach`."""
    model = xr.Dataset(coords={"layer": [1, 2], "y": 50.0 * np.arange(rows), "x": 50.0 * np.arange(21)})
    model = model.assign(top=150.0, bottom=("layer", [100.0, 0]), recharge=2e-6, convertible=model.layer == 1, **flags)
    model["k"] = xr.where((model.x <= reach) & (model.layer == 1), 1000, 1e-4)
    model["fixed_head"] = xr.where((model.x % 1000 == 0) & (model.layer == 2), 40.0, np.nan)
    return layered.solve(model, progress=False)["head"].sel(layer=2)


PARABOLA = pytest.approx(40 + 0.02 * 500**2 / 200, abs=2e-3)


@pytest.mark.parametrize("flags", [{"dry_cells_seal": True}, {}, {"rows": 130}], ids=str)
def test_nor_does_a_top_layer_that_lies_on_confined_rock(flags):
    assert float(gravel_on_confined_rock(1000, **flags).max()) == PARABOLA


@pytest.mark.parametrize("flags", [{"dry_cells_seal": True}, {"dry_cells_seal": False}, {}], ids=str)
def test_nor_does_a_patch_of_it(flags):
    assert float(gravel_on_confined_rock(400, **flags).max()) == PARABOLA


def ridge(folder, gravel, layers, **options):
    """A basin of tight rock that is held at 80 m, behind a ridge of gravel whose bottom is at 100 m."""
    bottom = np.array([[0.0] * 5 + [100.0] * 3 + [0.0] * 2])
    dis = dict(nlay=layers, ncol=10, delr=50.0, delc=50.0, top=150.0, botm=[0 * bottom + 120, bottom][-layers:])
    npf = dict(k=[np.array([[1e-4] * 5 + [gravel] * 5])] * layers, icelltype=1, perched=options.pop("perched", None))
    return section(folder, dis, npf, {(layers - 1, 0): 80.0, (layers - 1, 9): 40.0}, 80.0, **options)


@pytest.mark.parametrize("options", [{"newtonoptions": "NEWTON"}, {}, {"perched": True}], ids=str)
@pytest.mark.parametrize("layers", [1, 2])
def test_a_dry_ridge_of_gravel_holds_back_a_basin_of_tight_rock(tmp_path, layers, options):
    assert ridge(tmp_path, 1000.0, layers, **options)[-1, :5] == pytest.approx(80, abs=2e-3)


def test_so_does_one_that_is_perched_over_a_water_table(tmp_path):
    dis = dict(nlay=2, ncol=10, delr=50.0, delc=50.0, top=150.0, botm=[[[0.0] * 5 + [100.0] * 3 + [0.0] * 2], -50.0])
    npf = dict(k=[np.array([[1e-4] * 5 + [1000] * 5]), 1.0], k33=1e-14, icelltype=1, perched=True)
    heads = section(tmp_path, dis, npf, {(0, 0): 80.0, (0, 9): 40.0, (1, 0): -20.0}, 80.0)
    assert heads[0, :5] == pytest.approx(80, abs=2e-3)


def test_the_error_is_bounded_in_a_dry_ridge_too(tmp_path):
    model = xr.Dataset(coords={"layer": [1], "y": [0.0, 50.0], "x": 50.0 * np.arange(10)})
    model = model.assign(top=150.0, bottom=("x", [0.0] * 5 + [100] * 3 + [0] * 2), k=("x", [1e-4] * 5 + [1000] * 5))
    model = model.assign(fixed_head=("x", [80] + [np.nan] * 8 + [40]), convertible=True, upstream_weighting=True)
    model.to_zarr(tmp_path / "ridge.zarr", write_empty_chunks=True)
    heads = freewheel.solve(tmp_path / "ridge.zarr", max_error=1e-3).x[:10]
    assert heads == pytest.approx([80] * 5 + [100] * 3 + [40] * 2, abs=2e-3)


@pytest.mark.parametrize("formulation", ["newton", "standard"])
@pytest.mark.parametrize("convertible", [0, 1])
def test_dry_gravel_gives_no_water_to_rock_that_lies_under_the_same_cell(tmp_path, formulation, convertible):
    """The only water is that of a fixed head of 40 m, far under the gravel's bottom."""
    rock = [1, 120, 0, 2500, 1e-4, 1e-4, 1e-4, convertible]
    cover, gravel = [1, 150, 120, 5000, 1, 1, 1, 1], [1, 120, 100, 2500, 1000, 1000, 1000, 1]
    cells = [cover + [np.nan, 60], gravel + [np.nan, 60], rock + [np.nan, 60], rock + [40, 40]]
    faces = [[0, 1, 2, 2500, 15, 10, 0], [0, 2, 2, 2500, 15, 60, 0], [2, 3, 1, 50, 25, 25, 0]]
    np.savez(tmp_path / "aquifer.npz", cells=cells, faces=faces, formulation=formulation)
    assert freewheel.solve(tmp_path, atol=1e-8, rtol=0).x == pytest.approx(40, abs=1e-3)


@pytest.mark.parametrize("is_newton", [False, True])
def test_roots_that_reach_under_a_dry_hill_find_no_water_there(is_newton):
    """So they draw its heads down to where they end."""
    model = xr.Dataset(coords={"layer": [1, 2], "y": [0.0, 50.0], "x": 50.0 * np.arange(4)})
    hill = model.x > 0
    model = model.assign(top=20.0, bottom=xr.where(hill | (model.layer == 1), 20.0 - model.layer, 0.0), k=1000.0)
    model = model.assign(fixed_head=xr.where(hill | (model.layer == 1), np.nan, 10.0), convertible=True)
    roots = dict(evapotranspiration_surface=20.0, evapotranspiration_depth=5.0, upstream_weighting=is_newton)
    model = model.assign(evapotranspiration_rate=xr.where(hill, 1e-6, np.nan), **roots)
    assert layered.solve(model, progress=False)["head"].sel(x=slice(50, None)).values == pytest.approx(15, abs=0.05)


def test_a_drain_that_is_switched_off_does_not_take_the_support_from_under_a_dry_hill():
    model = xr.Dataset(coords={"layer": [1, 2], "y": [0.0, 50.0], "x": 50.0 * np.arange(4)})
    hill = model.x > 0
    model = model.assign(top=40.0, bottom=xr.where(hill | (model.layer == 1), 40.0 - 10 * model.layer, 0.0), k=1000.0)
    model = model.assign(fixed_head=xr.where(hill | (model.layer == 1), np.nan, 10.0), convertible=True)
    drains = dict(drain_elevation=xr.where(hill & (model.layer == 1), -9999.0, np.nan), drain_conductance=0.0)
    heads = layered.solve(model.assign(upstream_weighting=True, **drains), max_error=0.01, progress=False)["head"]
    assert heads.sel(x=slice(50, None)).values == pytest.approx(20, abs=0.02)


@pytest.mark.parametrize("seed", [255, 364])
def test_a_film_of_water_on_high_ground_is_not_taken_for_divergence(seed):
    """At 3,000 m one rounding of a head is deeper than what a sealed cell keeps."""
    assert trial(seed).ending == Ending.CERTIFIED


def test_a_step_that_blows_up_beside_sealed_cells_is_given_up():
    assert trial(264).ending == Ending.CERTIFIED


def test_perched_ponds_of_gravel_on_tight_rock_are_certified(tmp_path):
    shutil.copy(ROOT / "tests/data/perched-ponds.npz", tmp_path / "aquifer.npz")
    assert freewheel.solve(tmp_path, time_limit_s=60, progress=False).certificate.relative_residual <= 1e-8


def perched(folder, is_perched, ground, icelltype, heads):
    layers = len(ground["botm"])
    dis = dict(nlay=layers, ncol=12, delr=100.0, delc=100.0, top=30.0, **ground)
    npf = dict(icelltype=icelltype, k=10.0, k33=0.01, perched=is_perched or None)
    return section(folder, dis, npf, {(0, 0): heads[0], (layers - 1, 11): heads[1]}, 28.0)


def test_a_dry_cell_pours_nothing_down_a_gap_onto_a_full_aquifer(tmp_path):
    gap = dict(botm=[20.0, 10.0, 0.0], idomain=[1, -1, 1]), 1, (28.0, 12.0)
    modflows = [24.31, 23.94, 23.31, 22.47, 21.46, 20.29, 18.91, 17.53, 16.14, 14.76, 13.38, 12.0]
    heads = perched(tmp_path, True, *gap)
    assert modflow.solve(tmp_path).heads[-1, 0] == pytest.approx(modflows, abs=0.01)

    def gains(levels):
        """By our own equations: water falls freely through the gap, and the upper faces are capped."""
        wet, lower = np.r_[8, levels[:11] ** 2], np.r_[levels[11:], 12]
        high, low = wet[:-1], np.maximum(wet[1:], (2**0.5 - 1) * wet[:-1])
        along, fall = 20 * (high - low) * high * low / (high + low), 10 * (20 + wet - np.maximum(lower, 20))
        return np.r_[np.diff(along, append=0) + fall[1:], 100 * np.diff(np.diff(lower), prepend=0) + fall[:-1]]

    ours = least_squares(gains, np.r_[np.linspace(2.6, 0.1, 11), modflows[:-1]])
    assert ours.cost < 1e-8 and heads[-1, :-1] == pytest.approx(ours.x[11:], abs=1e-3)
    assert np.nanmin(heads) >= 12


def test_a_confined_layer_lifts_water_only_while_the_cell_beneath_has_some(tmp_path):
    heads = perched(tmp_path, True, dict(botm=[20.0, 0.0]), [0, 1], (15.0, 8.0))
    assert -1 < heads.min() < 0.02, "the cells beneath should just dry, at their bottom of 0"


def test_a_confined_layer_lifts_from_a_wet_cell_as_in_modflow(tmp_path):
    """The upper head is 1 m below its bottom, and the conductance is 3. So 3 is lifted, which must come in from the side."""
    dis = dict(nlay=2, ncol=2, delr=10.0, delc=3.0, top=20.0, botm=[10.0, 0.0], idomain=[[[1, 0]], [[1, 1]]])
    npf = dict(k=100.0, k33=1.0, icelltype=[0, 1], perched=True)
    head = section(tmp_path, dis, npf, {(0, 0): 9.0, (1, 1): 5.0}, 8.0)[1, 0]
    assert (5 - head) * 30 * 2 / (1 / head + 1 / 5) == pytest.approx(3)


@pytest.mark.parametrize("formulation", ["standard", "perched", "newton"])
@pytest.mark.parametrize("convertible", [(1, 0), (0, 1), (1, 1)])
def test_cells_that_touch_at_a_side_and_at_a_top_pass_water_through_both(tmp_path, formulation, convertible):
    cells = [[1, top, top - 10, 100, 1, 1, 1, it, np.nan, 20] for top, it in zip((10, 5), convertible)]
    side, top = [0, 1, 0, 1, 5, 5, 0], [0, 1, 2, 100, 5, 5, 0]  # Conductances of 1 and 10, since both cells are full.
    stresses = dict(wells=[[0, 11.0]], general_heads=[[1, 20.0, 11.0]])
    np.savez(tmp_path / "aquifer.npz", cells=cells, faces=[side, top], formulation=formulation, **stresses)
    assert freewheel.solve(tmp_path, max_error=1e-6).x == pytest.approx([22, 21], abs=1e-6)
