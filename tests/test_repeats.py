"""Nightly commands and batches can be repeated, and what one of them tidies away is what it should."""

import functools
import json
import subprocess
import time

import numpy as np
import pytest

from lab import Cluster, Fleet, Lab, wait_until
from local_cluster import LocalCluster
from object_store import ObjectStore
from test_nights import varied, write_stresses
from test_zarr import write


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        yield cluster


def ended(cluster, path):
    return wait_until(lambda: (it := cluster.ask("GET", path))["state"] != "running" and it, "the batch to end", 120)


def with_a_new_well(model, night):
    """In the water table, where it can fail."""
    return model.assign(well_x=("well", [400, 900 + 300 * night]), well_rate=("well", [-300, -20.0 - night]))


def test_nights_with_other_wells_in_a_water_table_run_on_one_model(cluster, tmp_path):
    cluster.run("load", write(model := varied("table"), tmp_path / "valley.zarr")).json()
    jobs = []
    for night in (1, 2, 3):
        stresses = write_stresses(with_a_new_well(model, night), tmp_path / f"{night}.zarr")
        nightly = ["--stresses", stresses, "--from-job", "last", "--keep-last", 2, "--key", night, "--wait"]
        jobs.append(cluster.run("submit", "valley", *nightly).json())
    assert len({job["model"] for job in jobs}) == 1
    kept = {job["id"] for job in jobs[1:]}
    wait_until(lambda: {job["id"] for job in cluster.run("jobs").json()} == kept, "the first night to go")
    assert jobs[2]["from_job"] == jobs[1]["id"]


def test_edited_wells_count_as_their_parents_and_no_other_job_or_model_goes(cluster, tmp_path):
    store = write(varied("table"), tmp_path / "valley.zarr")
    parents = {cluster.run("load", store, "--name", name).json()["id"] for name in ("valley", "theirs")}

    def pump(name, rate, *options):
        (edits := tmp_path / "edits.json").write_text(json.dumps([{"row": 30, "column": 30, "layer": 0, "add": -rate}]))
        return cluster.run("submit", name, "--edits", edits, "--from-job", "last", "--wait", *options).json()

    kept = [pump("theirs", 50, "--keep-last", 1), pump("valley", 50)]
    shared, own, last = (pump("valley", rate, "--keep-last", 1) for rate in (50, 60, 70))
    assert shared["model"] == kept[1]["model"] and last["from_job"] == own["id"]
    kept.append(last)
    wait_until(lambda: {it["id"] for it in cluster.run("jobs").json()} == {it["id"] for it in kept}, "two jobs to go")
    assert {it["id"] for it in cluster.run("models").json()} == parents | {it["model"] for it in kept}


def test_a_batch_goes_on_when_keep_last_has_passed_the_job_that_it_starts_from(cluster, tmp_path):
    cluster.run("load", "basin:side=16", "--name", "valley").json()
    nightly = ["submit", "valley", "--from-job", "last", "--keep-last", 1, "--priority", "high", "--wait"]
    origin = cluster.run(*nightly, "--night", 1, "--key", "monday").json()["id"]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": [{"night": 100 + at} for at in range(150)]}))
    batch = cluster.run("series", "valley", plan, "--from-job", "last", "--detach").json()
    cluster.run(*nightly, "--night", 2, "--key", "tuesday").json()
    members = ended(cluster, f"/v1/batches/{batch['id']}")["members"]
    assert {member["outcome"] for member in members} == {"converged"}
    # It is still found by what it is, though the job that it started from has gone.
    assert cluster.run("series", "valley", plan, "--from-job", origin, "--detach").json()["members"] == members


