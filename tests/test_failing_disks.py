"""A copy that cannot be read is known neither to be safe nor to be lost: it does not count, and it is not deleted."""

import pytest

from lab import wait_until
from one_site import OneSite, pause, take_away


def complains(site, worker):
    return any(it["id"] == worker.id and it["trouble"] for it in site.view().get("workers", []))


@pytest.mark.parametrize("when", ["running", "starting", "away"])
def test_last_copies_outlive_errors_of_reading(tmp_path, when, copies):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        keeper, *losers, last = site.closest_holders(job, copies)
        away = keeper.data.with_name("away")
        pause(losers)
        keeper.data.rename(away) if when == "away" else keeper.sicken_disk("unreadable")
        take_away(last, losers)
        if when == "starting":
            keeper.kill()
        site.start(*losers, *[keeper] * (when == "starting"))

        def loss():
            return site.run("status", job["id"], "--live").json().get("loss")

        wait_until(lambda: loss() and complains(site, keeper), "the blocks to be missed", 20)
        assert site.run("drain", keeper.machine, "--patience", 1).status == 1
        assert not loss()["for_good"]
        away.rename(keeper.data) if when == "away" else keeper.sicken_disk(None)
        assert keeper.process.wait(60) == 0 and site.fewest_copies(last, without=[keeper]) == 2
        assert site.verifies(job)


@pytest.mark.parametrize("ailment", ["dead", "unreadable"])
def test_all_that_is_on_a_failed_disk_is_copied_again_though_nobody_reads_it(tmp_path, ailment, copies):
    with OneSite(tmp_path, "abc") as site:
        site.solve()
        jobs = [site.run("submit", "basin", "--night", night, "--wait").json() for night in range(1, 7)]
        sick, *_ = site.closest_holders(jobs[0], copies)
        held = sick.blobs(*(job["snapshot"] for job in jobs))
        sick.sicken_disk(ailment)
        wait_until(lambda: site.fewest_copies(held, without=[sick]) == 2, "the copies to be made again")
        assert held <= sick.blobs()


def test_last_copies_are_read_from_a_file_system_that_an_error_has_made_read_only(tmp_path, copies):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        keeper, *losers, last = site.closest_holders(job, copies)
        pause(losers)
        keeper.sicken_disk("unreadable")
        take_away(last, losers), site.start(*losers)
        wait_until(lambda: complains(site, keeper), "the errors")
        wait_until(
            lambda: all(f"block {blob.split('-')[1]} of dataset {job['snapshot']}," in keeper.log() for blob in last),
            "the reads",
        )
        keeper.sicken_disk("aborted")
        wait_until(lambda: site.fewest_copies(last, without=[keeper]), "the copies to be made again")
        assert site.verifies(job)


def test_the_last_of_three_copies_outlives_errors_of_reading_and_holds_up_a_drain(tmp_path):
    with OneSite(tmp_path, "abc") as site:
        job, (keeper, *losers) = site.solve(), site.workers
        last = set().union(*(worker.blobs(job["snapshot"]) for worker in site.workers))
        wait_until(lambda: site.fewest_copies(last) == 3, "the third copies")
        # The model is to stay whole, so the others lose nothing but the result.
        for loser in losers:
            loser.kill()
            for blob in loser.blobs(job["snapshot"]):
                (loser.data / "blobs" / blob).unlink()
        keeper.sicken_disk("unreadable")
        site.start(*losers)

        def loss():
            return site.run("status", job["id"], "--live").json().get("loss")

        assert not wait_until(lambda: complains(site, keeper) and loss(), "the blocks to be missed")["for_good"]
        assert site.run("drain", keeper.machine, "--patience", 1).status == 1
        keeper.sicken_disk(None)
        assert keeper.process.wait(60) == 0 and site.fewest_copies(last, without=[keeper]) == 2
        assert site.verifies(job)


def test_third_copies_are_made_again_without_a_failed_disk(tmp_path):
    with OneSite(tmp_path, "abcd") as site:
        job = site.solve()
        result = set().union(*(worker.blobs(job["snapshot"]) for worker in site.workers))
        wait_until(lambda: site.fewest_copies(result) >= 3, "the third copies")
        sick = max(site.workers, key=lambda worker: len(worker.blobs(job["snapshot"])))
        held = sick.blobs(job["snapshot"])
        sick.sicken_disk("unreadable")
        wait_until(lambda: site.fewest_copies(held, without=[sick]) == 3, "the copies to be made again")
        assert held <= sick.blobs() and site.verifies(job)
