"""The cluster as the faults see it: who has which role, what the clients have just heard, and what may be lost."""

import json
import threading
import time
from contextlib import suppress

from lab import SITES

CUES = ("any time", "load", "acknowledged", "set-up", "report", "converged")
CUE_SECONDS = 1.5
LOSSES_SECONDS = 2
REPAIR_SECONDS = 5
"""The guarantees allow "a few seconds, plus the time to copy" between two losses at one site."""


class Stage:
    def __init__(self, cluster, record):
        self.cluster, self.lab, self.record = cluster, cluster.lab, record
        self.census, self._census_asked = {"workers": [], "sites": []}, 0
        """The latest answer to `freewheel workers`."""
        self._calls, self._cued = {}, set()
        self._counts, self._changed = dict.fromkeys(CUES, 0), threading.Condition()
        self._busy, self._whole_from = set(), dict.fromkeys(range(SITES), 0)
        self.destroyed, self._lost_for_good = None, 0
        """The site that has lost every copy, and how many blobs of its models and results it has since called lost."""
        record.listeners.append(self._overhear)

    def _overhear(self, line):
        with self._changed:
            if line["kind"] == "call":
                self._calls[line["call"]] = line["verb"], time.monotonic()
                if line["verb"] == "load":
                    self._cue("load", line["call"])
            elif line["kind"] == "answer":
                verb, asked = self._calls[line["call"]]
                if verb == "workers" and "sites" in line["value"] and asked > self._census_asked:
                    self.census, self._census_asked = line["value"], asked
                for job in line["value"] if verb == "jobs" else [line["value"]]:
                    if isinstance(job, dict) and {"state", "key"} <= job.keys():
                        self._hear_of(job, verb)

    def _hear_of(self, job, verb):
        if verb == "submit":
            self._cue("acknowledged", job["id"])
        if job["state"] == "running":
            self._cue("report" if "snapshot" in job else "set-up", (job["id"], job.get("snapshot")))
        if job["state"] == "converged":
            self._cue("converged", job["id"])

    def _cue(self, cue, subject):
        if (cue, subject) not in self._cued:
            self._cued.add((cue, subject))
            self._counts[cue] += 1
            self._changed.notify_all()

    def wait_for(self, cue, seconds=CUE_SECONDS):
        """Returns the moment that a client next hears this, and says whether one did."""
        with self._changed:
            count = self._counts[cue]
            came = cue != "any time" and self._changed.wait_for(lambda: self._counts[cue] > count, seconds)
        return cue if came else "any time"

    def holders(self, role):
        """The machines that had a role when last heard of, or else all workers."""
        workers, leads = self.census["workers"], {site["lead"] for site in self.census["sites"]}
        names = {
            "worker": [],
            "busy worker": [worker["machine"] for worker in workers if worker["blocks"]],
            "upper tier": [worker["machine"] for worker in workers if worker["upper_units"]],
            "site lead": [worker["machine"] for worker in workers if worker["id"] in leads],
            "coordinator": [self.census.get("coordinator_machine")],
            "etcd": [member.name for member in self.cluster.etcd.members],
        }[role]
        return [machine for machine in self.lab.machines if machine.name in names] or self.cluster.workers

    def site(self, site):
        return [worker for worker in self.cluster.workers if worker.site == site]

    def claim(self, machine, loses_data):
        """Reserves a machine for one fault. Data may be lost only at a site that has made good its last loss."""
        with self._changed:
            if machine in self._busy or (loses_data and not self.is_whole(machine.site)):
                return False
            self._busy.add(machine)
            if loses_data:
                self._whole_from[machine.site] = float("inf")
            return True

    def release(self, machine, lost_data):
        with self._changed:
            self._busy.remove(machine)
            if lost_data or self._whole_from[machine.site] not in (0, float("inf")):
                self.start_repair(machine.site)

    def start_repair(self, site):
        self._whole_from[site] = time.monotonic() + REPAIR_SECONDS

    def is_whole(self, site):
        """Whether the site has lost nothing, or has since had time to repair and says that it has."""
        if self._whole_from[site] and self._census_asked > self._whole_from[site]:
            for view in self.census["sites"]:
                beyond_repair = self._lost_for_good if site == self.destroyed else 0
                if view["name"] == f"site{site}" and view["reachable"] and view["short_of_copies"] == beyond_repair:
                    if view["machines"] == len(self.site(site)) and not self._busy.intersection(self.site(site)):
                        self._whole_from[site] = 0
        return not self._whole_from[site]

    def count_losses(self):
        """A site counts what is lost for good as short of copies too. A model has two blobs for each block."""
        if self.destroyed is not None:
            losses = []
            with suppress(OSError):
                status, body = self.cluster.client.request("GET", "/v1/losses", timeout=LOSSES_SECONDS)
                losses = json.loads(body) if status == 200 else []
            losses = [loss for loss in losses if loss["for_good"] or loss.get("without_their_disks")]
            self._lost_for_good = sum(len(loss["blocks"]) * (1 if loss["job"] else 2) for loss in losses)

    def kill(self, *machines):
        self.note_crashes(machines)
        for machine in machines:
            machine.kill()

    def note_crashes(self, machines):
        for machine in machines:
            if machine.crashed:
                log = machine.log.read_text(errors="replace")[-600:]
                self.record.note("crash", machine=machine.name, status=machine.process.returncode, log=log)
                machine.kill()