def test_a_batch_does_without_a_deleted_origin_unless_its_tolerance_is_measured_from_that(cluster):
    cluster.run("load", "basin:side=16", "--name", "valley").json()
    origin = cluster.run("submit", "valley", "--wait").json()["id"]

    def start(count, **options):
        members = [{"night": 1 + at} for at in range(count)]
        plan = {"each": {"model": "valley", "from_job": origin} | options, "members": members}
        return f"/v1/batches/{cluster.ask('POST', '/v1/batches', plan)['id']}"

    endless = start(1, reduction=1e-30, method="gauss-seidel", status_share=0)
    assert "is measured from job" in cluster.run("delete", "--job", origin).json(2)["error"]["message"]
    cluster.ask("POST", f"{endless}/cancel")
    batch = start(60)
    cluster.ask("DELETE", f"/v1/jobs/{origin}")
    assert {member["outcome"] for member in ended(cluster, batch)["members"]} == {"converged"}
    # A new batch would not start where it was asked to.
    plan = {"each": {"model": "valley", "from_job": origin}, "members": [{}]}
    assert cluster.call("POST", "/v1/batches", plan)[0] == 404


def test_a_batch_that_was_cancelled_and_finished_leaves_nothing_once_deleted(cluster, tmp_path):
    cluster.run("load", write(varied("table"), tmp_path / "valley.zarr"), "--blocks", 4).json()
    members = [{"name": f"m{at}", "conductivity": [{"layer": 0, "factor": 1.1 + at / 10}]} for at in range(8)]
    plan = {"each": {"model": "valley"}, "members": members}
    path = f"/v1/batches/{cluster.ask('POST', '/v1/batches', plan)['id']}"

    def is_under_way():
        batch = cluster.ask("GET", path)
        return batch["state"] != "running" or any(member and not member["outcome"] for member in batch["members"])

    wait_until(is_under_way, "a member to be submitted", pause=0.005)
    cluster.ask("POST", f"{path}/cancel")
    cluster.ask(*cluster.following("POST", "/v1/batches", plan))
    assert ended(cluster, path)["state"] == "finished"
    assert cluster.call("DELETE", path)[0] < 300
    wait_until(lambda: not cluster.ask("GET", "/v1/jobs"), "its jobs to go")
    wait_until(lambda: len(cluster.ask("GET", "/v1/models")) == 1, "its models to go")


def test_a_night_finds_another_start_if_the_last_job_is_deleted_while_its_stresses_are_read(tmp_path, monkeypatch):
    write_stresses(varied("linear"), tmp_path / "s3/nights/tonight.zarr")
    with ObjectStore(tmp_path / "s3") as store:
        for name, value in store.environment.items():
            monkeypatch.setenv(name, value)
        with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
            cluster.run("load", write(varied("linear"), tmp_path / "plain.zarr")).json()
            older, last = (cluster.run("submit", "plain", "--wait").json()["id"] for _ in range(2))
            deleted = functools.cache(lambda: cluster.persist("DELETE", f"/v1/jobs/{last}"))
            store.fault = lambda request: deleted() and None
            night = "--stresses", "s3://nights/tonight.zarr", "--from-job", "last", "--key", "tonight", "--wait"
            assert cluster.run("submit", "plain", *night).json()["from_job"] == older


def test_columns_go_on_when_their_own_rule_has_deleted_the_job_that_they_start_from(cluster, tmp_path):
    unknowns = cluster.run("load", "basin:side=12").json()["unknowns"]
    np.save(tmp_path / "B.npy", np.random.default_rng(1).normal(size=(unknowns, 24)))
    cluster.run("submit", "basin", "--keep-last", 3, "--wait").json()
    night = "--rhs", tmp_path / "B.npy", "--from-job", "last", "--keep-last", 9, "--wait"
    assert [line.get("certified") for line in cluster.run("submit", "basin", *night).lines] == [True] * 24


