"""A series fixes its origin once, and no similar command overwrites or deletes what it made."""

import json
import shutil
import threading

import numpy as np
import pytest

from support import BAD_INPUT
from test_tidying import MONTH, PUMPED, basin, cluster, ids, killed_after, name, steps_file, stored  # noqa: F401
from valley import STRESSES, refusal, valley, write

# ruff: noqa: F811 (the fixtures)
LAST = "--from-job", "last"
STEPS = 12


def what_if(path, rate=-2000, row=5):
    members = [{"edits": [{"row": 5, "column": 7, "layer": 3, "add": rate * at}]} for at in (1, 2)]
    path.write_text(json.dumps({"scenarios": members, "observe": [{"row": row, "column": 7}]}))
    return path


def night(cluster, model, *options):
    return cluster.run("submit", model, "--wait", *options).json()["id"]


def test_discard_leaves_the_results_of_a_file_that_observes_something_else(cluster, basin, tmp_path):
    kept = ids(cluster.run("series", basin, what_if(tmp_path / "mine.json")))
    before = stored(cluster, basin)
    theirs = ids(cluster.run("series", basin, what_if(tmp_path / "theirs.json", row=9), "--discard"))
    assert stored(cluster, basin) == before and set(kept) <= before[0] and set(kept).isdisjoint(theirs)


@pytest.mark.parametrize("options", [[], ["--discard"]], ids=["kept", "discarded"])
def test_steps_from_the_last_job_go_on_from_it_until_they_have_ended_and_a_night_has_come(
    cluster, basin, tmp_path, options
):
    first_night, file = night(cluster, basin), steps_file(tmp_path / "steps.json", [MONTH] * STEPS)
    command = "series", basin, file, *LAST, "--out", tmp_path / "heads", *options
    begun, heads = killed_after(3, cluster, *command), np.load(tmp_path / "heads/0.npy")
    # First they are interrupted, and then they have ended.
    for rate in (-1000, -2000):
        newest = ids(cluster.run("series", basin, what_if(tmp_path / "what-if.json", rate), *LAST))
        again = cluster.run(*command)
        assert ids(again)[:3] == begun and len(again.lines) == STEPS
        assert f"from job {first_night}" in again.stderr and f"--from-job {max(newest)}" in again.stderr
        assert np.array_equal(np.load(tmp_path / "heads/0.npy"), heads)

    second_night = night(cluster, basin, "--night", 1)
    begun = killed_after(3, cluster, *command)
    night(cluster, basin, "--night", 2)
    again = cluster.run(*command)
    assert ids(again)[:3] == begun and again.lines[0]["from_job"] == second_night


@pytest.mark.parametrize("options", [[], ["--discard"]], ids=["kept", "discarded"])
@pytest.mark.parametrize("is_last", [False, True], ids=["number", "last"])
def test_steps_go_on_after_their_start_has_been_deleted(cluster, basin, tmp_path, options, is_last):
    origin, file = night(cluster, basin), steps_file(tmp_path / "steps.json", [PUMPED] * STEPS)
    named = steps_file(tmp_path / "named.json", [PUMPED | {"name": f"calm {at}"} for at in range(STEPS)])
    calm = cluster.run("series", basin, named, "--from-job", origin).lines
    command = "series", basin, file, "--from-job", "last" if is_last else origin, *options
    begun = killed_after(3, cluster, *command)
    night(cluster, basin, "--night", 1)
    cluster.ask("DELETE", f"/v1/jobs/{origin}")
    again = cluster.run(*command)
    assert ids(again)[:3] == begun
    np.testing.assert_allclose([it["observed"] for it in again.lines], [it["observed"] for it in calm], atol=1e-3)


def test_steps_take_no_job_of_another_series_for_the_last(cluster, basin, tmp_path):
    command = "series", basin, steps_file(tmp_path / "steps.json", [MONTH]), *LAST
    first_night = night(cluster, basin, "--night", 1)
    forecast = cluster.run(*command).json()
    cluster.run("series", basin, what_if(tmp_path / "what-if.json")).json()
    assert ids(cluster.run(*command)) == [forecast["id"]] and forecast["from_job"] == first_night

    second_night = night(cluster, basin, "--night", 2)
    newest = max(ids(cluster.run("series", basin, what_if(tmp_path / "what-if.json", -10))))
    again = cluster.run(*command)
    assert again.json()["from_job"] == second_night and f"--from-job {newest}" in again.stderr


def test_steps_that_cannot_begin_without_their_start_delete_nothing_and_leave_nothing(cluster, basin, tmp_path):
    origin, file = night(cluster, basin), steps_file(tmp_path / "steps.json", [PUMPED] * 3)
    command = "series", basin, file, "--from-job", origin, "--out", tmp_path / "heads"
    cluster.run(*command, "--discard").json()
    cluster.ask("DELETE", f"/v1/jobs/{origin}")
    shutil.rmtree(tmp_path / "heads")
    before = stored(cluster, basin)
    assert "has been deleted" in refusal(cluster.run(*command, "--discard").json(BAD_INPUT))
    assert f"there is no job {origin}" in refusal(cluster.run(*command).json(BAD_INPUT))
    assert stored(cluster, basin) == before


def test_a_batch_from_the_last_job_is_collected_whatever_has_run_since(cluster, basin, tmp_path):
    origin, file = night(cluster, basin), what_if(tmp_path / "first.json")
    batch = cluster.run("series", basin, file, *LAST, "--detach").json()["id"]
    jobs = ids(cluster.run("batches", batch))
    cluster.run("series", basin, what_if(tmp_path / "second.json", -10), *LAST).json()
    night(cluster, basin, "--night", 1)
    assert ids(cluster.run("series", basin, file, *LAST)) == jobs
    plan = cluster.ask("GET", f"/v1/batches/{batch}/plan")
    assert plan["each"]["from_job"] == origin and cluster.ask("POST", "/v1/batches", plan)["id"] == batch


def test_a_series_from_the_last_job_is_begun_beside_nights_that_delete_each_other(cluster, name, tmp_path):
    cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()
    stores = [write(valley(rate=-1.0 - at)[STRESSES], tmp_path / f"{at}.zarr") for at in range(8)]
    night(cluster, name, "--keep-last", 1)
    stop, file = threading.Event(), tmp_path / "plan.json"

    def nightly():
        while not stop.wait(0.05):
            night(cluster, name, "--keep-last", 1)

    (thread := threading.Thread(target=nightly)).start()
    try:
        for trial in range(1, 9):
            members = [{"name": f"{trial}-{at}", "stresses": store} for at, store in enumerate(stores)]
            for plan in ({"scenarios": members}, {"steps": [{"duration": trial}], "storage": [{"capacity": 1}]}):
                file.write_text(json.dumps(plan))
                assert cluster.run("series", name, file, *LAST).json()["certified"]
    finally:
        stop.set()
        thread.join()
