"""Starting this build on what another has stored. It reads it all, or stops with the reason and changes nothing."""

import base64
import json
import re

import numpy as np
import pytest
from blake3 import blake3

from lab import wait_until
from lab.build import ROOT
from operated_cluster import OperatedCluster, contents
from stored_cluster import OVER_THE_WELL, SCENARIOS, SIZE, STEPS, put_back
from support import aquifer, relative_residual, save_system
from test_edits import valley, write
from valley import STRESSES, refusal
from valley import write as write_anew

FORMAT_2 = ROOT / "tests/data/format-2.zip"
"""Written by 9350df9."""
FORMAT_3 = ROOT / "tests/data/format-3.zip"
"""Written by 6d137ec4."""
FORMAT_4 = ROOT / "tests/data/format-4.zip"
"""Written by c3f1440b."""
FORMAT_5 = ROOT / "tests/data/format-5.zip"
"""Written by dea0063c."""
FORMAT_6 = ROOT / "tests/data/format-6.zip"
"""Written by cf76650f."""
FORMAT_7 = ROOT / "tests/data/format-7.zip"
"""Written by d4852355."""
FORMAT_8 = ROOT / "tests/data/format-8.zip"
"""Written by c0bd6c09."""
FORMAT_9 = ROOT / "tests/data/format-9.zip"
"""Written by 95704dc2."""
FORMAT_10 = ROOT / "tests/data/format-10.zip"
"""Written by 6593cca4."""
FORMAT_11 = ROOT / "tests/data/format-11.zip"
"""Written by 3ea999a3."""
FORMAT_12 = ROOT / "tests/data/format-12.zip"
"""Written by 91e25c29."""
WATERED_WELL = ROOT / "tests/data/format-3-watered-well.zip"
"""Written by 6d137ec4, with `fill_with_a_watered_well`."""
OBSERVED_HOLE = ROOT / "tests/data/format-4-observed-hole.zip"
"""Written by c3f1440b, with `fill_with_an_observed_hole`."""
LAYOUT_OF_55860E6 = base64.b64decode("oDiY9AIBAAAAAAABHh4IAAAIAQVzaXRlMAEAoDgAoDgBAB4AHg==")


@pytest.fixture
def cluster(tmp_path):
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        yield cluster


def includes(now, then):
    """Whether all that was said then is said now, whatever has been added to it."""
    if isinstance(then, dict):
        return all(includes(now[key], value) for key, value in then.items())
    return len(now) == len(then) and all(map(includes, now, then)) if isinstance(then, list) else now == then


def assert_refuses_and_changes_nothing(cluster, complaint):
    def state():
        return cluster.records(), {path: it for path, it in contents(cluster.data("worker0")).items() if it}

    before = state()
    assert complaint in cluster.refusal("worker0")
    assert state() == before


@pytest.mark.parametrize(
    "stored",
    [FORMAT_2, FORMAT_3, FORMAT_4, FORMAT_5, FORMAT_6, FORMAT_7, FORMAT_8, FORMAT_9, FORMAT_10, FORMAT_11, FORMAT_12],
    ids=range(2, 13),
)
def test_what_an_earlier_format_stored_is_read_and_then_closed_to_its_build(cluster, tmp_path, stored):
    said = put_back(cluster, stored)
    identity = cluster.records()["identity"].partition(b" format ")[0]
    cluster.up().json()

    for command, then in said.items():
        assert includes(cluster.run(command).json(), then), command
    for job in said["jobs"]:
        assert cluster.run("verify", job["id"]).json()["verified"], job
    cluster.run("fetch", said["jobs"][0]["id"], "--out", tmp_path / "x.npy").json()
    assert relative_residual(*aquifer(8), np.load(tmp_path / "x.npy")) <= 1e-8
    for model in ("matrix", "basin", "wet"):
        assert cluster.run("submit", model, "--wait").json()["certified"]
    first_month = cluster.ask("POST", "/v1/jobs", {"model": "months", "time_step": 0})
    assert cluster.run("watch", first_month["id"]).json()["certified"]

    # The first takes nothing but a bare hash for the identity, and none takes a later number, there or on a label.
    label = json.loads((cluster.data("worker0") / "cluster.json").read_text())
    assert label["format"] > 5 and cluster.records()["identity"] == identity + b" format %d" % label["format"]


