"""One run in the lab: load, faults, calm, and a last blow to show that the copies were made again."""

import random
import time

from lab import SITES, Cluster, Fleet, Lab, Link
from lab.client import api_url

from .havoc import EPISODES, Stage, storm
from .record import Record
from .recorder import Crowd, Seat, fetch_everything, wait_for_jobs

WORKERS = 9
CALM_SECONDS = 120


def run(folder, seed, seconds, largest_side, workload):
    """Leaves the record and the machines' logs in `folder`. The seed fixes the choices, but not the timing."""
    record, chance = Record(folder), random.Random(seed)
    episode = EPISODES[seed % len(EPISODES)]
    with Lab(Fleet(WORKERS, Link(), slow_quarter=seed % 5 == 0), keep=record.folder / "logs") as lab:
        record.note("trial", seed=seed, episode=episode.__name__, shortcomings=lab.shortcomings)
        cluster = Cluster(lab, ["--checkpoint-interval", chance.choice([0.5, 5])])
        stage, urls = Stage(cluster, record), [api_url(worker) for worker in cluster.workers]
        seats = [Seat(c.machine.name, record, urls, cluster.credentials, c.machine.spawn) for c in cluster.clients]
        try:
            with Crowd(seats, seed, largest_side, workload) as crowd:
                storm(stage, f"{seed}-before", seconds / 2)
                episode(stage, crowd, chance)
                storm(stage, f"{seed}-after", seconds / 2)
                record.note("healed")
            jobs = wait_for_jobs(seats[0], CALM_SECONDS)
            _destroy_a_machine_at_each_site(stage, seats[0], chance)
            fetch_everything(seats, jobs, CALM_SECONDS / 2)
        finally:
            stage.note_crashes(lab.machines)


def _destroy_a_machine_at_each_site(stage, seat, chance):
    deadline = time.monotonic() + CALM_SECONDS / 2
    if stage.destroyed is not None:
        stage.start_repair(stage.destroyed)
    while not all(stage.is_whole(site) for site in range(SITES)):
        if time.monotonic() > deadline:
            return stage.record.note("unrepaired", seconds=CALM_SECONDS / 2, cluster=stage.census["sites"])
        stage.count_losses()
        seat.run("workers")
        time.sleep(0.2)
    victims = [chance.choice(stage.site(site)) for site in range(SITES)]
    stage.record.note("last blow", machines=[victim.name for victim in victims])
    stage.kill(*victims)
