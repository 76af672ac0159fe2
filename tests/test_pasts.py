"""A time step follows from the heads before it, and from nothing older. A well fails in it only if it cannot be fed."""

import numpy as np
import pytest
import xarray as xr

from faces import capped_flow
from freewheel import layered
from lab import wait_until
from local_cluster import LocalCluster
from operated_cluster import OperatedCluster
from test_several_solutions import second_tries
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


def cut_off_island(steps, cut, side=20):
    """The far end of the lowest layer, which stores no water, is walled off from this step on."""
    active, wall = np.ones((3, side, side), bool), np.full((steps, 3, side, side), np.nan)
    active[1, :, 10:], wall[cut:, 2, :, 11] = False, 0
    model = grid(3, side, 10.0 * np.arange(1, steps + 1)).assign(top=60.0, bottom=("layer", [0, -10.0, -30]), k=5.0)
    model = model.assign(initial_head=20.0, recharge=1e-4, specific_storage=("layer", [1e-4, 0, 0]))
    model = model.assign(active=(CELLS, active), barrier_x=(("time", *CELLS), wall))
    return model.assign(fixed_head=xr.where(model.x == 0, 25.0, np.nan))


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_an_island_that_is_cut_off_while_it_rises_then_stays():
    assert np.ptp(layered.solve(cut_off_island(12, 2))["head"].values[2:, 2, 5, -2]) < 0.1


@pytest.mark.parametrize("as_edits", [False, True], ids=["sent", "as-edits"])
def test_a_step_that_is_sent_pauses_if_its_past_is_lost_and_goes_on_when_that_returns(tmp_path, as_edits):
    """The step is submitted again, on the model that was sent for it. Six endless jobs keep it in the queue."""
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("simulate", write(cut_off_island(2, 1), tmp_path / "days.zarr"), "--send").json()
        before, step = cluster.run("jobs").json()
        again = {"model": str(step["model"]), "from_job": before["id"]}
        if as_edits:
            storage = {"duration": 30, "storage": [{"layer": 0, "capacity": 15}]}
            before, again = step, again | {"from_job": step["id"], "step": storage}
            step = cluster.run("watch", cluster.ask("POST", "/v1/jobs", again)["id"]).json()
        endless = {"model": str(step["model"]), "method": "gauss-seidel", "rtol": 1e-30, "status_share": 0}
        blockers = [cluster.ask("POST", "/v1/jobs", endless)["id"] for _ in range(6)]
        job = cluster.ask("POST", "/v1/jobs", again)["id"]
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
        first, second = (cluster.persist("POST", f"/v1/jobs/{it}/values", island)[1] for it in (step["id"], job))
        assert np.frombuffer(second) == pytest.approx(np.frombuffer(first), abs=0.1)


def lakeside(times):
    """Flat, with 6 m of water beside a lake at 16 m. The well in the middle can be fed at 10.88 m, and the other cannot."""
    model = grid(1, 10, times).assign(top=30.0, bottom=("layer", [0.0]), k=10.0, convertible=True, initial_head=6.0)
    model = model.assign(general_head=xr.where(model.x == 0, 16.0, np.nan), general_head_conductance=1000.0)
    model = model.assign(specific_storage=1e-5, specific_yield=0.1, well_layer=1, well_rate=("well", [-300.0, -1500.0]))
    return model.assign(well_x=("well", [500.0, 800.0]), well_y=("well", [500.0, 200.0]))


def simulate(cluster, folder, model, **options):
    """Each step's job."""
    model.to_zarr(folder / "model.zarr", write_empty_chunks=True)
    layered.seal(folder / "model.zarr")
    jobs = []
    cluster._run("simulate", folder / "model.zarr", name=folder.name, no_budget=True, hear=jobs.append, **options)
    return jobs


def imbalance(model, heads):
    """The most by which a cell of a lakeside is out of balance, after one step to its last time."""

    def held(heads):
        return 1e4 * (0.1 * heads + 1e-5 * heads**2 / 2)

    gains = (held(6.0) - held(heads)) / model.time.values[-1]
    gains[:, 0] += 1000 * (16 - heads[:, 0])
    for y, x, rate in np.broadcast(model.well_y, model.well_x, model.well_rate):
        cell = int(y / 100), int(x / 100)
        gains[cell] += rate * min(heads[cell] / 0.03, 1)
    for across, gained in (heads, gains), (heads.T, gains.T):
        flow = capped_flow((across[:-1], 0, 30, 0.05), (across[1:], 0, 30, 0.05))
        gained[:-1] -= flow
        gained[1:] += flow
    return abs(gains).max()


