"""A network namespace without a name, held by a descriptor."""

import ctypes
import os
import subprocess
import threading
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def _check(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), "network namespaces: " + os.strerror(ctypes.get_errno()))


def _current():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextmanager
def _returning():
    home = _current()
    try:
        yield
    finally:
        libc.setns(home, CLONE_NEWNET)
        os.close(home)


class Namespace:
    def __init__(self):
        with _returning():
            _check(libc.unshare(CLONE_NEWNET))
            self._descriptor = _current()
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        self._configuring = threading.Lock()

    @contextmanager
    def entered(self):
        """Sockets that this thread opens and processes that it starts meanwhile belong to the namespace for good."""
        with _returning():
            _check(libc.setns(self._descriptor, CLONE_NEWNET))
            yield

    def ip(self, *commands):
        with self._configuring, self.entered():
            subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)

    def sysctl(self, settings):
        with self.entered():
            for name, value in settings.items():
                Path("/proc/sys", *name.split(".")).write_text(str(value))

    def close(self):
        os.close(self._descriptor)
