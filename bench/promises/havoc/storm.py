"""Small faults, a few at once, each aimed at a role and timed by what a client has just heard.

A fault is a generator: it strikes, yields for as long as it is to last, and undoes what can be undone.
"""

import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from lab import SITES

from .stage import CUES

ROLES = ("worker", "busy worker", "upper tier", "site lead", "coordinator", "coordinator", "etcd", "etcd")
DIRECTIONS = ({}, {"incoming": False}, {"outgoing": False})
FAULTS_AT_ONCE = 3
LULL_SECONDS = 4

EXEC_SECONDS = 0.1
"""A signal sent sooner after a start may reach the shell that launches the program, and not the program."""


@contextmanager
def kill(stage, machine, chance):
    stage.kill(machine)
    yield
    machine.start()


@contextmanager
def pause(stage, machine, chance):
    machine.pause()
    yield
    machine.resume()


@contextmanager
def isolate(stage, machine, chance):
    machine.isolate(**chance.choice(DIRECTIONS))
    yield
    machine.rejoin()


@contextmanager
def fall_silent(stage, machine, chance):
    """Dies as a machine does, without closing its connections."""
    machine.isolate()
    stage.kill(machine)
    yield
    machine.rejoin()
    machine.start()


@contextmanager
def partition(stage, machine, chance):
    """The machine's site is cut off from one other or both, in one direction or both."""
    others = chance.sample([site for site in range(SITES) if site != machine.site], chance.randint(1, 2))
    out, back = [(machine.site, other) for other in others], [(other, machine.site) for other in others]
    stage.lab.links.cut(pairs := chance.choice([out, back, out + back]))
    yield
    stage.lab.links.mend(pairs)


@contextmanager
def drain(stage, machine, chance):
    """A drain that other faults hold up is cut short, as an impatient operator would."""
    time.sleep(max(0, EXEC_SECONDS - (time.monotonic() - machine.started_at)))
    machine.process.send_signal(signal.SIGTERM)
    yield
    if machine.process.poll():
        stage.note_crashes([machine])
    machine.restart()


@contextmanager
def wipe(stage, machine, chance):
    stage.kill(machine)
    machine.wipe()
    yield
    machine.start()


@contextmanager
def roll_back(stage, machine, chance):
    """Comes back with its disk as it was some seconds ago."""
    backup = machine.data.with_suffix(".old")
    with suppress(shutil.Error):  # Files come and go while it is copied.
        shutil.copytree(machine.data, backup)
    yield
    stage.kill(machine)
    shutil.rmtree(machine.data)
    backup.rename(machine.data)
    machine.start()


@contextmanager
def corrupt(stage, machine, chance):
    """Files rot or are cut short under the running worker, which is later restarted."""
    for path in sorted(machine.data.rglob("*")):
        with suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
            size, luck = os.fstat(file.fileno()).st_size, chance.random()
            if size and luck < 0.4:
                byte = os.pread(file.fileno(), 1, place := chance.randrange(size))[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1 << chance.randrange(8)]), place)
            elif size and luck < 0.5:
                file.truncate(chance.randrange(size))
    yield
    stage.kill(machine)
    machine.start()


LOSING_DATA = (wipe, roll_back, corrupt)
OF_THE_NETWORK = (isolate, fall_silent, partition, partition)


def storm(stage, seed, seconds, roles=ROLES, network=True):
    """Gusts of overlapping faults. Returns when every fault has been undone."""
    deadline, chance = time.monotonic() + seconds, random.Random(seed)

    def strike(chance):
        role = chance.choice(roles)
        faults = [kill, kill, pause, pause, *(OF_THE_NETWORK if network and stage.lab.can_partition else ())]
        faults += [drain, *LOSING_DATA] if role != "etcd" else []
        _strike(stage, chance.choice(faults), role, chance)

    beside = ThreadPoolExecutor(1)
    with ThreadPoolExecutor(FAULTS_AT_ONCE) as threads:
        while time.monotonic() < deadline:
            # A cluster that is still reeling answers late, and must not gain a lull by that.
            beside.submit(stage.count_losses)
            # Most gusts wait for jobs to flow again, since faults on a cluster that is already down show little.
            if chance.random() < 0.7:
                stage.wait_for("report", LULL_SECONDS)
            list(
                threads.map(strike, [random.Random(chance.random()) for _ in range(chance.randint(1, FAULTS_AT_ONCE))])
            )
    # Nor may it gain time to recover before the clock of the calm starts.
    beside.shutdown(wait=False, cancel_futures=True)


def _strike(stage, fault, role, chance):
    # Some are over before anyone notices, and some outlast every lease.
    seconds = chance.choice([0.05, 0.05, 0.3, 0.3, 1, 1, 2, 3.5]) * chance.uniform(0.7, 1.4)
    cue = stage.wait_for(chance.choice(CUES))
    machine, loses_data = chance.choice(stage.holders(role)), fault in LOSING_DATA
    if not stage.claim(machine, loses_data):
        return
    stage.note_crashes([machine])
    if not machine.alive:
        machine.start()
    stage.record.note("fault", fault=fault.__name__, machine=machine.name, role=role, cue=cue)
    with fault(stage, machine, chance):
        time.sleep(seconds)
    stage.record.note("undone", fault=fault.__name__, machine=machine.name)
    stage.release(machine, loses_data)