@pytest.mark.parametrize("plan", [SCENARIOS, STEPS], ids=["scenarios", "steps"])
def test_a_series_of_a_build_whose_edits_meant_something_else_is_solved_anew_once(cluster, tmp_path, plan):
    earlier = {job["id"] for job in put_back(cluster, FORMAT_2)["jobs"]}
    cluster.up().json()
    (file := tmp_path / "plan.json").write_text(json.dumps(plan))
    first, again = ([line.get("id") for line in cluster.run("series", "basin", file).lines] for _ in range(2))
    assert len(first) == 2 and all(first) and earlier.isdisjoint(first) and again == first


def test_the_key_of_a_job_on_a_model_that_an_earlier_build_derived_can_be_repeated(cluster):
    said = put_back(cluster, FORMAT_2)
    cluster.up().json()
    (model,) = (model["id"] for model in said["models"] if model["name"].startswith("basin+"))
    job = next(job for job in said["jobs"] if job["model"] == model)
    origin = cluster.ask("GET", f"/v1/jobs/{job['id']}")["from_job"]

    def repeat(duration):
        step = {"duration": duration, "storage": STEPS["storage"]}
        return {"model": "basin", "key": job["key"], "from_job": origin, "step": step}

    assert cluster.ask("POST", "/v1/jobs", repeat(30))["id"] == job["id"]
    assert cluster.call("POST", "/v1/jobs", repeat(31))[0] == 409


def test_an_edit_whose_budget_an_earlier_build_stored_otherwise_is_solved_anew_under_a_new_key(cluster, tmp_path):
    earlier = {job["key"]: job["id"] for job in put_back(cluster, WATERED_WELL)["jobs"]}
    cluster.up().json()
    (edits := tmp_path / "edits.json").write_text(json.dumps(OVER_THE_WELL))
    for key, stresses in {"own": [], "night": ["--stresses", write(valley(), tmp_path / "valley.zarr")]}.items():
        submit = "submit", "valley", "--edits", edits, *stresses, "--wait", "--key"
        anew = cluster.run(*submit, f"{key} anew").json()["id"]
        budget = cluster.run("budget", anew).json()
        assert (budget["wells"]["outflow"], budget["edits"]["inflow"]) == pytest.approx((200, 45))
        assert cluster.run(*submit, f"{key} anew").json()["id"] == anew
        assert f"job {earlier[key]}" in cluster.run(*submit, key).json(2)["error"]["message"]
        assert cluster.run(*submit, key, "--rtol", 1e-3).json(2)["error"]["kind"] == "conflict"


@pytest.mark.parametrize("is_rebalanced", [False, True])
def test_a_model_with_no_record_of_its_units_takes_none_until_it_is_loaded_again(cluster, tmp_path, is_rebalanced):
    def night(units):
        stresses = model[STRESSES].assign(recharge=model.recharge.assign_attrs(units=units))
        return cluster.run("submit", "valley", "--stresses", write_anew(stresses, tmp_path / "night.zarr"), "--wait")

    (model := valley()).k.attrs["units"] = "m/d"
    load = "load", write(model, tmp_path / "valley.zarr")
    key = f"catalog/model/{cluster.run(*load).json()['id']:020}"
    cluster.stop(*cluster.workers)
    cluster.put(key, json.dumps(json.loads(cluster.records()[key]) | {"units": None, "has_flows": is_rebalanced}))
    cluster.up().json()
    assert "load the model again" in refusal(night("mm/d").json(2))
    cluster.run(*load).json()
    assert "one unit of length" in refusal(night("mm/d").json(2))
    assert night("m/d").json()["certified"]


