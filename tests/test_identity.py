"""An operator's mistakes about whose a folder or an address is. Each works, or is refused with the cure, and loses nothing."""

import json
import shutil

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
    wait_until(
        lambda: "token" in (cluster.data("worker1") / "lineage.json").read_text(), "the worker to hear of the model"
    )
    cluster.stop(*cluster.workers)
    (cluster.data("worker1") / "cluster.json").unlink()
    assert "nothing was deleted" in cluster.refusal("worker1", prefix="another/")
    cluster.up().json()
    assert cluster.run("verify", job).json()["verified"]


def test_a_machine_that_moves_to_another_site_under_its_address_counts_only_there(tmp_path):
    with OperatedCluster(tmp_path, "--sites=2", "--workers=6") as cluster:
        job = solved(cluster)

        def sites_of(machine):
            return [it["site"] for it in cluster.run("workers").json()["workers"] if it["machine"] == machine]

        # Both ways, so that it once leaves the site whose lead has the later term.
        for site in ("site1", "site0"):
            cluster.run("drain", "worker0").json()
            wait_until(lambda: not cluster.is_running("worker0"), "the drained worker to exit")
            shutil.rmtree(cluster.data("worker0"))
            cluster.start("worker0", site=site)
            wait_until(lambda site=site: sites_of("worker0") == [site], "it to be listed at its new site alone", 30)
            cluster.run("load", "basin:side=40", "--name", site, "--blocks", 12).json()

        cluster.stop(*cluster.workers)
        cluster.up().json()
        assert cluster.run("verify", job).json()["verified"]
        for model in ("site0", "site1"):
            assert cluster.run("submit", model, "--wait").json()["certified"]
