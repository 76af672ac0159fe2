"""Absent disks and drains, where one worker has all that is left of a result."""

import pytest

from lab import wait_until
from one_site import OneSite
from test_draining import start_and_terminate


@pytest.fixture
def staged(tmp_path):
    """A result has had three copies. The only one left is with the first worker, which is down."""
    with OneSite(tmp_path, "abc") as site:
        job, (keeper, *losers) = site.solve(), site.workers
        last = set().union(*(worker.blobs(job["snapshot"]) for worker in site.workers))
        wait_until(lambda: site.fewest_copies(last) == 3, "the third copies")
        for worker in site.workers:
            worker.kill()
        for loser in losers:
            for blob in last:
                (loser.data / "blobs" / blob).unlink()
        site.start(*losers)
        yield site, job, keeper, last


def test_a_worker_without_its_disk_is_not_drained_and_stops_when_that_is_mounted(staged):
    site, job, keeper, last = staged
    away = keeper.data.rename(keeper.data.with_name("away"))
    site.start(keeper)
    assert site.run("drain", keeper.machine, "--patience", 10).status != 0
    assert any("mount that disk" in (it["trouble"] or "") for it in site.view()["workers"] if it["id"] == keeper.id)

    keeper.data.rename(keeper.data.with_name("covered")), away.rename(keeper.data)
    assert keeper.process.wait(90) == 1 and "another folder has taken the place" in keeper.log()
    site.start(keeper)
    site.run("drain", keeper.machine).json()
    assert site.fewest_copies(last, without=[keeper]) == 2 and site.verifies(job)


def test_a_worker_that_is_down_is_not_drained_and_hands_over_if_it_is_terminated_while_it_starts(staged):
    site, job, keeper, last = staged
    assert site.run("drain", keeper.machine, "--patience", 3).status != 0
    start_and_terminate(site, keeper, "--drain-limit", 0)
    assert keeper.process.wait(60) == 1 and "keep the data folder" in keeper.log()
    assert start_and_terminate(site, keeper) is None
    assert keeper.process.wait(60) == 0 and site.fewest_copies(last, without=[keeper]) == 2 and site.verifies(job)


def test_its_result_is_missing_then_lost_once_it_is_forgotten_and_whole_if_it_returns(staged):
    site, job, keeper, last = staged

    def loss():
        return site.run("status", job["id"], "--live").json().get("loss") or {}

    assert not wait_until(loss, "the blocks to be missed")["for_good"]
    assert site.view()["sites"][0]["short_of_copies"]
    assert "keep their disks" in site.run("forget", keeper.machine).json()["warning"]
    wait_until(lambda: loss().get("for_good"), "the loss to be told")
    site.start(keeper)
    wait_until(lambda: site.fewest_copies(last) == 3 and not loss(), "the copies to be made again")
    assert site.verifies(job)
