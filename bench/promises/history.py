"""A record, read back: the calls with their answers, and every sight that a client had of each job."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from . import record


@dataclass
class Call:
    id: str
    verb: str
    about: dict
    sent: float
    answers: list = field(default_factory=list)
    """Pairs of time and value."""
    ended: float = math.inf
    status: int | None = None
    hung: bool = False
    stderr: str = ""

    @property
    def succeeded(self):
        return self.status == 0

    @property
    def value(self):
        return self.answers[-1][1] if self.answers else None

    @property
    def refusal(self):
        """The kind of the error that it ended with, if any."""
        return self.value["error"]["kind"] if isinstance(self.value, dict) and "error" in self.value else None

    def __str__(self):
        return f"{self.verb} (call {self.id})"


@dataclass
class Sight:
    """A job as one answer showed it. That was its state at some time up to `at`."""

    call: Call
    at: float
    job: dict

    @property
    def linearizable(self):
        """Whether that time is promised to be after the call was sent."""
        return self.call.verb in ("status", "jobs")

    @property
    def ended(self):
        return self.job["state"] in ("converged", "not-certified", "cancelled")


class History:
    def __init__(self, folder, lines):
        self.folder, self.notes, calls = Path(folder), defaultdict(list), {}
        for line in lines:
            if line["kind"] == "call":
                calls[line["call"]] = Call(line["call"], line["verb"], line["about"], line["at"])
            elif line["kind"] == "answer":
                calls[line["call"]].answers.append((line["at"], line["value"]))
            elif line["kind"] == "end":
                call = calls[line["call"]]
                call.ended, call.status, call.hung, call.stderr = map(line.get, ("at", "status", "hung", "stderr"))
            else:
                self.notes[line["kind"]].append(line)
        self.calls = list(calls.values())
        self.models = {note["model"]["name"]: note["model"] for note in self.notes["model"]}
        self.requests = {note["request"]["key"]: note["request"] for note in self.notes["request"]}
        self.simulations = {note["simulation"]["name"]: note["simulation"] for note in self.notes["simulation"]}
        self.sights = {}
        """For each of our jobs' ids, in the order in which the answers came."""
        for sight in sorted(self._all_sights(), key=lambda sight: sight.at):
            self.sights.setdefault(sight.job["id"], []).append(sight)

    @staticmethod
    def of(folder):
        return History(folder, record.read(folder))

    def _all_sights(self):
        for call in self.calls:
            for at, value in call.answers:
                for job in value if isinstance(value, list) else [value]:
                    if "state" in job and job.get("key") in self.requests:
                        yield Sight(call, at, {name: job[name] for name in job if name != "wall_s"})

    def calls_of(self, verb, **about):
        """Those that concern a simulation are left out, unless one is named."""
        calls = (call for call in self.calls if ("simulation" in call.about) == ("simulation" in about))
        return [call for call in calls if call.verb == verb and about.items() <= call.about.items()]

    def request(self, job):
        return self.requests[self.sights[job][0].job["key"]]

    def latest(self, job):
        return max((sight.job for sight in self.sights[job]), key=lambda job: job["version"])

    def acknowledged(self, job):
        """When a `submit` first answered with this job."""
        return next((sight.at for sight in self.sights[job] if sight.call.verb == "submit"), math.inf)

    def first_sent(self, verb, **about):
        """The time from which such a request may have taken effect, answered or not."""
        return min((call.sent for call in self.calls_of(verb, **about)), default=math.inf)

    def reported(self, job):
        """The relative residual of each snapshot that any answer told of."""
        reports = (report for sight in self.sights[job] for report in [*sight.job["history"], sight.job])
        return {report["snapshot"]: report["relative_residual"] for report in reports if "snapshot" in report}

    def has_lost_heads(self, simulation):
        """Whether every copy of a simulation's heads may have been destroyed."""
        return any(self.first_sent("simulate", simulation=simulation) < note["at"] for note in self.notes["destroyed"])

    def forfeited(self, job, of_result):
        """Whether its result, or else its snapshots, are not owed: we asked to delete it, or later destroyed every copy."""
        not_before = [self.first_sent("submit", key=self.request(job)["key"])]
        not_before += [s.call.sent for s in self.sights[job] if of_result and s.linearizable and not s.ended]
        doomed = self.first_sent("delete", job=job) < math.inf
        return doomed or any(max(not_before) < note["at"] for note in self.notes["destroyed"])
