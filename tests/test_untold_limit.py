"""A limit on memory that the workers know nothing of, and that is too low even for copying blocks."""

import subprocess

import pytest

from lab import Cluster, Fleet, Lab, Link, wait_until
from open_bugs import Breach, promised
from test_memory_limits import held_to


@pytest.mark.xfail(raises=Breach, reason="N31: workers are killed too often for the job to be refused or ended")
def test_a_job_is_refused_or_ended_although_its_workers_are_killed_for_storing_it(tmp_path):
    with Lab(Fleet(workers=9, link=Link(delay_ms=1), slow_quarter=False), keep=tmp_path / "logs") as lab:
        client = (cluster := Cluster(lab)).client
        client("load", "basin:side=500", "--name", "large", "--blocks", 18)
        client("load", "basin:side=24", "--name", "small", "--blocks", 3)
        with held_to(cluster, 14):
            submission = client.spawn("submit", "large", "--wait", "--json", stdout=subprocess.PIPE)
            try:
                with promised():
                    wait_until(lambda: submission.poll() is not None, "an answer", 35)
                    assert "does not fit in memory" in str(submission.stdout.read())
            finally:
                submission.kill()
