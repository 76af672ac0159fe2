"""An edit to an aquifer's wells and recharge gives the heads of the model with that change made in its store."""

import numpy as np
import pytest
import xarray as xr

import freewheel
from freewheel import BadInput, layered, series
from local_cluster import LocalCluster

WELL = {"row": 10, "column": 12, "layer": 0}


def valley(rate=-200.0, rain=1.0, convertible=True):
    """One layer, held at 20 m along the west, with a lake in the east. No rain falls on the well."""
    centres = np.arange(20) * 100.0 + 50
    model = xr.Dataset({"top": 60.0, "bottom": ("layer", [0.0]), "k": 1.0}, {"layer": [1], "y": centres, "x": centres})
    model["recharge"] = xr.where((model.x != 1250) | (model.y != 1050), 1e-3 * rain, 0.0)
    model["fixed_head"] = xr.where(model.x == 50, 20.0, np.nan)
    model["general_head"] = xr.where((model.x == 1950) & (model.y < 500), 30.0, np.nan)
    well = {"well_layer": 1, "well_y": 1050.0, "well_x": 1250.0, "well_rate": ("well", [rate])}
    physics = {"convertible": True, "upstream_weighting": True} if convertible else {}
    return model.assign(general_head_conductance=5.0, **well, **physics)


def write(model, path):
    model.to_zarr(path, write_empty_chunks=True)
    return path


CHANGES = {
    "off": ([WELL | {"set": 0}], {"rate": 0.0}),
    "doubled": ([WELL | {"scale": 2}], {"rate": -400.0}),
    "reversed": ([WELL | {"scale": -1}], {"rate": 200.0}),
    "turned down": ([WELL | {"add": 150}], {"rate": -50.0}),
    "more than it can give": ([WELL | {"add": -3000}], {"rate": -3200.0}),
    "a dry year": ([{"scale": 0.8}], {"rate": -160.0, "rain": 0.8}),
    "less rain": ([{"add": -2}, WELL | {"add": 2}], {"rain": 0.8}),
}


@pytest.mark.parametrize("convertible", [True, False], ids=["water table", "confined"])
def test_an_edit_is_that_change_to_the_store_beside_fixed_heads_and_in_a_water_table(tmp_path, convertible):
    store = write(valley(convertible=convertible), tmp_path / "valley.zarr")
    outcomes = series.scenarios(store, {name: edits for name, (edits, _) in CHANGES.items()}, rtol=1e-10)
    for name, (_, change) in CHANGES.items():
        expected = layered.solve(valley(convertible=convertible, **change), rtol=1e-10)["head"]
        assert abs(outcomes[name].x - expected.transpose("y", "x", "layer").values.ravel()).max() < 1e-4, name


def test_a_new_river_that_crosses_a_fixed_head_leaves_it_as_it_is(tmp_path):
    model, reach = valley(convertible=False), {"row": 6}
    store, river = write(model, tmp_path / "valley.zarr"), [reach | {"add_diagonal": 5}, reach | {"add": 5 * 22}]
    heads = series.scenarios(store, {"river": river}, rtol=1e-10)["river"].x
    model["general_head"] = model.general_head.where(model.y != 650, 22.0)
    expected = layered.solve(model, rtol=1e-10)["head"]
    assert abs(heads - expected.transpose("y", "x", "layer").values.ravel()).max() < 1e-4


@pytest.mark.parametrize("with_stresses", [False, True])
def test_an_edited_well_is_in_the_budget_and_its_job_can_be_repeated(connected, tmp_path, with_stresses):
    name, store = f"wells-{with_stresses}", write(valley(), tmp_path / "valley.zarr")
    connected.load(name, store)
    options = {"key": name, "stresses": store if with_stresses else None}
    job = connected.watch(connected.submit(name, edits=[WELL | {"scale": 1.5}, WELL | {"add": -25}], **options))
    budget = connected._run("budget", job.id)
    assert (budget["wells"]["outflow"], budget["edits"]["outflow"]) == pytest.approx((300, 25))
    assert connected.submit(name, edits=[WELL | {"scale": 1.5}, WELL | {"add": -25}], **options).id == job.id
    for other in WELL | {"scale": 3}, {"row": 3, "column": 3, "add": 1}:
        with pytest.raises(BadInput, match="key|other data"):
            connected.submit(name, edits=[other], **options)


