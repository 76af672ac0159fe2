"""Large faults, each of which has the cluster to itself."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lab import SITES, wait_until
from lab.client import api_url

from ..checker.live import a_stall_is_seen_with_a_job_under_way
from ..history import History
from ..recorder.user import ENDED, load, submit
from .stage import CUES
from .storm import ROLES, storm

CUE_SECONDS = 15
STALL_SECONDS = 7
MOST_STALLS = 3
PATIENCE_SECONDS = 60
UPLOADS = {"rhs", "edits", "reduction"}
"""A job with one of these needs more than its model: a `reduction` needs its guess."""


def stall_a_worker(stage, crowd, chance):
    _stall(stage, crowd, chance, lambda: [chance.choice(stage.holders(chance.choice(["upper tier", "busy worker"])))])


def stall_a_site(stage, crowd, chance):
    """Nobody can take its blocks over, so a solver that waits would stand still."""
    _stall(stage, crowd, chance, lambda: stage.site(chance.randrange(SITES)))


def _stall(stage, crowd, chance, choose):
    """Again if the last job ended just before it, since a stalled site lets no new one in. Every stall is judged."""
    for _ in range(MOST_STALLS):
        _stall_once(stage, crowd, chance, choose)
        if not any(a_stall_is_seen_with_a_job_under_way(History.of(stage.record.folder))):
            return


def _stall_once(stage, crowd, chance, choose):
    stage.cluster.wait_for_workers()
    cue = stage.wait_for(chance.choice(["set-up", "report"]), CUE_SECONDS)
    victims = choose()
    names = [victim.name for victim in victims]
    stage.record.note("fault", fault="stall", machine=names, cue=cue)
    for victim in victims:
        victim.pause()
    stage.record.note("stalled", machines=names)
    over, others = _after(STALL_SECONDS), [api_url(worker) for worker in stage.cluster.workers if not worker.paused]
    while not over():
        crowd.seats[0].run("workers", patience=1, via=others)
        time.sleep(0.2)
    stage.record.note("resuming")
    for victim in victims:
        victim.resume()


def restart_everything(stage, crowd, chance):
    machines = stage.cluster.workers + stage.cluster.etcd.members
    cue = stage.wait_for(chance.choice(["acknowledged", "set-up", "report", "converged"]), CUE_SECONDS)
    stage.record.note("fault", fault="restart_everything", cue=cue)
    for machine in (machine for machine in machines if machine.alive):
        machine.pause()  # So that all stop in the same instant.
    stage.kill(*machines)
    for machine in chance.sample(machines, len(machines)):
        time.sleep(chance.uniform(0, 0.2))
        machine.start()


def replace_an_etcd_member(stage, crowd, chance):
    etcd = stage.cluster.etcd
    member = (chance.random() < 0.5 and etcd.leader()) or chance.choice(etcd.members)
    stage.record.note("fault", fault="wipe", machine=member.name, cue=stage.wait_for(chance.choice(CUES)))
    with ThreadPoolExecutor() as beside:
        rest = beside.submit(storm, stage, chance.random(), 3, [role for role in ROLES if role != "etcd"], False)
        etcd.replace(member)
        wait_until(lambda: etcd.serves(member), f"{member} to serve")
        rest.result()


def hide_every_copy(stage, crowd, chance):
    """A site's workers all come back empty, and later one after another finds its old files again."""
    site = chance.randrange(SITES)
    _take_every_copy(stage, crowd, site)
    for machine in stage.site(site):
        stage.kill(machine)
        shutil.copytree(machine.data.with_suffix(".taken"), machine.data, dirs_exist_ok=True)
        machine.start()
    stage.start_repair(site)


def destroy_every_copy(stage, crowd, chance):
    """A site's workers all come back empty for good, and the users load and submit the same data again."""
    _take_every_copy(stage, crowd, site := chance.randrange(SITES))
    stage.destroyed = site
    stage.record.note("destroyed")
    history, seat, give_up = History.of(stage.record.folder), crowd.seats[0], _after(PATIENCE_SECONDS)
    models = [model for name, model in history.models.items() if not history.calls_of("delete", model=name)]
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda model: load(seat, model, give_up), models))
        jobs = seat.insist(give_up, "jobs")
        unfinished = [job["key"] for job in jobs.value if job["state"] not in ENDED] if jobs.succeeded else []
        requests = History.of(stage.record.folder).requests
        uploaded = [requests[key] for key in unfinished if requests.get(key, {}).keys() & UPLOADS]
        list(threads.map(lambda request: submit(seat, request, give_up), uploaded))


def _take_every_copy(stage, crowd, site):
    """Right after a job on files is acknowledged. Returns when some job has paused, or that one has slipped through."""
    give_up = _after(PATIENCE_SECONDS)
    stage.cluster.wait_for_workers()
    user = crowd.user(100, give_up)
    if not (submitted := submit(user.seat, user.request(crowd.models[1]), give_up)).succeeded:
        raise TimeoutError(f"no job was acknowledged in {PATIENCE_SECONDS} s without faults: {submitted.value}")
    witness, machines = submitted.value["id"], stage.site(site)
    stage.record.note("fault", fault="take_every_copy", machine=[m.name for m in machines], cue="acknowledged")
    stage.kill(*machines)
    for machine in machines:
        machine.data.rename(machine.data.with_suffix(".taken"))
        machine.data.mkdir(mode=0o700)
        machine.start()
    stage.record.note("taken", job=witness)

    def paused_or_ended():
        jobs = user.seat.run("jobs")
        states = {job["id"]: job["state"] for job in jobs.value} if jobs.succeeded else {}
        return "paused" in states.values() or states.get(witness) in ENDED

    with suppress(TimeoutError):  # For the checker to judge.
        wait_until(paused_or_ended, "a job to pause", PATIENCE_SECONDS, pause=0.3)
    stage.record.note("returning")


def _after(seconds):
    deadline = time.monotonic() + seconds
    return lambda: time.monotonic() > deadline


EPISODES = [
    stall_a_worker,
    restart_everything,
    hide_every_copy,
    stall_a_site,
    replace_an_etcd_member,
    destroy_every_copy,
]
