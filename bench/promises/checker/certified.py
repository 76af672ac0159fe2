"""Promise 1: only a certified result is reported as converged, and a job ends once."""

import math

import numpy as np

from .. import systems
from .vectors import agree, distinct_residuals, fetched


def meets_tolerance(history, job, residual):
    """In the norm that it asked for. With only a `max_error`, any finite residual does."""
    request = history.request(job)

    def sizes(residual):
        return (residual.largest, residual.largest_rhs) if "norm" in request else (residual.norm, residual.rhs_norm)

    size, rhs_size = sizes(residual)
    allowed = max(request["rtol"] * rhs_size, request.get("atol", 0))
    if "reduction" in request:
        model = history.models[request["model"]]
        guess = np.load(history.folder / request["x0"]) if "x0" in request else np.zeros(model["unknowns"])
        allowed = max(allowed, request["reduction"] * sizes(systems.residual(history.folder, model, request, guess))[0])
    return size <= allowed if allowed or "max_error" not in request else math.isfinite(size)


def results_meet_the_tolerance_asked_for(history):
    for call, job, residual in distinct_residuals(history, of_results=True):
        if not residual or not meets_tolerance(history, job, residual):
            yield f"job {job} asked {history.request(job)}, and {call} returned a vector with {residual}"
        elif not agree(residual, reported := history.latest(job).get("relative_residual")):
            yield f"job {job} has a certificate for {reported}, but {call} returned a vector with {residual}"


def converged_means_certified(history):
    for job, sights in history.sights.items():
        for state in {sight.job["version"]: sight.job for sight in sights}.values():
            if state["certified"] != (state["state"] == "converged"):
                yield f"job {job} is {state['state']} with certified = {state['certified']}"
            elif state["certified"]:
                largest = abs(state["worst_residual"]), state.get("largest_outer_flow") or state["largest_rhs"]
                scale = state.get("outer_flows") or state["rhs_norm"]
                reported = systems.Residual(state["absolute_residual"], scale, 0, *largest)
                if not meets_tolerance(history, job, reported):
                    yield f"job {job} is converged, and itself reports {state['relative_residual']}"
                asked = history.request(job).get("max_error")
                if asked and not ((bound := state.get("error_bound")) is not None and bound <= asked):
                    yield f"job {job} asked for an error under {asked}, and is converged with the bound {bound}"


def bounded_vectors(history):
    """Each whole vector that was fetched and whose report has an error bound, with its call, job and bound."""
    seen = set()
    for call, job, x in fetched(history):
        snapshot = call.about["snapshot"] or history.latest(job).get("snapshot")
        reports = (sight.job for sight in history.sights[job] if sight.job.get("snapshot") == snapshot)
        bounds = [report["error_bound"] for report in reports if report.get("error_bound") is not None]
        whole = not call.about["rows"] and x.size == history.models[history.request(job)["model"]]["unknowns"]
        if bounds and whole and (identity := (job, snapshot, hash(x.tobytes()))) not in seen:
            seen.add(identity)
            yield call, job, min(bounds), x


def error_bounds_hold(history):
    for call, job, bound, x in bounded_vectors(history):
        request = history.request(job)
        least = systems.least_error_bound(history.folder, history.models[request["model"]], request, x)
        if not least <= bound:
            yield f"job {job} reported the error bound {bound}, but the vector of {call} allows none under {least}"


def an_amplification_is_proved_once(history):
    """A job is later than another if it was sent once that was seen to be certified. A wetland has no amplification."""
    proved = {}
    for job in history.sights:
        request, state = history.request(job), history.latest(job)
        is_wetland = history.models[request["model"]].get("nonlinear", "").startswith("wetland")
        if state["certified"] and "max_error" in request and not is_wetland:
            seen = min(sight.at for sight in history.sights[job] if sight.job["certified"])
            proved[state["model"]] = min(seen, proved.get(state["model"], math.inf))
    for job, sights in history.sights.items():
        state = history.latest(job)
        if proved.get(state["model"], math.inf) < history.first_sent("submit", key=state["key"]):
            if any("solve for a witness" in event["text"] for event in state["events"]):
                yield f"job {job} solved for a witness, after an earlier job had bounded an error on its model"
            elif any("snapshot" in sight.job and sight.job.get("error_bound") is None for sight in sights):
                yield f"job {job} has a report with no error bound, after an earlier job had one on its model"


def only_converged_jobs_have_results(history):
    for call, job, _ in fetched(history):
        if call.about["snapshot"] is None:
            for sight in history.sights[job]:
                final = sight.ended or (sight.linearizable and sight.call.sent > call.ended)
                if final and sight.job["state"] != "converged":
                    yield f"{call} returned a result of job {job}, which {sight.call} shows {sight.job['state']}"
                    break


def a_result_never_changes(history):
    first = {}
    for call, job, x in sorted(fetched(history), key=lambda fetch: bool(fetch[0].about["rows"])):
        identity, rows = (job, call.about["snapshot"]), call.about["rows"]
        if not rows:
            first.setdefault(identity, x)
        if identity in first and first[identity][slice(*rows or [None])].tobytes() != x.tobytes():
            yield f"{call} returned other values of job {job} than another fetch did"


def a_job_ends_once(history):
    for job, sights in history.sights.items():
        if end := next((sight for sight in sights if sight.ended), None):
            for sight in sights:
                if (sight.ended or sight.job["version"] >= end.job["version"]) and sight.job != end.job:
                    changed = [name for name in sight.job if sight.job[name] != end.job.get(name)]
                    yield f"job {job} ended in {end.call}, but {sight.call} shows it with another {changed}"
                    break


CHECKS = [
    results_meet_the_tolerance_asked_for,
    converged_means_certified,
    error_bounds_hold,
    an_amplification_is_proved_once,
    only_converged_jobs_have_results,
    a_result_never_changes,
    a_job_ends_once,
]
