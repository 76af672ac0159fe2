"""A simulation whose store has grown is mended by running it again, as any other is."""

import pytest

from lab import wait_until
from operated_cluster import OperatedCluster
from test_retention import survives
from valley import refusal, through, valley, write


def simulate(cluster, folder, times, *options):
    return cluster.run("simulate", write(through(range(1, times + 1), valley()), folder / "days.zarr"), *options).json()


@pytest.mark.parametrize("options", [[], ["--send"]], ids=["read", "sent"])
def test_it_gets_a_lost_block_of_its_model_back(tmp_path, options):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        simulate(cluster, tmp_path, 2, *options)
        simulate(cluster, tmp_path, 3, *options)
        copies = f"*/data/blobs/{cluster.ask('GET', '/v1/models/days/rows')['dataset']}-0-*"
        cluster.stop(*cluster.workers)
        assert [copy.unlink() for copy in cluster.folder.glob(copies)]
        cluster.up().json()
        last = simulate(cluster, tmp_path, 4, *options)
        assert list(cluster.folder.glob(copies))
        assert cluster.run("verify", last["id"]).status == 0


def test_it_begins_anew_without_its_site_only_when_asked(tmp_path):
    with OperatedCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        first = simulate(cluster, tmp_path, 2)
        wait_until(lambda: survives(cluster, first["id"])["site_with_equations"], "it to cross", 120)
        [site] = cluster.ask("GET", f"/v1/models/{first['model']}/layout")["sites"]
        workers = zip(cluster.workers, cluster.plan["workers"], strict=True)
        for name in [name for name, worker in workers if f"site{worker['site']}" == site]:
            cluster.kill(name)
        wait_until(lambda: any(it["absent"] for it in cluster.run("workers").json()["sites"]), "its absence")
        api = next(f"https://{it['api']}" for it in cluster.plan["workers"] if f"site{it['site']}" != site)
        store = write(through(range(1, 4), valley()), tmp_path / "days.zarr")
        assert "`freewheel rebalance days`" in refusal(cluster.run("simulate", store).lines[-1])
        assert [model["id"] for model in cluster.ask("GET", "/v1/models", api=api)] == [first["model"]]
        cluster.run("rebalance", "days").json()
        last = simulate(cluster, tmp_path, 3)
        assert last["certified"] and last["model"] != first["model"]
