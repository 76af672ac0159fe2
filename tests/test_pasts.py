"""Where a time step has several solutions, the heads before it decide between them, and nothing older does."""

import numpy as np
import pytest
import xarray as xr

from freewheel import layered
from lab import wait_until
from local_cluster import LocalCluster
from valley import write

CELLS = "layer", "y", "x"


def grid(layers, side, times):
    centres = 100.0 * np.arange(side)
    return xr.Dataset(coords={"layer": 1 + np.arange(layers), "y": centres, "x": centres, "time": times})


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_step_that_is_sent_does_not_start_again_from_the_heads_of_time_0(connected):
    """A slope beside a rising lake. One well fails throughout, and the other starts in a cell that has since filled."""
    lake = np.full((2, 10, 10), np.nan)
    lake[:, :, 0] = [[12], [18]]
    model = grid(1, 10, [365.0, 730.0]).assign(top=30.0, k=10.0, convertible=True, initial_head=5.0)
    model = model.assign(bottom=(CELLS, np.zeros((1, 10, 10)) + np.linspace(0, 8, 10)))
    model = model.assign(general_head=(("time", "y", "x"), lake), general_head_conductance=1000.0)
    model = model.assign(specific_storage=1e-5, specific_yield=0.1, well_layer=1)
    model = model.assign(well_x=("well", [500.0, 800.0]), well_y=("well", [500.0, 200.0]))
    model = model.assign(well_rate=(("time", "well"), [[0.0, -300.0], [-300.0, -300.0]]))
    assert layered.solve(model, cluster=connected)["head"].values[1, 0, 5, 5] == pytest.approx(12.26, abs=1)


def cut_off_island(steps, cut):
    """The far end of the lowest layer, which stores no water, is walled off from this step on."""
    active, wall = np.ones((3, 20, 20), bool), np.full((steps, 3, 20, 20), np.nan)
    active[1, :, 10:], wall[cut:, 2, :, 11] = False, 0
    model = grid(3, 20, 10.0 * np.arange(1, steps + 1)).assign(top=60.0, bottom=("layer", [0, -10.0, -30]), k=5.0)
    model = model.assign(initial_head=20.0, recharge=1e-4, specific_storage=("layer", [1e-4, 0, 0]))
    model = model.assign(active=(CELLS, active), barrier_x=(("time", *CELLS), wall))
    return model.assign(fixed_head=xr.where(model.x == 0, 25.0, np.nan))


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_an_island_that_is_cut_off_while_it_rises_then_stays():
    assert np.ptp(layered.solve(cut_off_island(12, 2))["head"].values[2:, 2, 5, -2]) < 0.1


def test_a_step_that_is_sent_pauses_if_its_past_is_lost_and_goes_on_when_that_returns(tmp_path):
    """The step is submitted again, on the model that was sent for it. Six endless jobs keep it in the queue."""
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("simulate", write(cut_off_island(2, 1), tmp_path / "days.zarr"), "--send").json()
        before, step = cluster.run("jobs").json()
        endless = {"model": str(step["model"]), "method": "gauss-seidel", "rtol": 1e-30, "status_share": 0}
        blockers = [cluster.ask("POST", "/v1/jobs", endless)["id"] for _ in range(6)]
        job = cluster.ask("POST", "/v1/jobs", {"model": str(step["model"]), "from_job": before["id"]})["id"]
        cluster.stop("worker0", "worker1")
        past = {path: path.read_bytes() for path in cluster.folder.glob(f"worker*/data/blobs/{before['snapshot']}-*")}
        for path in past:
            path.unlink()
        cluster.run("cluster", "up").json()
        for blocker in blockers:
            cluster.run("cancel", blocker).json()
        wait_until(lambda: cluster.ask("GET", f"/v1/jobs/{job}")["state"] in ("paused", "converged"), "it to start")

        cluster.stop("worker0", "worker1")
        for path, content in past.items():
            path.write_bytes(content)
        cluster.run("cluster", "up").json()
        cluster.run("watch", job).json()
        island = [{"row": 5, "column": 18, "layer": 2}]
        first, again = (cluster.persist("POST", f"/v1/jobs/{it}/values", island)[1] for it in (step["id"], job))
        assert np.frombuffer(again) == pytest.approx(np.frombuffer(first), abs=0.1)
