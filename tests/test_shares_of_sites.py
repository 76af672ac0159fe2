"""Which sites get blocks of a new model. That is settled once, at its load."""

import json
import os
import time
from subprocess import PIPE, Popen

from lab import wait_until
from lab.build import program
from operated_cluster import OperatedCluster

ABSENCE_S = 10


def test_a_site_that_is_silent_for_a_moment_gets_its_share_of_a_model_that_is_loaded_just_then(tmp_path):
    """So it is while its lead changes. The pause lasts longer, so that the load cannot miss it."""
    command = [program("freewheel"), "load", "basin:side=20", "--blocks=4", "--json"]
    environment = os.environ | {"FREEWHEEL_HOME": str(tmp_path), "FREEWHEEL_LOG": "freewheel_client=debug"}
    with OperatedCluster(tmp_path, "--sites=2", "--workers=4") as cluster:
        far = [worker["machine"] for worker in cluster.plan["workers"] if worker["site"] == 1]

        def sites():
            return cluster.ask("GET", "/v1/cluster")["sites"]

        wait_until(lambda: [site["machines"] for site in sites() if site["reachable"]] == [2, 2], "both sites")
        paused_at = time.monotonic()
        with cluster.paused(*far):
            wait_until(lambda: [site["reachable"] for site in sites()] == [True, False], "site1 to be missed")
            load = Popen(command, env=environment, stdout=PIPE, stderr=PIPE, text=True)
            any("waiting for {" in line for line in load.stderr)  # or else until it has ended
        answer, log = load.communicate(timeout=240)
        assert load.returncode == 0, log
        layout = cluster.ask("GET", f"/v1/models/{json.loads(answer)['id']}/layout")
        assert "site1" in layout["sites"] or time.monotonic() > paused_at + ABSENCE_S


def test_so_does_one_whose_second_machine_is_still_starting(tmp_path):
    command = [program("freewheel"), "load", "basin:side=20", "--blocks=4", "--json"]
    environment = os.environ | {"FREEWHEEL_HOME": str(tmp_path), "FREEWHEEL_LOG": "freewheel_client=debug"}
    with OperatedCluster(tmp_path, "--sites=2", "--workers=4") as cluster:
        late = next(worker["machine"] for worker in cluster.plan["workers"] if worker["site"] == 1)

        def machines():
            return [site["machines"] for site in cluster.ask("GET", "/v1/cluster")["sites"] if site["reachable"]]

        cluster.stop(late)
        wait_until(lambda: machines() == [2, 1], "site1 to have one machine")
        began, load = time.monotonic(), Popen(command, env=environment, stdout=PIPE, stderr=PIPE, text=True)
        any("waiting for {" in line for line in load.stderr)  # or else until it has ended
        cluster.start(late)
        answer, log = load.communicate(timeout=240)
        assert load.returncode == 0, log
        layout = cluster.ask("GET", f"/v1/models/{json.loads(answer)['id']}/layout")
        assert "site1" in layout["sites"] or time.monotonic() > began + ABSENCE_S
