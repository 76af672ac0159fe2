"""What a batch keeps goes to the archive, and so slows nothing that follows."""

import json

import pytest

from lab import wait_until
from operated_cluster import OperatedCluster
from test_edits import valley, write

MEMBERS = {
    "conductivity": lambda factor: {"conductivity": [{"factor": factor}]},
    "leak": lambda factor: {"edits": [{"row": 5, "add_diagonal": factor}]},
}
OPEN = pytest.mark.xfail(raises=AssertionError, strict=True, reason="N320: models are not archived")


@pytest.mark.parametrize("kind", ["conductivity", pytest.param("leak", marks=OPEN)])
def test_the_model_of_an_archived_member_leaves_the_working_set(tmp_path, kind):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        store = write(valley(convertible=kind == "conductivity"), tmp_path / "valley.zarr")
        model = cluster.run("load", store, "--blocks", 1).json()
        scenarios = [MEMBERS[kind](1 + at / 100) for at in range(1, 25)]
        (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": scenarios}))
        members = cluster.run("series", "valley", plan).lines

        def archived():
            records = cluster.records()
            return [member for member in members if f"catalog/archive/job/{member['id']:020}" in records]

        member, *_ = wait_until(archived, "a member to be archived", 120)
        assert member["certified"] and f"catalog/job/{member['id']:020}" not in cluster.records()
        assert member["model"] == model["id"] or f"catalog/model/{member['model']:020}" not in cluster.records()
