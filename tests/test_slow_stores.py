"""An object store that is slow, but neither fails nor falls silent, is waited for."""

import contextlib
import socket
import socketserver
import subprocess
import threading
import time

import pytest

from lab import s3, wait_until
from lab.build import ROOT
from ports import reserved_port
from support import freewheel
from test_zarr import plain, write

SLOW_CHUNK = b"/recharge/c/0/0 "
WRITING_S = 260 / 20


class Trickle(socketserver.BaseRequestHandler):
    """Passes requests on to the store. The answer with one chunk comes steadily, a little at a time.

    The request that ends the writing of a chunk of heads is delayed."""

    def handle(self):
        self.is_slow = False
        with socket.create_connection(self.server.store) as store:
            threading.Thread(target=self.pass_answers, args=[store], daemon=True).start()
            while request := self.request.recv(1 << 16):
                self.is_slow = request.startswith(b"GET") and SLOW_CHUNK in request
                if request.startswith(b"PUT") and b"/head/c/" in request:
                    self.server.is_writing_heads = True
                elif request.startswith(b"HEAD") and self.server.is_writing_heads:
                    self.server.is_writing_heads = False
                    time.sleep(WRITING_S)
                    self.server.delayed += 1
                store.sendall(request)

    def pass_answers(self, store):
        with contextlib.suppress(OSError):
            while answer := store.recv(1 << 16):
                step, pause_s = (self.server.step, self.server.pause_s) if self.is_slow else (len(answer), 0)
                for at in range(0, len(answer), step):
                    self.request.sendall(answer[at : at + step])
                    time.sleep(pause_s)


@pytest.fixture
def slow_link(tmp_path):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Trickle) as link:
        link.store, link.daemon_threads = ("127.0.0.1", reserved_port()), True
        link.is_writing_heads, link.delayed = False, 0
        command = s3.server_command(link.store[0], tmp_path, link.store[1])

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(link.store) == 0

        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as store:
            try:
                wait_until(listens, "the object store")
                threading.Thread(target=link.serve_forever, daemon=True).start()
                yield link
                link.shutdown()
            finally:
                store.kill()


def test_a_chunk_that_takes_over_two_minutes_to_come_is_read(slow_link, tmp_path):
    """By the command's clock, which runs twenty times as fast."""
    store = write(plain(40), tmp_path / "models/plain.zarr")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "clock.so", ROOT / "tests/fast_clock.c"], check=True)
    environment = s3.CREDENTIALS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{slow_link.server_address[1]}"}
    slow_link.step = (store / "recharge/c/0/0").stat().st_size // 100

    seal = ["seal", "s3://models/plain.zarr"]
    slow_link.pause_s = 0
    assert freewheel(*seal, **environment).status == 0
    slow_link.pause_s = 140 / 20 / 100
    checked = freewheel(*seal, "--check", **environment, LD_PRELOAD=str(tmp_path / "clock.so"))
    assert checked.status == 0, checked.stderr


def test_a_model_whose_chunk_takes_over_five_minutes_to_come_is_solved(slow_link, tmp_path):
    store = write(plain(40), tmp_path / "models/plain.zarr")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "clock.so", ROOT / "tests/fast_clock.c"], check=True)
    environment = s3.CREDENTIALS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{slow_link.server_address[1]}"}
    assert freewheel("seal", store).status == 0
    slow_link.step, slow_link.pause_s = (store / "recharge/c/0/0").stat().st_size // 100, 340 / 20 / 100
    solved = freewheel("solve", "s3://models/plain.zarr", **environment, LD_PRELOAD=str(tmp_path / "clock.so"))
    assert solved.status == 0, solved.stderr


def test_a_chunk_that_takes_over_four_minutes_to_write_is_written(slow_link, tmp_path):
    """The operator has allowed the store silences of ten minutes."""
    store = write(plain(40), tmp_path / "models/plain.zarr")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "clock.so", ROOT / "tests/fast_clock.c"], check=True)
    environment = s3.CREDENTIALS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{slow_link.server_address[1]}"}
    environment |= {"AWS_TIMEOUT": "600s", "LD_PRELOAD": str(tmp_path / "clock.so")}
    solved = freewheel("simulate", store, "--here", "--out", "s3://models/heads.zarr", **environment)
    assert solved.status == 0 and slow_link.delayed == 1, solved.stderr
