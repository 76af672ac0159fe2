"""Every way in which a worker starts accepts a folder that has only another site's spares."""

import shutil

import pytest

from lab import wait_until
from lab.build import ROOT
from operated_cluster import OperatedCluster
from stored_sites import SIZE, await_spares, fill, put_back_whole, result
from support import aquifer, relative_residual


@pytest.fixture
def cluster(tmp_path):
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        yield cluster


def assert_is_whole(cluster):
    (job,) = (job["id"] for job in cluster.run("jobs").json())
    assert relative_residual(*aquifer(8), result(cluster, job)) <= 1e-8
    assert cluster.run("verify", job).json()["verified"]
    await_spares(cluster, job)


@pytest.mark.parametrize("number", range(2, 13))
def test_two_sites_are_upgraded_from_every_format(cluster, number):
    put_back_whole(cluster, ROOT / f"tests/data/format-{number}-two-sites.zip")
    cluster.up().json()
    assert_is_whole(cluster)
    assert cluster.run("submit", "matrix", "--wait").json()["certified"]


def test_labels_that_are_damaged_or_were_removed_for_new_credentials_are_written_anew(cluster, tmp_path):
    fill(cluster, tmp_path)
    for spoil in (lambda label: label.write_text("{"), lambda label: label.unlink()):
        cluster.stop(*cluster.workers)
        for name in cluster.workers:
            spoil(cluster.data(name) / "cluster.json")
        name, wrong_site = mistaken(cluster)
        assert "holds data of site" in cluster.refusal(name, site=wrong_site)
        cluster.up().json()
        assert_is_whole(cluster)


def mistaken(cluster):
    """A worker that has data, and the site that it is not at."""
    worker = next(it for it in cluster.plan["workers"] if any(cluster.data(it["machine"]).glob("blobs/*")))
    return worker["machine"], f"site{1 - worker['site']}"


def test_folders_of_spares_are_taken_over(cluster, tmp_path):
    fill(cluster, tmp_path)
    cluster.stop(*cluster.workers)
    heirs = []
    for name in cluster.workers:
        former = shutil.move(cluster.data(name), tmp_path / f"former-{name}")
        heirs.append(cluster.start(name, **{"take-over": former}))

    def has_ended():
        assert all(heir.poll() is None for heir in heirs), [cluster.log(name) for name in cluster.workers]
        return not any(tmp_path.glob("former-*"))

    wait_until(has_ended, "the folders to be taken over")
    assert_is_whole(cluster)
