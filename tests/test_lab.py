"""The lab's faults are real, and it leaves nothing behind."""

import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from lab import Fleet, Lab, Link
from lab.build import ROOT
from lab.processor import cgroup_root, claim, deal_cores


@pytest.fixture
def lab():
    with Lab(Fleet(workers=6, link=Link(delay_ms=20))) as lab:
        if not lab.can_partition:
            pytest.skip("this lab has no privileges")
        yield lab


def one_way_seconds(sender, receiver):
    """How long a datagram takes, or None if it is lost."""
    with receiver.entered(), socket.socket(type=socket.SOCK_DGRAM) as inbox:
        inbox.bind((receiver.address, 0))
        inbox.settimeout(0.5)
        with sender.entered(), socket.socket(type=socket.SOCK_DGRAM) as outbox:
            start = time.monotonic()
            outbox.sendto(bytes(1000), inbox.getsockname())
        try:
            inbox.recv(1000)
        except TimeoutError:
            return None
        return time.monotonic() - start


def test_only_packets_between_sites_cross_a_link_and_they_are_delayed(lab):
    before = lab.traffic()
    assert one_way_seconds(lab.workers[0], lab.workers[1])
    assert one_way_seconds(lab.workers[0], lab.workers[4]) >= 0.020
    carried = {pair: link["bytes"] for pair, link in lab.traffic().since(before).items() if link["bytes"]}
    assert carried == {(0, 2): 1028}


def test_a_one_way_partition_cuts_one_way_until_healed(lab):
    here, there = lab.workers[0], lab.workers[2]
    lab.partition(0, incoming=False)
    assert one_way_seconds(there, here) and not one_way_seconds(here, there)
    lab.heal()
    assert one_way_seconds(here, there)


def test_an_isolated_machine_is_cut_off_from_its_own_site_too(lab):
    victim, neighbour, far = lab.workers[:3]
    victim.isolate()
    assert not one_way_seconds(victim, neighbour) and not one_way_seconds(far, victim)
    assert one_way_seconds(neighbour, far)
    lab.heal()
    assert one_way_seconds(victim, neighbour) and one_way_seconds(far, victim)


def test_a_throttled_machine_gets_at_most_its_share(lab):
    if not lab.can_throttle:
        pytest.skip("the cpu controller is not ours to use")
    start, slow = time.monotonic(), lab.workers[2]
    slow.start(["sh", "-c", "while :; do :; done"])
    time.sleep(1)
    assert 0 < slow.cpu_seconds() < 0.25 * (time.monotonic() - start)


def test_labs_that_run_at_once_pin_their_workers_to_different_cores(monkeypatch):
    """The cores are made up, so they all look equally busy, and no other test has claimed them."""
    first = 8 * (1000 + os.getpid())
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(first, first + 8)))

    def dealt():
        return set().union(*deal_cores(Fleet(workers=3))[0].values())

    claims = claim(taken := dealt())
    assert len(taken) == 3 and dealt().isdisjoint(taken)
    for each in claims:
        each.close()
    assert dealt() == taken


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_the_lab_however_it_ends(ending):
    script = """if True:
        import time
        from lab import Fleet, Lab
        with Lab(Fleet(workers=3)) as lab:
            lab.workers[2].start(["sleep", "60"])
            lab.workers[2].pause()
            print(lab.folder, lab.workers[2].process.pid, flush=True)
            time.sleep(60)
    """
    with subprocess.Popen([sys.executable, "-c", script], cwd=ROOT / "bench", stdout=subprocess.PIPE) as owner:
        folder, service = map(os.fsdecode, owner.stdout.readline().split())
        owner.send_signal(ending)

    def remains():
        cgroups = cgroup_root().glob(Path(folder).name + "*") if cgroup_root() else []
        # An orphan that nobody has reaped has no program any more.
        return [path for path in (Path(folder), Path("/proc", service, "exe"), *cgroups) if path.exists()]

    deadline = time.monotonic() + 20
    while remains() and time.monotonic() < deadline:
        time.sleep(0.05)
    assert not remains()