def test_tables_with_a_water_table_that_format_4_assembled_take_no_new_job(cluster, tmp_path):
    (folder := tmp_path / "tables").mkdir()
    cells = [[1, 10, 0, 1, 1, 1, 1, 1, fixed, 5] for fixed in (np.nan, 5)]
    np.savez(folder / "aquifer.npz", cells=cells, faces=[[0, 1, 0, 1, 0.5, 0.5, 0]], wells=[[0, 0.5]])
    key = f"catalog/model/{cluster.run('load', folder).json()['id']:020}"
    earlier = cluster.run("submit", "tables", "--key", "earlier", "--wait").json()["id"]
    cluster.stop(*cluster.workers)
    cluster.put(key, json.dumps(json.loads(cluster.records()[key]) | {"face_rule": "uncapped"}))
    cluster.up().json()
    assert "load it under another name" in refusal(cluster.run("submit", "tables", "--wait").json(2))
    assert cluster.run("submit", "tables", "--key", "earlier").json()["id"] == earlier
    assert cluster.run("verify", earlier).json()["verified"]
    cluster.run("load", folder, "--name", "anew").json()
    assert cluster.run("submit", "anew", "--wait").json()["certified"]


def test_a_result_on_a_model_that_an_earlier_build_derived_from_the_gallery_keeps_its_axes(cluster, tmp_path):
    said = put_back(cluster, FORMAT_2)
    cluster.up().json()
    derived = {model["id"] for model in said["models"] if model["name"].startswith("basin+")}
    step = max(job["id"] for job in said["jobs"] if job["model"] in derived)
    cluster.run("fetch", step, "--zone", "row=4,column=3", "--out", tmp_path / "column.npy").json()
    cluster.run("fetch", step, "--out", tmp_path / "all.npy").json()
    assert np.array_equal(np.load(tmp_path / "column.npy"), np.load(tmp_path / "all.npy").reshape(8, 8, -1)[4, 3])


def test_an_extract_that_stored_an_inactive_cell_as_zero_gives_null_there(cluster):
    (batch,) = put_back(cluster, OBSERVED_HOLE)["batches"]
    (stored,) = (json.loads(it)["values"] for key, it in cluster.records().items() if "/extract/" in key)
    cluster.up().json()
    assert stored[0] == 0 and cluster.run("batches", batch["id"]).json()["observed"] == [None, *stored[1:]]


def test_so_does_a_time_step_on_tables_whose_rows_list_no_inactive_cells(cluster, tmp_path):
    """Written by c3f1440b, with `fill_with_a_step_on_tables`."""
    step = max(job["id"] for job in put_back(cluster, FORMAT_4.with_name("format-4-stepped-tables.zip"))["jobs"])
    cluster.up().json()
    (zones := tmp_path / "zones.json").write_text('[{"unknown": [0, 4]}]')
    cluster.run("fetch", step, "--zones", zones, "--out", tmp_path / "x.npy").json()
    fixed, *free, inactive = np.load(tmp_path / "x.npy")
    assert fixed == 0 and min(free) > 0 and np.isnan(inactive)


def test_records_from_before_formats_were_numbered_are_refused_if_they_cannot_be_read(cluster):
    model = put_back(cluster, FORMAT_2)["models"][-1]["id"]
    # Past the first page of records.
    for number in range(40):
        cluster.put(f"catalog/layout/{number:020}", cluster.records()[f"catalog/layout/{model:020}"])
    cluster.put(key := f"catalog/layout/{model:020}", LAYOUT_OF_55860E6)
    assert_refuses_and_changes_nothing(cluster, f"{key} is not in a format that this build reads")


def test_a_later_format_in_etcd_stops_running_and_starting_workers(cluster):
    cluster.put("identity", re.sub(rb"( format \d+)?$", b" format 99", cluster.records()["identity"], count=1))
    wait_until(lambda: any("etcd has format 99" in cluster.log(name) for name in cluster.workers), "a lead to stop", 30)
    cluster.stop(*cluster.workers)
    assert_refuses_and_changes_nothing(cluster, "etcd has format 99")


def test_a_worker_that_cannot_read_the_catalog_stops_and_says_so(cluster):
    model = cluster.run("load", "basin:side=8").json()["id"]
    cluster.stop(*cluster.workers)
    cluster.put(f"catalog/layout/{model:020}", LAYOUT_OF_55860E6)
    assert "use the build that wrote it" in cluster.refusal("worker0")


