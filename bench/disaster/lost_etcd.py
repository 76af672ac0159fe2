"""Every member of etcd loses its disk, or is put back from an old copy of it, while users are at work."""

import json
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import SITES, CommandFailed, Machine, wait_until

from .stage import Stage

FIVE_MINUTES = 300


def without_a_backup(stage: Stage) -> None:
    """etcd is lost, and is rebuilt from the workers' replicas"""
    _lose_etcd(stage, lambda: [], Machine.wipe)


def with_an_old_backup(stage: Stage) -> None:
    """etcd is lost, and its backup is ten jobs old"""

    def back_up() -> list[Path]:
        stage.run("backup", path := stage.record.folder / "backup", "--cluster", _cluster_file(stage))
        return [path]

    _lose_etcd(stage, back_up, Machine.wipe)


def rolled_back(stage: Stage) -> None:
    """etcd's folders are put back as they were ten jobs ago, which the workers refuse until it is restored"""
    members = stage.cluster.etcd.members

    def copy_folders() -> list[Path]:
        for member in members:
            member.pause()
        for member in members:
            shutil.copytree(member.data, member.data.with_suffix(".old"), ignore=shutil.ignore_patterns("*.tmp"))
        for member in members:
            member.resume()
        return []

    def put_back(member: Machine) -> None:
        shutil.rmtree(member.data)
        member.data.with_suffix(".old").rename(member.data)

    _lose_etcd(stage, copy_folders, put_back)


def with_a_site(stage: Stage) -> None:
    """etcd is lost together with a whole site, and the other sites go on"""
    cluster, models, lost = stage.cluster, stage.load_usual_models(), stage.dice.randrange(1, SITES)
    for model in models:
        stage.see_through(stage.submit(model, 0))

    def are_all_safe() -> bool:
        status, body = cluster.client.request("GET", "/v1/survival")
        return status == 200 and all(result["site_with_equations"] for result in json.loads(body)["results"])

    wait_until(are_all_safe, "the results to be copied off their sites", pause=0.3)
    stage.delete(stage.see_through(stage.submit(models[0], 1)))
    for machine in cluster.etcd.members + [worker for worker in cluster.workers if worker.site == lost]:
        machine.wipe()
    cluster.workers[:] = [worker for worker in cluster.workers if worker.site != lost]
    with stage.within(FIVE_MINUTES, "all verified again"):
        cluster.etcd.start()
        try:
            restore(stage, "--wait", 10)
            stage.require(False, "etcd was restored without a site, though no loss was accepted")
        except CommandFailed as refusal:
            stage.require(f"site{lost}" in str(refusal), f"the refusal does not name the site: {refusal}")
        restore(stage, "--wait", 10, "--accept-loss")
        stage.audit()
    for model in models:
        stage.see_through(stage.submit(model, 2, "--from-job", "last"))
    stage.audit()


def _lose_etcd(stage: Stage, back_up: Callable[[], list[Path]], harm: Callable[[Machine], None]) -> None:
    cluster, dice, models = stage.cluster, stage.dice, stage.load_usual_models()
    doomed = stage.see_through(stage.submit(models[0], 0))
    with stage.under_load(models):
        stage.await_jobs(2)
        backup = back_up()
        stage.delete(doomed)
        stage.await_jobs(10)
        time.sleep(dice.random())
        # A power cut takes the workers too.
        for machine in cluster.etcd.members + (cluster.workers if dice.random() < 0.5 else []):
            machine.kill()
    stage.note_files()

    with stage.within(FIVE_MINUTES, "all verified again"):
        for member in cluster.etcd.members:
            harm(member)
            member.start()
        wait_until(lambda: all(map(cluster.etcd.serves, cluster.etcd.members)), "etcd to serve")
        sceptic = dice.choice(cluster.workers)
        sceptic.restart()
        stage.require(sceptic.process.wait(60) == 1, "a worker accepted an etcd that had not been restored")
        with stage.within(FIVE_MINUTES, "restored"):
            restore(stage, *backup)
        stage.audit()
    with stage.under_load(models):
        stage.await_jobs(3)
    stage.audit()
    stage.note_files()


def restore(stage: Stage, *arguments: object) -> None:
    """As an operator would, while something like systemd starts again each worker that has stopped."""

    def command() -> None:
        restoring = ["restore", *arguments, "--cluster", _cluster_file(stage)]
        try:
            stage.record.note("restored", **stage.run(*restoring))
        except CommandFailed as refusal:
            # A change may have been on its way to the replicas. The judge sees whether any client had been told of it.
            if "no client was told" not in str(refusal):
                raise
            stage.record.note("restored", **stage.run(*restoring, "--accept-loss"))

    def supervise() -> bool:
        stopped = [worker for worker in stage.cluster.workers if not worker.alive]
        for worker in stopped:
            worker.start()
        return restored.done()

    with ThreadPoolExecutor(1) as thread:
        restored = thread.submit(command)
        wait_until(supervise, "the restore to end", FIVE_MINUTES, pause=1)
    restored.result()
    stage.cluster.wait_for_workers()


def _cluster_file(stage: Stage) -> Path:
    return Path(stage.cluster.etcd.members[0].data.with_suffix(".toml"))
