"""A limit on memory that the workers know nothing of, and that is too low even for copying blocks."""

import subprocess

from lab import Cluster, Fleet, Lab, Link
from test_memory_limits import held_to


def test_a_job_is_refused_or_ended_although_its_workers_are_killed_for_storing_it(tmp_path):
    with Lab(Fleet(workers=9, link=Link(delay_ms=1), slow_quarter=False), keep=tmp_path / "logs") as lab:
        client = (cluster := Cluster(lab)).client
        client("load", "basin:side=500", "--name", "large", "--blocks", 18)
        client("load", "basin:side=24", "--name", "small", "--blocks", 3)
        with held_to(cluster, 14):
            command = ["submit", "large", "--wait", "--patience", 180, "--json"]
            submission = client.spawn(*command, stdout=subprocess.PIPE)
            try:
                assert "does not fit in memory" in str(submission.communicate(timeout=180)[0].splitlines()[-1])
            finally:
                submission.kill()
