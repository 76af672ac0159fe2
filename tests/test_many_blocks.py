"""A reader of a model with thousands of blocks asks the leads only about those that it needs."""

import numpy as np

from basin import Basin
from test_containment import WatchedCluster

SIDE, BLOCKS = 140, 1100


def test_places_are_told_by_pages_and_every_page_is_read(tmp_path):
    with WatchedCluster(tmp_path) as cluster:
        cluster.run("load", f"basin:side={SIDE}", "--name", "many", "--blocks", BLOCKS, "--overlap", 1).json()
        job = cluster.run("submit", "many", "--wait", "--atol", 1e30, "--method", "gauss-seidel").lines[-1]
        site = cluster.insist("GET", "/v1/cluster")[1]["sites"][0]["name"]
        path = f"/v1/datasets/{job['snapshot']}/sites/{site}?anywhere=true"
        everywhere, page = (cluster.insist("GET", path + pages)[1] for pages in ("", "&start=256&end=512"))
        assert len(everywhere) == BLOCKS and [place["block"] for place in page] == list(range(256, 512))

        cluster.run("fetch", job["id"], "--out", tmp_path / "all.npy").json()
        cluster.run("fetch", job["id"], "--zone", "row=30:120,column=65:75", "--out", tmp_path / "zone.npy").json()
        heads = np.load(tmp_path / "all.npy").reshape(SIDE, SIDE, -1)
        assert np.array_equal(np.load(tmp_path / "zone.npy"), heads[30:120, 65:75].ravel())
        imbalance, _ = Basin(SIDE).squared_norms(heads)
        assert np.isclose(np.sqrt(imbalance), job["absolute_residual"], rtol=1e-6)
