"""Promise 3: a stalled process stops no other, and faults never make a job give up or step down."""

from collections import defaultdict

SPAN_SECONDS = 2
"""Far longer than a sweep, or than a worker's count takes to reach the coordinator."""
LEAST_COMPARISONS = 3


def has_work(history, call):
    """Whether the cluster said that it was running a job, or should have been. Between jobs, workers keep idle blocks."""

    def is_owed(job, sights):
        return history.acknowledged(job) < call.sent and any(
            sight.at > call.ended and not sight.ended for sight in sights
        )

    return bool(call.value.get("estimate")) or any(is_owed(*entry) for entry in history.sights.items())


def sweeps_during_stalls(history):
    """A machine, and its count of sweeps at both ends of a span in which it had blocks while others were stalled."""
    for stall, resuming in zip(history.notes["stalled"], history.notes["resuming"]):
        spans = {}
        for call in history.calls_of("workers"):
            if not (call.succeeded and stall["at"] < call.sent and call.ended < resuming["at"]):
                continue
            if not has_work(history, call):
                spans.clear()
                continue
            workers = call.value["workers"]
            # A count that a stalled lead passed on is old news.
            stalled = {worker["id"] for worker in workers if worker["machine"] in stall["machines"]}
            heard = {site["name"] for site in call.value["sites"] if site["reachable"] and site["lead"] not in stalled}
            for worker in (worker for worker in workers if worker["id"] not in stalled):
                name = worker["machine"]
                if not (worker["site"] in heard and worker["alive"] and worker["blocks"]):
                    spans.pop(name, None)
                    continue
                start, sweeps = spans.setdefault(name, (call, worker["sweeps"]))
                if call.sent - start.ended >= SPAN_SECONDS:
                    yield name, start, sweeps, call, worker["sweeps"]
                    spans[name] = call, worker["sweeps"]


def others_iterate_during_a_stall(history):
    for machine, start, before, end, after in sweeps_during_stalls(history):
        if not after > before:
            yield f"{machine} had blocks, and stood at {before} sweeps in {start} and {after} in {end}"


def a_stall_is_seen_with_a_job_under_way(history):
    """So that the check above cannot pass for want of anything to compare."""
    if history.notes["stalled"] and (count := len(list(sweeps_during_stalls(history)))) < LEAST_COMPARISONS:
        yield f"only {count} sweep counts could be compared during the stalls"


def every_job_ends_once_faults_heal(history):
    for note in history.notes["settled"]:
        for job, sights in history.sights.items():
            owed = history.acknowledged(job) < note["at"] < history.first_sent("delete", job=job)
            if owed and not any(sight.ended and sight.at < note["at"] for sight in sights):
                last = next((s.job for s in reversed(sights) if s.at < note["at"]), sights[0].job)
                yield f"job {job} is {last['state']} after {note['seconds']} s without faults: {last['message']}"


def no_job_gives_up(history):
    """No user sets a time limit, and every system is one that its method solves."""
    for job, sights in history.sights.items():
        if end := next((sight for sight in sights if sight.ended), None):
            cancelled = end.job["state"] == "cancelled" and history.first_sent("cancel", job=job) < end.at
            if end.job["state"] != "converged" and not cancelled:
                yield f"job {job} ended as {end.job['state']}: {end.job['message']}"


def no_job_steps_down(history):
    """Jobs on one model that leave the choice to the system must all have one method, from first to last."""
    methods = defaultdict(dict)
    for job, sights in history.sights.items():
        request = history.request(job)
        for sight in sights:
            methods[request["model"], request.get("method")].setdefault(sight.job["method"], job)
    for (model, asked), used in methods.items():
        if len(used.keys() | ({asked} if asked else set())) > 1:
            events = history.latest(list(used.values())[-1])["events"]
            yield f"on {model}, asked for {asked or 'any method'}, these jobs had these: {used}; {events}"


def no_process_ends_by_itself(history):
    for note in history.notes["crash"]:
        yield f"{note['machine']} ended with status {note['status']}: {note['log']}"


CHECKS = [
    others_iterate_during_a_stall,
    a_stall_is_seen_with_a_job_under_way,
    every_job_ends_once_faults_heal,
    no_job_gives_up,
    no_job_steps_down,
    no_process_ends_by_itself,
]
