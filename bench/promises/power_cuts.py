"""The trials that were first made on fifteen separate machines, in a lab that can cut their power."""

import random
import time

from lab import SITES, Cluster, Fleet, Link
from lab.client import api_url
from lab.power import MainsLab

from .havoc import Stage
from .havoc.stage import CUES
from .havoc.storm import partition, pause
from .record import Record
from .recorder import WORKLOADS, Crowd, Seat, fetch_everything, wait_for_jobs
from .recorder.user import submit

MACHINES = 15
BLACKOUTS = 7
CUE_SECONDS = 15
CALM_SECONDS = 180


def run(folder, seed, largest_side, workload):
    """Leaves the record and the machines' logs in `folder`."""
    record = Record(folder)
    with MainsLab(Fleet(MACHINES, Link(), slow_quarter=False), keep=record.folder / "logs") as lab:
        record.note("trial", seed=seed, episode="power_cuts", shortcomings=lab.shortcomings)
        trial = Trial(Stage(Cluster(lab), record), seed, largest_side, workload)
        try:
            trial.under_load()
            trial.settle()
            for promise in ("acknowledged", "converged"):
                trial.until(promise)
                trial.cut(trial.everything, promise)
                trial.settle()
            trial.until("acknowledged")
            trial.destroy(trial.chance.choice(trial.hosts[:: MACHINES // SITES]))
            trial.settle()
        finally:
            trial.stage.note_crashes(lab.machines)


class Trial:
    def __init__(self, stage, seed, largest_side, workload):
        self.stage, self.chance, cluster = stage, random.Random(seed), stage.cluster
        self._side, self._workload = largest_side, workload
        urls = [api_url(worker) for worker in cluster.workers]
        self.seats = [
            Seat(c.machine.name, stage.record, urls, cluster.credentials, c.machine.spawn) for c in cluster.clients
        ]
        self.everything = cluster.workers + cluster.etcd.members
        self.hosts = [[worker] for worker in cluster.workers]
        """What shares a power supply. The first host of each site also has its member of etcd."""
        for member in cluster.etcd.members:
            next(host for host in self.hosts if host[0].site == member.site).append(member)

    def under_load(self):
        stage, chance = self.stage, self.chance
        faults = ["all"] * BLACKOUTS + ["site", "site lead", "coordinator", "busy worker", pause, partition, partition]
        with Crowd(self.seats, chance.getrandbits(32), self._side, self._workload):
            for fault in chance.sample(faults, len(faults)):
                # A cut shows little unless jobs flow again.
                stage.wait_for("converged", CUE_SECONDS)
                cue = stage.wait_for(chance.choice(CUES), CUE_SECONDS / 3)
                if callable(fault):
                    victim = chance.choice(stage.cluster.workers)
                    stage.record.note("fault", fault=fault.__name__, machine=victim.name, cue=cue)
                    with fault(stage, victim, chance):
                        time.sleep(chance.uniform(2, 8))
                else:
                    self.cut(self._victims(fault), cue)
            stage.record.note("healed")

    def _victims(self, whom):
        if whom == "all":
            return self.everything
        if whom == "site":
            site = self.chance.randrange(SITES)
            return [machine for machine in self.everything if machine.site == site]
        holder = self.chance.choice(self.stage.holders(whom))
        return next(host for host in self.hosts if holder in host)

    def cut(self, machines, cue):
        self.destroy(machines, cue, fault="power_cut")
        time.sleep(self.chance.uniform(0, 3))
        for machine in self.chance.sample(machines, len(machines)):
            time.sleep(self.chance.uniform(0, 0.2))
            self.stage.lab.restore_power(machine)

    def destroy(self, machines, cue="acknowledged", fault="destroy"):
        self.stage.note_crashes(machines)
        self.stage.record.note("fault", fault=fault, machine=[machine.name for machine in machines], cue=cue)
        self.stage.lab.cut_power(machines)

    def until(self, promise):
        """Returns the instant that a job on a new model is acknowledged, or has converged."""
        deadline, seat = time.monotonic() + CALM_SECONDS, self.seats[0]

        def late():
            return time.monotonic() > deadline

        user = WORKLOADS[self._workload](seat, self.chance.getrandbits(32), late, self._side)
        # From files, which unlike a gallery cannot be made again.
        model = user.new_model(from_files=True)
        job = model and submit(seat, user.request(model), late, wait=promise == "converged").value
        if not (job and "state" in job and (promise == "acknowledged" or user.follow(job)["certified"])):
            raise RuntimeError(f"no job was {promise}, with no fault: {job}")

    def settle(self):
        fetch_everything(self.seats, wait_for_jobs(self.seats[0], CALM_SECONDS), CALM_SECONDS)
