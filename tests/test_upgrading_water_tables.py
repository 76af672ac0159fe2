"""Water tables that were stored before faces were capped. Their results keep their own rule, and new jobs have today's."""

import json
import zipfile

import numpy as np
import pytest

from freewheel import layered
from lab import wait_until
from lab.build import ROOT
from operated_cluster import OperatedCluster
from stored_cluster import SIZE, put_back
from stored_water_tables import MORE_PUMPING, STEADY, STORES, months

STORED = ROOT / "tests/data/format-4-water-tables.zip"
"""Written by c3f1440b."""

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """It is stopped, and has `said` and `keys` of what it stores."""
    with zipfile.ZipFile(STORED) as archive:
        archive.extractall(tmp_path, [name for name in archive.namelist() if name.startswith("stores/")])
    monkeypatch.chdir(tmp_path / "stores")
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        cluster.said = put_back(cluster, STORED)
        cluster.keys = {job["key"]: job for job in cluster.said["jobs"]}
        yield cluster


def heads(cluster, job):
    cluster.run("fetch", job, "--out", out := cluster.home / "x.npy").json()
    return np.load(out).ravel()


def afresh(model):
    return np.nan_to_num(layered.solve(model, progress=False)["head"].transpose(..., "y", "x", "layer").values).ravel()


def assert_is_sound(cluster, job, rule):
    assert cluster.run("status", job).json()["face_rule"] == rule
    assert cluster.run("verify", job).json()["verified"]
    budget = cluster.run("budget", job).json().values()
    assert sum(it["inflow"] for it in budget) == pytest.approx(sum(it["outflow"] for it in budget), rel=1e-6)


def test_results_are_judged_by_their_own_rule_and_new_jobs_on_their_models_are_capped_and_sealed(cluster):
    cluster.up().json()
    assert {model["face_rule"] for model in cluster.run("models").json()} == {"uncapped"}
    for job in cluster.said["jobs"]:
        if job["certified"]:
            assert_is_sound(cluster, job["id"], "uncapped")
    for name, model in STEADY.items():
        earlier = cluster.keys[name]["id"]
        job = cluster.run("submit", name, "--from-job", earlier, "--wait").json()["id"]
        assert_is_sound(cluster, job, "capped")
        assert heads(cluster, job) == pytest.approx(afresh(model()), abs=1e-3), name
        assert abs(heads(cluster, job) - heads(cluster, earlier)).max() > 1, name


def left_running(cluster):
    """The island's job, with its result for a checkpoint. That is far better than any that it can have for a while."""
    earlier = cluster.keys["island"]
    record = json.loads(cluster.records()[key := f"catalog/job/{earlier['id']:020}"])
    checkpoint = {"vector": record["result"], "residual_norm": earlier["absolute_residual"]}
    record |= {"state": "running", "checkpoint": checkpoint, "audited": [record["result"]]}
    cluster.put(key, json.dumps(record | {"result": None, "certificate": None}))
    return earlier


def test_a_job_that_was_under_way_ends_capped(cluster):
    earlier = left_running(cluster)
    cluster.up().json()
    job = cluster.run("watch", earlier["id"]).json()
    assert_is_sound(cluster, job["id"], "capped")
    assert job["method"] == earlier["method"]
    assert heads(cluster, job["id"]) == pytest.approx(afresh(STEADY["island"]()), abs=1e-3)
    assert cluster.run("verify", job["id"], "--snapshot", earlier["snapshot"]).json()["verified"]


def test_the_remaining_steps_of_a_simulation_are_capped(cluster):
    cluster.up().json()
    assert cluster.run("simulate", STORES / "months.zarr").status == 0
    [before], [now] = cluster.said["simulations"], cluster.run("simulations").json()
    assert now["certified"][:2] == before["certified"]
    for job, rule in zip(now["certified"], ["uncapped"] * 2 + ["capped"] * 3, strict=True):
        assert_is_sound(cluster, job, rule)
    rest = months().isel(time=slice(2, None))
    past = heads(cluster, before["certified"][-1]).reshape(2, 10)
    rest = rest.assign_coords(time=rest.time - 600).assign(initial_head=(("y", "x"), past))
    found = np.concatenate([heads(cluster, job) for job in now["certified"][2:]])
    assert found == pytest.approx(afresh(rest), abs=1e-3)


def test_loading_a_model_again_makes_one_twin_on_which_keys_and_results_still_serve(cluster):
    cluster.up().json()
    for name, model in STEADY.items():
        earlier = cluster.keys[name]
        assert "run `freewheel seal`" in cluster.run("load", STORES / f"{name}.zarr", "--name", name).stderr
        layered.seal(f"{name}.zarr")
        twin, again = (cluster.run("load", STORES / f"{name}.zarr", "--name", name).json() for _ in range(2))
        assert earlier["model"] != twin["id"] == again["id"] and twin["face_rule"] == "capped"
        assert cluster.run("submit", name, "--key", name).json()["id"] == earlier["id"]
        job = cluster.run("submit", name, "--from-job", earlier["id"], "--wait").json()
        assert job["model"] == twin["id"] and heads(cluster, job["id"]) == pytest.approx(afresh(model()), abs=1e-3)
        assert_is_sound(cluster, earlier["id"], "uncapped")


def test_other_data_is_no_twin(cluster):
    cluster.up().json()
    STEADY["cliff"]().assign(k=2.0).to_zarr("cliff.zarr", mode="w", write_empty_chunks=True)
    assert cluster.run("load", STORES / "cliff.zarr", "--name", "cliff").json(2)["error"]["kind"] == "conflict"


def test_an_edit_is_repeated_under_its_key_and_capped_under_another(cluster):
    cluster.up().json()
    (edits := cluster.home / "edits.json").write_text(json.dumps(MORE_PUMPING))
    submit = "submit", "well", "--edits", edits, "--wait", "--key"
    assert cluster.run(*submit, "edited").json()["id"] == cluster.keys["edited"]["id"]
    assert_is_sound(cluster, cluster.run(*submit, "anew").json()["id"], "capped")


def test_a_job_whose_rows_are_lost_moves_to_the_twin(cluster):
    job = left_running(cluster)
    rows = json.loads(cluster.records()[f"catalog/model/{job['model']:020}"])["rows"]["id"]
    for path in cluster.folder.glob(f"worker*/data/blobs/{rows}-*"):
        path.unlink()
    cluster.up().json()
    wait_until(lambda: cluster.run("status", job["id"]).json()["state"] == "paused", "it to miss its rows")
    layered.seal("island.zarr")
    twin = cluster.run("load", STORES / "island.zarr", "--name", "island").json()["id"]
    wait_until(lambda: cluster.run("status", job["id"]).json()["certified"], "it to end")
    assert cluster.run("status", job["id"]).json()["model"] == twin
    assert heads(cluster, job["id"]) == pytest.approx(afresh(STEADY["island"]()), abs=1e-3)
