"""Shows that the judge can fail: for each promise, a true record is falsified in a small way, and must then be faulted.

A forgery raises StopIteration if a record has nothing that it could falsify, and is then tried on the next.
"""

import copy
from collections import ChainMap
from collections.abc import Callable

import numpy as np

from .history import History, vector_of
from .judge import Function, Judge, has_another_matrix

FORGERIES = []


def forgery(*promises: str) -> Callable[[Function], Function]:
    return lambda forge: FORGERIES.extend((promise, forge) for promise in promises) or forge


class Forger:
    def __init__(self, history, vectors, promise):
        self.h, self.entries, self.promise = history, list(history.entries), promise
        self.vectors = ChainMap({}, vectors)

    def find(self, op, test=lambda entry: True, **fields):
        """A copy of the first such entry, put in its place. Requests must have succeeded, unless `outcome` is given."""
        fields = {"outcome": "ok"} | fields if "outcome" in next(iter(self.h.of(op))) else fields
        entry = next(it for it in self.h.of(op) if fields.items() <= it.items() and test(it))
        at = next(at for at, it in enumerate(self.entries) if it is entry)
        self.entries[at] = copy.deepcopy(entry)
        return self.entries[at]

    def sight(self, job, op="status", **changes):
        """Adds a sighting of a job, with changes, after everything else."""
        time = self.entries[-1]["t1"] + 1
        self.entries.append(
            {"op": op, "t0": time, "t1": time, "outcome": "ok", "job": job["id"], "answer": job | changes}
        )

    def job(self, test=lambda job, ask, options: True):
        """The last record of some certified job whose result was fetched."""
        return next(
            self.h.last[id] for id in self.h.results if id in self.h.asks and test(self.h.last[id], *self.h.asks[id])
        )

    def nudged(self, digest, by):
        vector = self.vectors[digest].copy()
        vector[np.nanargmax(vector)] += by
        self.vectors[f"{digest}+{by}"] = vector
        return f"{digest}+{by}"

    def nudge_result(self, job, by):
        for at, entry in enumerate(self.entries):
            if (
                entry["op"] == "fetch"
                and entry["outcome"] == "ok"
                and entry["job"] == job["id"]
                and not entry["snapshot"]
            ):
                self.entries[at] = entry | {
                    "vector" if "exit" in entry else "answer": self.nudged(vector_of(entry), by)
                }

    def without(self, op):
        if self.h.of(op):
            raise StopIteration

    def census(self, stage):
        return self.find("census", stage=stage)["found"]


@forgery("G1", "G27", "T1", "T3", "T10", "Y2", "Y8", "K7", "K8")
def a_result_is_slightly_wrong(f):
    marks = {"G27": "time_step", "T1": "edits", "T3": "duration", "T10": "conductivity", "Y8": "stresses"}
    kinds = {"Y2": "aquifer", "K7": "maze", "K8": "net"}

    def suits(job, ask, options):
        kind = f.h.recipes[ask["model"]]["kind"]
        is_plain = not {"max_error", "reduction"} & set(options) and not ask.get("time_step")
        return is_plain and marks.get(f.promise, "model") in ask and kinds.get(f.promise, kind) == kind

    f.nudge_result(f.job(suits), 1e-2)


@forgery("G1")
def an_old_answer_is_given(f):
    first = f.find("answer", lambda it: "stresses" in it["ask"])
    f.entries.append(first | {"what": "forged", "ask": first["ask"] | {"stresses": first["ask"]["stresses"] + 1}})


@forgery("Z4")
def two_exports_succeed(f):
    f.entries.append(f.find("export", lambda it: "store" in it) | {"job": 2**50})


@forgery("G38")
def a_model_is_replaced_by_its_namesake(f):
    name = f.find("load", lambda it: f.h.when("delete-model", model=it["model"]) == np.inf)["model"]
    entry = f.find("models", lambda it: it["t0"] > f.h.when("calm"))
    next(it for it in entry["answer"] if it["name"] == name)["id"] = 2**50


@forgery("G2")
def a_bound_is_exceeded(f):
    job = f.job(lambda job, ask, options: "max_error" in options and "time_step" not in ask)
    f.nudge_result(job, 2 * job["error_bound"] + 1e-8)


