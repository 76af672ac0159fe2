"""Continuous load: enough users to keep jobs queued, and onlookers who ask about everything all the time."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .exacting import ExactingUser
from .hydrologist import Hydrologist
from .user import User
from .varied import VariedUser

WORKLOADS = {"plain": User, "varied": VariedUser, "exacting": ExactingUser, "transient": User}
USERS = 5
QUEUED = 3
LOAD_SECONDS = 120


class Crowd:
    """At work inside a `with`, having loaded a basin and a system from files, and any rarer kinds."""

    def __init__(self, seats, seed, largest_side, workload):
        self.seats, self._leaving, self._kind = seats, threading.Event(), WORKLOADS[workload]
        self._seed, self._largest_side, self._is_transient = seed, largest_side, workload == "transient"
        self._threads, self._tasks = ThreadPoolExecutor(64), []

    def user(self, number, leaving):
        return self._kind(self.seats[number % len(self.seats)], f"{self._seed}-{number}", leaving, self._largest_side)

    def __enter__(self):
        deadline = time.monotonic() + LOAD_SECONDS
        loaders = [self.user(-number, lambda: time.monotonic() > deadline) for number in (1, 2, 3)]
        self.models = list(self._threads.map(User.new_model, loaders, (False, True)))
        self.models += self._threads.map(lambda user, kind: user.new_rarer_model(kind), loaders, self._kind.RARER_KINDS)
        if not all(self.models):
            raise RuntimeError(f"the first models could not be loaded; see {self.seats[0].record.folder}")
        if self._is_transient:
            self._start(Hydrologist(self.seats[-1], self._seed, self._leaving.is_set, self._largest_side).work)
        for number in range(USERS):
            self._start(self.user(number, self._leaving.is_set).work, self.models)
        for number, seat in enumerate(self.seats, USERS):
            self._start(self.user(number, self._leaving.is_set).keep_queue_full, self.models, QUEUED)
            self._start(self._look_on, seat, ["jobs", "jobs", "models"])
            self._start(self._look_on, seat, ["workers"])
        return self

    def __exit__(self, *_):
        self._leaving.set()
        for task in self._tasks:
            task.result()
        self._threads.shutdown()

    def _start(self, *task):
        self._tasks.append(self._threads.submit(*task))

    def _look_on(self, seat, verbs):
        while not self._leaving.wait(random.uniform(0.1, 0.3) * len(self.seats)):
            seat.run(random.choice(verbs), patience=1)
