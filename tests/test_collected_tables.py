"""`batches --table` has the values that the series observes, or says that it cannot."""

import json

import pandas as pd
import pytest

from lab.build import ROOT
from operated_cluster import OperatedCluster
from stored_cluster import SCENARIOS, SIZE, put_back
from valley import WELL, refusal, true_head, valley, write


@pytest.fixture
def cluster(tmp_path):
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        yield cluster


def saved(folder, plan):
    (file := folder / "plan.json").write_text(json.dumps(plan))
    return file


def test_the_table_of_a_detached_series_has_what_it_observes(cluster, tmp_path):
    cluster.run("load", write(valley(), tmp_path / "valley.zarr", seal=True)).json()
    members = [{"name": "same"}, {"name": "tight", "conductivity": [{"factor": 0.5}]}]
    plan = saved(tmp_path, {"scenarios": members, "observe": [WELL]})
    batch = cluster.run("series", "valley", plan, "--detach").json()["id"]
    assert cluster.run("batches", batch, "--table", table := tmp_path / "heads.csv").status == 0
    assert list(pd.read_csv(table).iloc[:, -1]) == pytest.approx([true_head(valley(), it) for it in (1, 0.5)])


def test_an_earlier_batch_says_what_it_lacks_and_its_series_gives_that_without_solving(cluster, tmp_path):
    batch = put_back(cluster, ROOT / "tests/data/format-11.zip")["batches"][0]
    cluster.up().json()
    table = tmp_path / "heads.csv"
    assert "lacks what it observes" in refusal(cluster.run("batches", batch["id"], "--table", table).json(2))
    assert not table.exists()
    followed = cluster.run("batches", batch["id"])
    assert followed.status == 0 and "lacks what it observes" in followed.stderr
    lines = cluster.run("series", "basin", saved(tmp_path, SCENARIOS)).lines
    assert [line["id"] for line in lines] == [member["job"] for member in batch["members"]]
    assert all(len(line["observed"]) == 8 for line in lines)


def test_a_list_that_is_too_long_to_store_is_still_observed_by_its_series(cluster, tmp_path):
    cluster.run("load", "basin:side=8").json()
    pairs = [{"row": [0, 1], "column": [0, 1], "layer": [0, 2]}] * 20_000
    line = cluster.run("series", "basin", saved(tmp_path, {"scenarios": [{}], "observe": pairs})).json()
    assert len(line["observed"]) == 40_000
    (batch,) = cluster.run("batches").json()
    assert "too long" in refusal(cluster.run("batches", batch["id"], "--table", tmp_path / "heads.csv").json(2))
