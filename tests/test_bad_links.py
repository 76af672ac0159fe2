"""In the lab: links that turn slow, narrow or lossy only delay a job."""

import subprocess
import time

import pytest

from lab import Cluster, Fleet, Lab, Link


def test_links_that_turn_lossy_make_no_job_step_down(tmp_path):
    with Lab(Fleet(9, Link(delay_ms=10), slow_quarter=False), keep=tmp_path / "logs") as lab:
        if not lab.can_partition:
            pytest.skip("shaping links needs root")
        client = Cluster(lab).client
        for blocks in (12, 18):
            client("load", "basin:side=76,seed=342027", "--name", f"in{blocks}", "--blocks", blocks)
        lab.links.shape(loss=0.03)
        for night in range(24):
            submit = ["submit", ["in12", "in18"][night % 2], "--night", night, "--status-share", 0.3]
            client.spawn(*submit, stdout=subprocess.DEVNULL)
        until = time.monotonic() + 18
        while time.monotonic() < until:
            methods = {job["method"] for job in client("jobs")}
            assert methods <= {"grid-tiers"}
            time.sleep(0.5)
