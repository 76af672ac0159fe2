"""One institution upgrades before the others, goes back, and then all upgrade. Nights are certified throughout.

$FREEWHEEL_EARLIER_PROGRAMS names the folders of earlier builds, parted by colons. Without it, the last is built from git.
"""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from basin import Basin
from lab import Machine, wait_until
from lab.build import ROOT, program, tool

from .consortium import Consortium
from .trial import Trial

LAST_OF_FORMAT_7 = "d4852355"
FIRST_WITH_REPLICAS = 7
SIDE = 60


def play(trial: Trial) -> None:
    for earlier in earlier_builds():
        for is_forced in (False, True):
            with trial.consortium(gateways=0, start=False) as sites:
                Upgrade(trial, sites, earlier).play(is_forced)


def earlier_builds() -> list[Path]:
    if folders := os.environ.get("FREEWHEEL_EARLIER_PROGRAMS"):
        return [Path(folder, "freewheel").resolve() for folder in folders.split(":")]
    (source := ROOT / "target" / LAST_OF_FORMAT_7).mkdir(parents=True, exist_ok=True)
    files = subprocess.check_output(["git", "-C", ROOT, "archive", LAST_OF_FORMAT_7])
    subprocess.run(["tar", "-x"], input=files, cwd=source, check=True)
    subprocess.run(["cargo", "build", "--release", "--bin=freewheel", "--target-dir=target"], cwd=source, check=True)
    return [source / "target/release/freewheel"]


class Upgrade:
    def __init__(self, trial: Trial, sites: Consortium, earlier: Path) -> None:
        self.trial, self.sites, self.earlier = trial, sites, earlier
        self.nights: dict[int, Basin] = {}

    def play(self, is_forced: bool) -> None:
        trial, sites = self.trial, self.sites
        tool("etcd")
        for member in sites.etcd:
            member.start(sites.command(member.site, "etcd"))
        self.start_earlier()
        self.run_earlier("load", f"basin:side={SIDE}", "--name", "basin", "--blocks", 18)
        self.night()
        stored = sites.must("upgrade")["stored_format"]
        first, *others, last = trial.dice.sample(sites.workers, len(sites.workers))

        first.kill()
        before = self.files_of(first)
        self.upgrade([first])
        self.night()
        trial.check(all(it.alive for it in sites.workers), f"format {stored} certifies beside a newer worker")
        trial.check("this worker waits" in first.log.read_text(), "which says why it waits")
        trial.check(before and self.files_of(first) == before, "and has changed none of its files")

        self.upgrade(others)
        trial.check(sites.must("upgrade")["older"] == [last.name] and last.alive, "all others wait for the last")
        self.start_earlier()
        if is_forced and stored >= FIRST_WITH_REPLICAS:
            self.restore()
        self.night()
        self.upgrade([last])
        trial.check(sites.must("upgrade")["stored_format"] == stored, "going back works, and is not forgotten")

        self.upgrade(others)
        if is_forced:
            sites.must("upgrade", "--finalize")
            wait_until(lambda: not first.alive, "the earlier build to stop", 60)
        self.restart([first], program("freewheel"))
        sites.wait_for_workers()
        self.night(is_upgraded=True)
        cause = "an operator says so" if is_forced else "the last machine is new"
        trial.check(sites.must("upgrade")["stored_format"] > stored, f"the format rises once {cause}")
        are_right = all(sites.is_right(job, basin) for job, basin in self.nights.items())
        trial.check(are_right, f"all {len(self.nights)} nights are right")

    def restart(self, machines: list[Machine], build: Path) -> None:
        for machine in machines:
            machine.kill()
        for machine in machines:
            machine.start([*self.sites.command(machine.site)[:-1], build, "worker"])

    def start_earlier(self) -> None:
        def have_joined() -> bool:
            return sum(bool(it["alive"]) for it in self.run_earlier("workers")["workers"]) == len(self.sites.workers)

        self.restart(self.sites.workers, self.earlier)
        wait_until(have_joined, "the earlier workers to join", 120, 0.3)

    def restore(self) -> None:
        """With the newer command, which must not shut the earlier workers out."""
        for machine in self.sites.workers:
            machine.kill()
        with ThreadPoolExecutor() as pool:
            restored = pool.submit(self.sites.must, "restore", "--wait", 10)
            wait_until(lambda: self.sites.run("upgrade").status != 0, "the restore to begin", 60, 0.3)
            self.start_earlier()
        self.trial.check(restored.result()["complete"], "the earlier build starts after a restore by the newer")

    def upgrade(self, machines: list[Machine]) -> None:
        self.restart(machines, program("freewheel"))
        names = {machine.name for machine in machines}
        wait_until(lambda: names <= set(self.sites.must("upgrade")["waiting"]), "the new workers to wait", 60, 0.3)

    def run_earlier(self, *arguments: object) -> Any:
        command = [*self.sites.command(0)[:-1], self.earlier, *arguments, "--json"]
        process = self.sites.desks[0].spawn(command, stdout=subprocess.PIPE, text=True)
        last = process.communicate(timeout=300)[0].splitlines()[-1]
        if process.returncode != 0:
            raise RuntimeError(f"{arguments} has failed: {last}")
        return json.loads(last)

    def night(self, is_upgraded: bool = False) -> None:
        basin = Basin(SIDE, night=self.trial.dice.randrange(1, 10_000))
        submit = "submit", "basin", "--night", basin.night, "--wait"
        self.nights[(self.sites.must(*submit) if is_upgraded else self.run_earlier(*submit))["id"]] = basin

    def files_of(self, machine: Machine) -> dict[Path, bytes]:
        files = (self.sites.lab.folder / "data" / machine.name).rglob("*")
        return {file: file.read_bytes() for file in files if file.is_file()}
