"""A user's day on a cluster that `freewheel cluster up` started: real processes, sockets and etcd."""

import numpy as np
import pytest

from basin import Basin
from lab import wait_until
from lab.build import tool
from support import BAD_INPUT, NOT_CERTIFIED, aquifer, freewheel, relative_residual, save_system

A, B = aquifer()
SIDE = 80
# Far too weak a method to finish on the basin while a test runs.
ENDLESS = ["submit", "basin", "--method", "gauss-seidel"]


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    assert tool("etcd"), "etcd is missing: run `make tools`"
    home = tmp_path_factory.mktemp("home")

    def run(*arguments):
        return freewheel(*arguments, "--json", FREEWHEEL_HOME=str(home))

    try:
        run("cluster", "up", "--workers", 6).json()
        run("load", f"basin:side={SIDE}", "--name", "basin", "--blocks", 9).json()
        run("load", save_system(home / "aquifer", A, B), "--name", "aquifer", "--blocks", 6).json()
        yield run
    finally:
        down = run("cluster", "down")
    assert down.status == 0
    assert run("jobs", "--patience", 1).status != 0


@pytest.fixture
def fetch(run, tmp_path):
    def fetch(job, *options):
        run("fetch", job["id"], "--out", tmp_path / "x.npy", *options).json()
        return np.load(tmp_path / "x.npy").ravel()

    return fetch


def test_the_cluster_lists_its_workers_and_models(run):
    workers = run("workers").json()["workers"]
    assert len(workers) == 6 and len({worker["site"] for worker in workers}) == 3
    models = {model["name"]: (model["unknowns"], model["blocks"]) for model in run("models").json()}
    assert models == {"basin": (8 * SIDE**2, 9), "aquifer": (len(B), 6)}


def test_a_job_is_watched_to_its_end_then_fetched_and_verified(run, fetch):
    job = run("submit", "basin").json()
    reports = run("watch", job["id"]).lines
    snapshots = [report["snapshot"] for report in reports if "snapshot" in report]
    assert snapshots == sorted(snapshots) and reports[-1]["certified"]
    assert run("status", job["id"]).json()["vector_hash"] == reports[-1]["vector_hash"]
    assert [listed["state"] for listed in run("jobs").json() if listed["id"] == job["id"]] == ["converged"]

    heads = fetch(job)
    assert Basin(SIDE).relative_residual(heads) <= 1e-8
    assert np.array_equal(fetch(job, "--range", "12345:40001"), heads[12345:40001])
    assert run("fetch", job["id"], "--range", "3:6").json()["values"] == list(heads[3:6])
    assert run("verify", job["id"]).json()["verified"]


def test_another_night_is_solved_from_the_last_ones_heads(run, fetch):
    first = run("submit", "basin", "--wait").json()
    second = run("submit", "basin", "--night", 1, "--from-job", first["id"], "--wait").json()
    assert Basin(SIDE, night=1).relative_residual(fetch(second)) <= 1e-8
    assert second["matrix_hash"] == first["matrix_hash"] and second["rhs_hash"] != first["rhs_hash"]


def test_an_uploaded_model_takes_a_new_right_hand_side(run, fetch, tmp_path):
    assert relative_residual(A, B, fetch(run("submit", "aquifer", "--wait").json())) <= 1e-8
    np.save(tmp_path / "b.npy", np.cos(B))
    job = run("submit", "aquifer", "--rhs", tmp_path / "b.npy", "--wait").json()
    assert relative_residual(A, np.cos(B), fetch(job)) <= 1e-8


def test_a_good_guess_lets_even_a_hopeless_method_certify(run, fetch, tmp_path):
    np.save(tmp_path / "x0.npy", fetch(run("submit", "basin", "--rtol", 1e-10, "--wait").json()))
    job = run(*ENDLESS, "--x0", tmp_path / "x0.npy", "--time-limit", 60, "--wait").json()
    assert Basin(SIDE).relative_residual(fetch(job)) <= 1e-8


def test_submitting_twice_with_one_key_makes_one_job(run):
    jobs = [run("submit", "aquifer", "--key", "once", "--wait").json() for _ in range(2)]
    assert jobs[0]["id"] == jobs[1]["id"]


def test_a_job_runs_beside_an_endless_one_and_a_cancelled_job_has_no_result(run, tmp_path):
    endless = run(*ENDLESS).json()
    wait_until(lambda: "snapshot" in run("status", endless["id"]).json(), "a first report")
    assert run("submit", "aquifer", "--wait").json()["certified"]
    assert run("status", endless["id"]).json()["state"] == "running"
    assert run("cancel", endless["id"]).lines[-1]["state"] == "cancelled"
    assert run("watch", endless["id"]).status == NOT_CERTIFIED
    assert run("fetch", endless["id"], "--out", tmp_path / "x.npy").status != 0
    assert not (tmp_path / "x.npy").exists()


def test_a_seventh_job_on_one_model_waits_unless_it_has_a_higher_priority(run):
    endless = [run(*ENDLESS).json()["id"] for _ in range(6)]
    queued = run("submit", "basin").json()["id"]
    urgent = run("submit", "basin", "--priority", "high", "--wait").json()
    assert urgent["certified"] and urgent["priority"] == "high"
    assert run("status", queued).json()["state"] == "queued"
    run("cancel", endless.pop()).json()
    assert run("watch", queued).json()["certified"]
    for job in endless:
        run("cancel", job).json()


def test_a_time_limit_ends_a_job_uncertified(run):
    assert run(*ENDLESS, "--time-limit", 1, "--wait").json(NOT_CERTIFIED)["state"] == "not-certified"


def test_bad_requests_are_refused_with_the_reason(run, tmp_path):
    np.save(tmp_path / "short.npy", B[:1234])
    job = run("submit", "aquifer", "--wait").json()
    for arguments, mention in [
        (["submit", "nowhere"], "nowhere"),
        (["submit", "aquifer", "--rhs", tmp_path / "short.npy"], "1234"),
        (["fetch", job["id"], "--range", "0:9999"], "1600"),
        (["status", 987654], "987654"),
    ]:
        assert mention in run(*arguments).json(BAD_INPUT)["error"]["message"].replace(",", "")


def test_anybody_can_check_an_error_bound_from_its_witness(run, fetch):
    job = run("submit", "aquifer", "--max-error", 1e-3, "--wait").json()
    x, v = fetch(job), fetch(job, "--witness")
    assert v.min() > 0 and (A @ v).min() > 0
    assert v.max() * (abs(B - A @ x) / (A @ v)).max() <= job["error_bound"] <= 1e-3
    assert run("verify", job["id"]).json()["error_bound"] == pytest.approx(job["error_bound"])
