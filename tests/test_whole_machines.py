"""A worker is a whole machine: it uses the cores that it is given, and takes over the folders of its earlier workers.

$FREEWHEEL_EARLIER may name an older build's program, which then plays those earlier workers.
"""

import json
import os
import subprocess

import numpy as np
import pytest

from basin import Basin
from lab import wait_until
from lab.build import program, tool
from operated_cluster import contents
from support import freewheel

MACHINES = ("one", "two", "three")
SLOTS = range(3)


class Site:
    """A cluster by its file, on loopback addresses that are this process's alone."""

    def __init__(self, folder):
        self.folder, self.file, self.processes = folder, folder / "cluster.toml", {}
        net = "127.{}.{}".format(*os.getpid().to_bytes(4, "big")[2:])
        machines = ", ".join(f'{name} = "{net}.{31 + at}"' for at, name in enumerate(MACHINES))
        site = f'[sites.hall]\netcd = "{net}.31"\nmachines = {{ {machines} }}\n'
        self.file.write_text('credentials = "credentials"\ndata = "data"\n' + site)

    def run(self, *arguments, by=None):
        if by:
            done = subprocess.run([by, *map(str, arguments), "--json", "--cluster", self.file], capture_output=True)
            assert done.returncode == 0, done
            return json.loads(done.stdout.splitlines()[-1])
        return freewheel(*arguments, "--json", "--cluster", self.file).json()

    def start(self, name, *words, by=None, cores=None):
        pinned = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        with open(self.folder / f"{name}.log", "w") as log:
            command = [*pinned, by or program("freewheel"), *map(str, words), "--cluster", self.file]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        return self.processes[name]

    def stop(self, *names):
        for name in names:
            (process := self.processes.pop(name)).kill()
            process.wait()

    def alive(self, by=None):
        return [worker for worker in self.run("workers", by=by)["workers"] if worker["alive"]]

    def slots(self, machine):
        return sorted(int(folder.name) for folder in (self.folder / "data" / machine).iterdir())


@pytest.fixture
def site(tmp_path):
    assert tool("etcd")
    site = Site(tmp_path)
    site.run("authority")
    site.start("etcd", "etcd")
    yield site
    site.stop(*site.processes)


@pytest.fixture
def nights(site):
    """Three workers on each machine have solved two nights, and been killed. The answers, by job."""
    by, names = os.environ.get("FREEWHEEL_EARLIER"), []
    for machine in MACHINES:
        for slot in SLOTS:
            names.append(f"{machine}{slot}")
            site.start(names[-1], "worker", "--machine", machine, "--slot", slot, by=by)
    site.run("init")
    wait_until(lambda: len(site.alive(by)) == len(names), "the workers to join")
    site.run("load", "basin:side=90", "--blocks", 27, by=by)
    answers = {}
    for night in range(2):
        job = site.run("submit", "basin", "--night", night, "--wait", by=by)["id"]
        site.run("fetch", job, "--out", site.folder / "x.npy", by=by)
        answers[job] = np.load(site.folder / "x.npy")
    site.stop(*names)
    first, others = ({blob.name for blob in site.folder.glob(f"data/*/{slots}/blobs/*")} for slots in ("0", "[12]"))
    assert others - first, "the first slots hold everything, so no takeover would be needed"
    return answers


def check(site, nights):
    for job, heads in nights.items():
        site.run("fetch", job, "--out", site.folder / "x.npy")
        assert np.array_equal(np.load(site.folder / "x.npy"), heads)


def test_one_worker_takes_over_the_folders_of_its_machine_with_every_result_whole(site, nights):
    for machine in MACHINES:
        site.start(machine, "worker", "--machine", machine)
    wait_until(lambda: all(site.slots(machine) == [0] for machine in MACHINES), "the folders to be taken over")
    check(site, nights)
    wait_until(lambda: len(site.run("workers")["workers"]) == 3, "the earlier workers to be forgotten")
    wait_until(lambda: site.run("workers")["sites"][0]["short_of_copies"] == 0, "two copies of everything")
    site.stop("one")
    check(site, nights)
    site.run("fetch", site.run("submit", "basin", "--wait")["id"], "--out", site.folder / "x.npy")
    assert Basin(90).relative_residual(np.load(site.folder / "x.npy")) <= 1e-8


def test_a_takeover_that_is_killed_at_any_moment_loses_nothing(site, nights):
    for seconds in np.geomspace(0.01, 0.6, 12):
        heirs = [site.start(machine, "worker", "--machine", machine) for machine in MACHINES]
        with pytest.raises(subprocess.TimeoutExpired):
            heirs[0].wait(seconds)
        site.stop(*MACHINES)
    for machine in MACHINES[1:]:
        site.start(machine, "worker", "--machine", machine)
    site.start("one", "worker", "--machine", "one")
    wait_until(lambda: all(site.slots(machine) == [0] for machine in MACHINES), "the folders to be taken over")
    check(site, nights)


def test_a_draft_that_a_kill_has_left_does_not_keep_a_folder(site, nights):
    (site.folder / "data/one/1/lineage.part").touch()
    for machine in MACHINES:
        site.start(machine, "worker", "--machine", machine)
    wait_until(lambda: site.slots("one") == [0], "the folders to be taken over")


def test_a_folder_is_left_alone_if_its_worker_runs_or_a_slot_is_named(site, nights):
    site.start("one2", "worker", "--machine", "one", "--slot", 2)
    wait_until(lambda: "is ready" in (site.folder / "one2.log").read_text(), "that worker to start")
    site.start("two", "worker", "--machine", "two", "--slot", 0)
    for machine in ("one", "three"):
        site.start(machine, "worker", "--machine", machine)
    wait_until(lambda: (site.slots("one"), site.slots("three")) == ([0, 2], [0]), "the others to be taken over")
    check(site, nights)
    assert site.slots("two") == [0, 1, 2]


def test_a_folder_that_knows_more_than_etcd_stops_the_heir_and_is_left_whole(site, nights):
    """etcd has been emptied, and so has slot 0's folder, which would not notice."""
    site.stop("etcd")
    data = site.folder / "data"
    subprocess.run(["rm", "-r", data / "etcd-hall", data / "one/0"], check=True)
    site.start("etcd", "etcd")
    before = contents(data / "one/1")
    assert site.start("one", "worker", "--machine", "one").wait(60) != 0
    assert contents(data / "one/1") == before and not any((data / "one/0/blobs").iterdir())


def test_workers_share_the_cores_that_they_are_given_unless_they_are_told_a_number(site):
    # An odd set, so that no other test's workers have the same.
    cores = sorted(os.sched_getaffinity(0))[-1::-2][:4]
    if len(cores) < 4:
        pytest.skip("this needs seven cores")

    def wait_for(threads):
        wait_until(lambda: {it["machine"]: it["threads"] for it in site.alive()} == threads, f"threads of {threads}")

    site.start("one", "worker", "--machine", "one", cores=cores)
    site.run("init", "one")
    wait_for({"one": 4})
    site.start("two", "worker", "--machine", "two", cores=cores)
    wait_for({"one": 2, "two": 2})
    site.start("three", "worker", "--machine", "three", "--threads", 3, cores=cores)
    wait_for({"one": 1, "two": 1, "three": 3})
    site.stop("two", "three")
    wait_for({"one": 4})