@pytest.mark.parametrize("convertible", [True, False], ids=["water table", "confined"])
@pytest.mark.parametrize("rain", [5, 250], ids=["less than it pumps", "more"])
def test_water_that_is_added_over_a_well_is_in_the_budget_as_an_edit(connected, tmp_path, convertible, rain):
    name = f"watered-{convertible}-{rain}"
    connected.load(name, write(valley(convertible=convertible), tmp_path / "valley.zarr"), blocks=4)
    job = connected.watch(connected.submit(name, edits=[{"row": [9, 12], "column": [11, 14], "add": rain}]))
    budget = connected._run("budget", job.id)
    assert (budget["wells"]["outflow"], budget["edits"]["inflow"]) == pytest.approx((200, 9 * rain))
    assert sum(flow["inflow"] - flow["outflow"] for flow in budget.values()) == pytest.approx(0, abs=1e-3)


def test_the_water_that_a_time_step_has_in_store_is_not_scaled(connected, tmp_path):
    model = valley(convertible=False).assign(initial_head=25.0, specific_storage=1e-4).assign_coords(time=[1.0, 2.0])
    second = connected._run("simulate", write(model, tmp_path / "days.zarr"), send=True)
    with pytest.raises(BadInput, match="stored water cannot be told from its recharge"):
        connected.submit(str(second["model"]), edits=[WELL | {"scale": 0.5}])


@pytest.mark.parametrize(
    ("convertible", "edit", "refusal"),
    [
        (0, {"unknown": 0, "add": 1}, "is a fixed head"),
        (0, {"unknown": 0, "add_diagonal": 1}, "is a fixed head"),
        (0, {"unknown": 1, "scale": 0.8}, "has a boundary or a fixed neighbour"),
        (0, {"unknown": 3, "scale": 2}, None),
        (1, {"unknown": 3, "set": 0}, "is a water table"),
        (1, {"unknown": 2, "add": -1}, "is a water table"),
        (1, {"unknown": 2, "add": 1}, None),
    ],
)
def test_an_aquifer_from_tables_refuses_an_edit_that_would_mean_something_else(tmp_path, convertible, edit, refusal):
    cells = [[1, 30, 0, 100, 1, 1, 1, convertible, np.nan if cell else 20, 20] for cell in range(4)]
    faces = [[cell, cell + 1, 0, 10, 5, 5, 0] for cell in range(3)]
    np.savez(tmp_path / "aquifer.npz", cells=cells, faces=faces, wells=[[3, -1.0]])
    if refusal:
        with pytest.raises(BadInput, match=f"unknown {edit['unknown']}, which {refusal}"):
            series.scenarios(tmp_path, {"edited": [edit]})
    else:
        expected = 20 if convertible else 20 - 2 / 30
        assert series.scenarios(tmp_path, {"edited": [edit]})["edited"].x[1] == pytest.approx(expected)


def test_couplings_are_not_scaled_where_the_face_of_a_fixed_head_would_be_passed_over(connected, tmp_path):
    model = valley(convertible=False).drop_vars(["general_head", "general_head_conductance"])
    connected.load("walled", write(model, tmp_path / "valley.zarr"), blocks=4)
    for zone in {}, {"column": (0, 2)}, {"row": 19, "column": (0, 2)}:
        with pytest.raises(BadInput, match="which is a fixed head, and the faces .* `conductivity`"):
            connected.submit("walled", edits=[zone | {"scale_couplings": 0.1}])

    # None of these has a face between a fixed head and a free cell that would change.
    sound = [{"column": 0, "scale_couplings": 7}, {"scale_couplings": 1}, {"column": (1, 3), "scale_couplings": 0.1}]
    job = connected.watch(connected.submit("walled", edits=sound, rtol=1e-10))
    expected = series.scenarios(tmp_path / "valley.zarr", {"wall": sound[2:]}, rtol=1e-10)["wall"].x
    assert abs(connected.fetch(job) - expected).max() < 1e-4
    # The model that they made has forgotten which of its rows are fixed heads.
    with pytest.raises(BadInput, match="the faces of a fixed head cannot be scaled"):
        connected.submit(str(job.json["model"]), edits=[{"column": (0, 3), "scale_couplings": 0.1}])


