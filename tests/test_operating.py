"""What a client and an operator see while things go wrong: failover, refusals, the doctor, draining and metrics."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from basin import Basin
from lab import wait_until
from lab.build import ROOT, program, tool
from local_cluster import LocalCluster
from ports import reserved_port
from support import aquifer, freewheel, relative_residual, save_system, with_rotten_values

SIDE = 40


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--sites", 3, "--workers", 9) as cluster:
        cluster.run("load", f"basin:side={SIDE}", "--blocks", 9).json()
        yield cluster


def assert_fetches(cluster, job, night=0):
    cluster.run("fetch", job["id"], "--out", cluster.home / "x.npy").json()
    assert Basin(SIDE, night=night).relative_residual(np.load(cluster.home / "x.npy")) <= 1e-8


def problems(cluster):
    return {
        finding["subject"]: finding["problems"] for finding in cluster.run("doctor").lines[-1] if finding["problems"]
    }


def test_a_client_goes_on_when_its_first_worker_and_a_holder_at_each_site_are_paused(cluster):
    job = cluster.run("submit", "basin", "--wait").json()
    with cluster.paused("worker0", "worker4", "worker8"):
        assert_fetches(cluster, job)
        assert cluster.run("verify", job["id"]).json()["verified"]
        assert_fetches(cluster, cluster.run("submit", "basin", "--night", 1, "--wait").json(), night=1)


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("victim", ["coordinator", "first to store a block"])
def test_an_upload_outlives_a_worker_that_fails_in_the_middle_of_it(cluster, victim, how):
    a, b = aquifer(side=300)
    coordinator = cluster.run("workers").json()["coordinator_machine"]
    newest = max(int(blob.name.split("-")[0]) for blob in cluster.folder.glob("*/data/blobs/[0-9]*-*-*"))

    def uploaded():
        return [it for it in cluster.folder.glob("*/data/blobs/[0-9]*-*-*") if int(it.name.split("-")[0]) > newest]

    with ThreadPoolExecutor() as background:
        load = background.submit(cluster.run, "load", save_system(cluster.home / "aquifer", a, b), "--blocks", 90)
        first = wait_until(uploaded, "a block to be stored", pause=0.001)[0]
        cluster.kill(coordinator if victim == "coordinator" else first.parents[2].name, how)
        assert not load.done()
        load.result().json()
    job = cluster.run("submit", "aquifer", "--wait").json()
    cluster.run("fetch", job["id"], "--out", cluster.home / "x.npy").json()
    assert relative_residual(a, b, np.load(cluster.home / "x.npy")) <= 1e-8


def test_a_copy_that_has_rotted_on_disk_is_never_returned(cluster):
    job = cluster.run("submit", "basin", "--wait").json()
    hashes = cluster.ask("GET", f"/v1/jobs/{job['id']}/vector")["values"]["blocks"]
    for block, name in enumerate(hashes):
        copy = sorted(cluster.folder.glob(f"worker*/data/**/*{name}*"))[block % 2]
        content = copy.read_bytes()
        copy.unlink()  # Other blocks may share the file, and each is to keep one sound copy.
        copy.write_bytes(with_rotten_values(content))
    assert_fetches(cluster, job)


def test_status_is_refused_without_a_majority_of_etcd_and_the_doctor_says_why(cluster):
    job = cluster.run("submit", "basin", "--wait").json()
    cluster.kill("etcd1"), cluster.kill("etcd2")
    assert cluster.call("GET", f"/v1/jobs/{job['id']}")[0] == 503
    assert cluster.run("status", job["id"], "--patience", 0).json(1)["error"]["kind"] == "unavailable"
    assert len(problems(cluster)["etcd"]) == 3

    cluster.run("cluster", "up").json()
    assert cluster.run("status", job["id"]).json()["vector_hash"] == job["vector_hash"]
    wait_until(lambda: "etcd" not in problems(cluster), "the doctor to find etcd well")


def test_a_member_of_etcd_that_lost_its_disk_is_replaced_and_then_votes(cluster):
    job = cluster.run("submit", "basin", "--wait").json()
    cluster.stop("etcd0")
    shutil.rmtree(cluster.folder / "etcd0/data")
    cluster.run("cluster", "up").json()
    wait_until(lambda: "etcd" not in problems(cluster), "the new member to catch up")

    cluster.kill("etcd1")
    assert cluster.run("status", job["id"]).json()["vector_hash"] == job["vector_hash"]


def test_so_are_two_members_of_five(tmp_path):
    with LocalCluster(tmp_path, "--sites=5", "--workers=10") as cluster:
        model = cluster.run("load", "basin:side=20").json()
        cluster.stop("etcd3", "etcd4")
        for member in ("etcd3", "etcd4"):
            shutil.rmtree(cluster.folder / member / "data")
        cluster.run("cluster", "up").json()
        wait_until(lambda: "etcd" not in problems(cluster), "the new members to catch up")

        cluster.stop("etcd0", "etcd1")
        assert [it["id"] for it in cluster.run("models").json()] == [model["id"]]


@pytest.mark.parametrize("how", ["command", "SIGTERM"])
def test_a_drained_worker_leaves_two_copies_behind(cluster, how):
    job = cluster.run("submit", "basin", "--wait").json()
    if how == "command":
        cluster.run("drain", "worker0").json()
    else:
        cluster.kill("worker0", signal.SIGTERM)
    command_line = f"/proc/{cluster.pid('worker0')}/cmdline"
    wait_until(lambda: not os.path.exists(command_line) or not open(command_line).read(), "the worker to exit")
    cluster.kill("worker1")
    assert_fetches(cluster, job)


def test_models_and_results_outlast_a_restart_of_everything(cluster):
    job = cluster.run("submit", "basin", "--wait").json()
    cluster.run("cluster", "down").json()
    cluster.run("cluster", "up").json()
    assert_fetches(cluster, job)
    assert_fetches(cluster, cluster.run("submit", "basin", "--night", 3, "--wait").json(), night=3)


def test_prometheus_scrapes_a_worker(cluster, tmp_path):
    assert tool("prometheus"), "Prometheus is missing, and cannot be installed"
    cluster.run("submit", "basin", "--wait").json()
    scrape = {
        "job_name": "freewheel",
        "scheme": "https",
        "scrape_interval": "1s",
        "tls_config": {"ca_file": str(cluster.authority)},
        "authorization": {"credentials": cluster.token},
        "static_configs": [{"targets": [cluster.apis[4].removeprefix("https://")]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [scrape]}))
    address = f"127.0.0.1:{reserved_port()}"

    def value(query):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            found = json.load(opener.open(f"http://{address}/api/v1/query?query={query}"))["data"]["result"]
            return found and float(found[0]["value"][1])
        except OSError:
            return None

    command = [tool("prometheus"), "--config.file=prometheus.yml", "--storage.tsdb.path=series"]
    prometheus = subprocess.Popen(
        [*command, f"--web.listen-address={address}"], cwd=tmp_path, stderr=subprocess.DEVNULL
    )
    try:
        wait_until(lambda: value("sum(freewheel_worker_alive)") == 9, "a scrape that shows every worker", 60)
        assert value('freewheel_jobs{state="converged"}') == 1
        assert value("sum(freewheel_worker_sweeps_total)") > 0 and value("count(freewheel_link_sent_bytes_total)") == 6
    finally:
        prometheus.kill()
        prometheus.wait()


def has_a_file_open_in(process, folder):
    """A draft has no name to be seen by."""
    with contextlib.suppress(FileNotFoundError):
        return any(os.readlink(it).startswith(str(folder)) for it in Path(f"/proc/{process.pid}/fd").iterdir())


def test_ctrl_c_ends_a_solve_and_leaves_no_file(tmp_path):
    command = [program("freewheel"), "solve", "basin:side=150", "--method", "gauss-seidel", "--workers", "1"]
    with subprocess.Popen([*command, "--time-limit", "100", "--out", tmp_path / "x.npy"]) as solve:
        wait_until(lambda: has_a_file_open_in(solve, tmp_path), "the file to be reserved")
        solve.send_signal(signal.SIGINT)
        assert solve.wait(60) == 130
    assert not list(tmp_path.iterdir())


def test_every_command_has_examples_and_json_and_is_documented_and_completed():
    commands = re.findall(r"^  (\w+)  ", freewheel("--help").stdout.split("Options:")[0], re.M)
    manual = (ROOT / "docs/commands.md").read_text()
    completions = freewheel("completions", "bash").stdout
    assert len(commands) > 15
    for command in set(commands) - {"help"}:
        text = freewheel(command, "--help").stdout
        assert "--json" in text and f"freewheel {command}" in text.split("Examples:")[1], command
        assert f"freewheel {command}" in manual and command in completions, command
