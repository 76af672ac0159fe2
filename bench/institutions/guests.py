"""Thirty allocations, each on other nodes whose disks are then wiped, need no command but `submit`."""

import socket
import time
from pathlib import Path

from basin import Basin
from lab import SITES, Machine, wait_until

from .consortium import Consortium
from .scheduler import ENDINGS, Scheduler
from .trial import Trial

SIDE = 160
ALLOCATIONS = 30
MOST_GROWTH_MB = 48


def play(trial: Trial) -> None:
    with trial.consortium(machines=2 if trial.is_slice else 3, start=False) as sites:
        scheduler, allocations = Scheduler(sites), len(ENDINGS) if trial.is_slice else ALLOCATIONS
        sites.start()
        sites.must("load", f"basin:side={SIDE}", "--name", "basin", "--blocks", 72)
        jobs: list[int] = []
        past: list[Machine] = []
        most_sockets = 0
        helped, longest, early = 0, 0.0, 0
        for night in range(allocations):
            for site in range(SITES):
                scheduler.lend(site, 1 if trial.is_slice else trial.dice.randint(1, 4))
            scheduler.wait_for_all()
            wait_until(lambda: not jobs or any(it["blocks"] for it in scheduler.listed()), "the guests to be fed")
            began = time.monotonic()
            nightly = "submit", "basin", "--night", night, "--from-job", "last", "--wait"
            jobs.append(sites.must(*nightly, site=trial.dice.randrange(SITES))["id"])
            longest = max(longest, time.monotonic() - began)
            helped += any(it["sweeps"] for it in scheduler.listed())
            early = memory(sites) if night == len(ENDINGS) - 1 else early
            past += scheduler.nodes
            most_sockets = max(most_sockets, sockets_to(sites, past))
            scheduler.take_back(scheduler.nodes, ENDINGS[night % len(ENDINGS)])
        trial.check(helped == allocations, f"guests swept in {helped} of {allocations} jobs, of up to {longest:.1f} s")

        wait_until(lambda: "guests" not in sites.must("workers"), "the guests to be missed")
        trial.check(len(sites.must("workers")["workers"]) == len(sites.workers), "only the workers are listed")
        if not trial.is_slice:
            wait_until(lambda: sites.run("doctor").status == 0, "the doctor's approval", 400)
            wait_until(lambda: not sockets_to(sites, past), "the connections of guests to be closed", 180)
            growth = (memory(sites) - early) / 1e6
            claim = f"of up to {most_sockets} connections to guests none is left, and a worker grew by {growth:.0f} MB"
            trial.check(most_sockets and growth < MOST_GROWTH_MB, claim)
            for site in range(SITES):
                trial.dice.choice([it for it in sites.workers if it.site == site]).kill()
        verified = sum(bool(sites.must("verify", job)["verified"]) for job in jobs)
        right = sum(sites.is_right(job, Basin(SIDE, night=night)) for night, job in enumerate(jobs))
        trial.check(verified == right == allocations, f"with all guests gone, {verified} verify and {right} are right")


def memory(sites: Consortium) -> int:
    return int(sum(it.own_bytes("VmRSS") for it in sites.workers) // len(sites.workers))


def sockets_to(sites: Consortium, nodes: list[Machine]) -> int:
    """The workers' connections, and attempts at any. One that only the kernel still has shows no inode."""
    count = 0
    for worker in sites.workers:
        assert worker.process
        addresses = {socket.inet_aton(it.address)[::-1].hex().upper() for it in nodes if it.site == worker.site}
        rows = map(str.split, Path(f"/proc/{worker.process.pid}/net/tcp").read_text().splitlines()[1:])
        count += sum(row[2].split(":")[0] in addresses and row[9] != "0" for row in rows)
    return count
