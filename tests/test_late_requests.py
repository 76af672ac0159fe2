"""A request that got no answer is repeated at another worker, and its user goes on. The first try must not undo that."""

import contextlib
import http.client
import json
import ssl
import time
from pathlib import Path

import pytest

from local_cluster import LocalCluster, wait_until
from test_containment import days
from test_zarr import write

PAUSE_S = 1
"""How long the user waits for an answer."""


class Bystander:
    """A worker that the others can do without."""

    def __init__(self, cluster):
        view = cluster.ask("GET", "/v1/cluster")
        needed = view["coordinator"], view["sites"][0]["lead"]
        self.cluster, self.api = cluster, next(it["api"] for it in view["workers"] if it["id"] not in needed)
        self.address = self.api.removeprefix("https://")
        self.others_api = next(it for it in cluster.apis if it != self.api)
        names = (file.parent.name for file in cluster.folder.glob("*/pid"))
        self.name = next(it for it in names if self.address in Path(f"/proc/{cluster.pid(it)}/cmdline").read_text())

    def ask_another(self, *request):
        return self.cluster.ask(*request, api=self.others_api)

    @contextlib.contextmanager
    def sleeping_on(self, method, path, body=None):
        """The request waits in this worker's socket, and is answered by another. This one then wakes, and reads it."""
        headers = {"Authorization": f"Bearer {self.cluster.token}", "Content-Type": "application/json"}
        tls = ssl.create_default_context(cafile=self.cluster.authority)
        with contextlib.closing(http.client.HTTPSConnection(self.address, timeout=120, context=tls)) as link:
            link.connect()
            with self.cluster.paused(self.name):
                link.request(method, path, json.dumps(body), headers)
                time.sleep(PAUSE_S)
                yield self.ask_another(method, path, body)
            # After a very long pause the worker may hang up instead.
            with contextlib.suppress(OSError):
                link.getresponse().read()


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=4") as cluster:
        yield cluster


def tonight(seed):
    return "POST", "/v1/models", {"name": "tonight", "gallery": f"basin:side=16,seed={seed}"}


def test_a_worker_that_wakes_does_not_delete_the_model_that_has_the_name_now(cluster):
    cluster.ask(*tonight(1))
    worker = Bystander(cluster)
    with worker.sleeping_on("DELETE", "/v1/models/tonight"):
        new = worker.ask_another(*tonight(2))
    assert [it["id"] for it in cluster.ask("GET", "/v1/models")] == [new["id"]]
    # What is asked of it afterwards is done.
    cluster.ask("DELETE", f"/v1/models/{new['id']}", api=worker.api)
    assert not cluster.ask("GET", "/v1/models")


def test_a_worker_that_wakes_does_not_bring_back_a_deleted_model(cluster):
    worker = Bystander(cluster)
    with worker.sleeping_on(*tonight(1)) as model:
        worker.ask_another("DELETE", f"/v1/models/{model['id']}")
    assert not cluster.ask("GET", "/v1/models")


def test_a_worker_that_wakes_does_not_bring_back_a_deleted_batch(cluster):
    cluster.ask(*tonight(1))
    worker, plan = Bystander(cluster), {"each": {"model": "tonight"}, "members": [{"night": 1}]}
    with worker.sleeping_on("POST", "/v1/batches", plan) as batch:
        worker.ask_another("POST", f"/v1/batches/{batch['id']}/cancel")
        worker.ask_another("DELETE", f"/v1/batches/{batch['id']}")
    assert not cluster.ask("GET", "/v1/batches")


def test_a_worker_that_wakes_neither_cancels_a_later_attempt_nor_makes_one(cluster, tmp_path):
    cluster.run("simulate", write(days(20_000), tmp_path / "days.zarr"), "--detach", "--keep-last").json()
    start = "POST", "/v1/simulations", {"each": {"model": "days"}, "keep": []}
    cancel = "POST", "/v1/simulations/days/cancel"
    for late, then, state in (cancel, start, "running"), (start, cancel, "cancelled"):
        worker = Bystander(cluster)
        with worker.sleeping_on(*late):
            worker.ask_another(*cluster.following(*then, api=worker.others_api))
        assert cluster.ask("GET", "/v1/simulations/days")["state"] == state


