"""A disk that is not mounted looks like one that was replaced, and may have the last copy of something."""

from lab import wait_until
from one_site import OneSite, pause, take_away
from operated_cluster import keeping_their_votes


def start_without_its_disk(site, job, copies):
    """Gives a worker that has made a new folder, the place of its real one, and the blocks that are only there."""
    keeper, *losers, last = site.closest_holders(job, copies)
    pause(losers)
    keeper.kill(), take_away(last, losers)
    away = keeper.data.rename(keeper.data.with_name("away"))
    site.start(keeper, *losers)
    return keeper, away, last


def test_a_worker_stops_when_its_disk_is_mounted_over_the_folder_that_it_has_made(tmp_path, copies):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        keeper, away, last = start_without_its_disk(site, job, copies)
        keeper.data.rename(keeper.data.with_name("covered")), away.rename(keeper.data)
        keeper.process.terminate()
        assert keeper.process.wait(90) == 1 and "another folder has taken the place" in keeper.log()
        site.start(keeper)
        wait_until(lambda: site.fewest_copies(last) >= 2, "the copies to be made again")
        assert site.verifies(job)

        keeper.data.rename(away), keeper.data.with_name("covered").rename(keeper.data)
        assert keeper.process.wait(60) == 1


def test_a_disk_that_is_replaced_under_a_running_worker_is_left_empty_and_is_taken_at_its_next_start(tmp_path, copies):
    with OneSite(tmp_path, "abc") as site:
        worker, *_ = site.closest_holders(site.solve(), copies)
        old = worker.data.rename(worker.data.with_name("old"))
        wait_until(lambda: "cannot read" in worker.log(), "it to miss its disk")
        worker.data.mkdir()
        job = site.run("submit", "basin", "--night", 1, "--wait").json()
        worker.kill()
        assert not any(worker.data.iterdir())

        # As earlier builds left it.
        (old / "lineage.json").rename(worker.data / "lineage.json")
        site.start(worker)
        assert site.verifies(job)


def test_a_worker_that_has_started_without_its_disk_is_not_drained_while_that_has_last_copies(tmp_path, copies):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        keeper, away, last = start_without_its_disk(site, job, copies)
        assert site.run("drain", keeper.machine, "--patience", 10).status != 0
        assert any("mount that disk" in (it["trouble"] or "") for it in site.view()["workers"] if it["id"] == keeper.id)

        # Nor at its next start, when the folder is no longer new, nor by a signal before it has joined.
        keeper.kill()
        with site.paused("etcd0"):
            keeper.start("--drain-limit", 4)
            wait_until(keeper.has_a_handler_for_sigterm, "it to begin starting")
            keeper.process.terminate()
        assert keeper.process.wait(60) == 1

        keeper.wipe(), away.rename(keeper.data), site.start(keeper)
        site.run("drain", keeper.machine).json()
        assert site.fewest_copies(last, without=[keeper]) == 2 and site.verifies(job)


def test_a_worker_with_a_new_disk_is_drained_once_the_archived_result_that_was_lost_is_deleted(tmp_path, copies):
    with OneSite(tmp_path, "abcd") as site:
        job = site.solve()
        for night in range(1, 7):
            site.run("submit", "basin", "--night", night, "--wait").json()
        leaver, *_ = site.closest_holders(job, copies)
        for worker in site.workers:
            worker.kill()
        away = leaver.data.rename(leaver.data.with_name("away"))
        # Of all that it had, only this result has no other copy.
        for path in (away / "blobs").glob(f"{job['snapshot']}-*"):
            for worker in site.workers:
                (worker.data / "blobs" / path.name).unlink(missing_ok=True)
        site.start(*site.workers)
        assert site.run("drain", leaver.machine, "--patience", 5).status != 0
        site.run("delete", "--job", job["id"]).json()
        assert leaver.process.wait(60) == 0


def test_a_result_is_not_called_lost_until_the_disks_that_are_not_mounted_are_forgotten(tmp_path, copies):
    def loss():
        return site.run("status", job["id"], "--live").json().get("loss") or {}

    def refusal():
        return site.run("fetch", job["id"], "--out", tmp_path / "x.npy").json(1)["error"]["message"]

    def unmount(worker):
        with keeping_their_votes(worker.data):
            worker.data.rename(worker.data.with_name("away"))

    def restart(change):
        pause(holders)
        for worker in holders:
            worker.kill(), change(worker)
        site.start(*holders)

    with OneSite(tmp_path, "abcd") as site:
        job = site.solve()
        *holders, _ = site.closest_holders(job, copies)
        restart(unmount)
        told = wait_until(lambda: "mounted" in (it := loss()).get("message", "") and it, "every worker to answer")
        assert not told["for_good"] and "delete" not in told["message"] and "lost" not in refusal()
        assert {*told["without_their_disks"]} == {worker.id for worker in holders}

        for worker in holders:
            assert not loss()["for_good"]
            wait_until(lambda worker=worker: site.run("forget", worker.machine).status == 0, "its disk to be given up")
        wait_until(lambda: loss().get("for_good"), "the loss to be final")
        assert "is lost" in refusal() and len(site.ask("GET", "/v1/workers")) == 4
        restart(lambda _: None)
        wait_until(lambda: loss().get("for_good"), "it to stay so")

        restart(lambda worker: (worker.wipe(), worker.data.with_name("away").rename(worker.data)))
        wait_until(lambda: not loss(), "the blocks to be found")
        assert site.verifies(job)
