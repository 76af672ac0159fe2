"""Workers can be told to run jobs strictly in turn."""

from lab import Cluster, Fleet, Lab, Link, wait_until
from test_room import ENDLESS


def test_with_one_job_at_a_time_a_job_waits_its_turn_whatever_its_priority_and_whoever_coordinates(tmp_path):
    with Lab(Fleet(workers=9, link=Link(delay_ms=1), slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab, ["--one-job-at-a-time"])

        def states():
            return [cluster.client("status", job)["state"] for job in jobs]

        for name in ("one", "other"):
            cluster.client("load", "basin:side=24", "--name", name, "--blocks", 3)
        submissions = [["one", *ENDLESS], ["one", *ENDLESS], ["other", "--priority", "high"]]
        jobs = [cluster.client("submit", *submission)["id"] for submission in submissions]
        cluster.coordinator().restart()
        wait_until(
            lambda: any("took the job over" in it["text"] for it in cluster.client("status", jobs[0])["events"]),
            "a takeover",
        )
        assert states() == ["running", "queued", "queued"]
        cluster.client("cancel", jobs[0])
        wait_until(lambda: states() == ["cancelled", "running", "queued"], "the second job's turn")
        cluster.client("cancel", jobs[1])
        assert cluster.client("watch", jobs[2])["certified"]
