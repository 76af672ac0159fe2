"""Judges a record against docs/guarantees.md. A check is named for its claim and yields each breach of it."""

from collections import Counter
from dataclasses import dataclass

from . import certified, durable, live, reports, requests, transient

CHECKS = {
    "promise 1": certified.CHECKS,
    "promise 2": durable.CHECKS,
    "promise 3": live.CHECKS,
    "promise 4": reports.CHECKS,
    "requests": requests.CHECKS,
    "simulations": transient.CHECKS,
}
VARIETIES = ("edits", "max_error", "norm", "reduction", "nonlinear", "krylov", "damping", "flow")


@dataclass(frozen=True)
class Breach:
    promise: str
    check: str
    detail: str

    def __str__(self):
        return f"{self.promise}, {self.check}: {self.detail}"


def breaches(history):
    return [
        Breach(promise, check.__name__, detail)
        for promise, checks in CHECKS.items()
        for check in checks
        for detail in check(history)
    ]


def coverage(history):
    """How much there was to judge."""
    fetches = [call for call in history.calls_of("fetch") if call.succeeded and not call.about["rows"]]
    counts = Counter(history.latest(job)["state"] for job in history.sights)
    counts["calls"] = len(history.calls)
    counts["reports"] = sum(len(history.reported(job)) for job in history.sights)
    counts["results recomputed"] = sum(call.about["snapshot"] is None for call in fetches)
    counts["reports recomputed"] = len(fetches) - counts["results recomputed"]
    counts["error bounds recomputed"] = sum(1 for _ in certified.bounded_vectors(history))
    for job in (job for job in history.sights if history.latest(job)["certified"]):
        asked = history.request(job) | history.models[history.request(job)["model"]]
        counts.update(f"converged with {what}" for what in VARIETIES if what in asked or what == asked.get("method"))
        if history.latest(job).get("enclosure"):
            counts["converged with fences" if "nonlinear" in asked else "converged with a tailored witness"] += 1
    counts["time steps recomputed"] = sum(1 for _ in transient.balances(history))
    counts["seen paused"] = sum(any(s.job["state"] == "paused" for s in sights) for sights in history.sights.values())
    counts["sweep counts compared"] = len(list(live.sweeps_during_stalls(history)))
    counts["faults"] = len(history.notes["fault"])
    counts["faults with a job under way"] = sum(_under_way(history, note["at"]) for note in history.notes["fault"])
    counts["faults aimed at an upper tier"] = sum(note.get("role") == "upper tier" for note in history.notes["fault"])
    counts["faults in set-up"] = sum(note["cue"] == "set-up" for note in history.notes["fault"])
    return counts


def _under_way(history, at):
    """Whether some job was acknowledged before this time, and certainly had not ended."""
    return any(
        history.acknowledged(job) < at and any(not s.ended and s.linearizable and s.call.sent > at for s in sights)
        for job, sights in history.sights.items()
    )
