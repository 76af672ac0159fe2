"""`workers`, `status`, the doctor and the metrics say nothing that is not so."""

import json
import re
import signal
import ssl
import time
import urllib.request
from collections import Counter

from lab import wait_until
from local_cluster import LocalCluster
from support import freewheel
from test_spares import Sites


def solved(cluster, blocks):
    cluster.run("load", "basin:side=24", "--blocks", blocks).json()
    return cluster.run("submit", "basin", "--wait").json()


def strand(cluster, job, site, copies):
    """Stops a site that has the only copies of its part of a job's result and model. Gives the job's number."""
    if copies > 2:
        cluster.await_spares([job])
    cluster.stop_without_spares(site, job["model"])
    return job["id"]


def problems(cluster):
    return [problem for finding in cluster.run("doctor").lines[-1] for problem in finding["problems"]]


def test_a_result_is_called_lost_once_its_site_is_destroyed_and_forgotten(tmp_path, copies):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        job = strand(cluster, solved(cluster, blocks=12), 2, copies)
        cluster.destroy(cluster.at(2))
        wait_until(lambda: cluster.run("forget", "site2").status == 0, "the site to be forgotten", pause=0.5)
        wait_until(lambda: cluster.run("status", job, "--live").json().get("loss"), "the loss to be told", 13)
        assert any(f"job {job} is lost" in problem for problem in problems(cluster))
        assert {(it["job"], it["for_good"]) for it in cluster.ask("GET", "/v1/losses")} == {(None, True), (job, True)}
        assert re.search(rb"\nfreewheel_losses(\{\})? 2\b", cluster.call("GET", "/metrics")[1])
        assert "is lost" in cluster.run("fetch", job, "--out", tmp_path / "x.npy").lines[-1]["error"]["message"]


def test_blocks_at_an_absent_site_are_missing_but_not_lost_while_it_is_on_the_roster(tmp_path, copies):
    with Sites(tmp_path, "--sites=2", "--workers=4") as cluster:
        job = strand(cluster, solved(cluster, blocks=8), 1, copies)
        wait_until(lambda: cluster.run("status", job, "--live").json().get("loss"), "the blocks to be missed")
        assert not any(loss["for_good"] for loss in cluster.ask("GET", "/v1/losses"))
        cluster.run("cluster", "up").json()
        wait_until(lambda: not cluster.run("status", job, "--live").json().get("loss"), "them to be found")


def test_workers_does_not_say_that_every_copy_is_in_place_while_a_block_has_none(tmp_path, copies):
    with Sites(tmp_path, "--sites=1", f"--workers={copies + 2}") as cluster:
        result = solved(cluster, blocks=8)["snapshot"]
        wait_until(lambda: {*map(len, cluster.holders(result))} == {copies}, "the result to have its copies")
        name = next(cluster.folder.glob(f"worker*/data/blobs/{result}-[0-9]-*")).name
        # One holder stays down. The others only lose the block, since they might be most of the voters.
        killed, *losers = (copy.parts[-4] for copy in cluster.folder.glob(f"worker*/data/blobs/{name}"))
        for worker in killed, *losers:
            cluster.kill(worker, signal.SIGSTOP)
        cluster.stop(killed, *losers)
        for worker in losers:
            (cluster.data(worker) / "blobs" / name).unlink()
        for worker in losers:
            cluster.start(worker)
        wait_until(lambda: any("no copy" in problem for problem in problems(cluster)), "the doctor to miss a block")

        def have_the_others_their_copies():
            files = cluster.folder.glob(f"worker*/data/blobs/{result}-[0-9]-*")
            return min(Counter(it.name for it in files if it.parts[-4] != killed).values()) >= copies

        wait_until(have_the_others_their_copies, "the other repairs")
        # The lead hears of those a little later.
        for _ in range(10):
            said = freewheel("workers", FREEWHEEL_HOME=str(cluster.home))
            assert said.status == 0 and "short of a copy" in said.stdout and "every copy in place" not in said.stdout
            time.sleep(0.3)


def test_every_copy_is_in_place_again_once_all_that_the_doctor_calls_lost_is_mended(tmp_path, copies):
    with Sites(tmp_path, "--sites=2", "--workers=4") as cluster:

        def load():
            cluster.run("load", "basin:side=24", "--blocks", 8).json()

        def short():
            return sum(site["short_of_copies"] for site in cluster.run("workers").json()["sites"])

        def lost():
            return {loss["job"] for loss in cluster.ask("GET", "/v1/losses") if loss["for_good"]}

        load()
        job = strand(cluster, cluster.run("submit", "basin", "--wait", "--max-error", 1e-3).json(), 1, copies)
        cluster.destroy(cluster.at(1))
        cluster.run("cluster", "up").json()
        wait_until(lambda: any(it["without_their_disks"] for it in cluster.ask("GET", "/v1/losses")), "the new disks")
        cluster.run("forget", "site1").json()
        wait_until(lambda: lost() == {None, job}, "the model and the result to be called lost")
        load()
        wait_until(lambda: lost() == {job}, "the model to be whole")
        assert short()
        cluster.run("delete", "--job", job).json()
        wait_until(lambda: not short(), "every copy to be in place")
        assert not lost()


def test_a_worker_that_is_drained_and_forgotten_leaves_the_metrics(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=4") as cluster:
        view = cluster.run("workers").json()
        stays = {"worker0", view["coordinator_machine"]}
        name = next(
            it["machine"]
            for it in view["workers"]
            if it["machine"] not in stays and it["id"] != view["sites"][0]["lead"]
        )

        def is_listed():
            status, metrics = cluster.call("GET", "/metrics")
            alive = [line for line in metrics.decode().splitlines() if line.startswith("freewheel_worker_alive")]
            return status != 200 or any(name in line for line in alive)

        assert is_listed()
        cluster.run("drain", name).json()
        wait_until(lambda: cluster.run("forget", name) and not is_listed(), "the worker to go", 6, pause=0.5)


def test_the_doctor_tells_of_a_worker_that_died_before_it_had_drained(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        solved(cluster, blocks=4)
        view = cluster.run("workers").json()
        name = next(it["machine"] for it in view["workers"] if it["id"] != view["sites"][0]["lead"])
        cluster.kill(name, signal.SIGTERM)
        wait_until(lambda: any(it["draining"] for it in cluster.run("workers").json()["workers"]), "the drain")
        cluster.kill(name)
        wait_until(lambda: any(name in it and "is silent" in it for it in problems(cluster)), "the doctor to tell", 20)


def ask_etcd(cluster, path, **body):
    credentials = cluster.folder / "credentials"
    context = ssl.create_default_context(cafile=cluster.authority)
    context.load_cert_chain(credentials / "etcd.pem", credentials / "etcd.key")
    context.check_hostname = False
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    member = json.loads((cluster.folder / "cluster.json").read_text())["members"][0]["client"]
    with urllib.request.build_opener(*handlers).open(
        f"https://{member}/v3/{path}", json.dumps(body).encode(), 30
    ) as it:
        return json.load(it)


def test_the_doctor_tells_of_an_alarm_that_makes_etcd_refuse_every_write(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        member = ask_etcd(cluster, "maintenance/status")["header"]["member_id"]
        ask_etcd(cluster, "maintenance/alarm", action="ACTIVATE", memberID=member, alarm="NOSPACE")
        is_told = any("NOSPACE" in problem for problem in problems(cluster))
        assert is_told or not ask_etcd(cluster, "maintenance/alarm", action="GET").get("alarms")
