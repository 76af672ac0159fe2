"""A machine of the lab: an address, some cores, a data folder, one service, and everything that can go wrong."""

import re
import shutil
import signal
import subprocess
from pathlib import Path

from .fleet import SLOW_DOWN
from .network import Unavailable


class Machine:
    def __init__(self, name, host, cores, cgroup, folder, network, janitor):
        self.name, self.site, self.address, self.cores = name, host.site, host.address, cores
        self.data, self.log = folder / "data" / name, folder / "logs" / f"{name}.log"
        self.command, self.process = None, None
        self.paused, self.slow_down = False, 1
        self._host, self._cgroup, self._network, self._janitor = host, cgroup, network, janitor
        self._peak_bytes = 0
        self.data.mkdir(mode=0o700)

    def __repr__(self):
        return self.name

    def entered(self):
        """A context in which the sockets that this thread opens are this machine's."""
        return self._host.entered()

    def spawn(self, command, **options):
        """Like `subprocess.Popen`, on this machine's network and cores."""
        command = ["taskset", "-c", ",".join(map(str, self.cores)), *command]
        with self.entered():
            return self._janitor.spawn(self._cgroup.joining(command) if self._cgroup else command, **options)

    def start(self, command=None):
        """Starts the machine's service: this command, or the last one again. Its output goes to `log`."""
        assert not self.alive, f"{self} is already running"
        self.command, self.paused = command or self.command, False
        with self.log.open("ab") as log:
            self.process = self.spawn(self.command, stdout=log, stderr=subprocess.STDOUT)

    @property
    def alive(self):
        return self.process is not None and self.process.poll() is None

    @property
    def crashed(self):
        """Whether the service has ended without being killed by `kill`."""
        return self.process is not None and self.process.poll() is not None

    def kill(self):
        """SIGKILL. Peers see their connections close; `isolate` first for a machine that just falls silent."""
        if process := self.process:
            self.peak_bytes()
            self.process, self.paused = None, False
            process.kill()
            process.wait()

    def restart(self):
        self.kill()
        self.start()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        self.paused = True

    def resume(self):
        if self.alive:
            self.process.send_signal(signal.SIGCONT)
        self.paused = False

    def wipe(self):
        """Kills the service and empties its disk."""
        self.kill()
        shutil.rmtree(self.data)
        self.data.mkdir(mode=0o700)

    def throttle(self, slow_down=SLOW_DOWN):
        """Makes the machine so many times slower than a fast one. 1 is full speed."""
        if not self._cgroup:
            raise Unavailable(f"{self} has no control group: only root can throttle")
        self._cgroup.slow_down(slow_down)
        self.slow_down = slow_down

    def isolate(self, outgoing=True, incoming=True):
        """Silently drops the machine's packets, within its site too, until `rejoin`."""
        if outgoing:
            self._network.block(self._host, "from")
        if incoming:
            self._network.block(self._host, "to")

    def rejoin(self):
        self._network.unblock(self._host)

    def peak_bytes(self):
        """The most memory that any run of the service has had resident."""
        if self.alive and (peak := re.search(r"VmHWM:\s*(\d+) kB", self._proc("status"))):
            self._peak_bytes = max(self._peak_bytes, 1024 * int(peak[1]))
        return self._peak_bytes

    def cpu_seconds(self):
        """The processor time of the service's present run, over its living threads."""
        threads = Path(f"/proc/{self.process.pid}/task").iterdir() if self.alive else []
        return sum(int((self._proc(f"task/{thread.name}/schedstat") or "0").split()[0]) for thread in threads) / 1e9

    def _proc(self, name):
        try:
            return Path(f"/proc/{self.process.pid}/{name}").read_text()
        except OSError:
            return ""
