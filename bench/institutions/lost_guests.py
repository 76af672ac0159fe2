"""Half of one site's guests go without notice in mid-job, which may at most double its time.

$CONSORTIUM_SIDE sets the basin's side. The default gives each core 800,000 unknowns, up to the stand-in's 24 million.
"""

import os
import statistics
import threading
import time

from basin import Basin
from lab import SITES

from .consortium import Consortium
from .scheduler import ENDINGS, Scheduler
from .trial import Trial

MOST_RATIO = 2
WORKERS, MOST_GUESTS = 2, 8
CALM_TURNS = 3
MOMENTS = (0.1, 0.4), (0.4, 0.7), (0.7, 0.9)


def play(trial: Trial) -> None:
    cores = min(SITES * (WORKERS + MOST_GUESTS), len(os.sched_getaffinity(0)))
    side = int(os.environ.get("CONSORTIUM_SIDE", 200 if trial.is_slice else 1732 * (cores / 30) ** 0.5))
    with trial.consortium(WORKERS, start=False) as sites:
        bench = Bench(trial, sites, side, guests=max(2, (cores // SITES - WORKERS) // 2 * 2))
        calm = statistics.median(bench.job() for _ in range(1 if trial.is_slice else CALM_TURNS))
        trial.note(f"side {side}, {WORKERS} workers and {bench.guests} guests a site: a job takes {calm:.2f} s")
        for ending in ENDINGS[1:]:
            for moments in MOMENTS[:1] if trial.is_slice else MOMENTS:
                moment = trial.dice.uniform(*moments)
                seconds = bench.job(ending, moment * calm)
                trial.within(seconds / calm, MOST_RATIO, f"{ending} at {moment:.0%} makes it {seconds:.2f} s, or times")


class Bench:
    def __init__(self, trial: Trial, sites: Consortium, side: int, guests: int) -> None:
        self.trial, self.sites, self.side, self.guests, self.scheduler = trial, sites, side, guests, Scheduler(sites)
        sites.start()

    def job(self, ending: str | None = None, after: float = 0) -> float:
        """The seconds of the main job, set-up included, on a model that no guest has seen."""
        sites, scheduler, dice = self.sites, self.scheduler, self.trial.dice
        for site in range(SITES):
            scheduler.lend(site, self.guests - sum(node.site == site for node in scheduler.nodes))
        scheduler.wait_for_all()
        basin, blocks = Basin(self.side, seed=dice.randrange(1, 10_000)), 4 * SITES * (WORKERS + self.guests)
        sites.must("load", f"basin:side={self.side},seed={basin.seed}", "--name", "basin", "--blocks", blocks)
        struck = dice.randrange(SITES)
        victims = dice.sample([node for node in scheduler.nodes if node.site == struck], self.guests // 2)
        strike = threading.Timer(after, scheduler.take_back, (victims if ending else [], ending))
        began = time.monotonic()
        strike.start()
        job = sites.must("submit", "basin", "--wait")["id"]
        seconds = time.monotonic() - began
        strike.join()
        self.trial.check(sites.is_right(job, basin), f"after {seconds:.2f} s the heads are right")
        sites.must("delete", "--job", job)
        sites.must("delete", "--model", "basin")
        return seconds
