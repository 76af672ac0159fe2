"""A cluster from `freewheel cluster up`, reached as any program would reach it, with its processes open to faults."""

import contextlib
import itertools
import json
import os
import signal
import ssl
import urllib.error
import urllib.request
from pathlib import Path

from lab import wait_until
from ports import ports_of_a_cluster
from support import freewheel

KERNEL_THREAD = 0x200000


class LocalCluster:
    def __init__(self, home, *options):
        self.home, self._options = home, options

    def __enter__(self):
        with contextlib.ExitStack() as ports:
            up = self.run("cluster", "up", "--port", ports.enter_context(ports_of_a_cluster()), *self._options).json()
            self._ports = ports.pop_all()
        self.apis, self.folder = up["api"], Path(up["dir"])
        self.authority = self.folder / "credentials/authority.pem"
        self.token = (self.folder / "credentials/token").read_text().strip()
        return self

    def __exit__(self, *_):
        with self._ports:
            self.run("cluster", "down", "--dir", self.folder).json()

    def run(self, *arguments):
        return freewheel(*arguments, "--json", FREEWHEEL_HOME=str(self.home))

    def call(self, method, path, body=None, api=None, token=None, headers=()):
        """The status and the bytes of the answer. A body that is not bytes is sent as JSON."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json"} | dict(headers)
        request = urllib.request.Request((api or self.apis[0]) + path, data, headers, method=method)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.authority)),
        )
        try:
            with opener.open(request, timeout=120) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()

    def persist(self, method, path, body=None, **options):
        """Repeats the call while it is unavailable, as the API tells its users to."""
        for attempt in range(20):
            status, answer = self.call(method, path, body, **options)
            # The try that was unavailable may have taken effect.
            if attempt and (method, status) == ("DELETE", 404):
                return 200, b"null"
            if status != 503:
                break
        return status, answer

    def ask(self, method, path, body=None, **options):
        status, answer = self.persist(method, path, body, **options)
        assert status == 200, answer
        return json.loads(answer)

    def following(self, method, path, body=None, **options):
        """The same request, saying that it follows all that has happened so far."""
        return method, f"{path}?follows={self.ask('GET', '/v1/catalog', **options)['version']}", body

    def pid(self, name):
        return int((self.folder / name / "pid").read_text())

    def kill(self, name, how=signal.SIGKILL):
        os.kill(self.pid(name), how)

    def is_running(self, name):
        """Until its last thread has gone, and with it its ports and its lock. Its id may soon be another process's."""
        try:
            process = Path(f"/proc/{self.pid(name)}")
            if command := (process / "cmdline").read_bytes():
                return bytes(self.folder / name / "data") in command
            # It loses its command line before it closes its files, and its first thread may be the last to go.
            state, *numbers = (process / "stat").read_text().rpartition(")")[2].split()
            flags, threads = int(numbers[5]), int(numbers[16])
            return not flags & KERNEL_THREAD and (state not in "ZX" or threads > 1)
        except (FileNotFoundError, ProcessLookupError):
            return False

    def stop(self, *names):
        """All are paused first, or the last would have time to miss the first, and to give away its vote."""
        running = list(filter(self.is_running, names))
        for how, name in itertools.product([signal.SIGSTOP, signal.SIGKILL], running):
            with contextlib.suppress(ProcessLookupError):
                self.kill(name, how)
        wait_until(lambda: not any(map(self.is_running, names)), "the processes to end")

    @contextlib.contextmanager
    def paused(self, *names):
        for name in names:
            self.kill(name, signal.SIGSTOP)
        try:
            yield
        finally:
            for name in names:
                # It may have been killed meanwhile.
                with contextlib.suppress(ProcessLookupError):
                    self.kill(name, signal.SIGCONT)