@pytest.mark.parametrize("head", [20, 0])
def test_an_aquifer_from_tables_scales_couplings_past_an_inactive_cell_but_not_at_a_fixed_head(tmp_path, head):
    cells = [[cell != 2, 1, 0, 100, 1, 1, 1, 0, np.nan if cell else head, head] for cell in range(4)]
    faces = [[0, 1, 0, 10, 5, 5, 0], [1, 3, 0, 10, 5, 5, 0]]
    np.savez(tmp_path / "aquifer.npz", cells=cells, faces=faces, wells=[[3, 1.0]])
    with pytest.raises(BadInput, match="unknown 0, which is a fixed head"):
        series.scenarios(tmp_path, {"wall": [{"unknown": (0, 2), "scale_couplings": 0.5}]})
    heads = series.scenarios(tmp_path, {"wall": [{"unknown": (1, 4), "scale_couplings": 0.5}]})["wall"].x
    assert heads == pytest.approx([head, head + 1, 0, head + 3], abs=1e-6)


def over_an_island():
    """The top layer is all mainland. The next is missing in the east, so the east of the third is an island, at 20 m."""
    centres, active = np.arange(24) * 100.0, np.ones((3, 24, 24), bool)
    active[1, :, 12:] = active[2, :, 12] = False
    ground = {"top": 30.0, "bottom": ("layer", [0.0, -10, -30]), "k": 5.0, "active": (("layer", "y", "x"), active)}
    model = xr.Dataset(ground, {"layer": [1, 2, 3], "y": centres, "x": centres})
    return model.assign(initial_head=20.0, recharge=1e-4, fixed_head=xr.where(model.x == 0, 25.0, np.nan))


ISLAND_WELLS = [{"row": 1, "column": 21, "layer": 2, "add": -5}, {"row": 23, "column": 21, "layer": 2, "add": 5}]


@pytest.mark.filterwarnings("ignore:nothing holds the level")
@pytest.mark.parametrize("blocks", [1, 9])
def test_an_island_keeps_its_level_unless_a_river_or_storage_is_in_its_own_cells(connected, tmp_path, blocks):
    model = connected.load(f"over-an-island-{blocks}", write(over_an_island(), tmp_path / "m.zarr"), blocks=blocks)
    options = {"cluster": connected, "start": connected.submit(model), "fetch": True}

    def island(outcome):
        return outcome.x.reshape(24, 24, 3)[:, 13:, 2]

    reaches = {"above": {"layer": 0, "column": 19}}
    reaches |= {f"in row {row}": {"layer": 2, "row": row, "column": 23} for row in (0, 23)}
    rivers = {name: [it | {"add_diagonal": 100}, it | {"add": 2400}, *ISLAND_WELLS] for name, it in reaches.items()}
    outcomes = series.scenarios(model, rivers, **options)
    for name, level in zip(rivers, (20, 24, 24)):
        assert island(outcomes[name]) == pytest.approx(level, abs=0.5), name
    for step in series.steps(model, [{"layer": 0, "capacity": 1500}], [30.0] * 2, [ISLAND_WELLS] * 2, **options):
        assert island(step) == pytest.approx(20, abs=0.5)


@pytest.fixture(scope="module")
def one_site(tmp_path_factory):
    """Sites' shares follow their speeds at the moment, so only here are two loads sure to be cut alike."""
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        yield freewheel.connect(cluster.apis, cluster.authority.parent)


def test_a_time_step_from_other_fixed_heads_has_those_of_its_own_model(one_site, tmp_path):
    low = valley(convertible=False)
    start = one_site.submit(one_site.load("low-lake", write(low, tmp_path / "low.zarr"), blocks=4))
    high = one_site.load(
        "high-lake", write(low.assign(fixed_head=low.fixed_head + 5), tmp_path / "high.zarr"), blocks=4
    )
    # A model with other couplings has forgotten which of its cells are fixed.
    tighter = one_site.submit(high, edits=[{"column": [1, 20], "scale_couplings": 0.5}])
    for model in high, str(one_site._run("status", tighter.id)["model"]):
        everywhere, but_for_the_lake = (
            next(
                iter(series.steps(model, [zone | {"capacity": 1500}], [1.0], cluster=one_site, start=start, fetch=True))
            )
            for zone in ({}, {"column": [1, 20]})
        )
        assert everywhere.x[::20] == pytest.approx(25)
        assert everywhere.x == pytest.approx(but_for_the_lake.x, abs=1e-3)