def test_a_model_that_cannot_be_restored_is_left_as_it_is_and_the_cure_is_named(cluster, tmp_path):
    """Other numbers in the same places stand for the rows that a later version makes: a cluster knows only their hashes."""
    said = put_back(cluster, FORMAT_2)
    cluster.up().json()
    a, b = aquifer(8)
    other = save_system(tmp_path / "matrix", 2 * a, b)
    message = cluster.run("load", other, "--name", "matrix").json(2)["error"]["message"]
    assert "an earlier version" in message and "another name" in message and "delete" not in message
    cluster.run("load", other, "--name", "anew").json()
    assert cluster.run("verify", said["jobs"][0]["id"]).json()["verified"]


def test_a_result_that_was_never_held_to_its_equilibrated_residual_verifies_and_shows_it(cluster):
    [job] = put_back(cluster, FORMAT_4.with_name("format-4-swamped.zip"))["jobs"]
    cluster.up().json()
    found = cluster.run("verify", job["id"]).json()
    assert found["verified"] and found["residual"]["equilibrated_residual"] > 0.8


def test_a_result_whose_islands_were_never_held_to_their_budgets_verifies(cluster):
    jobs = put_back(cluster, FORMAT_8.with_name("format-8-open-islands.zip"))["jobs"]
    cluster.up().json()
    assert [cluster.run("verify", job["id"]).json()["verified"] for job in jobs] == [True, True]


def test_a_folder_with_no_room_for_a_new_label_is_served_and_gets_one_later(cluster):
    cluster.run("load", "basin:side=8").json()
    job = cluster.run("submit", "basin", "--wait").json()["id"]
    cluster.stop(*cluster.workers)
    labels = [cluster.data(name) / "cluster.json" for name in cluster.workers]
    for label in labels:
        now = json.loads(label.read_text())
        sealed = blake3((8).to_bytes(4, "little")).digest() + bytes.fromhex(now["authority"] + now["store"])
        label.write_text(json.dumps(now | {"format": 8, "seal": blake3(sealed).hexdigest()}))
        label.with_suffix(".part").symlink_to("/dev/full")
    cluster.up().json()
    assert cluster.run("verify", job).json()["verified"]
    for label in labels:
        assert json.loads(label.read_text())["format"] == 8
        label.with_suffix(".part").unlink()
    assert cluster.run("submit", "basin", "--wait").json()["certified"]
    wait_until(lambda: all(json.loads(label.read_text())["format"] > 8 for label in labels), "the new labels")


def test_an_amplification_that_format_7_recorded_is_proved_again(cluster):
    def amplification():
        cluster.up().json()
        return cluster.run("submit", model["name"], "--max-error", 1e-3, "--wait").json()["amplification"]

    model = put_back(cluster, FORMAT_7)["models"][0]
    true, key = amplification(), f"catalog/model/{model['id']:020}"
    false = true | {"factor": true["factor"] / 1e3}
    put_back(cluster, FORMAT_7)
    cluster.put(key, json.dumps(json.loads(cluster.records()[key]) | {"amplification": false}))
    assert amplification()["factor"] > true["factor"] / 10


def test_an_earlier_result_keeps_its_witness_once_its_model_is_proved_again(cluster, tmp_path):
    def solve():
        return cluster.run("submit", "basin", "--max-error", 1e-3, "--wait").json()["id"]

    def witness(job):
        cluster.run("fetch", job, "--witness", "--out", tmp_path / "witness.npy").json()
        return (tmp_path / "witness.npy").read_bytes()

    cluster.up().json()
    model = cluster.run("load", "basin:side=16", "--name", "basin", "--blocks", 4).json()["id"]
    key, jobs = f"catalog/model/{model:020}", [solve(), solve()]
    before, shown = [witness(job) for job in jobs], cluster.ask("GET", f"/v1/models/{model}")["amplification"]
    cluster.stop(*cluster.workers)
    record = json.loads(cluster.records()[key])
    record |= {name: record.pop(f"trusted_{name}") for name in ("amplification", "witness")}
    cluster.put(key, json.dumps(record))
    cluster.up().json()
    assert cluster.ask("GET", f"/v1/models/{model}")["amplification"] == shown
    assert [witness(job) for job in jobs] == before
    assert witness(solve())
    assert json.loads(cluster.records()[key])["trusted_witness"] not in (None, record["witness"])
    assert [witness(job) for job in jobs] == before
    assert all(cluster.run("verify", job).json()["verified"] for job in jobs)
