"""A submission that is repeated after its job's deletion has been forgotten does not bring the job back."""

import contextlib
import select
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor

from lab import wait_until
from operated_cluster import PREFIX, OperatedCluster, encoded
from support import freewheel

TOMBSTONES = "catalog/tombstone/"


@contextlib.contextmanager
def relay(api, is_cut):
    """Gives another address for the API. Whether the link is cut is asked before anything is passed on."""
    host, port = api.removeprefix("https://").split(":")

    class Link(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as far:
                other = {far: self.request, self.request: far}
                while (data := (end := select.select(other, [], [])[0][0]).recv(65536)) and not is_cut():
                    other[end].sendall(data)

    with socketserver.ThreadingTCPServer((host, 0), Link) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"https://{host}:{server.server_address[1]}"
        server.shutdown()


def crowd_out_tombstones(cluster):
    """As ten thousand later deletions would."""
    cluster.stop(*cluster.workers)
    earlier = {key for key in cluster.records() if key.startswith(TOMBSTONES)}
    for first in range(0, 10_100, 100):
        keys = (encoded(f"{PREFIX}{TOMBSTONES}{it:020}") for it in range(first, first + 100))
        cluster.etcd("kv/txn", success=[{"request_put": {"key": it, "value": encoded('{"version":1}')}} for it in keys])
    cluster.up().json()
    wait_until(lambda: earlier and not earlier & cluster.records().keys(), "the deletion to be forgotten")


def test_a_command_that_was_cut_off_does_not_make_its_deleted_job_again(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", "basin:side=8", "--name", "basin").json()
        cut, mended = threading.Event(), threading.Event()

        def is_cut():
            if not cut.is_set() and cluster.ask("GET", "/v1/jobs"):
                cut.set()
            return cut.is_set() and not mended.is_set()

        with relay(cluster.apis[0], is_cut) as api, ThreadPoolExecutor() as pool:
            submit = "submit", "basin", "--key", "tonight"
            door = "--api", api, "--credentials", cluster.authority.parent, "--patience", 200, "--json"
            command = pool.submit(freewheel, *submit, *door)
            assert cut.wait(120)
            [job] = cluster.ask("GET", "/v1/jobs")
            cluster.run("watch", job["id"]).json()
            cluster.run("delete", "--job", job["id"]).json()
            crowd_out_tombstones(cluster)
            mended.set()
            assert "late repeat" in str(command.result().lines)
        assert not cluster.ask("GET", "/v1/jobs")
        assert cluster.run(*submit, "--wait").json()["certified"]
