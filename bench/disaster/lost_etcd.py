"""Every member of etcd loses its disk, or is put back from an old copy of it, while users are at work."""

import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import CommandFailed, Machine, wait_until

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
