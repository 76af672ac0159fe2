"""An operator's mistakes about whose a folder or an address is. Each works, or is refused with the cure, and loses nothing."""

import json

import pytest

from lab import wait_until
from operated_cluster import OperatedCluster, contents


def solved(cluster):
    cluster.run("load", "basin:side=30", "--name", "m", "--blocks", 4).json()
    return cluster.run("submit", "m", "--wait").json()["id"]


@pytest.fixture
def cluster(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        yield cluster


@pytest.mark.parametrize("label", ["kept", "lost"])
def test_a_folder_with_data_is_refused_under_another_sites_name(cluster, label):
    job = solved(cluster)
    cluster.stop(*cluster.workers)
    if label == "lost":
        (cluster.data("worker0") / "cluster.json").unlink()
    before = cluster.records(), contents(cluster.data("worker0"))
    assert "holds data of site site0" in cluster.refusal("worker0", site="paris")
    assert (cluster.records(), contents(cluster.data("worker0"))) == before
    cluster.up().json()
    assert cluster.run("verify", job).json()["verified"]


def test_a_folder_without_data_may_change_its_site(cluster):
    cluster.stop("worker1")
    cluster.start("worker1", site="paris")
    wait_until(lambda: "is ready at paris" in cluster.log("worker1"), "the worker to start")
    assert json.loads((cluster.data("worker1") / "cluster.json").read_text())["site"] == "paris"


def test_a_worker_leaves_a_folder_of_other_files_as_it_is(cluster, tmp_path):
    (mine := tmp_path / "mine").mkdir()
    for name in ("cluster.json", "lineage.json", "lock"):
        (mine / name).write_text("not a worker's")
    before = contents(mine), mine.stat().st_mode
    cluster.stop("worker1")
    assert "give a worker an empty folder of its own" in cluster.refusal("worker1", data=mine)
    assert (contents(mine), mine.stat().st_mode) == before


def test_a_folder_without_its_label_that_strays_into_another_cluster_can_return_to_its_own(cluster):
    job = solved(cluster)
    wait_until((cluster.data("worker1") / "lineage.json").exists, "the worker to hear of the model")
    cluster.stop(*cluster.workers)
    (cluster.data("worker1") / "cluster.json").unlink()
    assert "nothing was deleted" in cluster.refusal("worker1", prefix="another/")
    cluster.up().json()
    assert cluster.run("verify", job).json()["verified"]