@forgery("G18")
def a_snapshot_is_not_what_was_reported(f):
    entry = f.find("fetch", lambda it: it["snapshot"] and "exit" not in it)
    f.entries = [it for it in f.entries if it is entry or it.get("snapshot") != entry["snapshot"]]
    entry["answer"] = f.nudged(entry["answer"], 1.0)


@forgery("G31")
def a_result_changes(f):
    entry = f.find(
        "fetch", is_last=True, test=lambda it: sum(other["job"] == it["job"] for other in f.h.of("fetch")) > 1
    )
    entry["answer"] = f.nudged(entry["answer"], 1e-9)


@forgery("G29")
def a_cancelled_job_gives_a_vector(f):
    entry = f.find("fetch", outcome="conflict", test=lambda it: f.h.last[it["job"]]["state"] == "cancelled")
    entry |= dict.fromkeys(["answer", "vector"], next(iter(f.h.results.values()))) | {"outcome": "ok"}


@forgery("G27")
def a_step_has_another_past(f):
    job = f.job(lambda job, ask, options: ask.get("time_step") and f.h.before.get(job["id"]) in f.h.results)
    f.sight(job, version=job["version"] + 1, past_hash="0" * 64)


@forgery("T7")
def an_extract_is_wrong(f):
    extract = f.find("extract", lambda it: it["batch"] and it["answer"]["values"] and it["answer"]["values"][0])
    extract["answer"]["values"][0] += 0.01


@forgery("Y4")
def a_budget_is_wrong(f):
    f.find("budget", lambda it: it["job"] in f.h.asked)["answer"]["recharge"]["inflow"] *= 1.00001


@forgery("A7")
def a_range_is_wrong(f):
    entry = f.find("part")
    entry["answer"] = f.nudged(entry["answer"], 1e-9)


@forgery("Y13")
def heads_are_misplaced(f):
    f.find("heads")["answer"][0]["head"].reverse()


@forgery("Z2")
def a_store_opens_too_soon(f):
    entry = f.find("opened", lambda it: "job" in it)
    entry["heads"] = [f.nudged(entry["heads"][0], np.nan)]


@forgery("Z1")
def a_store_names_another_job(f):
    f.find("opened", lambda it: "job" in it)["attributes"]["job"] += 1


CHANGED_RECORDS = {
    "G6": lambda job: {"version": 0, "certified": False},
    "G7": lambda job: {"version": job["version"] + 1},
    "G11": lambda job: {"version": 0, "certified": False, "state": "paused"},
    "G15": lambda job: {"version": job["version"] + 1, "certified": False, "state": "not-certified"},
    "G16": lambda job: {"events": [{"elapsed_s": 1, "text": "the job stepped down to plain"}]},
    "G17": lambda job: {"version": 0, "snapshot": job["snapshot"] + 1},
    "G19": lambda job: {"sweeps": -1},
    "G20": lambda job: {"version": 0},
    "G23": lambda job: {"id": 2**50},
    "G38": lambda job: {"version": job["version"] + 1, "certified": False, "state": "cancelled"},
    "G41": lambda job: {"version": job["version"] + 1, "certified": False, "state": "not-certified"},
}


@forgery(*CHANGED_RECORDS)
def a_record_is_changed(f):
    is_untouched = lambda id: f.h.may_go[id] == np.inf and f.h.when("cancel", job=id) == np.inf and not f.h.setback(id)  # noqa: E731
    job = f.job(lambda job, ask, options: job["id"] in f.h.asked and is_untouched(job["id"]))
    f.sight(job, **CHANGED_RECORDS[f.promise](job))


@forgery("G22")
def an_audited_vector_is_not_stored(f):
    job = f.job(lambda job, ask, options: options.get("audit") and len(job["history"]) > 1)
    f.sight(job, version=job["version"] + 1, audited=[])


@forgery("K6")
def another_method_is_taken(f):
    f.sight(f.job(lambda job, ask, options: "method" in options), version=0, method="plain")


