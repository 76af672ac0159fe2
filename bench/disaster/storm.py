"""Everyday faults, one after another, under users who go on until they have their answers."""

import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lab import CommandFailed, wait_until

from .lost_etcd import FIVE_MINUTES, restore
from .stage import Stage

FAULTS = 6


def weather(stage: Stage, errands: Sequence[Callable[[random.Random], None]]) -> None:
    """A user repeats each errand through the faults, in the midst of which all of etcd is lost, and once after them."""
    is_over = threading.Event()

    def work(errand: Callable[[random.Random], None], dice: random.Random) -> None:
        while not is_over.is_set():
            errand(dice)
        errand(dice)

    threads = ThreadPoolExecutor(len(errands))
    users = [threads.submit(work, errand, random.Random(stage.dice.random())) for errand in errands]
    try:
        for fault in range(FAULTS):
            time.sleep(stage.dice.uniform(1, 4))
            (_lose_etcd if fault == FAULTS // 2 else _strike)(stage)
    finally:
        is_over.set()
        threads.shutdown(wait=False)
    for user in users:
        user.result(timeout=FIVE_MINUTES)


def _strike(stage: Stage) -> None:
    cluster, dice = stage.cluster, stage.dice
    victim, how = dice.choice(cluster.workers), dice.choice(["kill", "kill", "pause", "isolate"])
    if dice.random() < 0.6:
        with suppress(CommandFailed):
            victim = cluster.coordinator()
    stage.record.note("fault", how=how, victim=victim.name)
    getattr(victim, how)()
    time.sleep(dice.choice([0.1, 1, 3, 6]))
    getattr(victim, {"kill": "start", "pause": "resume", "isolate": "rejoin"}[how])()


def _lose_etcd(stage: Stage) -> None:
    etcd = stage.cluster.etcd
    stage.record.note("fault", how="wipe", victim="etcd")
    for member in etcd.members:
        member.wipe()
    etcd.start()
    wait_until(lambda: all(map(etcd.serves, etcd.members)), "etcd to serve")
    restore(stage)
