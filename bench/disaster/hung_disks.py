"""One site's disks hang. Its sickness must stay there."""

from lab import SITES

from . import models
from .lost_site import RELOCATE_AFTER
from .stage import Stage

LONGEST_WAIT = 10


def at_most_of_a_site(stage: Stage) -> None:
    """The disks of most of one site's machines hang, and the other sites refuse nothing"""
    cluster, dice, usual = stage.cluster, stage.dice, stage.load_usual_models()
    kept, doomed = (stage.see_through(stage.submit(usual[0], night)) for night in range(2))
    sick_site = cluster.coordinator().site if dice.random() < 0.5 else dice.randrange(SITES)
    well_sites = [site for site in range(SITES) if site != sick_site]
    machines = [worker for worker in cluster.workers if worker.site == sick_site]
    sick = dice.sample(machines, dice.randint(len(machines) // 2 + 1, len(machines)))

    def ask_once(method: str, path: str, site: int) -> None:
        status, answer = cluster.clients[site].request(method, path)
        stage.require(status == 200, f"site {site} refused {method} {path}: {answer.decode()}")

    with stage.under_load(usual):
        stage.await_jobs(2)
        for machine in sick:
            machine.sicken_disk("hung")
        with stage.within(LONGEST_WAIT, "the first change confirmed"):
            stage.record.note("deleting", id=doomed["id"])
            ask_once("DELETE", f"/v1/jobs/{doomed['id']}", well_sites[0])
            stage.record.note("deleted", id=doomed["id"])
        pond = stage.load(models.basin("pond", 1, dice.choice([None, 6])), site=well_sites[0])
        for night, site in enumerate(2 * well_sites):
            for path in ("/v1/jobs", "/v1/models", f"/v1/jobs/{kept['id']}"):
                ask_once("GET", path, site)
            stage.see_through(stage.submit(pond, night, site=site), site=site)
        with stage.within(RELOCATE_AFTER + 60, "work moved off the site"):
            stage.await_jobs(2)
        for machine in sick:
            machine.sicken_disk(None)
        stage.await_jobs(3)
    stage.audit()