@forgery("G26")
def a_later_job_has_no_bound(f):
    def is_later(job, ask, options):
        if has_another_matrix(ask):
            return False
        proofs = [
            it for it in f.h.last.values() if it["model"] == job["model"] and it["max_error"] and it["id"] in f.h.asks
        ]
        proofs = [it for it in proofs if not has_another_matrix(f.h.asks[it["id"]][0])]
        proofs = [seen["t1"] for it in proofs for seen, record in f.h.jobs[it["id"]] if record["certified"]]
        return (
            job["id"] in f.h.asked and job["amplification"] and f.h.asked[job["id"]]["t0"] > min(proofs, default=np.inf)
        )

    f.sight(f.job(is_later), version=0, error_bound=None)


@forgery("G21")
def a_stream_repeats_itself(f):
    f.entries.append(f.find("event"))


@forgery("G8", "S11", "T6", "Y6")
def a_job_is_lost(f):
    judge = Judge([], {})
    judge.h = f.h
    job = f.job(
        lambda job, ask, options: f.h.may_go[job["id"]] == np.inf and judge.promise_to_keep(job["id"]) == f.promise
    )
    f.sight(job)
    f.entries[-1] |= {"outcome": "not-found", "answer": None}


@forgery("S11", "S13", "T7", "T9", "Y6")
def a_job_outstays(f):
    f.without("rebalance")

    def should_go(id):
        name, at = f.h.members.get(id, (None, None))
        return {
            "S11": lambda: (
                "keep_last" in f.h.asks[id][1]
                and f.h.may_go[id] < np.inf
                and f.h.of("run")[0]["scenario"] != "relocation"
            ),
            "T7": lambda: f.h.batch_plans.get(name, {}).get("zones") and f.h.when("delete-batch", batch=name) == np.inf,
            "T9": lambda: name and f.h.when("delete-batch", batch=name) < np.inf,
            "Y6": lambda: name in f.h.simulation_plans and at not in f.h.simulation_plans[name]["keep"],
        }[f.promise.replace("S13", "S11")]()

    jobs = f.census("last")["jobs"]
    gone = [job for id, job in f.h.last.items() if id in f.h.asks and job["certified"] and job not in jobs]
    jobs.append(next(job for job in gone if should_go(job["id"])))


@forgery("G9", "G33", "G36")
def a_result_is_lost(f):
    if f.promise == "G33":
        f.find("fault", kind="rot")
    first = min(f.h.of("fetch"), key=lambda it: (not it.get("is_last"), it["job"]))
    if f.promise == "G36":
        f.find("drained", lambda it: f.h.known_at[first["job"]] < it["t1"], is_released=True)
    f.find("fetch", is_last=True, job=first["job"])["outcome"] = "storage"


@forgery("G30", "S2", "S9")
def a_job_jumps_the_queue(f):
    is_in_turn = "--one-job-at-a-time" in f.h.of("run")[0]["cluster"]["options"]
    first = f.job(lambda job, ask, options: job["id"] in f.h.asked and is_in_turn == (f.promise == "S9"))
    later = next(f.h.last[id] for id, asked in f.h.asked.items() if asked["t0"] > f.h.known_at[first["id"]])
    queued = first | {
        "state": "queued",
        "events": [],
        "elapsed_s": 0,
        "priority": "high" if f.promise == "S2" else "low",
    }
    f.find("unended")["answer"] = [queued, later | {"state": "running", "model": first["model"], "priority": "low"}]


@forgery("S1")
def too_many_jobs_run(f):
    f.find("unended")["answer"] = [f.job() | {"state": "running"}] * 7


@forgery("T6", "T8", "A2")
def a_batch_changes(f):
    f.without("rebalance")
    entry = f.find("batch", lambda it: "exit" not in it and it["answer"]["state"] == "finished")
    f.entries.append(entry := copy.deepcopy(entry) | {"t0": entry["t1"] + 1, "t1": entry["t1"] + 1})
    entry["answer"]["members"][0] |= {"T6": {"job": 2**50}, "A2": {"outcome": None}}.get(f.promise, {})
    entry["answer"]["model"] = f.h.batches[entry["batch"]][0][1]["model"]  # On a twin it would be another batch.
    entry["answer"]["id"] += 2**50 * (f.promise == "T8")


