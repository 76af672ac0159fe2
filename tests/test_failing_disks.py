"""A copy that cannot be read is known neither to be safe nor to be lost: it does not count, and it is not deleted."""

import signal

import pytest

from lab import wait_until
from one_site import OneSite


def complains(site, worker):
    return any(it["id"] == worker.id and it["trouble"] for it in site.view().get("workers", []))


@pytest.mark.parametrize("when", ["running", "starting", "away"])
def test_last_copies_outlive_errors_of_reading(tmp_path, when):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        keeper, loser, last = site.closest_pair(job)
        away = keeper.data.with_name("away")
        loser.process.send_signal(signal.SIGSTOP)
        keeper.data.rename(away) if when == "away" else keeper.sicken_disk("unreadable")
        loser.wipe()
        if when == "starting":
            keeper.kill()
        site.start(loser, *[keeper] * (when == "starting"))

        def loss():
            return site.run("status", job["id"], "--live").json().get("loss")

        wait_until(lambda: loss() and complains(site, keeper), "the blocks to be missed", 20)
        assert site.run("drain", keeper.machine, "--patience", 1).status == 1
        assert not loss()["for_good"]
        away.rename(keeper.data) if when == "away" else keeper.sicken_disk(None)
        assert keeper.process.wait(60) == 0 and site.fewest_copies(last, without=[keeper]) == 2
        assert site.verifies(job)


@pytest.mark.parametrize("ailment", ["dead", "unreadable"])
def test_all_that_is_on_a_failed_disk_is_copied_again_though_nobody_reads_it(tmp_path, ailment):
    with OneSite(tmp_path, "abc") as site:
        site.solve()
        jobs = [site.run("submit", "basin", "--night", night, "--wait").json() for night in range(1, 7)]
        sick, *_ = site.closest_pair(jobs[0])
        held = sick.blobs(*(job["snapshot"] for job in jobs))
        sick.sicken_disk(ailment)
        wait_until(lambda: site.fewest_copies(held, without=[sick]) == 2, "the copies to be made again")
        assert held <= sick.blobs()


def test_last_copies_are_read_from_a_file_system_that_an_error_has_made_read_only(tmp_path):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        keeper, loser, last = site.closest_pair(job)
        loser.process.send_signal(signal.SIGSTOP)
        keeper.sicken_disk("unreadable")
        loser.wipe(), site.start(loser)
        wait_until(lambda: complains(site, keeper), "the errors")
        wait_until(
            lambda: all(f"block {blob.split('-')[1]} of dataset {job['snapshot']}," in keeper.log() for blob in last),
            "the reads",
        )
        keeper.sicken_disk("aborted")
        wait_until(lambda: site.fewest_copies(last, without=[keeper]), "the copies to be made again")
        assert site.verifies(job)


def start_without_its_disk(site, job):
    """Gives a worker that has made a new folder, the place of its real one, and the blocks that are only there."""
    keeper, loser, last = site.closest_pair(job)
    loser.process.send_signal(signal.SIGSTOP)
    keeper.kill(), loser.wipe()
    away = keeper.data.rename(keeper.data.with_name("away"))
    site.start(keeper, loser)
    return keeper, away, last


def test_a_worker_stops_when_its_disk_is_mounted_over_the_folder_that_it_has_made(tmp_path):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        keeper, away, last = start_without_its_disk(site, job)
        keeper.data.rename(keeper.data.with_name("covered")), away.rename(keeper.data)
        keeper.process.terminate()
        assert keeper.process.wait(90) == 1 and "another folder has taken the place" in keeper.log()
        site.start(keeper)
        wait_until(lambda: site.fewest_copies(last) >= 2, "the copies to be made again")
        assert site.verifies(job)

        keeper.data.rename(away), keeper.data.with_name("covered").rename(keeper.data)
        assert keeper.process.wait(60) == 1


def test_a_worker_that_has_started_without_its_disk_is_not_drained_while_that_has_last_copies(tmp_path):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        keeper, away, last = start_without_its_disk(site, job)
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


def test_a_worker_with_a_new_disk_is_drained_once_the_archived_result_that_was_lost_is_deleted(tmp_path):
    with OneSite(tmp_path, "abcd") as site:
        job = site.solve()
        for night in range(1, 7):
            site.run("submit", "basin", "--night", night, "--wait").json()
        leaver, *_ = site.closest_pair(job)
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
