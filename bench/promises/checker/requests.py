"""What follows from the promises: requests are safe to repeat, jobs start in order, and deleted ones stay deleted."""

import math
from collections import defaultdict
from itertools import pairwise, permutations

BAD_INPUT = 2


def a_key_names_one_job(history):
    jobs = defaultdict(list)
    for job in history.sights:
        jobs[history.request(job)["key"]].append(job)
    for key, ids in jobs.items():
        for earlier, later in pairwise(ids):
            if history.sights[later][0].at < history.first_sent("delete", job=earlier):
                yield f"the key {key} gave job {earlier} and job {later}"
            calls = [{s.call.id for s in history.sights[job] if s.call.verb == "submit"} for job in (earlier, later)]
            if calls[0] & calls[1]:
                yield f"one submission of the key {key} brought job {earlier} back as job {later}"


def a_key_with_other_options_is_refused(history):
    for call in history.calls_of("submit", misuse=True):
        if call.succeeded:
            yield f"{call} used the key {call.about['key']} with another tolerance, and was accepted"


def jobs_on_one_model_start_in_order(history):
    """These users give no priorities, so a job is queued behind a later one only if it has had to give way."""

    def started(sight):
        return sight.job["state"] in ("running", "paused", "converged")

    def waits(sight):
        return sight.job["state"] == "queued" and not any("gave way" in it["text"] for it in sight.job["events"])

    submitted = {job: history.first_sent("submit", key=history.request(job)["key"]) for job in history.sights}
    start = {job: min((s.at for s in sights if started(s)), default=math.inf) for job, sights in history.sights.items()}
    for first, second in permutations(history.sights, 2):
        is_same_model = history.latest(first)["model"] == history.latest(second)["model"]
        if is_same_model and history.acknowledged(first) < submitted[second]:
            if any(s.linearizable and waits(s) and start[second] < s.call.sent for s in history.sights[first]):
                yield f"job {second} started while job {first} was queued, though it was submitted later"


def cancelled_and_deleted_jobs_stay_so(history):
    for call in history.calls_of("cancel") + history.calls_of("delete"):
        for sight in history.sights.get(call.about.get("job"), []) if call.succeeded else []:
            if sight.linearizable and sight.call.sent > call.ended and (call.verb == "delete" or not sight.ended):
                yield f"after {call}, {sight.call} shows job {sight.job['id']} {sight.job['state']}"
                break


def sound_requests_are_not_called_wrong(history):
    """A fault may make a request fail, but not as the user's mistake: nobody would repeat it."""

    def names_a_deleted_model(call):
        if call.verb != "submit" or call.refusal != "not-found":
            return False
        return history.first_sent("delete", model=history.requests[call.about["key"]]["model"]) < call.ended

    def repeats_a_deleted_job(call):
        """Only one that was under way during the deletion: a command that is begun afterwards may use the key again."""
        if call.verb != "submit" or call.refusal != "conflict" or "late repeat" not in str(call.value):
            return False
        jobs = [job for job in history.sights if history.request(job)["key"] == call.about["key"]]
        return any(history.first_sent("delete", job=job) < call.ended and call.sent < gone(job) for job in jobs)

    def gone(job):
        return min((call.ended for call in history.calls_of("delete", job=job) if call.succeeded), default=math.inf)

    for call in history.calls:
        is_too_late = names_a_deleted_model(call) or repeats_a_deleted_job(call)
        expected = call.about.get("misuse") or call.verb in ("fetch", "delete") or is_too_late
        if call.status == BAD_INPUT and not (expected and call.refusal in ("conflict", "not-found")):
            yield f"{call}: {call.value or call.stderr}"


def commands_neither_hang_nor_crash(history):
    for call in history.calls:
        if call.hung or call.status not in (None, 0, 1, 2, 3):
            yield f"{call} {'hung' if call.hung else f'ended with status {call.status}'}: {call.stderr}"


def the_record_is_complete(history):
    """So that a record with nothing in it does not pass."""
    if not history.notes["closed"]:
        yield "nobody asked for the results at the end"
    if not any(call.succeeded and call.about["snapshot"] is None for call in history.calls_of("fetch")):
        yield "no result was fetched"


CHECKS = [
    a_key_names_one_job,
    a_key_with_other_options_is_refused,
    jobs_on_one_model_start_in_order,
    cancelled_and_deleted_jobs_stay_so,
    sound_requests_are_not_called_wrong,
    commands_neither_hang_nor_crash,
    the_record_is_complete,
]
