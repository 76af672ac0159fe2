"""Freewheel, started on a lab's machines with the commands that an operator would use."""

import json
import re
import subprocess
import time

from .build import program
from .client import API_PORT, Client
from .etcd import Etcd
from .fleet import SITES
from .waiting import wait_until

WORKER_PORT = 7700
SPEEDS_SETTLE_SECONDS = 10
"""Workers that start together on one core measure each other. They probe again over the next seconds, and a lead
that turns out slow hands over."""


class Cluster:
    """Returns once every worker has joined. It ends with the lab."""

    def __init__(self, lab, worker_options=(), fallible_disks=False, s3_endpoints=()):
        self.lab, self.workers, self._worker_options = lab, lab.workers, worker_options
        self._fallible_disks, self._s3_endpoints = fallible_disks, s3_endpoints
        self.credentials = lab.folder / "credentials"
        self.etcd = Etcd([lab.add_machine(f"etcd{site}", site) for site in range(SITES)], self.credentials)
        seats = [lab.add_machine(f"client{site}", site) for site in range(SITES)]
        self.clients = [Client(seat, self.workers, self.credentials) for seat in seats]
        self.client = self.clients[0]
        self.was_to_end = lambda machine: False
        """Whether the documents say that a service ends as this one has."""

        hosts = [f"--host={member.address}" for member in self.etcd.members]
        subprocess.run([program("freewheel"), "authority", self.credentials, *hosts], check=True, capture_output=True)
        self.etcd.start()
        for worker in self.workers:
            self.start_worker(worker)
        self.found(seconds=60 + len(self.workers) // 5)
        self.wait_for_workers(seconds=60 + len(self.workers) // 5)
        if lab.is_thronged:
            time.sleep(SPEEDS_SETTLE_SECONDS)
            lab.ease_throng(computing_thread="compute", leads=self.leads())

    def found(self, seconds):
        if subprocess.run([program("freewheel"), "init", "--help"], capture_output=True).returncode:
            return  # an earlier build, which a benchmark compares with, founds its cluster by itself
        command = [program("freewheel"), "init", "--etcd", self.etcd.urls(0), "--credentials", self.credentials]
        command += ["--wait", seconds, *sorted({self.machine_of(worker) for worker in self.workers})]
        with self.machine("client0").spawn(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as init:
            errors = init.communicate()[1]
        if init.returncode:
            self.check_for_crashes()
            raise RuntimeError(f"no cluster was founded: {errors.decode()}")

    def machine_of(self, worker):
        """The name that a worker gives its machine."""
        return worker.name

    def start_worker(self, machine, *options):
        """Also for a machine that is added later, with `lab.add_machine`."""
        command = [program("freewheel"), "worker", "--site", f"site{machine.site}", "--machine", machine.name]
        command += ["--listen", f"{machine.address}:{WORKER_PORT}", "--api-listen", f"{machine.address}:{API_PORT}"]
        command += ["--data", machine.data, "--etcd", self.etcd.urls(machine.site), "--credentials", self.credentials]
        command += ["--s3-endpoint", self._s3_endpoints[machine.site]] if self._s3_endpoints else []
        command += [*self._worker_options, *options]
        command += ["--threads", str(machine.threads_wanted)] if machine.threads_wanted > 1 else []
        machine.settings["FREEWHEEL_USERS_WRITE"] = str(self.lab.folder)
        machine.start(machine.with_fallible_disk(command) if self._fallible_disks else command)

    def wait_for_workers(self, seconds=60):
        """Until the cluster lists every running worker as alive."""

        def all_listed():
            self.check_for_crashes()
            running = [worker for worker in self.workers if worker.alive and not worker.paused]
            try:
                status, body = self.client.request("GET", "/v1/cluster", via=running[0])
            except OSError:
                return False
            listed = json.loads(body)["workers"] if status == 200 else []
            return {worker.name for worker in running} <= {worker["machine"] for worker in listed if worker["alive"]}

        wait_until(all_listed, "the workers to join", seconds)

    def machine(self, name):
        return next(machine for machine in self.lab.machines if machine.name == name)

    def coordinator(self):
        return self.machine(self.client("workers")["coordinator_machine"])

    def leads(self):
        ids = {site["lead"] for site in self.client("workers")["sites"]}
        return [worker for worker in self.workers if f"{worker.address}:{WORKER_PORT}" in ids]

    def elections(self):
        """How often a worker has become a lead or the coordinator, by their logs."""
        logs = (worker.log.read_text(errors="replace") for worker in self.workers)
        return sum(len(re.findall(r"INFO (leading site|coordinating)", log)) for log in logs)

    def check_for_crashes(self):
        """Raises if a service has ended that nobody killed."""
        for machine in self.lab.machines:
            if machine.crashed and not self.was_to_end(machine):
                ending = machine.log.read_text(errors="replace")[-2000:]
                raise RuntimeError(f"{machine} ended by itself with status {machine.process.returncode}:\n{ending}")
