"""A machine of the lab: an address, some cores, a data folder, one service, and everything that can go wrong."""

import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from .fleet import SITES, SLOW_DOWN
from .network import Unavailable, network_of


class Machine:
    def __init__(self, name, host, cores, cgroup, folder, network, janitor):
        self.name, self.site, self.address, self.cores = name, host.site, host.address, cores
        self.data, self.log = folder / "data" / name, folder / "logs" / f"{name}.log"
        self.command, self.process = None, None
        self.settings = {}
        """Added to its service's environment."""
        self.paused, self.slow_down = False, 1
        self.threads_wanted = 1
        """How many cores it stands for, which may be more than it has."""
        self._host, self._cgroup, self._network, self._janitor = host, cgroup, network, janitor
        self._peak_bytes, self._ailment = 0, folder / f"{name}.ailment"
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
        self.started_at = time.monotonic()
        with self.log.open("ab") as log:
            self.process = self.spawn(
                self.command, env=os.environ | self.settings, stdout=log, stderr=subprocess.STDOUT
            )

    @property
    def alive(self):
        return (process := self.process) is not None and process.poll() is None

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
        self._cgroup.slow_down(slow_down, cores=self.threads_wanted)
        self.slow_down = slow_down

    def go_first(self):
        """Until it is next throttled, programs outside the lab take none of its processor. Its quota still holds."""
        self._cgroup.go_first()

    def isolate(self, outgoing=True, incoming=True, other="all"):
        """Silently drops the machine's packets until `rejoin`: all, or those with one `other` address or network."""
        if outgoing:
            self._network.block(self._host, "from", other)
        if incoming:
            self._network.block(self._host, "to", other)

    def lose_route_out(self):
        """Cuts it off from the other sites, and not from its own."""
        for site in set(range(SITES)) - {self.site}:
            self.isolate(other=network_of(site))

    def sicken_disk(self, ailment):
        """Makes it "hung", "full" or "read-only", or with None well again. The service must be `with_fallible_disk`."""
        self._ailment.unlink(missing_ok=True)
        if ailment:
            self._ailment.symlink_to(ailment)

    def with_fallible_disk(self, command):
        library = self._ailment.with_name("sick_disk.so")
        if not library.exists():
            source = Path(__file__).with_name("sick_disk.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        return ["env", f"LD_PRELOAD={library}", f"SICK_DISK={self._ailment}", *command]

    def rejoin(self):
        self._network.unblock(self._host)

    def peak_bytes(self):
        """The most memory that any run of the service has had resident."""
        self._peak_bytes = max(self._peak_bytes, self.resident_bytes("VmHWM"))
        return self._peak_bytes

    def resident_bytes(self, kind="VmRSS"):
        """`kind` is a line of /proc/PID/status: "RssAnon" leaves out the program's code, which workers share."""
        found = self.alive and re.search(rf"{kind}:\s*(\d+) kB", self._proc("status"))
        return 1024 * int(found[1]) if found else 0

    def own_bytes(self, kind="VmHWM"):
        """Less the program's code, which counts as shared memory if it lies on a tmpfs."""
        return self.resident_bytes(kind) - self.resident_bytes("RssFile") - self.resident_bytes("RssShmem")

    def sent_bytes(self) -> int:
        """By the whole machine, while its service runs."""
        return sum(int(line.split(":")[1].split()[8]) for line in self._proc("net/dev").splitlines()[2:])

    def sockets(self):
        """How many the service has open: its connections in either direction, and a few of its own."""
        with suppress(OSError):
            files = Path(f"/proc/{self.process.pid}/fd").iterdir() if self.alive else []
            return sum(file.is_socket() for file in files)
        return 0

    def threads(self):
        """The names of the service's threads, by id."""
        tasks = Path(f"/proc/{self.process.pid}/task").iterdir() if self.alive else []
        return {task.name: self._proc(f"task/{task.name}/comm").strip() for task in tasks}

    def cpu_seconds(self, named=None):
        """The processor time of the service's present run, over its living threads or those with this name."""
        threads = [thread for thread, name in self.threads().items() if named in (None, name)]
        return sum(int((self._proc(f"task/{thread}/schedstat") or "0").split()[0]) for thread in threads) / 1e9

    def cpu_seconds_ever(self):
        """The same with the threads that have ended, but only to a tick of the clock."""
        fields = self._proc("stat").rpartition(")")[2].split() if self.alive else []
        return sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")

    def _proc(self, name):
        process = self.process  # Another thread may kill it meanwhile.
        try:
            return Path(f"/proc/{process.pid}/{name}").read_text() if process else ""
        except OSError:
            return ""
