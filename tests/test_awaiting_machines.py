"""A command waits, for as long as its patience lasts, for the machine that its site needs for a second copy."""

import concurrent.futures
import time

import numpy as np

from local_cluster import LocalCluster
from test_tidying import held_up
from valley import through, valley, write


def test_commands_outlast_the_absence_of_one_machine_of_two(tmp_path):
    store, patience = write(through(range(1, 61), valley()), tmp_path / "days.zarr"), ("--patience", 300)
    np.save(tmp_path / "b.npy", np.ones(16 * 16 * 8))
    commands = [
        ("load", "basin:side=20", "--name", "other"),
        ("submit", "basin", "--rhs", tmp_path / "b.npy", "--wait"),
        ("submit", "basin", "--night", 2, "--wait"),
    ]
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.run("load", "basin:side=16", "--name", "basin").json()
        with held_up(cluster, "simulate", store, "--send", *patience) as sender:
            sender.stdout.readline()
            cluster.kill("worker1")
            rest = pool.submit(sender.stdout.read)
            runs = [pool.submit(cluster.run, *command, *patience) for command in commands]
            # Over twice as long as the coordinator keeps an upload that cannot be stored.
            time.sleep(45)
            cluster.run("cluster", "up").json()
            assert [sender.wait(), *(run.result().status for run in runs)] == [0] * 4
            assert len(rest.result().splitlines()) == 59
