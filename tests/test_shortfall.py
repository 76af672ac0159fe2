"""A result lists each well that got less than it asked for, and by how much."""

import csv
import json

import numpy as np
import pytest
import xarray as xr

from freewheel import layered, series
from local_cluster import LocalCluster
from support import freewheel
from valley import STRESSES, write

SCREEN = {"row": 9, "column": 12, "layer": 0}
NAMED = {"well": 0, "name": "upper", "place": "layer 1, y 1000.0, x 1200.0"}
DRY_SCREEN = SCREEN | {"unknown": (9 * 20 + 12) * 3, "boundary": "wells", "asked": 1500, "got": 0}
ANOTHER = {"row": 3, "column": 4, "layer": 0}


def plain(rates=(-1500.0, -1500.0)):
    """The water stands in the lowest of three layers, so the upper half of the well's screen is dry."""
    centres = 100.0 * np.arange(20)
    model = xr.Dataset({"top": 40.0, "k": 10.0}, {"layer": [1, 2, 3], "y": centres[::-1], "x": centres})
    model = model.assign(
        bottom=("layer", [20.0, 15.0, -50.0]), recharge=1e-3, convertible=True, upstream_weighting=True
    )
    model["general_head"] = xr.where((model.x == 0) & (model.layer == 3), 3.0, np.nan)
    model = model.assign(general_head_conductance=500.0, well_y=1000, well_x=1200, well_layer=("well", [1, 3]))
    return model.assign(well_rate=("well", list(rates))).assign_coords(well=np.array(["upper", "lower"], object))


def days():
    """The upper screen pumps only on the second."""
    model = plain().assign(initial_head=5.0, specific_storage=1e-5, specific_yield=0.1).assign_coords(time=[1.0, 2.0])
    return model.assign(well_rate=(("time", "well"), [[0.0, -900], [-700, -900]]))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        cluster.run("load", write(plain(), cluster.home / "plain.zarr", seal=True), "--blocks", 4).json()
        yield cluster


def test_a_dataset_has_each_wells_shortfall_at_each_time():
    with pytest.warns(RuntimeWarning, match='1 well ran dry.*"upper" at layer 1, y 1000.0, x 1200.0 got 0.0 of 1500.0'):
        assert layered.solve(plain()).well_shortfall.to_series().to_dict() == {"upper": 1500, "lower": 0}
    with pytest.warns(RuntimeWarning, match="time 2: 1 well"):
        assert layered.solve(days()).well_shortfall.values.tolist() == [[0, 0], [700, 0]]


def test_wells_that_share_a_failing_cell_share_what_reaches_it():
    """All the rain of a closed basin, 90, reaches the cell, and so do the 10 that a third well puts in."""
    centres = 100.0 * np.arange(3)
    model = xr.Dataset({"top": 40.0, "bottom": 0.0, "k": 10.0}, {"layer": [1], "y": centres, "x": centres})
    model = model.assign(recharge=1e-3, convertible=True, upstream_weighting=True, well_y=100, well_x=100, well_layer=1)
    model = model.assign(drain_elevation=40.0, drain_conductance=1.0, well_rate=("well", [-100.0, -300, 10]))
    with pytest.warns(RuntimeWarning, match="2 wells ran dry"):
        assert layered.solve(model).well_shortfall.values == pytest.approx([75, 225, 0], rel=1e-5)


def test_the_command_and_the_api_list_a_short_well_once_though_blocks_overlap(cluster):
    listed, store = {"count": 1, "total": 1500, "wells": [DRY_SCREEN | NAMED]}, cluster.home / "plain.zarr"
    for words in (["solve", store], ["simulate", store, "--here"], ["submit", "plain", "--wait"]):
        job = (outcome := cluster.run(*words)).json()
        assert (job["shortfall"], job["failing_cells"]) == (listed, 1) and "1 well ran dry" in outcome.stderr
    assert (
        cluster.run("shortfall", job["id"]).json() == cluster.ask("POST", f"/v1/jobs/{job['id']}/shortfall") == listed
    )
    assert cluster.run("budget", job["id"]).json()["wells"]["outflow"] == 3000 - listed["total"]
    assert '"upper" at layer 1, y 1000.0, x 1200.0' in freewheel("solve", store).stdout


def test_a_night_on_which_no_well_fails_says_nothing(cluster, tmp_path):
    night = write(plain([0.0, -3000])[STRESSES].assign_coords(plain().coords), tmp_path / "night.zarr", seal=True)
    job = (outcome := cluster.run("submit", "plain", "--stresses", night, "--wait")).json()
    assert job["failing_cells"] == 0 and "shortfall" not in job and "well" not in outcome.stderr
    assert cluster.run("shortfall", job["id"]).json() == {"count": 0, "total": 0, "wells": []}


def test_an_extract_lists_the_largest_that_it_has_room_for_and_counts_all(cluster, tmp_path):
    members = [{"edits": [{"layer": [0, 2], "set": -1 / 3}]}]
    for zone, listed in [(SCREEN, 341), ({"unknown": [0, 1024]}, 20)]:
        plan = {"scenarios": members, "observe": [zone] * 2, "keep_only_observed": True}
        (tmp_path / "plan.json").write_text(json.dumps(plan))
        found = cluster.run("series", "plain", tmp_path / "plan.json", "--table", tmp_path / "t.csv").json()[
            "shortfall"
        ]
        assert (found["count"], found["total"], len(found["wells"])) == (800, pytest.approx(800 / 3), listed)
        assert "800 wells ran dry" in next(csv.DictReader((tmp_path / "t.csv").read_text().splitlines()))["message"]


def test_python_lists_them_for_steps_nights_scenarios_and_batches(connected, tmp_path):
    def lacks(wells):
        return [(it["row"], it["boundary"], it["asked"] - it["got"]) for it in wells]

    with pytest.warns(RuntimeWarning, match="ran dry"):
        steps = layered.simulate(write(days(), tmp_path / "days.zarr", seal=True), connected)
    assert [lacks(map(vars, step.shortfall.wells)) for step in steps] == [[], [(9, "wells", 700)]]
    connected.load("plain", write(plain(), tmp_path / "plain.zarr", seal=True))
    with pytest.warns(RuntimeWarning, match="ran dry"):
        night = layered.night("plain", write(plain([-20.0, -30]), tmp_path / "night.zarr", seal=True), connected)
    assert night.shortfall.total == 20

    # The cell's rain, which is 10, meets part of the new well's demand.
    edits, expected = [ANOTHER | {"add": -2010}], [(3, "edits", 2000), (9, "wells", 1500)]
    for _ in ("solved", "told from notes and extracts"):
        with pytest.warns(RuntimeWarning, match='member "a": 2 wells'):
            outcome = series.scenarios("plain", {"a": edits}, cluster=connected, discard=True)["a"]
            batch = series.batch("plain", {"a": {"edits": edits}}, observe=[SCREEN], cluster=connected)
        assert lacks(map(vars, outcome.shortfall.wells)) == lacks(json.loads(batch.short_wells.item())) == expected
        assert batch.shortfall.item() == 3500
