"""The main job behind firewalls and gateways, in turns with the same job on open networks.

$CONSORTIUM_SIDE sets the basin's side. The default gives each core a million unknowns, up to the stand-in's 24 million.
"""

import os
import statistics
import time

from basin import Basin
from lab import SITES

from .trial import Trial

MOST_RATIO = 1.1
TURNS = 5


def play(trial: Trial) -> None:
    cores = min(24, len(os.sched_getaffinity(0)))
    machines, side = max(2, cores // SITES), int(os.environ.get("CONSORTIUM_SIDE", 1732 * (cores / 24) ** 0.5))
    runs: tuple[list[dict[str, float]], ...] = [], []
    for turn in range(TURNS):
        for gateways in (turn % 2, 1 - turn % 2):
            runs[gateways].append(run := measure(trial, machines, gateways, side))
            trial.note(f"{gateways} gateways a site: " + ", ".join(f"{what} {it:.2f} s" for what, it in run.items()))
    for what in ("load", "job", "next night", "fetch"):
        direct, walled = (statistics.median(run[what] for run in some) for some in runs)
        claim = f"side {side}, {what}: {walled:.2f} s through gateways over {direct:.2f} s without"
        if what == "job":
            trial.within(walled / direct, MOST_RATIO, claim)
        else:
            trial.note(f"{claim}: {walled / direct:.2f}")


def measure(trial: Trial, machines: int, gateways: int, side: int) -> dict[str, float]:
    with trial.consortium(machines, gateways) as sites:
        seconds: dict[str, float] = {}

        def timed(what: str, *arguments: object) -> int:
            began, last = time.monotonic(), sites.must(*arguments)
            seconds[what] = time.monotonic() - began
            return int(last.get("id", 0))

        timed("load", "load", f"basin:side={side}", "--name", "basin", "--blocks", 4 * SITES * machines)
        job = timed("job", "submit", "basin", "--wait")
        timed("next night", "submit", "basin", "--night", 1, "--wait")
        timed("fetch", "fetch", job, "--out", sites.lab.folder / "heads.npy")
        trial.check(sites.is_right(job, Basin(side)), "the heads are right")
        return seconds | {"the gateways' processors": sum(it.cpu_seconds() for it in sites.gateways)}