def test_a_deletion_that_the_network_held_up_spares_the_model_that_has_the_name_now(cluster):
    cluster.ask(*tonight(1))
    cluster.ask("DELETE", "/v1/models/tonight")
    cluster.ask(*tonight(2))
    cluster.call("DELETE", "/v1/models/tonight")  # The first try.
    assert cluster.ask("GET", "/v1/models")


def assert_stale(cluster, *request):
    status, answer = cluster.persist(*request)
    assert status == 428, answer


def test_a_late_deletion_spares_a_model_however_its_repeat_was_answered(cluster):
    deletion = "DELETE", "/v1/models/tonight"
    assert cluster.persist(*deletion)[0] == 404
    cluster.ask(*tonight(1))
    assert_stale(cluster, *deletion)
    # The repeat went by number.
    other = "POST", "/v1/models", {"name": "other", "gallery": "basin:side=16"}
    cluster.ask("DELETE", f"/v1/models/{cluster.ask(*other)['id']}")
    cluster.ask(*cluster.following(*other))
    assert_stale(cluster, "DELETE", "/v1/models/other")
    assert [it["name"] for it in cluster.ask("GET", "/v1/models")] == ["tonight", "other"]


def test_a_late_load_does_not_bring_back_a_deleted_model_but_one_that_is_meant_does(cluster):
    first = cluster.following(*tonight(1))
    cluster.ask("DELETE", f"/v1/models/{cluster.ask(*first)['id']}")
    for late in first, tonight(1):
        assert_stale(cluster, *late)
    assert cluster.persist("POST", "/v1/models?follows=999999", tonight(1)[2])[0] == 400
    assert not cluster.ask("GET", "/v1/models")
    model = cluster.run("load", "basin:side=16,seed=1", "--name", "tonight").json()
    assert cluster.ask(*first)["id"] == model["id"]


def test_a_late_start_does_not_solve_again_what_was_deleted(cluster):
    cluster.ask(*tonight(1))
    bare = "POST", "/v1/batches", {"each": {"model": "tonight"}, "members": [{"night": 1}, {"night": 2}]}
    for is_whole in False, True:
        first = cluster.following(*bare)
        path = f"/v1/batches/{cluster.ask(*first)['id']}"
        wait_until(lambda: cluster.ask("GET", path)["state"] == "finished", "the batch to finish")  # noqa: B023
        job = cluster.ask("GET", path)["members"][0]["job"]
        cluster.ask("DELETE", path if is_whole else f"/v1/jobs/{job}")
        for late in first, bare:
            assert_stale(cluster, *late)
    # Nor on the model that has the name now.
    cluster.ask("DELETE", "/v1/models/tonight")
    cluster.ask(*tonight(2))
    assert_stale(cluster, *first)
    assert not cluster.ask("GET", "/v1/jobs") and not cluster.ask("GET", "/v1/batches")


@pytest.mark.parametrize("kind", ["batch", "simulation"])
def test_a_late_start_or_cancel_does_not_undo_the_other(cluster, tmp_path, kind):
    if kind == "batch":
        cluster.ask(*tonight(1))
        start = "POST", "/v1/batches", {"each": {"model": "tonight"}, "members": [{"night": 1}] * 5000}
        path = f"/v1/batches/{cluster.ask(*start)['id']}"
    else:
        cluster.run("simulate", write(days(20_000), tmp_path / "days.zarr"), "--detach", "--keep-last").json()
        path = "/v1/simulations/days"
        start = "POST", "/v1/simulations", cluster.ask("GET", path)["plan"]
    cancel = "POST", f"{path}/cancel"
    for late, then, state in (start, cancel, "cancelled"), (cancel, start, "running"):
        cluster.ask(*(first := cluster.following(*late)))
        cluster.ask(*cluster.following(*then))
        assert_stale(cluster, *first)
        assert_stale(cluster, *late)
        assert cluster.ask("GET", path)["state"] == state
