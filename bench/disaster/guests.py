"""A scheduler lends nodes and takes them back without notice, while the workers fail too."""

import math
import random
import shutil
import time

from lab import SITES, Machine, wait_until
from lab.build import program
from lab.cluster import WORKER_PORT

from .series import Modeller
from .stage import Stage
from .storm import weather


def has_left_for_a_restore(guest: Machine, restores_over_at: list[float]) -> bool:
    """As docs/guests.md says: it ran before a restore was over, exited with 1, and gave that as its reason."""
    process, last_words = guest.process, guest.log.read_text(errors="replace").strip().rpartition("\n")[2]
    if process is None or process.poll() is None:
        return True  # It has just been taken back, and was judged then.
    is_older = any(guest.started_at < it for it in restores_over_at)
    return is_older and process.returncode == 1 and "etcd has been restored" in last_words


def in_a_storm(stage: Stage) -> None:
    """the same with guests that come and go; then all of them go, with a worker at each site"""
    cluster = stage.cluster
    stage.run("authority", cluster.credentials, "--guests")
    for worker in cluster.workers:
        worker.restart()
    cluster.wait_for_workers()
    guests = [cluster.lab.add_machine(f"guest{number}", number % SITES) for number in range(2 * SITES)]

    losses: list[float] = []

    def note_loss(line: dict[str, object]) -> None:
        if line["kind"] == "fault" and line["victim"] == "etcd":
            losses.append(math.inf)
        elif line["kind"] == "fault" and math.inf in losses:  # It comes once every worker has been restored.
            losses[-1] = time.monotonic()

    stage.record.listeners.append(note_loss)
    cluster.was_to_end = lambda it: it in guests and has_left_for_a_restore(it, losses)

    def take_back(guest: Machine) -> None:
        stage.require(not guest.crashed or cluster.was_to_end(guest), f"{guest.name} ended by itself")
        guest.kill()

    def lend(guest: Machine) -> None:
        take_back(guest)
        shutil.rmtree(guest.data, ignore_errors=True)
        workers = ",".join(f"{it.address}:{WORKER_PORT}" for it in cluster.workers if it.site == guest.site)
        options = "--credentials", cluster.credentials, "--scratch", guest.data, "--machine", guest.name
        guest.start([program("freewheel"), "guest", "--join", workers, *options])

    def take_some_back(dice: random.Random) -> None:
        leavers = dice.sample(guests, dice.choice([1, 3, len(guests)]))
        for guest in leavers:
            if guest.alive:
                dice.choice([guest.kill, guest.pause])()
        time.sleep(dice.uniform(0, 3))
        for guest in leavers:
            lend(guest)
        time.sleep(dice.uniform(2, 6))

    for guest in guests:
        lend(guest)
    wait_until(lambda: len(stage.run("workers").get("guests", [])) == len(guests), "the guests to join")
    modeller = Modeller(stage)
    weather(stage, [modeller.solve_a_night, modeller.add_a_day, modeller.try_an_ensemble, take_some_back])
    for guest in guests:
        take_back(guest)
    for site in range(SITES):
        stage.dice.choice([worker for worker in cluster.workers if worker.site == site]).wipe()
    stage.audit(has_other_jobs=True)
