"""No guess sets the level of water under a cliff, under a perched lid, or in hollows that spill into each other."""

import numpy as np
import pytest
import xarray as xr

import freewheel
from cascade_reference import by_the_rule
from small_aquifers import wells
from test_invariance import LIMIT
from test_zarr import write

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def strip(bottom, initial_head, fixed_head):
    x = 100.0 * np.arange(len(bottom))
    model = xr.Dataset(coords={"layer": [1], "y": [50.0], "x": x, "dy": ("y", [100.0])})
    columns = dict(bottom=bottom, initial_head=initial_head, fixed_head=fixed_head)
    return model.assign(
        top=40.0, k=5.0, convertible=True, **{k: ("x", np.array(it, float)) for k, it in columns.items()}
    )


@pytest.mark.parametrize("guess", [None, 5.0, 12.0])
def test_a_well_that_takes_just_what_falls_from_held_water_holds_no_level(tmp_path, guess):
    def solve(model, name, **options):
        return freewheel.solve(write(model, tmp_path / f"{name}.zarr"), time_limit_s=LIMIT, **options).x.ravel()

    ground = [30] * 3 + [0] * 3, [31] * 3 + [7] * 3
    held = solve(strip(*ground, [33, *[np.nan] * 4, 7]), "held", rtol=1e-11)
    falling = (33 - held[1]) / (0.1 / 3 + 0.1 / (held[1] - 30))
    pumped = wells(strip(*ground, [33, *[np.nan] * 5]), (0, 5, 1, -falling))
    assert solve(pumped, "pumped", x0=guess and [33, 32.3, 30.04, *[guess] * 3]) == pytest.approx(held, abs=1e-3)


@pytest.mark.parametrize("guess", [None, 5.0, 12.0])
def test_a_pond_is_levelled_by_its_own_well_and_not_by_one_above_its_cliff(tmp_path, guess):
    model = strip([30] * 3 + [0] * 3 + [39, 0], [31] * 3 + [7] * 5, [np.nan] * 7 + [3])
    store = write(wells(model, (0, 0, 1, 10.0), (0, 1, 1, -1.0), (0, 5, 1, -9.0)), tmp_path / "m.zarr")
    found = freewheel.solve(store, x0=guess and [33, 32.3, 30.04, *[guess] * 3, 39, 3], time_limit_s=LIMIT).x
    assert found.ravel()[5] == pytest.approx(7, abs=1e-3)


@pytest.mark.parametrize("guess", [None, 5.0, 18.0, 28.0])
@pytest.mark.parametrize("blocks", [1, 3])
@pytest.mark.parametrize(
    "initial, levels",
    [((15, 25), (24.973, 25)), ((25, 8), (25, 25.027)), ((35, 22), (29.953, 29.973)), ((15, 35), (29.953, 29.973))],
)
def test_of_two_hollows_that_spill_into_each_other_the_higher_floods_the_other(
    tmp_path, initial, levels, blocks, guess
):
    model = strip([10, 10, 10, 20, 0, 0, 0, 30, 0], np.repeat(initial, [4, 5]), [np.nan] * 8 + [3])
    model = wells(model, (0, 0, 1, -1.0), (0, 2, 1, 1.0), (0, 4, 1, -2.0), (0, 6, 1, 2.0))
    options = dict(blocks=blocks, x0=guess and np.full(9, guess), time_limit_s=LIMIT)
    found = freewheel.solve(write(model, tmp_path / "m.zarr"), **options).x.ravel()
    assert found[[0, 4]] == pytest.approx(levels, abs=2e-3)


@pytest.mark.parametrize("initial, rim", [((11, 39), 21), ((11, 39), 23), ((15, 39), 23), ((19, 24), 21)])
def test_a_hollow_that_asks_for_more_than_the_outer_rim_floods_the_other_up_to_that(tmp_path, initial, rim):
    model = strip([10, 10, 10, 20, 0, 0, 0, rim, 0], np.repeat(initial, [4, 5]), [np.nan] * 8 + [3])
    model = wells(model, (0, 0, 1, -1.0), (0, 2, 1, 1.0), (0, 4, 1, -2.0), (0, 6, 1, 2.0))
    found = freewheel.solve(write(model, tmp_path / "m.zarr"), blocks=1, time_limit_s=LIMIT).x.ravel()
    assert found[6] == pytest.approx(rim, abs=2e-3) and found == pytest.approx(by_the_rule(model), abs=2e-3)


@pytest.mark.parametrize("guess", [None, 3.0, 30.0])
@pytest.mark.parametrize("level", [6, 15])
@pytest.mark.parametrize("rate", [0, 1])
@pytest.mark.parametrize("is_an_island", [False, True])
def test_water_under_a_perched_confined_cell_stands_at_its_initial_head(tmp_path, is_an_island, rate, level, guess):
    def cell(top, bottom, is_convertible, fixed=np.nan):
        return [1, top, bottom, 1, 1, 1, 1, is_convertible, fixed, level]

    cells = [cell(20, 10, 0)] * 2 + [cell(10, 0, 1)] * 2 + [cell(60, 50, 1), cell(60, 0, 1, 5)]
    sides = [(0, 1), (2, 3), (4, 5)] + [(3, 4)] * (not is_an_island)
    faces = [[*pair, 0, 1, 0.5, 0.5, 0] for pair in sides] + [[it, it + 2, 2, 1, 5, 5, 0] for it in (0, 1)]
    np.savez(tmp_path / "aquifer.npz", cells=cells, faces=faces, wells=[[0.0, rate], [3, -rate]], formulation="perched")
    found = freewheel.solve(tmp_path, x0=guess and np.full(6, guess), time_limit_s=LIMIT).x
    assert found[3] == pytest.approx(level, abs=1e-3)


@pytest.mark.parametrize("guess", [None, 4.0, 11.0, 25.0])
@pytest.mark.parametrize("blocks", [1, 3])
@pytest.mark.parametrize("upstream", [False, True])
def test_a_trace_of_rain_fills_each_hollow_on_its_way_out(tmp_path, upstream, blocks, guess):
    """It falls on the third cell. The first is a hollow that it cannot reach."""
    model = strip([0, 30, 20, 0, 0, 8, 0, 0, 15, 0, 0, 0], [2] * 12, [np.nan] * 11 + [3])
    model = model.assign(recharge=("x", [0, 0, 1e-20, *[0] * 7, 1e-4, 0]), upstream_weighting=upstream)
    options = dict(blocks=blocks, x0=guess and np.full(12, guess), time_limit_s=LIMIT)
    found = freewheel.solve(write(model, tmp_path / "m.zarr"), **options).x.ravel()
    assert found[[0, 3, 7]] == pytest.approx([2, 15, 15], abs=1e-3)
