"""A whole site is destroyed under a night's job. Nobody comes until the morning, when it is built again."""

import json

from lab import SITES, wait_until

from .stage import Stage

RELOCATE_AFTER = 12
"""Every worker is told this. It is five minutes by default."""

WARM = "--from-job", "last", "--reduction", 0.5, "--rtol", 1e-8
"""A job with a reduction reports the residual of its guess."""


def under_a_job(stage: Stage) -> None:
    """A site is destroyed; tonight's jobs certify with no operator, and one command gives it its share again"""
    cluster, models = stage.cluster, stage.load_usual_models()
    lost = cluster.coordinator().site if stage.dice.random() < 0.5 else stage.dice.randrange(SITES)
    well = [site for site in range(SITES) if site != lost]
    workers, member = [worker for worker in cluster.workers if worker.site == lost], cluster.etcd.members[lost]

    under_way = stage.submit(stage.dice.choice(models), 1, "--rtol", 1e-10, site=well[0])
    for machine in [*workers, member]:
        machine.pause()
    for machine in [*workers, member]:
        machine.wipe()
    with stage.under_load(models, well):
        with stage.within(RELOCATE_AFTER + 60, "tonight's jobs certified"):
            tonight = [stage.submit(model, 2, site=well[0]) for model in models]
            # A result that was certified at the last moment had no time to be copied off the site.
            has_moved = stage.run("watch", under_way["id"], site=well[0])["model"] != under_way["model"]
            if not has_moved:
                stage.delete(under_way, site=well[0])
            for job in tonight + has_moved * [under_way]:
                stage.see_through(job, site=well[0])
        stage.await_jobs(2)

    cluster.etcd.replace(member)
    for worker in workers:
        worker.start()
    cluster.wait_for_workers()
    wait_until(lambda: cluster.etcd.serves(member), "the new member of etcd")
    for model in models:
        last = stage.see_through(stage.submit(model, 3))
        with stage.within(60, f"{model.name} rebalanced"):
            twin = stage.run("rebalance", model.name)
        stage.record.note("model", name=twin["name"], id=twin["id"])
        stage.require(f"site{lost}" in twin["blocks"], f"the new site has no share: {json.dumps(twin)}")
        stage.require(stage.run("load", *model.load)["id"] == twin["id"], "loading it again made another model")
        for site in range(SITES):
            job = stage.see_through(stage.submit(model, 3, *WARM, site=site))
            stage.require(job["model"] == twin["id"], f"job {job['id']} ran on the model from before")
            is_warm = job["from_job"] == last["id"] and job["starting_residual"] <= 1.01 * last["absolute_residual"]
            stage.require(is_warm or site > 0, f"job {job['id']} did not start from job {last['id']}")
    stage.audit()
