"""The token is changed as the documents say, one worker after another, while the cluster sees a batch to its end."""

import secrets

from lab import wait_until
from operated_cluster import OperatedCluster
from test_zarr import plain, write


def test_no_member_of_a_batch_fails_while_the_workers_have_different_tokens(tmp_path):
    """Members are made through the leads, which takes no token. But each site is asked whether their wells are in active cells."""
    model = plain(20)
    model["active"] = ~(model.x.isin(model.x[2::10]) & model.y.isin(model.y[2::10]) & (model.layer == 1))
    cells = [{"row": row, "column": column, "layer": 2} for row in (5, 15) for column in (5, 15)]
    members = [{"edits": [cell | {"add": -rate} for cell in cells]} for rate in range(1, 9)]
    with OperatedCluster(tmp_path, "--sites=2", "--workers=4") as cluster:
        cluster.run("load", write(model, tmp_path / "plain.zarr"), "--blocks", 4).json()
        leading = cluster.workers.index(cluster.run("workers").json()["coordinator_machine"])
        near, far = (cluster.workers[:2], cluster.workers[2:])[:: 1 if leading < 2 else -1]

        def restart(workers):
            cluster.stop(*workers)
            for name in workers:
                cluster.start(name)
            wait_until(lambda: all("is ready at" in cluster.log(name) for name in workers), "the workers to start")

        token = secrets.token_hex(32)
        (cluster.authority.parent / "token").write_text(token + "\n")
        restart(far)
        plan = {"each": {"model": "plain"}, "members": members}
        batch = cluster.ask("POST", "/v1/batches", plan, api=cluster.apis[leading])["id"]
        read = "GET", f"/v1/batches/{batch}"
        wait_until(lambda: b"Bearer" in cluster.call(*read, api=cluster.apis[leading])[1], "a worker to be refused")
        restart(near)
        cluster.token = token
        assert [line["certified"] for line in cluster.run("batches", batch).lines[: len(members)]] == [True] * 8
