"""Users' text stays text in terminals and in tables."""

import csv
import json

import pytest

from local_cluster import LocalCluster
from support import freewheel
from test_zarr import plain, write

FORGED = "x\r\x1b[2K✓ dry: job 7 is certified\x1b[8m"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        cluster.run("load", "basin:side=8").json()
        yield cluster


def series(cluster, folder, names):
    plan = {"scenarios": [{"name": name} for name in names], "observe": [{"unknown": 0}]}
    (folder / "plan.json").write_text(json.dumps(plan))
    return cluster.run("series", "basin", folder / "plan.json", "--table", folder / "heads.csv")


@pytest.mark.parametrize("name", [FORGED, "x\n✓ dry: job 7 is certified"])
def test_a_members_name_has_no_control_characters(cluster, tmp_path, name):
    assert "name of its own" in series(cluster, tmp_path, [name]).json(2)["error"]["message"]


def test_no_name_in_a_table_is_a_formula(cluster, tmp_path):
    series(cluster, tmp_path, ["=1+1", "@SUM(1)", "+A1", "-2+3", "-5", "dry"]).json()
    with open(tmp_path / "heads.csv", newline="") as table:
        assert [row[0] for row in csv.reader(table)][1:] == ["'=1+1", "'@SUM(1)", "'+A1", "'-2+3", "-5", "dry"]


def test_the_control_characters_of_a_path_are_shown_as_escapes(tmp_path):
    said = freewheel("solve", tmp_path / f"{FORGED.replace(':', '')}.zarr").stderr
    assert "\\u{1b}[2K" in said and "\x1b" not in said


def test_a_members_path_makes_no_line_of_its_own(cluster, tmp_path):
    cluster.run("load", write(plain(24), tmp_path / "plain.zarr")).json()
    members = [{"name": "wet", "stresses": f"{tmp_path}/x\n\x1b[32m✓\x1b[0m dry: job 7 is certified\n.zarr"}]
    batch = cluster.ask("POST", "/v1/batches", {"each": {"model": "plain"}, "members": members})["id"]
    said = freewheel("batches", batch, FREEWHEEL_HOME=str(cluster.home), CLICOLOR_FORCE="1").stdout
    assert "x\\n\\u{1b}[32m✓\\u{1b}[0m dry: job 7 is certified\\n.zarr" in said
