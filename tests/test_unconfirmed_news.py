"""A watcher can tell that its job goes on, while the disks are too far behind for news of it."""

import re
import time

import pytest

from lab import wait_until
from one_site import OneSite


def test_a_watcher_is_told_how_far_the_job_has_got_unconfirmed(tmp_path):
    with OneSite(tmp_path, "abc") as site:
        site.run("load", "basin:side=200", "--blocks", 6).json()
        job = site.run("submit", "basin", "--method", "gauss-seidel", "--rtol", 1e-30).json()
        for worker in site.workers:
            worker.sicken_disk("hung")

        def has_got_further():
            site.call("POST", f"/v1/jobs/{job['id']}/cancel")
            message = site.run("watch", job["id"], "--patience", 1).json(1)["error"]["message"]
            named = re.search(r"yet to confirm the job's version (\d+)", message)
            return named and int(named[1]) > job["version"]

        wait_until(has_got_further, "a later version to be named", 180)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="N742: now and then each try waits for a newer version")
def test_a_command_is_answered_while_every_sync_takes_seconds_and_a_job_reports(tmp_path):
    """The disks confirm one version in about 10 s, which is half of the command's patience."""
    with OneSite(tmp_path, "abc") as site:
        site.run("load", "basin:side=200", "--blocks", 6).json()
        job = site.run("submit", "basin", "--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0.5).json()
        wait_until(lambda: site.run("status", job["id"]).json()["history"], "the first report")
        for worker in site.workers:
            worker.sicken_disk("slow")
        end = time.monotonic() + 80
        while time.monotonic() < end:
            site.run("status", job["id"], "--patience", 20).json()
            time.sleep(0.5)
