"""Promise 1: only a certified result is reported as converged, and a job ends once."""

from .vectors import agree, distinct_residuals, fetched


def tolerance(request, rhs_norm):
    return max(request["rtol"] * rhs_norm, request.get("atol", 0))


def results_meet_the_tolerance_asked_for(history):
    for call, job, residual in distinct_residuals(history, of_results=True):
        if not residual or not residual.norm <= tolerance(history.request(job), residual.rhs_norm):
            yield f"job {job} asked {history.request(job)}, and {call} returned a vector with {residual}"
        elif not agree(residual, reported := history.latest(job).get("relative_residual")):
            yield f"job {job} has a certificate for {reported}, but {call} returned a vector with {residual}"


def converged_means_certified(history):
    for job, sights in history.sights.items():
        for state in {sight.job["version"]: sight.job for sight in sights}.values():
            if state["certified"] != (state["state"] == "converged"):
                yield f"job {job} is {state['state']} with certified = {state['certified']}"
            elif state["certified"]:
                if not state["absolute_residual"] <= tolerance(history.request(job), state["rhs_norm"]):
                    yield f"job {job} is converged, and itself reports {state['relative_residual']}"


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
    only_converged_jobs_have_results,
    a_result_never_changes,
    a_job_ends_once,
]
