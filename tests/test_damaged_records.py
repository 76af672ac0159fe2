"""One damaged entry of etcd's costs the job that it describes, and nothing else."""

from lab import wait_until
from operated_cluster import OperatedCluster


def test_an_archived_record_that_cannot_be_read_is_refused_with_the_reason_and_can_be_deleted(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        model = cluster.run("load", "basin:side=8").json()["name"]
        jobs = [cluster.run("submit", model, "--wait", "--key", f"night-{at}").json()["id"] for at in range(14)]
        damaged, sound = (f"catalog/archive/job/{job:020}" for job in jobs[:2])
        wait_until(lambda: {damaged, sound} <= cluster.records().keys(), "two jobs to be archived", 120)
        cluster.stop(*cluster.workers)
        cluster.put(damaged, "{")
        cluster.up().json()

        status, text = cluster.call("POST", f"/v1/jobs/{jobs[0]}/cancel")
        assert status == 507 and f"record of job {jobs[0]} is missing or cannot be read" in text.decode()
        for command in ("submit", model, "--key", "night-0"), ("submit", model, "--from-job", jobs[0]):
            assert "cannot be read" in cluster.run(*command).json(1)["error"]["message"]
        assert cluster.run("submit", model, "--key", "night-1").json()["id"] == jobs[1]
        cluster.ask("DELETE", f"/v1/jobs/{jobs[0]}")
        assert cluster.run("submit", model, "--wait", "--key", "another").json()["certified"]
        assert damaged not in cluster.records()