def test_a_result_that_comes_after_a_newer_one_can_be_fetched_and_goes_with_the_next(cluster):
    """Six endless jobs keep the older in the queue. That it goes unaided in ten minutes is for the simulator to show."""
    cluster.run("load", "basin:side=12").json()
    endless = {"model": "basin", "method": "gauss-seidel", "rtol": 1e-30, "status_share": 0}
    blockers = [cluster.ask("POST", "/v1/jobs", endless)["id"] for _ in range(6)]
    older = cluster.run("submit", "basin", "--keep-last", 1).json()["id"]
    cluster.run("submit", "basin", "--keep-last", 1, "--priority", "high", "--wait").json()
    for job in blockers:
        cluster.run("cancel", job).json()
    cluster.run("watch", older)
    assert cluster.call("GET", f"/v1/jobs/{older}/values?start=0&end=8")[0] == 200
    cluster.run("submit", "basin", "--keep-last", 1, "--wait").json()
    wait_until(lambda: cluster.call("GET", f"/v1/jobs/{older}")[0] == 404, "the older to go")


def test_a_late_repeat_of_a_submission_does_not_bring_a_deleted_job_back(cluster):
    cluster.run("load", "basin:side=16").json()
    submission = {"model": "basin", "key": "tonight"}
    job = cluster.ask("POST", "/v1/jobs", submission)["id"]
    cluster.run("watch", job).json()
    cluster.run("delete", "--job", job).json()
    cluster.call("POST", "/v1/jobs", submission)  # The first try, which the network had held up.
    jobs = cluster.ask("GET", "/v1/jobs")
    assert not jobs


def test_a_key_may_be_used_again_on_purpose_and_no_restart_forgets_that_its_job_was_deleted(cluster):
    load = ["load", "basin:side=16"]
    cluster.run(*load).json()
    late = {"model": "basin", "key": "tonight", "edits": [{"column": [5, 7], "scale_couplings": 0.01}]}
    first = cluster.run("watch", cluster.ask("POST", "/v1/jobs", late)["id"]).json()
    cluster.run("delete", "--job", first["id"]).json()
    second = cluster.run("submit", "basin", "--key", "tonight", "--wait").json()["id"]
    cluster.run("delete", "--job", second).json()
    for model in (first["model"], "basin"):
        cluster.run("delete", "--model", model).json()
    cluster.run("cluster", "down").json()
    cluster.run("cluster", "up").json()
    cluster.run(*load).json()
    for repeat in (late, {"model": "basin", "key": "tonight", "replaces": first["id"]}):
        status, refusal = cluster.call("POST", "/v1/jobs", repeat)
        assert status == 409 and f"had job {second}".encode() in refusal
    assert not cluster.ask("GET", "/v1/jobs") and len(cluster.ask("GET", "/v1/models")) == 1
    again = late | {"replaces": second}
    assert cluster.ask("POST", "/v1/jobs", again)["id"] == cluster.ask("POST", "/v1/jobs", again)["id"] > second


def test_a_night_with_a_model_of_its_own_may_be_repeated_before_it_is_acknowledged(tmp_path):
    with Lab(Fleet.ideal(6), keep=tmp_path / "logs") as lab:
        client = Cluster(lab, fallible_disks=True).client
        client("load", write(model := varied("table"), tmp_path / "valley.zarr"), "--blocks", 3)
        stresses = write_stresses(with_a_new_well(model, 1), tmp_path / "night.zarr")
        nightly = ["submit", "valley", "--stresses", stresses, "--key", "tonight"]
        # This leaves the night's model stored, so that only the job itself has to wait for the disk.
        job = client(*nightly, "--wait")["id"]
        # One that has no block to itself is only a mirror, so that the upload ends and the acknowledgement waits.
        idlest = min(client("workers")["workers"], key=lambda worker: len(worker["blocks"]))["machine"]
        victim = next(worker for worker in lab.workers if worker.name == idlest)
        client("delete", "--job", job)
        victim.sicken_disk("hung")
        tries = [client.spawn(*nightly, "--json", stdout=subprocess.PIPE)]
        while len(tries) < 4:
            time.sleep(1.5)
            tries.append(client.spawn(*nightly, "--json", stdout=subprocess.PIPE))
        victim.sicken_disk(None)
        answers = [it.communicate(timeout=120)[0] for it in tries]
    assert not [answer for answer in answers if b"asks for something else" in answer]
