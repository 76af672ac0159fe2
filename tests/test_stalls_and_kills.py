"""In the lab, behind slow links: nobody waits for a stopped worker, and jobs outlive their machines."""

import json
import subprocess
import sys

import numpy as np
import pytest
from scipy.sparse.linalg import spsolve

import graphs
from basin import Basin
from lab import Cluster, Fleet, Lab, wait_until
from lab.build import ROOT
from province import Province
from residuals import Saved
from support import aquifer, freewheel, save_system


def hosts_of_all(client, blocks):
    hosts = [worker for worker in client("workers")["workers"] if worker["blocks"]]
    return [host["machine"] for host in hosts] if sum(len(host["blocks"]) for host in hosts) == blocks else None


def one_that_has_swept(lab, client, but):
    """Waits for one. Blocks go by measured speed, and on crowded cores a given worker may get none."""

    def find():
        names = {it["machine"] for it in client("workers")["workers"] if it["sweeps"] > 5}
        return next((it for it in lab.workers[2:] if it is not but and it.name in names), None)

    return wait_until(find, "a worker to sweep", seconds=60)


def test_a_stopped_worker_stops_nobody_else_and_the_job_certifies_after_it_resumes(tmp_path):
    basin = Basin(side=90)
    with Lab(Fleet(workers=6, slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab)
        client = cluster.client
        client("load", f"basin:side={basin.side}", "--name", "basin", "--blocks", 12)

        def sweeps():
            return {worker["machine"]: worker["sweeps"] for worker in client("workers")["workers"]}

        def wait_for_more_sweeps(names):
            before = sweeps()

            def all_rose():
                now = sweeps()
                return all(now.get(name, 0) > before[name] + 5 for name in names)

            wait_until(all_rose, f"{names} to sweep beyond {before}", seconds=20)

        # Without a coarse level the job takes hundreds of crossings, so it is still running when we look.
        job = client("submit", "basin", "--method", "plain")
        # Blocks go by measured speed, and on crowded cores a worker may get none. Every one that has any is watched.
        hosts = wait_until(lambda: hosts_of_all(client, blocks=12), "every block to have a host", seconds=20)
        assert len(hosts) >= 4
        stopped = next(it for it in lab.workers[2:] if it is not cluster.coordinator() and it.name in hosts)
        others = [name for name in hosts if name != stopped.name]
        wait_for_more_sweeps(hosts)
        stopped.pause()
        for _ in range(3):
            wait_for_more_sweeps(others)
        assert client("status", job["id"])["state"] == "running"
        stopped.resume()

        assert client("watch", job["id"])["certified"]
        client("fetch", job["id"], "--out", tmp_path / "x.npy")
        cluster.check_for_crashes()
    assert basin.relative_residual(np.load(tmp_path / "x.npy")) <= 1e-8


def nightly(tmp_path, *options):
    small = ["--side", 150, "--workers", 9, "--blocks", 18, "--seed", 4, "--time-limit", 120]
    command = [sys.executable, ROOT / "bench" / "nightly", *small, "--keep", tmp_path / "logs", *options]
    done = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True, timeout=400)
    return json.loads(done.stdout.splitlines()[-1])


@pytest.mark.parametrize("fleet", ["riverbend", "ideal"])
def test_the_nightly_benchmark_reports_its_figures_and_writes_night_zero(tmp_path, fleet):
    figures = nightly(tmp_path, "--fleet", fleet, "--out", tmp_path / "x.npy")
    assert all(figures[name] > 0 for name in "seconds resolve_seconds load_seconds sweeps bytes_per_unknown".split())
    assert Basin(150, seed=4).relative_residual(np.load(tmp_path / "x.npy")) <= 1e-8


def test_the_nightly_benchmark_takes_the_province_from_zarr_and_counts_its_active_cells(tmp_path):
    figures = nightly(tmp_path, "--model", "province", "--out", tmp_path / "x.npy")
    province = Province(150, seed=4)
    assert figures["active_cells"] == province.active(province.basin.whole).sum() and figures["resolve_seconds"] > 0
    assert province.relative_residual(np.load(tmp_path / "x.npy")) == figures["checked_residuals"][0] < 1e-6


@pytest.mark.parametrize(
    "fault, victim, recorded",
    [("--kill", "worker", "killed"), ("--kill", "coordinator", "killed"), ("--stall", "worker", "stalled")],
)
def test_a_job_certifies_without_help_after_a_fault_halfway(tmp_path, fault, victim, recorded):
    figures = nightly(tmp_path, fault, victim)
    assert (figures["fault"][recorded] == figures["coordinator"]) == (victim == "coordinator")
    assert figures["fault"]["at_seconds"] < figures["seconds"]
    assert figures["checked"] and max(figures["checked_residuals"]) <= 1e-8


