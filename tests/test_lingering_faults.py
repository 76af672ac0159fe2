"""What is left of a drain's copies beside a slow machine, of a simulation's claim to its folder, and of hollows' levels."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

from freewheel import layered
from lab import wait_until
from local_cluster import LocalCluster
from one_site import OneSite
from open_bugs import Breach, promised
from valley import through, valley, write


def crawl(worker, over):
    while not over.wait(0.015):
        worker.process.send_signal(signal.SIGSTOP)
        over.wait(0.4)
        worker.process.send_signal(signal.SIGCONT)


@pytest.mark.xfail(strict=False, raises=Breach, reason="N757: the drain's own copies may make a well disk seem stalled")
def test_a_drain_keeps_three_copies_beside_a_machine_that_crawls(tmp_path):
    with OneSite(tmp_path, "abcd") as site, ThreadPoolExecutor(1) as threads:
        job, (_, leaver, _, slow), over = site.solve(), site.workers, threading.Event()
        blobs = set().union(*(worker.blobs(job["snapshot"]) for worker in site.workers))
        wait_until(lambda: site.fewest_copies(blobs) >= 3, "three copies")
        site.run("load", "basin:side=300", "--name", "big", "--blocks", 16).json()
        site.run("submit", "big", "--method", "gauss-seidel", "--rtol", 1e-13, "--time-limit", 120).json()
        time.sleep(4)
        threads.submit(crawl, slow, over)
        try:
            time.sleep(25)
            status = site.run("drain", leaver.machine, "--patience", 30).status
            with promised():
                assert status != 0 or site.fewest_copies(blobs, without=[leaver]) >= 3
        finally:
            over.set()


@pytest.mark.filterwarnings("ignore::Warning")
def test_a_sent_simulation_keeps_its_folder_once_its_start_is_deleted(tmp_path):
    days = through(0.01 * np.arange(1, 4), valley())
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        wet = days.assign(recharge=days.recharge * 0 + 1.0).isel(time=slice(1))
        start = cluster.run("simulate", write(wet, tmp_path / "wet.zarr")).json()["id"]
        store = write(days, tmp_path / "days.zarr")
        command = ["simulate", store, "--from-job", start, "--out", tmp_path / "heads", "--send"]
        cluster.run(*command, "--discard").json()
        cluster.run(*command).json()
        cluster.run("delete", "--job", start).json()
        cluster.run(*command, "--discard").json()


def test_the_upper_of_two_pumped_hollows_in_a_cascade_stands_at_its_brink():
    model = xr.Dataset(coords={"layer": [1], "y": [50.0], "x": 100.0 * np.arange(9), "dy": ("y", [100.0])}).assign(
        top=40.0,
        k=5.0,
        convertible=True,
        bottom=("x", [8.0, 8, 8, 21, 11, 11, 11, 18, 0]),
        initial_head=("x", [30.5] * 4 + [31.5] * 5),
        fixed_head=("x", [np.nan] * 8 + [3]),
        well_x=("well", [0.0, 200, 400, 600]),
        well_y=("well", [50.0] * 4),
        well_layer=("well", [1] * 4),
        well_rate=("well", [-2, 2, -0.1, 0.1]),
    )
    heads = layered.solve(model, time_limit_s=30)["head"].values.ravel()
    assert heads[2] == pytest.approx(21, abs=0.01)
