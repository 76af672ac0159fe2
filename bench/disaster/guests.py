"""A scheduler lends nodes and takes them back without notice, while the workers fail too."""

import random
import shutil
import time

from lab import SITES, Machine, wait_until
from lab.build import program
from lab.cluster import WORKER_PORT

from .series import Modeller
from .stage import Stage
from .storm import weather


def in_a_storm(stage: Stage) -> None:
    """the same with guests that come and go; then all of them go, with a worker at each site"""
    cluster = stage.cluster
    stage.run("authority", cluster.credentials, "--guests")
    for worker in cluster.workers:
        worker.restart()
    cluster.wait_for_workers()
    guests = [cluster.lab.add_machine(f"guest{number}", number % SITES) for number in range(2 * SITES)]

    def lend(guest: Machine) -> None:
        guest.kill()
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
        guest.kill()
    for site in range(SITES):
        stage.dice.choice([worker for worker in cluster.workers if worker.site == site]).wipe()
    stage.audit(has_other_jobs=True)