@pytest.mark.parametrize("victim", ["worker", "coordinator"])
def test_an_error_is_bounded_after_a_kill_in_the_search_for_its_witness(tmp_path, victim):
    with Lab(Fleet(workers=9, slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab)
        client, (a, b) = cluster.client, aquifer(40)
        client("load", save_system(tmp_path / "aquifer", a, b), "--blocks", 9)
        coordinator = cluster.coordinator()
        doomed = coordinator if victim == "coordinator" else next(w for w in lab.workers[2:] if w is not coordinator)
        # Without a coarse level the witness takes many crossings.
        job = client("submit", "aquifer", "--max-error", 1e-3, "--method", "plain")
        wait_until(lambda: "witness" in str(client("status", job["id"])["events"]), "the search to begin", seconds=60)
        doomed.kill()
        job = client("watch", job["id"])
        client("fetch", job["id"], "--out", tmp_path / "x.npy")
    assert abs(np.load(tmp_path / "x.npy") - spsolve(a.tocsc(), b)).max() <= job["error_bound"] <= 1e-3


@pytest.mark.parametrize(("model", "proof"), [("basin:side=40", "witness"), ("wetland:side=24", "fence")])
def test_an_answer_outlives_its_coordinator_while_its_error_is_being_bounded(tmp_path, model, proof):
    with Lab(Fleet(workers=9, slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab)
        client, coordinator = cluster.client, cluster.coordinator()
        client("load", model, "--name", "model", "--blocks", 9)
        job = client("submit", "model", "--max-error", 1e-3)
        updates = client.stream("watch", job["id"])
        assert next(update for update in updates if proof in str(update["events"]))["state"] == "running"
        coordinator.kill()
        job = list(updates)[-1]
        client("fetch", job["id"], "--out", tmp_path / "x.npy")
        assert client("verify", job["id"])["error_bound"] == pytest.approx(job["enclosure"]["radius"])
    assert "became coordinator" in str(job["events"])
    freewheel("solve", model, "--out", tmp_path / "alone.npy", "--json").json()
    assert abs(np.load(tmp_path / "x.npy") - np.load(tmp_path / "alone.npy")).max() <= job["error_bound"] + 1e-5
    assert job["error_bound"] <= 1e-3


def test_pagerank_certifies_after_a_worker_is_killed_in_its_sweeps(tmp_path):
    # Each third of the pages links to the next, so every step of a surfer crosses a slow link, and the job lasts.
    random, third = np.random.default_rng(6), 10_000
    sources = np.repeat(np.flatnonzero(random.uniform(size=3 * third) > 0.01), 8)
    links = np.c_[
        sources, (sources // third + 1) % 3 * third + (third * random.uniform(size=len(sources)) ** 2).astype(int)
    ]
    teleport = 1.0 * (np.arange(3 * third) < third)
    np.save(tmp_path / "links.npy", links)
    np.save(tmp_path / "teleport.npy", teleport)
    with Lab(Fleet(workers=9, slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab)
        client, graph = cluster.client, [tmp_path / "links.npy", "--pagerank", "--rhs", tmp_path / "teleport.npy"]
        client("load", *graph, "--damping", 0.9, "--name", "graph", "--blocks", 18)
        coordinator = cluster.coordinator()
        job = client("submit", "graph")
        one_that_has_swept(lab, client, but=coordinator).kill()
        assert client("status", job["id"])["state"] == "running"
        job = client("watch", job["id"])
        client("fetch", job["id"], "--out", tmp_path / "x.npy")
        cluster.check_for_crashes()
    assert job["certified"] and job["method"] == "plain"
    assert graphs.relative_residual(links, 0.9, np.load(tmp_path / "x.npy"), teleport) <= 1e-8


def test_transport_certifies_after_a_worker_is_killed_in_its_sweeps(tmp_path):
    # The gyre passes through every site, so the job lasts many crossings.
    model = "transport:side=64,flow=gyre"
    freewheel("gallery", model, "--out", tmp_path, "--json").json()
    with Lab(Fleet(workers=9, slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab)
        client = cluster.client
        client("load", model, "--name", "gyre", "--blocks", 18)
        coordinator = cluster.coordinator()
        job = client("submit", "gyre", "--method", "flow-tiers")
        one_that_has_swept(lab, client, but=coordinator).kill()
        assert client("status", job["id"])["state"] == "running"
        assert client("watch", job["id"])["certified"]
        client("fetch", job["id"], "--out", tmp_path / "x.npy")
        cluster.check_for_crashes()
    assert Saved(tmp_path).relative_residual(np.load(tmp_path / "x.npy")) <= 1e-8
