"""Runs of warm nights on blocks that keep their results in memory between jobs: journal/the-critical-path.md."""

import time
from random import Random
from typing import Any

from .disasters import SMALL
from .scenarios import Run, scenario

FEWEST_ROWS, BLOCKS, SIDE, NIGHTS_KEPT = 100_000, 3, 400, 2
SCRUB_S = 8


def _load(run: Run) -> None:
    recipe = {
        "kind": "aquifer",
        "seed": run.seed,
        "side": SIDE,
        "physics": ("table", "confined", "drains")[run.seed % 3],
    }
    run.users.load("nightly", recipe, BLOCKS)
    # With a quarter to spare, since the cut is not quite even.
    assert run.users.system("nightly").active.sum() > 1.25 * BLOCKS * FEWEST_ROWS
    run.nightly["nightly"] = NIGHTS_KEPT


def _hosts(run: Run) -> list[Any]:
    """Those that have blocks now. A view shows them only while a job runs."""
    busy = {it["machine"] for it in (run.faults.view(0) or {"workers": []})["workers"] if it["progress"]}
    return [it for it in run.rec.workers if it.name in busy]


def _rot(run: Run, dice: Random, worker: Any) -> None:
    run.faults.note("rot", worker)
    for path in list((worker.data / "blobs").iterdir()):
        run.faults.damage(dice, path)


@scenario(delay_ms=10, **SMALL)
def large_blocks(run: Run) -> None:
    """Each night starts from the last, while mostly the blocks' hosts fail, and their disks rot or are lost."""
    rec, users, faults = run.rec, run.users, run.faults
    _load(run)
    hosts: list[Any] = []

    def victim(dice: Random) -> Any:
        hosts[:] = _hosts(run) or hosts
        return dice.choice(hosts if hosts and dice.random() < 0.75 else rec.workers)

    def read_an_earlier_night(dice: Random) -> None:
        if ids := [it["job"] for it in list(rec.entries) if it["op"] == "budget"][-NIGHTS_KEPT:]:
            users.fetch(id := dice.choice(ids), may=["not-found"])
            users.post("verify", f"/v1/jobs/{id}/verify", job=id, may=["not-found"])
        rec.stopping.wait(4)

    faults.victim = victim  # type: ignore[method-assign]
    users.busy(run.seed, [lambda dice: users.night(dice, "nightly", NIGHTS_KEPT), read_an_earlier_night])
    faults.storm(run.seed, run.seconds or 70, [[faults.on_worker], [faults.lose_data]], pause=3)


@scenario(delay_ms=10, options=["--scrub-interval", str(SCRUB_S), "--no-third-copies", "--off-site-mbit", "0"], **SMALL)
def large_rot(run: Run) -> None:
    """A host's disk rots under a result that it has in memory. Then it loses that, and another machine its disk.

    There are no spares to make up for it. In the first round a night comes between, and in the second only scrubbing.
    """
    users, faults, dice = run.users, run.faults, run.dice
    _load(run)
    for has_a_night in (True, False):
        hosts: list[Any] = []
        for _ in range(5):
            night = run.rec.thread(users.night, dice, "nightly", None)
            while night.is_alive():
                hosts = _hosts(run) or hosts
                time.sleep(0.1)
            if hosts:
                break
        assert hosts and faults.is_repaired(range(3), 60)
        rotting = list({it.site: it for it in hosts}.values())
        for worker in rotting:
            _rot(run, dice, worker)
        if has_a_night:
            run.probe(
                "G25", "a night from a result whose copy has rotted", lambda: users.night(dice, "nightly", None)
            )()
        time.sleep(3 * SCRUB_S)
        others = [dice.choice([it for it in faults.site(worker.site) if it is not worker]) for worker in rotting]
        faults.note("kill", *rotting)
        faults.note("wipe", *others)
        for worker, other in zip(rotting, others, strict=True):
            worker.kill()
            other.wipe()
        faults.heal()
        time.sleep(5)
