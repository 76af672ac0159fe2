"""Without a cap on its faces, a pumped cell could balance both wet and dry. With it, every method, guess and cut finds the same heads.

Where no face is capped those are the heads of MODFLOW's Picard iteration.
"""

import re

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage, sparse
from scipy.sparse.linalg import spsolve

from basin import LAYERS, RIVER_BED_CONDUCTANCE, Window
from province import ANISOTROPY, DRAIN_CONDUCTANCE, PUMPED_LAYER, Province
from support import freewheel

SIDE, CELL, TOP, RECHARGE, RIVER_BED = 48, 250.0, 35.0, 1e-4, 2000.0
OVERLAP_OF_LARGE_TILES = ("--overlap", 17)


class Valley:
    """One thin layer that drains to a river. Its wells take `demand` of the most that leaves every cell wet."""

    def __init__(self, seed, demand):
        random = np.random.default_rng(seed)
        k, bottom = (ndimage.gaussian_filter(random.normal(size=(SIDE, SIDE)), 3) for _ in range(2))
        self.k, self.bottom = 5 * np.exp(0.7 * k / k.std()), 1.5 * bottom / bottom.std()
        self.stage = np.full((SIDE, SIDE), np.nan)
        self.stage[:, SIDE // 3] = np.linspace(15, 10, SIDE)
        self.wells = np.unravel_index(random.choice(SIDE**2, 12, replace=False), (SIDE, SIDE))
        shares, most, too_much = self.k[self.wells] * random.uniform(0.8, 1, 12), 0.0, 1000.0
        for _ in range(10):
            trial = (most + too_much) / 2
            most, too_much = (most, trial) if self.picard(trial * shares) is None else (trial, too_much)
        self.rates = demand * most * shares

    def picard(self, rates):
        """The heads, or None if a cell dries."""
        bed, line = RIVER_BED * ~np.isnan(self.stage), sparse.eye(SIDE)
        inflow = RECHARGE * CELL**2 + bed * np.nan_to_num(self.stage)
        inflow[self.wells] -= rates
        step = sparse.eye(SIDE - 1, SIDE, 1) - sparse.eye(SIDE - 1, SIDE)
        faces, heads = sparse.vstack([sparse.kron(step, line), sparse.kron(line, step)]), np.full(SIDE**2, TOP)
        for _ in range(200):
            wet = np.minimum(heads, TOP) - self.bottom.ravel()
            if wet.min() <= 0:
                return None
            conductances = sparse.diags(2 / (abs(faces) @ (1 / (self.k.ravel() * wet))))
            matrix = faces.T @ conductances @ faces + sparse.diags(bed.ravel())
            heads, before = spsolve(matrix.tocsc(), inflow.ravel()), heads
            if abs(heads - before).max() < 1e-6:
                return heads
        return None

    def dataset(self):
        centres, cells = CELL * np.arange(SIDE), ("y", "x", "layer")
        variables = {
            "top": TOP,
            "bottom": (cells, self.bottom[..., None]),
            "k": (cells, self.k[..., None]),
            "convertible": True,
            "recharge": RECHARGE,
            "general_head": (cells, self.stage[..., None]),
            "general_head_conductance": RIVER_BED,
            "well_layer": 0,
            "well_y": ("well", centres[self.wells[0]]),
            "well_x": ("well", centres[self.wells[1]]),
            "well_rate": ("well", -self.rates),
        }
        return xr.Dataset(variables, {"y": centres, "x": centres, "layer": [0]})

    def in_two_layers(self, is_confined):
        """The wells are in the lower, which is thin confined rock, or else the aquifer itself under a dry layer."""
        model = self.dataset().reindex(layer=[0, 1], method="nearest").copy(deep=True).assign(well_layer=1)
        model["general_head"][..., int(is_confined)] = np.nan
        if is_confined:
            model["bottom"][..., 1], model["k"][..., 1], model["convertible"] = -10.0, 0.1, ("layer", [True, False])
        else:
            model["bottom"][..., 0] = 25.0
        return model


def solve(store, *options):
    """The job, and its heads."""
    out = store.with_suffix(".npy")
    return freewheel("solve", store, "--out", out, "--json", *options).json(), np.load(out).ravel()


def second_tries(job):
    """A busy machine may add other events, of units that moved."""
    return [it["text"] for it in job["events"] if re.search("(started|wet|up) again|stepped down", it["text"])]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_wells_that_can_just_be_fed_do_not_fail(tmp_path, seed):
    valley, store = Valley(seed, demand=0.98), tmp_path / "valley.zarr"
    valley.dataset().to_zarr(store, write_empty_chunks=True)
    for blocks in (1, 4, 9):
        job, heads = solve(store, "--blocks", blocks)
        assert abs(heads - valley.picard(valley.rates)).max() < 1e-2
        assert (job["method"], second_tries(job)) == ("nonlinear-tiers", [])


@pytest.mark.parametrize(
    ("method", "blocks"), [("nonlinear-tiers", 4), ("grid-tiers", 4), ("tiers", 4), ("gauss-seidel", 1)]
)
def test_wells_that_can_be_fed_do_not_fail_from_a_guess_that_is_dry_or_low(tmp_path, method, blocks):
    valley, guess = Valley(21, demand=0.5), tmp_path / "guess.npy"
    valley.dataset().to_zarr(tmp_path / "tonight.zarr", write_empty_chunks=True)
    valley.dataset().assign(well_rate=("well", -6 * valley.rates)).to_zarr(
        tmp_path / "last.zarr", write_empty_chunks=True
    )
    _, last_night = solve(tmp_path / "last.zarr", "--blocks", 1)
    assert (last_night - valley.bottom.ravel()).min() < 0.05, "no well has failed"
    for heads in last_night, valley.bottom.ravel() + 0.3:
        np.save(guess, heads)
        _, found = solve(tmp_path / "tonight.zarr", "--x0", guess, "--method", method, "--blocks", blocks)
        assert abs(found - valley.picard(valley.rates)).max() < 1e-2


@pytest.mark.parametrize("method", ["nonlinear-tiers", "grid-tiers"])
@pytest.mark.parametrize("is_confined", [False, True], ids=["under a dry layer", "in thin confined rock"])
def test_nor_does_a_guess_decide_where_a_cell_could_be_wet_only_with_those_above_or_beneath(
    tmp_path, method, is_confined
):
    valley, guess = Valley(21, demand=0.5), tmp_path / "guess.npy"
    valley.in_two_layers(is_confined).to_zarr(tmp_path / "tonight.zarr", write_empty_chunks=True)
    _, wet = solve(tmp_path / "tonight.zarr", "--method", "grid-tiers")
    heads = wet.reshape(SIDE, SIDE, 2).copy()
    assert (heads[..., 0] - valley.bottom).min() > 1
    heads[valley.wells] = valley.bottom[valley.wells][:, None] - (50 if is_confined else 0)
    np.save(guess, heads.ravel())
    _, found = solve(tmp_path / "tonight.zarr", "--x0", guess, "--method", method)
    assert abs(found - wet).max() < 1e-2


def test_a_guess_that_leads_to_the_wet_solution_is_not_set_aside(tmp_path):
    valley, store = Valley(21, demand=0.5), tmp_path / "valley.zarr"
    valley.dataset().to_zarr(store, write_empty_chunks=True)
    np.save(tmp_path / "guess.npy", valley.picard(valley.rates))
    assert solve(store, "--x0", tmp_path / "guess.npy", "--method", "grid-tiers")[0]["events"] == []


@pytest.mark.parametrize("demand", [0.5, 2])
def test_the_last_resort_solves_a_valley_in_several_blocks(tmp_path, demand):
    Valley(21, demand).dataset().to_zarr(tmp_path / "valley.zarr", write_empty_chunks=True)
    one, several = (solve(tmp_path / "valley.zarr", "--method", "gauss-seidel", "--blocks", it)[1] for it in (1, 4))
    assert abs(one - several).max() < 1e-3


def test_the_last_resort_dries_no_cell_on_its_way_down(tmp_path):
    store = tmp_path / "valley.zarr"
    Valley(21, demand=0.9).in_two_layers(is_confined=True).to_zarr(store, write_empty_chunks=True)
    wet, found = (solve(store, "--method", it, "--blocks", 1)[1] for it in ("grid-tiers", "gauss-seidel"))
    assert abs(found - wet).max() < 1e-2


def test_cells_side_by_side_over_a_field_of_wells_are_not_left_dry(tmp_path):
    valley = Valley(12, demand=0.63)
    rows, columns = (np.minimum(it, SIDE - 2) for it in valley.wells)
    valley.wells, valley.rates = (np.tile(rows, 2), np.append(columns, columns + 1)), np.tile(valley.rates, 2)
    valley.in_two_layers(is_confined=True).to_zarr(store := tmp_path / "valley.zarr", write_empty_chunks=True)
    wet, found = (solve(store, "--method", it, "--blocks", 1)[1] for it in ("grid-tiers", "nonlinear-tiers"))
    assert abs(found - wet).max() < 1e-2


def fields_of_wells(seed, cells, demand, top, rock):
    """The valley, with each of its wells split over so many cells, and its model in two layers."""
    valley, square = Valley(seed, demand / cells), [(0, 0), (0, 1), (1, 0), (1, 1)][:cells]
    valley.wells = tuple(
        np.concatenate([np.minimum(valley.wells[axis], SIDE - 2) + it[axis] for it in square]) for axis in (0, 1)
    )
    valley.rates = np.tile(valley.rates, cells)
    model = valley.in_two_layers(is_confined=True).assign(top=top)
    model["k"][..., 1] = rock
    return valley, model


def distance_from_newtons_heads(model, folder, *options, blocks=1):
    model.to_zarr(store := folder / "valley.zarr", write_empty_chunks=True)
    wet = solve(store, "--method", "grid-tiers", "--blocks", 1)[1]
    return abs(solve(store, "--method", "nonlinear-tiers", "--blocks", blocks, *options)[1] - wet).max()


@pytest.mark.parametrize(
    "valley",
    [
        pytest.param((1, 4, 1.06, 350.0, 1.5), id="all wet"),
        pytest.param((9, 4, 1.1704, 350.0, 1.5), id="on the outline, near one that must be dry"),
        pytest.param((11, 1, 1.141, 350.0, 1.5), id="whose bottom must be dry"),
        pytest.param((12, 2, 2.19, 1500.0, 4.0), id="very gentle"),
    ],
)
def test_nor_are_they_if_their_pit_is_gentle_for_cells_so_thick(tmp_path, valley):
    assert distance_from_newtons_heads(fields_of_wells(*valley)[1], tmp_path) < 1e-2


@pytest.mark.parametrize("demand", [1.256, 1.282])
def test_nor_if_it_lies_across_blocks(tmp_path, demand):
    assert distance_from_newtons_heads(fields_of_wells(9, 4, demand, 350.0, 1.5)[1], tmp_path, blocks=9) < 1e-2


@pytest.mark.parametrize("overlap", [(), OVERLAP_OF_LARGE_TILES], ids=["out of sight", "in the overlap"])
def test_nor_if_it_does_and_is_very_gentle(tmp_path, overlap):
    model = fields_of_wells(9, 4, 1.4035, 1500.0, 4.0)[1]
    assert distance_from_newtons_heads(model, tmp_path, *overlap, blocks=9) < 1e-2


def thin_water_over_wells(depth, recharge, rate, width):
    """A flat layer 1,500 m thick with water of about this depth. A square of wells in the rock beneath shares the rate."""
    cells, centres = ("y", "x", "layer"), CELL * np.arange(21)
    stage = np.full((21, 21, 2), np.nan)
    stage[:, 0, 0] = depth
    y, x = np.meshgrid(*[centres[10 - width // 2 :][:width]] * 2)
    variables = {
        "top": 1500.0,
        "bottom": (cells, np.broadcast_to([0.0, -10.0], stage.shape)),
        "k": (cells, np.broadcast_to([20.0, 0.5], stage.shape)),
        "convertible": ("layer", [True, False]),
        "recharge": recharge,
        "general_head": (cells, stage),
        "general_head_conductance": RIVER_BED,
        "well_layer": 1,
        "well_y": ("well", y.ravel()),
        "well_x": ("well", x.ravel()),
        "well_rate": ("well", np.full(width**2, -rate / width**2)),
    }
    return xr.Dataset(variables, {"y": centres, "x": centres, "layer": [0, 1]})


@pytest.mark.parametrize(
    "layer",
    [
        pytest.param((3, 1e-5, 120, 1), id="one cell"),
        pytest.param((2, 4e-6, 78, 2), id="four cells"),
        pytest.param((3, 1e-5, 225, 3), id="nine, with no water beside the lowest"),
        pytest.param((2, 4e-6, 75, 1), id="that still counts as dry when it has filled"),
    ],
)
def test_nor_if_the_water_is_thin_for_its_cells(tmp_path, layer):
    assert distance_from_newtons_heads(thin_water_over_wells(*layer), tmp_path) < 1e-2


def test_nor_if_it_is_and_the_pit_is_wide(tmp_path):
    distance = distance_from_newtons_heads(thin_water_over_wells(3, 1e-5, 225, 3).assign(top=15000.0), tmp_path)
    assert distance < 1e-2


def with_drains_for_wells(valley, model, depth):
    elevation, conductance = np.full(model["k"].shape, np.nan), np.zeros(model["k"].shape)
    elevation[*valley.wells, 0] = valley.bottom[valley.wells] - depth
    conductance[*valley.wells, 0] = valley.rates / (depth + 5)
    model = model.drop_vars(["well_layer", "well_y", "well_x", "well_rate"])
    return model.assign(drain_elevation=(model["k"].dims, elevation), drain_conductance=(model["k"].dims, conductance))


def test_nor_if_drains_make_the_gentle_pit(tmp_path):
    model = with_drains_for_wells(*fields_of_wells(15, 4, 1.196, 1500.0, 0.5), depth=40)
    assert distance_from_newtons_heads(model, tmp_path) < 1e-2


def test_nor_if_the_water_far_around_would_fall_as_a_drained_cell_filled(tmp_path):
    model = with_drains_for_wells(*fields_of_wells(1048, 2, 1.602, 1500.0, 1.5), depth=5)
    assert distance_from_newtons_heads(model, tmp_path) < 1e-2


def test_nor_if_the_job_steps_down_from_the_tiers(tmp_path):
    valley, model = fields_of_wells(1000, 2, 1, 1500.0, 0.1)
    rows, columns = [44, 24, 46, 0, 36, 31, 13, 34, 21, 15, 41, 35], [0, 46, 42, 7, 0, 45, 21, 13, 22, 45, 32, 39]
    valley.wells = np.tile(rows, 2), np.append(columns, np.add(columns, 1))
    valley.rates = np.tile([524.0, 173, 59, 302, 149, 226, 128, 436, 612, 146, 152, 458], 2)
    with_drains_for_wells(valley, model, depth=5).to_zarr(store := tmp_path / "valley.zarr", write_empty_chunks=True)
    _, wet = solve(store, "--method", "grid-tiers", "--blocks", 1)
    options = "--blocks", 9, *OVERLAP_OF_LARGE_TILES, "--workers", 1, "--time-limit", 20
    assert abs(solve(store, *options)[1] - wet).max() < 1e-3


@pytest.mark.parametrize(("layers", "depth", "strength"), [(1, 5, 1.15), (2, 40, 1.045)])
def test_nor_are_cells_that_deep_drains_leave_wet(tmp_path, layers, depth, strength):
    valley = Valley(1, demand=1)
    model = valley.in_two_layers(is_confined=True) if layers == 2 else valley.dataset()
    elevation, conductance = np.full(model["k"].shape, np.nan), np.zeros(model["k"].shape)
    rows, columns = (np.minimum(it, SIDE - 2) for it in valley.wells)
    for cells in (rows, columns), (rows, columns + 1):
        elevation[*cells, 0] = valley.bottom[cells] - depth
        conductance[*cells, 0] = strength * valley.rates / 2 / (depth + 5)
    model = model.drop_vars(["well_layer", "well_y", "well_x", "well_rate"])
    model = model.assign(drain_elevation=(model["k"].dims, elevation), drain_conductance=(model["k"].dims, conductance))
    model.to_zarr(store := tmp_path / "valley.zarr", write_empty_chunks=True)
    wet, found = (solve(store, "--method", it, "--blocks", 1)[1] for it in ("grid-tiers", "nonlinear-tiers"))
    assert (wet[::layers] - valley.bottom.ravel()).min() > 1
    assert abs(found - wet).max() < 1e-2


def never_stands_still(store, blocks):
    job, _ = solve(store, "--method", "nonlinear-tiers", "--blocks", blocks, "--workers", 2, "--time-limit", 40)
    return not any("stood still" in event["text"] for event in job["events"])


@pytest.mark.parametrize("demand", [1.5, 4])
def test_blocks_agree_on_which_wells_fail_when_some_must(tmp_path, demand):
    Valley(2, demand).dataset().to_zarr(tmp_path / "valley.zarr", write_empty_chunks=True)
    assert all(never_stands_still(tmp_path / "valley.zarr", blocks) for blocks in (4, 9, 12) * 2)


@pytest.mark.parametrize("demand", [0.97, 2.5])
def test_the_nonlinear_tiers_settle_which_wells_fail_under_a_dry_layer(tmp_path, demand):
    Valley(102, demand).in_two_layers(is_confined=False).to_zarr(tmp_path / "valley.zarr", write_empty_chunks=True)
    assert all(never_stands_still(tmp_path / "valley.zarr", blocks) for blocks in (1, 5))


def coast(store, night, seed=9202, rows=range(128), columns=range(8864, 9184)):
    """A window of the province at full size, where high land meets the sea. Cells there balance both wet and dry."""
    window, cells = Window(rows, columns), ("y", "x", "layer")
    province = Province(21400, seed, night, "table")
    aquifer, (recharge, pumping) = province.aquifer(window), province.stresses(window)
    rows, columns = np.nonzero(pumping)
    variables = {name: (cells, aquifer[name]) for name in ("bottom", "k", "active")}
    for name in ("general_head", "river_stage", "river_bottom", "drain_elevation"):
        variables[name] = (cells, np.where(np.arange(LAYERS) == 0, aquifer[name][..., None], np.nan))
    variables |= {
        "top": (("y", "x"), aquifer["top"]),
        "recharge": (("y", "x"), recharge),
        "k_vertical": (cells, ANISOTROPY * aquifer["k"]),
        "convertible": ("layer", np.arange(LAYERS) == 0),
        "general_head_conductance": RIVER_BED_CONDUCTANCE,
        "river_conductance": RIVER_BED_CONDUCTANCE,
        "drain_conductance": DRAIN_CONDUCTANCE,
        "well_layer": PUMPED_LAYER,
        "well_y": ("well", 100.0 * rows),
        "well_x": ("well", 100.0 * columns),
        "well_rate": ("well", -pumping[rows, columns]),
    }
    places = {"y": 100.0 * np.arange(len(window.rows)), "x": 100.0 * np.arange(len(window.columns))}
    places["layer"] = np.arange(LAYERS)
    xr.Dataset(variables, places).to_zarr(store, write_empty_chunks=True)
    return store


@pytest.mark.parametrize("night", [0, 1])
def test_blocks_agree_on_which_cells_are_dry_at_the_foot_of_the_provinces_cliffs(tmp_path, night):
    store = coast(tmp_path / "coast.zarr", night)
    assert all(never_stands_still(store, blocks) for blocks in (4, 8, 10) * 2)


@pytest.mark.parametrize(
    "place",
    [
        pytest.param((0, 3, range(21352, 21400), range(13000, 13260)), id="where the water runs out in gravel"),
        pytest.param((0, 9, range(11440, 11700), range(48)), id="in the sea under deep water"),
        pytest.param((1, 1, range(48), range(5720, 5980)), id="alone in the sea"),
    ],
)
def test_cells_that_are_dry_at_the_provinces_coast_do_not_start_its_night_again(tmp_path, place):
    job, _ = solve(coast(tmp_path / "coast.zarr", *place), "--blocks", 1)
    assert job["method"] == "nonlinear-tiers", job["events"]


@pytest.mark.parametrize(
    "place",
    [
        pytest.param((1248, 17, range(48), range(8435, 8483)), id="a wide pit"),
        pytest.param((773, 23, range(14543, 14591), range(48)), id="one cell"),
    ],
)
def test_nor_does_a_cell_that_one_of_its_wells_must_dry(tmp_path, place):
    store = coast(tmp_path / "coast.zarr", *place)
    (job, found), (_, from_above) = (solve(store, "--blocks", 1, *it) for it in ([], ["--method", "grid-tiers"]))
    assert job["method"] == "nonlinear-tiers", job["events"]
    assert np.nanmax(abs(found - from_above)) < 1e-2


@pytest.mark.parametrize(
    ("place", "cut"),
    [
        pytest.param((1248, 17, range(48), range(8435, 8483)), (9, *OVERLAP_OF_LARGE_TILES), id="a steep pit"),
        pytest.param((138, 14, range(128), range(12075, 12331)), (2,), id="a gentle one, wider than the overlap"),
    ],
)
def test_nor_does_one_on_the_border_of_a_large_tile(tmp_path, place, cut):
    job, _ = solve(coast(tmp_path / "coast.zarr", *place), "--blocks", *cut)
    assert job["method"] == "nonlinear-tiers", job["events"]


def test_nor_does_one_that_is_near_another_block(tmp_path):
    job, _ = solve(coast(tmp_path / "coast.zarr", 1248, 17, range(48), range(8435, 8483)), "--blocks", 9)
    assert job["method"] == "nonlinear-tiers", job["events"]


def test_a_job_keeps_to_the_method_that_it_named_when_wells_fail(tmp_path):
    Valley(21, demand=2).dataset().to_zarr(store := tmp_path / "valley.zarr", write_empty_chunks=True)
    job, _ = solve(store, "--method", "nonlinear-tiers", "--blocks", 1)
    assert job["method"] == "nonlinear-tiers", job["events"]


def test_two_methods_find_the_same_cells_dry_at_the_foot_of_the_provinces_cliffs(tmp_path):
    store = coast(tmp_path / "coast.zarr", 1)
    (_, one), (_, other) = (solve(store, "--blocks", 8, "--method", it) for it in ("nonlinear-tiers", "grid-tiers"))
    assert abs(one - other).max() < 1e-3
