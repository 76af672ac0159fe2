"""A rack or a site is destroyed. What was confirmed must be read all the same."""

import json
from typing import Any

from lab import SITES, wait_until

from .stage import Stage

TIME_FOR_SPARES = 60
TIME_TO_READ = 60


def with_a_rack(stage: Stage) -> None:
    """Half of a site's machines, in one rack, are destroyed without notice, and nothing that was acknowledged is lost"""
    cluster, dice = stage.cluster, stage.dice
    site = cluster.coordinator().site if dice.random() < 0.5 else dice.randrange(SITES)
    cluster.workers.append(cluster.lab.add_machine("fourth", site))
    machines = dice.sample([worker for worker in cluster.workers if worker.site == site], 4)
    for at, machine in enumerate(machines):
        machine.kill()
        cluster.start_worker(machine, "--rack", f"rack{at // 2}")
    cluster.wait_for_workers()
    with stage.under_load(stage.load_usual_models()):
        stage.await_jobs(dice.randint(1, 8))
        _destroy(machines[:2])
        stage.await_jobs(3)
    stage.audit()


def with_a_site(stage: Stage) -> None:
    """A site is destroyed with its member of etcd, and each result that was said to outlast that is the same, and verifies"""
    cluster, dice, usual = stage.cluster, stage.dice, stage.load_usual_models()
    lost = cluster.coordinator().site if dice.random() < 0.5 else dice.randrange(SITES)
    here = dice.choice([site for site in range(SITES) if site != lost])

    def is_safe(job: Any) -> bool:
        status, body = cluster.clients[here].request("GET", f"/v1/survival?job={job['id']}")
        return status == 200 and bool(json.loads(body)["results"][0]["site_with_equations"])

    def await_spares(what: str) -> None:
        with stage.within(TIME_FOR_SPARES, what):
            wait_until(lambda: all(map(is_safe, kept)), what, 2 * TIME_FOR_SPARES, pause=0.3)

    with stage.under_load(usual):
        kept = [stage.see_through(stage.submit(model, night)) for night in range(2) for model in usual]
        stage.await_jobs(dice.randint(0, 6))
        await_spares("the results at two sites")
        _destroy([cluster.etcd.members[lost], *(worker for worker in cluster.workers if worker.site == lost)])
        with stage.within(TIME_TO_READ, "all read without their site"):
            for job in kept:
                stage.fetch(job, site=here)
                stage.run("verify", job["id"], site=here)
                stage.record.note("verified", id=job["id"])
        await_spares("the results at the two that are left")


def _destroy(machines: list[Any]) -> None:
    for machine in machines:
        machine.pause()  # So that all stop in the same instant.
    for machine in machines:
        machine.wipe()
