"""One site of three workers on this computer, described by a cluster file, and the guests that visit it."""

import contextlib
import shutil
import signal
import subprocess

from lab import wait_until
from lab.build import program
from ports import ports_of_a_cluster
from support import freewheel

MACHINES = {f"anchor{number}": f"127.79.0.{number}" for number in (1, 2, 3)}
GUESTS_FILES = ["authority.pem", "guest.pem", "guest.key"]


class HostSite(contextlib.ExitStack):
    """Guests get a copy of the file beside a folder that has only their own credentials."""

    def __init__(self, folder, *worker_options):
        super().__init__()
        self.folder, self.file, self.scratch = folder, folder / "cluster.toml", folder / "scratch"
        self.guests_file, self._worker_options = folder / "node/cluster.toml", worker_options

    def open(self):
        self.port = self.enter_context(ports_of_a_cluster())
        machines = ", ".join(f'{name} = "{address}"' for name, address in MACHINES.items())
        self.file.write_text(
            f'credentials = "keys"\ndata = "data"\nport = {self.port}\netcd_port = {self.port + 2}\n'
            f'[sites.hall]\netcd = "127.0.0.1"\nmachines = {{ {machines} }}'
        )
        self.run("authority", "--guests").json()
        (self.folder / "node/keys").mkdir(parents=True)
        for name in ["cluster.toml", *(f"keys/{name}" for name in GUESTS_FILES)]:
            shutil.copy(self.folder / name, self.folder / "node" / name)
        self.etcd = self.spawn("etcd", "etcd", "--cluster", self.file)
        self.workers = {}
        self.start_workers(*MACHINES)
        return self

    def start_workers(self, *names):
        for name in names:
            options = "--cluster", self.file, "--machine", name, "--threads", 1, *self._worker_options
            self.workers[name] = self.spawn(name, "worker", *options)
        self.run("init").json()
        wait_until(lambda: sum(it["alive"] for it in self.view()["workers"]) == len(MACHINES), "the workers")

    def spawn(self, name, *arguments):
        with (self.folder / f"{name}.log").open("w") as log:
            process = subprocess.Popen([program("freewheel"), *map(str, arguments)], stdout=log, stderr=log)
        self.callback(stop, process)
        return process

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def run(self, *arguments):
        return freewheel(*arguments, "--json", FREEWHEEL_CLUSTER=str(self.file))

    def view(self):
        return self.run("workers").json()

    def guests(self):
        return {guest["machine"]: guest for guest in self.view().get("guests", [])}

    def night_with_guests(self, night):
        """Its job. Guests that are not most of the site must have been fed by then, if there has been one before."""
        wait_until(lambda: night == 0 or any(it["blocks"] for it in self.guests().values()), "guests to be fed")
        job = self.run("submit", "basin", "--night", night, "--from-job", "last", "--wait").json()["id"]
        wait_until(lambda: any(guest["sweeps"] for guest in self.guests().values()), "guests to tell of their sweeps")
        return job

    def start_guest(self, name, *options):
        usual = "--cluster", self.guests_file, "--machine", name, "--scratch", self.scratch, "--threads", 1
        return self.spawn(name, "guest", *usual, *options)

    def allocate(self, *names):
        guests = [self.start_guest(name) for name in names]
        wait_until(lambda: set(names) <= set(self.guests()), "the guests")
        return guests


def stop(*processes):
    """All are paused first, or the last would have time to miss the first, and to give away its vote."""
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()
