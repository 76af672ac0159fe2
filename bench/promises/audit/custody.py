"""The judge's checks of the runs in ordeals.py, and the forgeries that show that each can fail."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from .forgeries import Forger, a_wrong_request_is_granted, an_errand_fails, forgery
from .history import History
from .judge import Judge, holds
from .newer import granted

LARGEST_ERROR = 1e-5
"""Of a head that was solved to the default tolerance, in metres."""

forgery("DL4", "DL5", "QA1", "QA3", "FI1", "FI2", "US11", "RB13", "RB14")(a_wrong_request_is_granted)
forgery("CP17", "RB12")(an_errand_fails)


def _exact(j: Judge, ask: dict[str, Any]) -> Any:
    def compute() -> Any:
        model, step = j.model(ask["model"]), ask.get("time_step")
        past = _exact(j, ask | {"time_step": step - 1}) if step else model.initial * model.active.ravel()
        return model.asked(ask if step is None else ask | {"past": 0}, [past]).exact(past)[0].astype(float)

    return j.remembered(["delivered", ask], compute)


@holds("DL2", "DL3", "QA1", "FI1")
def what_was_asked_for_is_delivered(j: Judge) -> None:
    for entry in j.h.of("delivered"):
        ask, error = entry["ask"], np.inf
        if entry["vector"]:
            error = abs(j.vectors[entry["vector"]] - _exact(j, ask))[j.model(ask["model"]).active.ravel()].max()
        j.check(entry["promise"], error < LARGEST_ERROR, f"the heads of {ask} are {error:.1e} off, or missing")
        j.totals["results recomputed"] += 1


@forgery("DL2", "DL3")
def heads_are_missing(f: Forger) -> None:
    f.find("delivered", promise=f.promise)["vector"] = None


@forgery("DL2", "DL3", "QA1", "FI1")
def other_heads_are_delivered(f: Forger) -> None:
    entry = f.find("delivered", promise=f.promise)
    entry["vector"] = f.nudged(entry["vector"], 10 * LARGEST_ERROR)


@holds("DL4", "DL5")
def a_refusal_changes_no_output(j: Judge) -> None:
    for entry in j.h.of("untouched"):
        j.check(entry["promise"], entry["before"] == entry["after"], f"{entry['by']} changed an earlier output")


@forgery("DL4", "DL5")
def an_output_is_written_over(f: Forger) -> None:
    f.find("untouched", promise=f.promise)["after"] = "another"


def _starts_from_last(h: History) -> Iterator[tuple[int, dict[str, Any]]]:
    return ((id, it["ask"]) for id, it in h.asked.items() if it["ask"].get("from_job") == "last")


def _what_ifs_of_others(h: History, user: str | None) -> list[int]:
    changed = (id for id, (ask, _) in h.asks.items() if {"changes", "edits", "conductivity"} & set(ask))
    return [id for id in changed if id in h.last and h.last[id].get("user") != user]


@holds("QA2")
def last_is_no_what_if_of_another(j: Judge) -> None:
    for id, ask in _starts_from_last(j.h):
        start = j.h.last[id]["from_job"]
        j.check("QA2", start not in _what_ifs_of_others(j.h, ask.get("user")), f"job {id} started from job {start}")


@forgery("QA2")
def a_job_starts_from_the_what_if_of_another(f: Forger) -> None:
    id, ask = next(_starts_from_last(f.h))
    job, start = f.h.last[id], next(iter(_what_ifs_of_others(f.h, ask.get("user"))))
    f.sight(job, version=job["version"] + 1, from_job=start)


def _hopeless_jobs(h: History) -> Iterator[dict[str, Any]]:
    keys = {it["key"] for it in h.of("doomed") if it.get("has_no_solution")}
    return (job for job in h.last.values() if job["key"] in keys)


@holds("QA4")
def what_cannot_balance_is_not_certified(j: Judge) -> None:
    for job in _hopeless_jobs(j.h):
        j.check("QA4", job["state"] == "not-certified", f"job {job['id']} has no solution, and is {job['state']}")


@forgery("QA4")
def a_pumped_island_is_certified(f: Forger) -> None:
    job = next(_hopeless_jobs(f.h))
    f.sight(job, version=job["version"] + 1, state="converged", certified=True)


@holds("CP18", "CP19")
def what_is_out_of_reach_is_neither_safe_nor_lost(j: Judge) -> None:
    for entry in j.h.of("drained-without-etcd"):
        j.check("CP18", not entry["is_released"], f"at {entry['t1']:.0f} s a drain gave 0, with etcd lost")
    safe = {it["job"] for ruin in j.h.of("destruction") for it in ruin["results"] if it["site_with_equations"]}
    for entry in (it for it in granted(j, "losses") if it.get("is_a_site_off")):
        lost = sorted(safe & {it["job"] for it in entry["answer"] if it["for_good"] or it.get("without_their_disks")})
        j.check("CP19", not lost, f"the jobs {lost} were called lost while a site with their spares was off")


@forgery("CP18")
def a_replica_drains_without_etcd(f: Forger) -> None:
    f.find("drained-without-etcd")["is_released"] = True


@forgery("CP19")
def a_result_out_of_reach_is_called_lost(f: Forger) -> None:
    job = next(it["job"] for it in f.find("destruction")["results"] if it["site_with_equations"])
    f.find("losses", is_a_site_off=True)["answer"].append({"job": job, "for_good": True})