@forgery("G28")
def a_step_is_certified_twice(f):
    f.find("simulation", lambda it: it["answer"]["certified"])["answer"]["certified"][0] = 2**50


@forgery("T5", "Y5", "Y7", "G14")
def work_never_ends(f):
    f.find("batch-plan")
    found = f.census("calm")[{"T5": "batches", "G14": "jobs"}.get(f.promise, "simulations")]
    was_cancelled = lambda it: f.h.when("cancel-simulation", simulation=it["name"]) < np.inf  # noqa: E731
    if f.promise in ("Y5", "Y7"):  # One that was begun anew on a twin has taken the place of its namesake.
        found = {it["name"]: it for it in sorted(found, key=lambda it: it["model"])}.values()
        found = [it for it in found if f.h.when("doomed", simulation=it["name"]) == np.inf]
    next(it for it in found if f.promise != "Y7" or was_cancelled(it))["state"] = "running"


@forgery("G24", "G37", "A1", "A8", "X1", "Z4")
def a_wrong_request_is_granted(f):
    entry = next(it for it in f.entries if it.get("must_refuse") == f.promise)
    f.entries.append(entry | {"op": "granted", "outcome": "ok"})


@forgery("G12", "G34", "O4", "O7", "O8", "S4", "S6", "S12")
def an_errand_fails(f):
    f.find("probe", promise=f.promise, succeeded=True)["succeeded"] = False


@forgery("G13", "G39", "S3")
def somebody_stands_still(f):
    f.find("progress", promise=f.promise)["gains"]["somebody"] = 0


CHANGED_ENTRIES = {
    "A4": ("load", {"outcome": "crashed"}),
    "A5": ("verify", {"answer": {"verified": False}}),
    "G10": ("repair", {"is_repaired": False}),
    "G25": ("load", {"outcome": "conflict"}),
    "G32": ("log", {"panics": ["thread 'compute' panicked"]}),
    "O5": ("without-blocks", {"what": "a site is away", "state": "running"}),
    "O6": ("losses", {"t0": 1e9, "answer": [{"job": 1, "model": 1, "blocks": [0], "for_good": True}]}),
    "O10": ("waiting", {"state": "running", "message": None}),
    "O11": ("doctor", {"trouble": "a worker is dead", "exit": 0}),
    "S10": ("columns", {"columns": 8}),
    "Z3": ("written", {"is_done": False}),
}


@forgery(*CHANGED_ENTRIES)
def an_entry_is_changed(f):
    op, changes = CHANGED_ENTRIES[f.promise]
    f.find(op).update(changes)


@forgery("A6")
def a_file_is_torn(f):
    f.entries.append(f.find("fetch", lambda it: "exit" in it) | {"outcome": "unavailable"})


def forge_all(records):
    """Tries each forgery on the first record that allows it. Returns those that were caught, missed and never allowed."""
    untried, caught, missed = list(FORGERIES), [], []
    for entries, vectors in records:
        history, memory, true = History(entries), {}, {}
        excused = {promise for it in history.of("excused") for promise in it["promises"]}
        for promise, forge in [it for it in untried if it[0] not in excused]:
            forger = Forger(history, vectors, promise)
            try:
                forge(forger)
            except StopIteration:
                continue
            untried.remove((promise, forge))
            if promise not in true:
                true[promise] = Judge(entries, vectors, memory).judge(promise).breaches[promise]
            if not set(Judge(forger.entries, forger.vectors, memory).judge(promise).breaches[promise]) - set(
                true[promise]
            ):
                missed.append(f"{promise} ({forge.__name__})")
            else:
                caught.append(promise)
        if not untried:
            break
    return caught, missed, [promise for promise, _ in untried]


def try_forgeries(records):
    """Returns 0 if every forgery that some record allowed was caught."""
    caught, missed, untried = forge_all(records)
    print(f"Forgeries: {len(caught)} of {len(FORGERIES)} were caught. Missed: {missed or 'none'}.")
    print(f"No record allowed: {untried or 'none'}.\n")
    return 2 if missed else 0
