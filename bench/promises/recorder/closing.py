"""After the faults: waits for every job to end, and asks for all that should still be there.

What to ask for is read from the record, so this can be done by another process, after any outage.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from ..history import History
from .hydrologist import look
from .user import ENDED

SNAPSHOTS_SAMPLED = 2


def wait_for_jobs(seat, seconds):
    """The last list of this record's jobs: all ended, unless time ran out."""
    deadline, keys, jobs = time.monotonic() + seconds, History.of(seat.record.folder).requests, []
    while time.monotonic() < deadline:
        if (outcome := seat.run("jobs")).succeeded:
            jobs = [job for job in outcome.value if job["key"] in keys]
            if all(job["state"] in ENDED for job in jobs):
                break
        time.sleep(0.3)
    _wait_for_simulations(seat, deadline)
    seat.record.note("settled", seconds=seconds)
    return jobs


def _wait_for_simulations(seat, deadline):
    """Those of this record, by name, as they were last seen."""
    names, ours = History.of(seat.record.folder).simulations, {}
    while names and time.monotonic() < deadline:
        ours = {name: it for name, it in look(seat).items() if name in names}
        if ours and all(it["state"] != "running" for it in ours.values()):
            break
        time.sleep(0.3)
    return ours


def fetch_everything(seats, jobs, seconds, snapshots=SNAPSHOTS_SAMPLED):
    """Every result, and some of each audited job's reports. These fetches are `due`: they may not fail."""
    history, deadline = History.of(seats[0].record.folder), time.monotonic() + seconds
    wanted = []
    for job in (job for job in jobs if not history.forfeited(job["id"], of_result=True)):
        wanted += [(job["id"], None)] if job["state"] == "converged" else []
        if history.requests[job["key"]]["audit"] and not history.forfeited(job["id"], of_result=False):
            earlier = sorted(history.reported(job["id"]))[-256 : -1 if job["certified"] else None]
            wanted += [(job["id"], number) for number in random.sample(earlier, min(snapshots, len(earlier)))]

    steps = [
        (it["certified"][month], {"simulation": name, "month": month})
        for name, it in _wait_for_simulations(seats[0], deadline).items()
        for month in history.simulations[name]["keep"]
        if month < len(it["certified"]) and not history.has_lost_heads(name)
    ]

    def fetch(*item, **about):
        random.choice(seats).fetch(*item, give_up=lambda: time.monotonic() > deadline, due=True, **about)

    with ThreadPoolExecutor(16) as threads:
        list(threads.map(lambda item: fetch(*item), wanted))
        list(threads.map(lambda step: fetch(step[0], **step[1]), steps))
    seats[0].insist(lambda: time.monotonic() > deadline, "models")
    seats[0].insist(lambda: time.monotonic() > deadline, "jobs")
    seats[0].record.note("closed")
