"""Cells that are joined to nothing, basins that only roots drain, and faces with two barriers."""

import json

import numpy as np
import pytest
import xarray as xr
from flopy import mf6

from freewheel import BadInput, layered, modflow
from operated_cluster import OperatedCluster
from test_misread_input import field
from valley import write


def with_a_lone_cell(convertible, stores):
    model = xr.Dataset(coords={"layer": [1], "y": [50.0], "x": 50.0 + 100 * np.arange(5), "time": [1.0, 2.0, 3.0]})
    return model.assign_coords(dy=("y", [100.0])).assign(
        top=20.0,
        bottom=0.0,
        k=10.0,
        initial_head=5.0,
        convertible=convertible,
        specific_storage=1e-6,
        specific_yield=0.1,
        transient=("time", [stores, False, True]),
        active=model.x != 350,
        fixed_head=xr.where(model.x == 50, 5.0, np.nan),
        general_head=xr.where((model.x == 450) & (model.time == 1), 15.0, np.nan),
        general_head_conductance=1e4,
    )


@pytest.mark.parametrize("convertible", [False, True])
@pytest.mark.parametrize("stores", [False, True])
def test_a_cell_that_is_joined_to_nothing_keeps_its_past_head(convertible, stores):
    first, *later = layered.solve(with_a_lone_cell(convertible, stores))["head"].values[:, 0, 0, -1]
    assert first > 14 and later == pytest.approx([first] * 2, abs=1e-5)


def test_a_step_is_verified_by_the_rule_for_lone_cells_that_its_record_names(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        steps = cluster.run("simulate", write(with_a_lone_cell(False, False), tmp_path / "lone.zarr")).lines
        job = [it["id"] for it in steps if it.get("certified")][1]
        assert cluster.run("verify", job).json()["verified"]
        cluster.stop(*cluster.workers)
        record = json.loads(cluster.records()[key := f"catalog/job/{job:020}"])
        del record["holds_lone_cells"]
        cluster.put(key, json.dumps(record))
        cluster.up().json()
        assert not cluster.run("verify", job).json(3)["verified"], "by format 10's rule the cell would be at 5"


def test_a_check_of_another_build_is_refused_as_such(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        status, answer = cluster.persist("POST", "/v1/checks", b"\0\0")
        assert status == 400 and b"build that the workers run" in answer


@pytest.mark.parametrize("in_roots", [0, 1])
def test_a_basin_that_begins_above_its_roots_does_not_dry(libmf6, tmp_path, in_roots):
    made, flow = field(tmp_path)
    flow.npf.icelltype, flow.ic.strt = 1, 30.0
    surface = np.full((6, 6), 28.0)
    surface[0, :in_roots] = 31.0
    mf6.ModflowGwfevta(flow, surface=surface, depth=3.0, rate=2e-3)
    made.write_simulation(silent=True)
    found = modflow.run(made.sim_path).heads[0]
    assert (found > 26).all() and np.clip(1 - (surface - found) / 3, 0, 1).mean() == pytest.approx(1 / 2, abs=1e-3)


def walled(folder, blocks, icelltype=0):
    made, flow = field(folder, periods=[(1.0, 1, 1.0)] * 2)
    flow.npf.icelltype = icelltype
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, 0, 0), 20.0)])
    mf6.ModflowGwfhfb(flow, stress_period_data=dict(enumerate(blocks)), maxhfb=2)
    made.write_simulation(silent=True)
    return made, flow


def solved(folder):
    return modflow.solve(folder).steps[-1].heads


def imported(folder):
    modflow.to_zarr(folder, folder.parent / "model.zarr")
    return layered.solve(folder.parent / "model.zarr")["head"].values.reshape(-1, 1, 6, 6)[-1]


WALL, SAME = ((0, 0, 0), (0, 0, 1), 1e-2), ((0, 0, 1), (0, 0, 0), 1e-2)


@pytest.mark.parametrize("door", [solved, imported])
@pytest.mark.parametrize("later", [[WALL, SAME], [WALL], []])
def test_two_barriers_on_a_face_that_modflow_would_leave_there_are_refused(libmf6, tmp_path, door, later):
    walled(tmp_path / "model", [[WALL, SAME], later])
    with pytest.raises(BadInput, match="two barriers on one face"):
        door(tmp_path / "model")


@pytest.mark.parametrize("door", [solved, imported])
@pytest.mark.parametrize(
    ("blocks", "icelltype"), [([[WALL, SAME]], 0), ([[WALL], [WALL, SAME]], 0), ([[WALL, SAME], [WALL]], 1)]
)
def test_any_other_two_barriers_on_a_face_give_modflows_heads(libmf6, tmp_path, door, blocks, icelltype):
    made, flow = walled(tmp_path / "model", blocks, icelltype)
    assert made.run_simulation(silent=True)[0]
    assert door(tmp_path / "model") == pytest.approx(flow.output.head().get_alldata()[-1], abs=1e-4)


def test_a_jobs_record_reaches_every_worker_at_which_one_is_submitted(tmp_path):
    with OperatedCluster(tmp_path, "--workers=6") as cluster:
        cluster.run("load", "basin:side=20", "--blocks", 6).json()
        for number, api in enumerate(cluster.apis):
            job = {"model": "basin", "key": f"k{number}", "edits": [{"unknown": 8, "add": -1 - number}]}
            assert cluster.run("watch", cluster.ask("POST", "/v1/jobs", job, api=api)["id"]).json()["certified"]
