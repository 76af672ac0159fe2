"""The token is changed as the documents say, one worker after another, while the cluster sees a batch to its end."""

import secrets

from lab import wait_until
from operated_cluster import OperatedCluster


def test_no_member_of_a_batch_fails_while_the_workers_have_different_tokens(tmp_path):
    members = [{"edits": [{"row": 5, "column": 7, "layer": 3, "add": -rate}]} for rate in range(1, 9)]
    with OperatedCluster(tmp_path, "--sites=2", "--workers=4") as cluster:
        cluster.run("load", "basin:side=20", "--blocks", 4).json()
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
        plan = {"each": {"model": "basin"}, "members": members}
        batch = cluster.ask("POST", "/v1/batches", plan, api=cluster.apis[leading])["id"]
        read = "GET", f"/v1/batches/{batch}"
        wait_until(lambda: b"Bearer" in cluster.call(*read, api=cluster.apis[leading])[1], "a worker to be refused")
        restart(near)
        cluster.token = token
        assert [line["certified"] for line in cluster.run("batches", batch).lines[: len(members)]] == [True] * 8
