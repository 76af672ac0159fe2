"""One site by its cluster file, whose operator loses etcd and restores it."""

import contextlib
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from host_site import stop
from lab import wait_until
from lab.build import program
from ports import ports_of_a_cluster
from support import freewheel

LAST_CHANGE_IS_REPLICATED_S = 1


class RestoredSite(contextlib.ExitStack):
    """Each machine's name is a letter. A worker goes by that, and then by its slot if it is given one."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.file, self.processes = folder, folder / "cluster.toml", {}
        self.etcd_folder = folder / "data/etcd-hall"

    def prepare(self, machines):
        self.port = self.enter_context(ports_of_a_cluster())
        self.describe(machines)
        self.run("authority").json()

    def open(self, machines, workers=None):
        self.prepare(machines)
        self.start("etcd", *(workers or machines))
        self.init(*(worker[0] for worker in workers or machines))
        self.await_workers(len(workers or machines))
        self.run("load", "basin:side=20").json()

    def init(self, *machines):
        assert self.run("init", *machines).json()["founded"]

    def describe(self, machines):
        hosts = ", ".join(f'{name} = "127.78.0.{ord(name)}"' for name in machines)
        self.file.write_text(
            f'credentials = "keys"\ndata = "data"\nport = {self.port + 2}\netcd_port = {self.port}\n'
            f'[sites.hall]\netcd = "127.0.0.1"\nmachines = {{ {hosts} }}'
        )

    def run(self, *arguments):
        return freewheel(*arguments, "--json", FREEWHEEL_CLUSTER=str(self.file))

    def start(self, *names):
        """Those that are not running."""
        for name in names:
            if name not in self.processes or self.processes[name].poll() is not None:
                with (self.folder / f"{name}.log").open("w") as log:
                    command = [program("freewheel"), *self.words(name), "--cluster", self.file]
                    self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
                self.callback(stop, self.processes[name])

    def words(self, name):
        slot = ["--slot", name[1:]] if name[1:] else []
        return name.split() if name.startswith("etcd") else ["worker", "--threads=1", "--machine", name[0], *slot]

    def stop(self, *names):
        stop(*(self.processes[name] for name in names))

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def await_workers(self, count):
        wait_until(lambda: sum(it["alive"] for it in self.run("workers").json()["workers"]) == count, "the workers")

    def solve(self):
        return self.run("submit", "basin", "--wait").json()["id"]

    def jobs(self):
        return [job["id"] for job in self.run("jobs").json()]

    def lose_etcd(self):
        self.stop("etcd")
        time.sleep(LAST_CHANGE_IS_REPLICATED_S)
        self.stop(*self.processes)
        shutil.rmtree(self.etcd_folder)
        self.start("etcd")

    def restore(self, workers, *options):
        """These workers are started again whenever they stop, as by systemd."""
        with ThreadPoolExecutor(1) as thread:
            command = thread.submit(self.run, "restore", "--wait", 6, *options)
            wait_until(lambda: command.done() or self.run("upgrade").status, "etcd to be empty or closed")
            wait_until(lambda: self.start(*workers) or command.done(), "the restore to end", 120, 0.3)
        return command.result()

    def refusal(self, workers, *options, status=1):
        return self.restore(workers, *options).json(status)["error"]["message"]
