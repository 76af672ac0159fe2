"""What a batch keeps goes to the archive, and so slows nothing that follows."""

import json

import numpy as np
import pytest

from lab import wait_until
from operated_cluster import OperatedCluster
from test_edits import valley, write


@pytest.fixture
def cluster(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        yield cluster


def archived_members(cluster, scenario, least, **physics):
    store = write(valley(**physics), cluster.home / "valley.zarr")
    model = cluster.run("load", store, "--blocks", 2).json()
    scenarios = [scenario(1 + at / 100) for at in range(1, 25)]
    (plan := cluster.home / "plan.json").write_text(json.dumps({"scenarios": scenarios}))
    members = cluster.run("series", "valley", plan).lines

    def archived():
        records = cluster.records()
        found = [member for member in members if f"catalog/archive/job/{member['id']:020}" in records]
        return len(found) >= least and sorted(found, key=lambda member: member["model"])

    return model, wait_until(archived, "members to be archived", 120)


def test_the_model_of_an_archived_member_leaves_the_working_set(cluster):
    model, (member, *_) = archived_members(cluster, lambda it: {"conductivity": [{"factor": it}]}, 1, convertible=True)
    assert member["certified"] and f"catalog/job/{member['id']:020}" not in cluster.records()
    assert member["model"] == model["id"]


def test_the_edited_model_of_an_archived_member_can_be_verified_solved_and_deleted(cluster):
    def heads(job):
        cluster.run("fetch", job["id"], "--out", path := cluster.home / "heads.npy").json()
        return np.load(path)

    _, members = archived_members(cluster, lambda it: {"edits": [{"row": 5, "add_diagonal": it}]}, 4, convertible=False)
    for elder, member in zip(members[:2], members[2:4]):
        cluster.run("delete", "--job", elder["id"]).json()
        cluster.run("delete", "--model", elder["model"]).json()
        assert cluster.run("verify", member["id"]).json()["verified"]
        again = cluster.run("submit", member["model"], "--wait").json()
        assert again["certified"] and again["matrix_hash"] == member["matrix_hash"]
        np.testing.assert_allclose(heads(again), heads(member), rtol=1e-4)
        cluster.restart_all()
