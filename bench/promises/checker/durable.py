"""Promise 2: what was acknowledged survives, and a job that lacks a block pauses and says so."""


def acknowledged_jobs_stay(history):
    lists = [call for call in history.calls_of("jobs") if call.succeeded]
    for job in history.sights:
        denials = [call for call in lists if all(listed["id"] != job for listed in call.value)]
        denials += [call for call in history.calls if call.about.get("job") == job and call.refusal == "not-found"]
        acknowledged, doomed = history.acknowledged(job), history.first_sent("delete", job=job)
        for call in denials:
            if call.verb != "fetch" and acknowledged < call.sent and call.ended < doomed:
                yield f"job {job} was acknowledged, and {call} does not know it"
                break


def loaded_models_stay(history):
    lists = [call for call in history.calls_of("models") if call.succeeded]
    for name in history.models:
        loads = [call for call in history.calls_of("load", model=name) if call.succeeded]
        doomed = history.first_sent("delete", model=name)
        for call in lists if loads else []:
            if loads[0].ended < call.sent and call.ended < doomed and all(m["name"] != name for m in call.value):
                yield f"model {name} was loaded, and {call} does not list it"
                break


def stored_vectors_can_be_fetched(history):
    """Once faults have healed, that is. While they last a fetch may fail, but must not deny that the vector exists."""
    last_tries = {call.about["file"]: call for call in history.calls_of("fetch")}
    for call in last_tries.values():
        job, snapshot = call.about["job"], call.about["snapshot"]
        known = [sight.job for sight in history.sights[job] if sight.at < call.sent]
        stored = any(state["certified"] if snapshot is None else snapshot in state["audited"] for state in known)
        denied = stored and call.refusal in ("not-found", "conflict") and not history.notes["taken"]
        if not call.succeeded and (call.about.get("due") or denied) and not history.forfeited(job, snapshot is None):
            yield f"{call} of job {job}, snapshot {snapshot}: {call.value}"


def paused_jobs_name_their_blocks(history):
    for job, sights in history.sights.items():
        blocks = range(history.models[history.request(job)["model"]]["blocks"])
        for sight in sights:
            missing, message = sight.job["missing_blocks"], sight.job["message"]
            if sight.job["state"] == "paused" and not (missing and message and all(b in blocks for b in missing)):
                yield f"{sight.call} shows job {job} paused, missing {missing}, saying {message!r}"
                break


def a_job_without_a_block_pauses(history):
    """From a "taken" note to its "returning", no copy of a site's blocks exists. Only a gallery can be made anew."""
    for taken, returning in zip(history.notes["taken"], history.notes["returning"]):
        during = [
            sight
            for sights in history.sights.values()
            for sight in sights
            if sight.linearizable and taken["at"] < sight.call.sent and sight.at < returning["at"]
        ]
        witness = [sight.job["state"] for sight in during if sight.job["id"] == taken["job"]]
        if witness[-1:] not in (["converged"], ["cancelled"]) and all(s.job["state"] != "paused" for s in during):
            yield f"job {taken['job']} had blocks without a copy for {returning['at'] - taken['at']:.0f} s; none paused"
        if "queued" in witness and "converged" in witness:
            yield f"job {taken['job']} started and converged while some of its blocks had no copy"


def lost_copies_are_made_again(history):
    for note in history.notes["unrepaired"]:
        yield f"{note['seconds']} s after the faults had healed, the cluster was not whole: {note['cluster']}"


CHECKS = [
    acknowledged_jobs_stay,
    loaded_models_stay,
    stored_vectors_can_be_fetched,
    paused_jobs_name_their_blocks,
    a_job_without_a_block_pauses,
    lost_copies_are_made_again,
]
