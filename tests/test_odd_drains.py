"""Drains of machines with a past: other ids, files of another history, and replicas that a restore left out."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import wait_until
from one_site import OneSite
from open_bugs import Breach, promised
from operated_cluster import OperatedCluster


def test_files_of_another_history_with_higher_numbers_are_handed_over(tmp_path):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        leaver, *_, blobs = site.closest_holders(job, 3)
        leaver.kill()
        later = {blob: f"{job['snapshot'] + 10**12}-{blob.split('-', 1)[1]}" for blob in blobs}
        for blob, name in later.items():
            shutil.copy(leaver.data / "blobs" / blob, leaver.data / "blobs" / name)
        site.start(leaver)
        site.run("drain", leaver.machine).json()
        assert site.fewest_copies(later.values(), without=[leaver]) == 2


def test_a_worker_is_not_drained_while_it_has_a_replica_that_a_restore_passed_over(tmp_path):
    with OneSite(tmp_path, "abc") as site:
        site.solve()
        leaver = site.workers[-1]
        site.run("backup", kept := leaver.data / "catalog.passed-over-7").json()
        assert kept.name in site.run("drain", "c").json(1)["error"]["message"]
        assert not any(worker["draining"] for worker in site.view()["workers"])
        leaver.process.terminate()
        assert leaver.process.wait(60) == 1 and kept.name in leaver.log()
        site.start(leaver)
        kept.unlink()
        site.run("drain", "c").json()
        assert leaver.process.wait(60) == 0


AS_IF_COPIED = pytest.mark.xfail(
    strict=True, raises=Breach, reason="J8: a moved folder cannot be told from a copied one"
)


@pytest.mark.parametrize("is_moved", [False, pytest.param(True, marks=AS_IF_COPIED)])
def test_a_machine_is_drained_after_its_worker_has_got_another_id(tmp_path, is_moved):
    """As it does when its site's last gateway is taken away."""
    with OperatedCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=40").json()
        job = cluster.run("submit", "basin", "--wait").json()
        cluster.stop("worker2")
        if is_moved:
            shutil.copytree(cluster.data("worker2").rename(tmp_path / "former"), cluster.data("worker2"))
        worker = cluster.start("worker2", listen="127.0.0.1:0")
        wait_until(lambda: "is ready at" in cluster.log("worker2"), "it to start")
        wait_until(lambda: len(cluster.ask("GET", "/v1/workers")) == 4, "it to be on the roster")
        with promised():
            cluster.run("drain", "worker2").json()
        assert worker.wait(60) == 0 and len(cluster.ask("GET", "/v1/workers")) == 2
        assert cluster.run("verify", job["id"]).json()["verified"]


def test_a_worker_that_is_forgotten_after_sigterm_is_not_expected_back(tmp_path):
    def is_expected():
        return any(key.startswith("returning/") for key in cluster.records())

    with OperatedCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.kill("worker2", signal.SIGTERM)
        wait_until(lambda: not cluster.is_running("worker2"), "it to leave")
        assert is_expected()
        cluster.ask("DELETE", f"/v1/workers/{cluster.plan['workers'][2]['listen']}")
        assert not is_expected()


def test_a_site_of_two_machines_goes_on_working_after_a_drain_has_failed(tmp_path):
    with OneSite(tmp_path, "ab") as site:
        site.solve()
        assert "needs two other machines" in site.run("drain", "b", "--patience", 2).json(1)["error"]["message"]
        assert site.verifies(site.run("submit", "basin", "--night", 1, "--wait").json())


def test_a_site_of_three_with_one_dead_goes_on_working_after_a_drain_has_failed(tmp_path):
    def count(what):
        return sum(worker[what] for worker in cluster.run("workers").json()["workers"])

    with OperatedCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=40").json()
        cluster.stop("worker2")
        wait_until(lambda: count("alive") == 2, "it to be missed")
        cluster.run("submit", "basin", "--wait").json()
        cluster.run("drain", "worker1", "--patience", 5).json(1)
        assert count("draining") == 0
        cluster.run("submit", "basin", "--night", 1, "--wait").json()


@pytest.mark.parametrize("ailment", ["full", "hung"])
def test_a_site_of_three_with_a_sick_disk_goes_on_working_after_a_drain_has_failed(tmp_path, ailment):
    with OneSite(tmp_path, "abc") as site:
        site.solve()
        _, sick, leaver = site.workers
        sick.sicken_disk(ailment)
        job = site.run("submit", "basin", "--night", 1, "--wait").json()
        wait_until(lambda: any(it["trouble"] for it in site.view().get("workers", [])), "the disk to be found sick")
        site.run("drain", leaver.machine, "--patience", 5).json(1)
        assert site.verifies(site.run("submit", "basin", "--night", 2, "--wait").json())
        sick.sicken_disk(None)
        assert leaver.process.wait(120) == 0 and site.verifies(job)


def test_of_three_machines_that_drain_at_once_one_leaves_and_the_others_go_on_working(tmp_path):
    with OneSite(tmp_path, "abc") as site, ThreadPoolExecutor(3) as threads:
        job = site.solve()
        wait_until(lambda: all(worker.blobs(job["snapshot"]) for worker in site.workers), "all to hold something")
        [*threads.map(lambda it: site.call("POST", "/v1/drain", api=f"https://{it.api}"), site.workers)]
        wait_until(lambda: any(worker.process.poll() == 0 for worker in site.workers), "one to leave", 90)
        assert site.verifies(site.run("submit", "basin", "--night", 1, "--wait").json()) and site.verifies(job)
        assert sum(worker.process.poll() is None for worker in site.workers) == 2


def test_a_drain_that_was_put_off_hands_over_what_was_stored_meanwhile(tmp_path):
    with OneSite(tmp_path, "abc") as site:
        site.solve()
        _, leaver, third = site.workers
        wait_until(leaver.blobs, "it to hold something")
        third.kill()
        site.run("drain", leaver.machine, "--patience", 1).json(1)
        held = leaver.blobs(site.run("submit", "basin", "--night", 1, "--wait").json()["snapshot"])
        third.start()
        assert leaver.process.wait(90) == 0
        assert site.fewest_copies(held, without=[leaver]) == 2


def test_a_drain_does_not_give_up_a_worker_whose_folder_was_copied(tmp_path):
    def machines():
        return {it["id"]: it["machine"] for it in cluster.ask("GET", "/v1/workers")}

    with OperatedCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=40").json()
        cluster.stop("worker2")
        copy = shutil.copytree(cluster.data("worker2"), tmp_path / "copy")
        cluster.start("worker2", listen="127.0.0.1:0", data=copy)
        wait_until(lambda: len(machines()) == 4, "it to be on the roster")
        assert "keep its disks" in cluster.run("drain", "worker2", "--patience", 20).json(1)["error"]["message"]
        assert cluster.plan["workers"][2]["listen"] in machines()


def test_nor_one_that_has_gone_on_with_a_copy_and_left_the_original_to_another(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=40").json()
        cluster.stop("worker2")
        first = cluster.start("worker2", data=shutil.copytree(cluster.data("worker2"), tmp_path / "copy"))
        wait_until(lambda: "is ready at" in cluster.log("worker2"), "it to start")
        first.kill(), first.wait()
        cluster.start("worker2", listen="127.0.0.1:0")
        wait_until(lambda: len(cluster.ask("GET", "/v1/workers")) == 4, "the other to be on the roster")
        assert "keep its disks" in cluster.run("drain", "worker2", "--patience", 5).json(1)["error"]["message"]
        assert cluster.plan["workers"][2]["listen"] in {it["id"] for it in cluster.ask("GET", "/v1/workers")}
