"""A user who leaves transient models with the cluster, looks in on them, and sometimes stops one and takes it up again."""

import random
import threading
import time
import uuid

from province import PHYSICS, Province
from province_store import write_sealed

MONTHS = 8
LEAST_SIDE = 180
"""A smaller province would lie at one site."""
RTOL = 1e-8


def start(seat, simulation, give_up):
    arguments = [seat.record.folder / simulation["store"], "--detach", "--name", simulation["name"]]
    arguments += ["--rtol", simulation["rtol"], "--keep", ",".join(map(str, simulation["keep"]))]
    return seat.insist(give_up, "simulate", *arguments, simulation=simulation["name"])


def look(seat):
    """Each simulation by its name, or none if the cluster did not answer."""
    outcome = seat.run("simulations", simulation=None)
    return {it["name"]: it for it in outcome.value} if outcome.succeeded else {}


class Hydrologist:
    def __init__(self, seat, seed, leaving, largest_side):
        self._seat, self._leaving, self._random = seat, leaving, random.Random(seed)
        self._heads_are_gone = threading.Event()
        seat.record.listeners.append(lambda line: line["kind"] == "destroyed" and self._heads_are_gone.set())
        side = max(LEAST_SIDE, self._random.randint(largest_side // 2, largest_side))
        self._province = {"side": side, "seed": self._random.randrange(10**6), "physics": self._random.choice(PHYSICS)}
        self._store = f"sent/{uuid.uuid4().hex[:8]}.zarr"
        write_sealed(Province(**self._province), seat.record.folder / self._store, MONTHS)

    def work(self):
        while not self._leaving():
            self._heads_are_gone.clear()
            # A month can be checked only if the one before it is kept too.
            first = self._random.choice([0, 0, 2, 5])
            simulation = {"name": f"months-{uuid.uuid4().hex[:8]}", "store": self._store, "province": self._province}
            simulation |= {"rtol": RTOL, "months": MONTHS, "keep": list(range(first, MONTHS))}
            self._seat.record.note("simulation", simulation=simulation)
            self._see_through(simulation)

    def _see_through(self, simulation):
        name, stops_after = simulation["name"], self._random.randrange(3 * MONTHS)
        start(self._seat, simulation, lambda: self._leaving() or self._heads_are_gone.is_set())
        while not self._heads_are_gone.is_set():
            seen = look(self._seat).get(name)
            if self._leaving() or seen and seen["state"] != "running":
                return
            if seen and len(seen["certified"]) >= stops_after:
                stops_after = MONTHS + 1
                self._cancel(name)
                start(self._seat, simulation, self._leaving)
            time.sleep(0.3)
        self._cancel(name)

    def _cancel(self, name):
        self._seat.insist(self._leaving, "simulations", "--cancel", name, simulation=name)