def test_a_time_step_of_an_aquifer_from_tables_tells_a_fixed_head_from_a_cell_with_no_free_neighbour(
    one_site, tmp_path
):
    """The face between the two has a conductance of 32, so both rows are one power of two."""
    for head in 20, 25:
        cells = [[1, 32, 0, 100, 1, 1, 1, 0, fixed, 20] for fixed in (head, np.nan)]
        (tmp_path / str(head)).mkdir()
        np.savez(tmp_path / str(head) / "aquifer.npz", cells=cells, faces=[[0, 1, 0, 10, 5, 5, 0]])
        one_site.load(f"pair-{head}", tmp_path / str(head), blocks=1)
    start = one_site.submit("pair-20")
    [step] = series.steps("pair-25", [{"capacity": 32}], [1.0], cluster=one_site, start=start, fetch=True)
    assert step.x == pytest.approx([25, 22.5])


def test_a_group_of_its_cells_that_is_at_rest_does_not_jump_to_its_initial_head(one_site, tmp_path):
    """A pond held it at 24 m, and has gone. Its initial head is 20 m."""
    cells = [[1, 32, 0, 100, 1, 1, 1, 0, 25 if at == 0 else np.nan, 20] for at in range(8)]
    faces = [[at, at + 1, 0, 10, 5, 5, 0] for at in range(7) if at != 3]
    for name, more in {"pond": {"general_heads": [[5, 24, 100]]}, "none": {}}.items():
        (tmp_path / name).mkdir()
        np.savez(tmp_path / name / "aquifer.npz", cells=cells, faces=faces, **more)
        one_site.load(name, tmp_path / name, blocks=1)

    def step_after(model):
        return series.steps(
            "none", [{"capacity": 1500}], [1.0], cluster=one_site, start=one_site.submit(model), fetch=True
        )

    with pytest.raises(BadInput, match=r"held at its initial head, 20\.000, but the step finds it at 24"):
        list(step_after("pond"))
    assert next(iter(step_after("none"))).x[4:] == pytest.approx(20)


def test_nor_is_a_free_cell_taken_for_one_at_rest_by_the_last_bit_of_its_entry(one_site, tmp_path):
    """Its conductances add up to one bit under 1."""
    for head in 20, 30:
        (tmp_path / str(head)).mkdir()
        lakes = [[0, head, conductance] for conductance in (0.7, 0.2, 0.1)]
        cells, faces = [[1, 32, 0, 100, 1, 1, 1, 0, np.nan, 20]], np.empty((0, 7))
        np.savez(tmp_path / str(head) / "aquifer.npz", cells=cells, faces=faces, general_heads=lakes)
        one_site.load(f"lone-{head}", tmp_path / str(head), blocks=1)
    start = one_site.submit("lone-20")
    [step] = series.steps("lone-30", [{"capacity": 1}], [1.0], cluster=one_site, start=start, fetch=True)
    assert step.x == pytest.approx([25])


def test_nor_is_one_between_fixed_heads_taken_for_one_of_them_in_an_edited_copy(one_site, tmp_path):
    """Its row is 128 times its head, and theirs are 32 times. A copy of the copy must know as much."""
    centres, fixed = 100.0 * np.arange(8), np.full((8, 8), np.nan)
    fixed[:3, :3], fixed[1, 1] = 30.0, np.nan
    model = xr.Dataset({"top": 32.0, "bottom": 0.0, "k": 1.0}, {"layer": [1], "y": centres, "x": centres})
    model = one_site.load("ringed", write(model.assign(fixed_head=(("y", "x"), fixed)), tmp_path / "ringed.zarr"))
    start = one_site.submit(model, edits=[{"row": 1, "column": 1, "add": -1280}])
    for row in 5, 6:
        edited = one_site.watch(one_site.submit(model, edits=[{"row": row, "column": 6, "add_diagonal": 0.01}]))
        model = str(one_site._run("status", edited.id)["model"])
        [step] = series.steps(model, [{"capacity": 128 * 9}], [1.0], cluster=one_site, start=start, fetch=True)
        assert step.x[8:11] == pytest.approx([30, 21, 30])
