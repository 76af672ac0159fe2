"""Only nights are followed by a forecast, and silence the alert for a missed night."""

import json
import re

import pytest

from lab import wait_until
from operated_cluster import OperatedCluster
from test_origins import LAST, night, what_if
from test_retention import saved
from test_tidying import MONTH, basin, cluster, killed_after, name, steps_file  # noqa: F401
from test_tokens import User
from valley import STRESSES, refusal, valley, write

# ruff: noqa: F811 (the fixtures)
WELL = {"row": 5, "column": 7, "layer": 3, "add": -5000}


@pytest.fixture(scope="module")
def users(cluster):
    return [User(cluster, it, "submitter") for it in ("ada", "bob")]


def test_last_is_no_what_if_and_no_other_users_night(users, name, tmp_path):
    ada, bob = users
    ada.run("load", "basin:side=16", "--name", name).json()
    first, edits = night(ada, name), saved(tmp_path / "well.json", [WELL])
    own = night(ada, name, "--edits", edits)
    night(bob, name, "--edits", edits)
    assert ada.run("submit", name, "--edits", edits, *LAST, "--wait").json()["from_job"] == own
    bobs = night(bob, name, "--night", 5)
    forecast = "series", name, steps_file(tmp_path / "steps.json", [MONTH]), *LAST
    assert [user.run(*forecast).json()["from_job"] for user in users] == [first, bobs]
    second = night(ada, name, "--night", 2)
    assert [user.run(*forecast).json()["from_job"] for user in users] == [second, second]


def test_a_model_is_not_deleted_from_under_anothers_job_on_an_edited_copy(users, name, tmp_path):
    ada, bob = users
    ada.run("load", "basin:side=16", "--name", name).json()
    job = night(bob, name, "--edits", saved(tmp_path / "wall.json", [{"column": [5, 7], "scale_couplings": 0.1}]))
    assert f"job {job} uses this model" in refusal(ada.run("delete", "--model", name).lines[-1])


def test_neither_a_batch_nor_a_what_if_passes_for_a_night(cluster, basin, tmp_path):
    only = night(cluster, basin, "--night", 1)
    cluster.run("series", basin, what_if(tmp_path / "what-if.json")).json()
    night(cluster, basin, "--edits", saved(tmp_path / "well.json", [WELL]))
    metrics = cluster.persist("GET", "/metrics")[1].decode()
    [shown] = re.findall(rf'freewheel_last_certified_job{{model="{re.escape(basin)}"}} (.+)', metrics)
    assert float(shown) == only


def test_a_detached_forecast_follows_the_nights_after_one_was_interrupted(cluster, basin, tmp_path):
    night(cluster, basin)
    forecast = "series", basin, steps_file(tmp_path / "steps.json", [MONTH] * 12), *LAST
    killed_after(1, cluster, *forecast)
    cluster.run("batches", cluster.ask("GET", "/v1/batches")[-1]["id"]).json()
    second = night(cluster, basin, "--night", 2)
    batch = cluster.run(*forecast, "--detach").json()["id"]
    assert cluster.run("batches", batch).lines[0]["from_job"] == second
    newest = night(cluster, basin, "--edits", saved(tmp_path / "well.json", [WELL]))
    again = cluster.run(*forecast, "--detach")
    assert again.json()["id"] == batch and f"--from-job {newest}" in again.stderr


def test_a_forecast_follows_the_nights_after_one_was_cancelled(cluster, basin, tmp_path):
    night(cluster, basin)
    forecast = "series", basin, steps_file(tmp_path / "steps.json", [MONTH] * 500), *LAST, "--detach"

    def origin():
        batch = cluster.run(*forecast).json()["id"]
        wait_until(lambda: cluster.ask("GET", f"/v1/batches/{batch}")["members"][0], "the first step")
        first = cluster.ask(*cluster.following("POST", f"/v1/batches/{batch}/cancel"))["members"][0]["job"]
        return cluster.ask("GET", f"/v1/jobs/{first}")["from_job"]

    origin()
    assert night(cluster, basin, "--night", 2) == origin()


def test_a_what_if_of_format_8_does_not_pass_for_a_night(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", write(valley(), tmp_path / "v.zarr")).json()
        stresses = "--stresses", write(valley(rate=-500.0)[STRESSES], tmp_path / "night.zarr"), "--keep-last", 2
        first = night(cluster, "v", *stresses)
        edits = saved(tmp_path / "well.json", [{"row": 5, "column": 5, "add": -50}])
        edited = night(cluster, "v", *stresses, "--edits", edits)
        cluster.stop(*cluster.workers)
        for key in (f"catalog/job/{job:020}" for job in (first, edited)):
            record = json.loads(cluster.records()[key])
            del record["kind"]
            cluster.put(key, json.dumps(record).encode())
        cluster.up().json()
        steps = saved(tmp_path / "steps.json", {"storage": [{"capacity": 500}], "steps": [{"duration": 1}]})
        assert f"--from-job {edited}" in refusal(cluster.run("series", "v", steps, *LAST).lines[-1])
        assert cluster.run("series", "v", steps, "--from-job", first).json()["from_job"] == first

        def jobs():
            return {job["id"] for job in cluster.ask("GET", "/v1/jobs")}

        second = night(cluster, "v", *stresses)
        # Once a later rule has been applied, the night's has been too.
        replaced, *_ = (night(cluster, "v", *stresses, "--edits", edits) for _ in range(3))
        wait_until(lambda: replaced not in jobs(), "a what-if to be replaced")
        assert first in jobs()
        third = night(cluster, "v", *stresses)
        wait_until(lambda: not {first, edited} & jobs(), "two known nights to replace the old jobs")
        assert {second, third} <= jobs()