@pytest.mark.parametrize(
    ("times", "options"),
    [
        ([3650.0], {}),
        ([3650.0], {"method": "grid-tiers"}),
        ([1e-6, 3650.0], {"method": "grid-tiers"}),
        ([1e-6, 3650.0], {"method": "grid-tiers", "send": True}),
    ],
)
def test_a_well_that_rising_water_can_feed_does_not_fail(connected, tmp_path, times, options):
    job = simulate(connected, tmp_path, lakeside(times), **options)[-1]
    heads = connected.fetch(job["id"]).reshape(10, 10)
    assert (heads[5, 5], heads[2, 8]) == pytest.approx((10.88, 0), abs=0.05)
    assert imbalance(lakeside(times), heads) < 1e-3 and not second_tries(job)


def test_a_well_that_must_fail_costs_no_step_a_second_try(connected, tmp_path):
    jobs = simulate(connected, tmp_path, lakeside(1e6 * np.arange(1, 4)), method="grid-tiers")
    assert [second_tries(job) for job in jobs] == [[]] * 3


def test_nor_does_a_well_under_a_dry_layer_fail_if_rising_water_can_feed_it(connected, tmp_path):
    model = lakeside([3650.0]).drop_vars(["bottom", "layer"]).assign_coords(layer=[1, 2])
    model = model.assign(bottom=("layer", [9.0, 0.0]), k_vertical=1.0, initial_head=1.0, well_layer=2)
    [job] = simulate(connected, tmp_path, model.assign(well_rate=("well", [-150.0, -150.0])))
    assert connected.fetch(job["id"]).reshape(10, 10, 2)[2, 8, 1] == pytest.approx(13.08, abs=0.05)


def test_nor_does_one_beside_a_well_that_must(connected, tmp_path):
    model = lakeside([3650.0]).assign(well_x=("well", [500.0, 600.0]), well_y=500.0)
    model = model.assign(well_rate=("well", [-300.0, -5000.0]))
    [job] = simulate(connected, tmp_path, model, method="grid-tiers")
    heads = connected.fetch(job["id"]).reshape(10, 10)
    assert heads[5, 5] == pytest.approx(8.33, abs=0.01) and imbalance(model, heads) < 1e-3


def test_wells_that_fail_under_dry_layers_do_not_end_the_simulation(connected, tmp_path):
    model = lakeside([365.0, 730.0, 4380.0]).drop_vars(["bottom", "layer", "well_x", "well_y", "well_rate"])
    model = model.assign_coords(layer=[1, 2, 3]).assign(bottom=("layer", [12.0, 6.0, 0.0]), k_vertical=0.1)
    model = model.assign(general_head=xr.where((model.layer == 3) & (model.x == 0), 10.6919266, np.nan))
    model = model.assign(well_x=("well", [500.0, 900.0, 200.0]), well_y=("well", [800.0, 400.0, 300.0]), well_layer=3)
    model = model.assign(well_rate=("well", [-1281.528, -735.85, -44.766]), initial_head=10.917372, recharge=1e-3)
    jobs = simulate(connected, tmp_path, model, method="grid-tiers")
    assert [job["certified"] for job in jobs] == [True] * 3


def test_a_failed_well_is_wet_again_once_it_takes_less(connected, tmp_path):
    rates = ("time", "well"), [[-1500.0, 0], [-1500.0, 0], [-300.0, 0]]
    jobs = simulate(connected, tmp_path, lakeside([1e6, 2e6, 3e6]).assign(well_rate=rates), method="grid-tiers")
    head = connected.fetch(jobs[-1]["id"]).reshape(10, 10)[5, 5]
    assert head == pytest.approx(14.32, abs=0.05)


def test_a_step_that_loses_its_checkpoint_goes_back_to_its_past(tmp_path):
    """The step is submitted again, with a method that is too slow to end it."""
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:

        def start():
            for name in cluster.workers:
                cluster.start(name, **{"checkpoint-interval": 0.1})

        def status():
            return cluster.run("status", job).json()

        def island(job, *options):
            cluster.run("fetch", job, "--zone", "row=5,column=18,layer=2", "--out", tmp_path / "x.npy", *options).json()
            return np.load(tmp_path / "x.npy").item()

        cluster.stop(*cluster.workers), start()
        cluster.run("simulate", write(cut_off_island(2, 1, side=150), tmp_path / "days.zarr"), "--send").json()
        before, step = cluster.run("jobs").json()
        slow = "--method", "gauss-seidel", "--rtol", 1e-11, "--audit"
        job = cluster.run("submit", step["model"], "--from-job", before["id"], *slow).json()["id"]
        wait_until(lambda: status()["checkpoint"], "a checkpoint")
        cluster.stop(*cluster.workers)
        for path in cluster.folder.glob("worker*/data/blobs/*-*"):
            if int(path.name.split("-")[0]) > job:
                path.unlink()
        start()
        known = status()["audited"]
        snapshot = wait_until(lambda: (now := status()["audited"])[-1:] != known[-1:] and now[-1], "another report")
        assert island(job, "--snapshot", snapshot) == pytest.approx(island(step["id"]), abs=0.1)
