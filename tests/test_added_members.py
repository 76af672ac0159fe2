"""Two sites with members of etcd are added to the file of a cluster that has one. No second cluster may come of it."""

import os
import subprocess

import pytest

from lab import wait_until
from lab.build import program, tool
from support import freewheel

SITES = {"north": 1, "east": 11, "south": 21}


class Described:
    """A cluster by its file, on loopback addresses that are this process's alone."""

    def __init__(self, folder):
        self.folder, self.file, self.processes = folder, folder / "cluster.toml", {}
        self.net = "127.{}.{}".format(*os.getpid().to_bytes(4, "big")[2:])

    def describe(self, *names, file=None):
        site = '[sites.{0}]\netcd = "{1}.{2}"\nmachines = {{ {0}1 = "{1}.{2}", {0}2 = "{1}.{3}" }}\n'
        sites = "".join(site.format(name, self.net, SITES[name], SITES[name] + 1) for name in names)
        (file or self.file).write_text('credentials = "credentials"\ndata = "data"\n' + sites)

    def run(self, *arguments):
        return freewheel(*arguments, "--json", "--cluster", self.file)

    def start(self, name, file=None):
        words = ["etcd", "--site", name] if name in SITES else ["worker", "--machine", name]
        with open(self.folder / f"{name}.log", "w") as log:
            command = [program("freewheel"), *words, "--cluster", file or self.file]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        return self.processes[name]

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def stop(self, *names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()


@pytest.fixture
def grown(tmp_path):
    """The file names three sites, and only the first is running, with a model."""
    assert tool("etcd")
    cluster = Described(tmp_path)
    cluster.describe(*SITES)
    cluster.run("authority").json()
    cluster.describe("north")
    try:
        for name in ("north", "north1", "north2"):
            cluster.start(name)
        cluster.run("init").json()
        cluster.run("load", "basin:side=20").json()
        cluster.describe(*SITES)
        yield cluster
    finally:
        cluster.stop(*cluster.processes)


def test_a_member_that_is_added_is_refused_and_its_sites_workers_use_the_others(grown):
    assert grown.start("east").wait(30) == 2 and "take the `etcd` line of site east out" in grown.log("east")
    assert "so none can be replaced" in grown.run("etcd", "--site", "east", "--replace").json(2)["error"]["message"]
    grown.start("east1")
    wait_until(lambda: "is ready" in grown.log("east1"), "the new worker to join")
    assert [model["name"] for model in grown.run("models", "--near", "east").json()] == ["basin"]


def test_members_that_are_added_while_the_first_is_down_are_given_no_cluster(grown):
    grown.stop("north")
    for name in ("east", "south", "east1"):
        grown.start(name)
    wait_until(lambda: "etcd holds no cluster" in grown.log("east1"), "the worker to wait", 30)
    assert "begins only once all of them do" in grown.run("init", "east1", "--wait", 2).json(1)["error"]["message"]
    grown.start("north")
    assert grown.processes["east1"].wait(30) == 1 and "two different etcds" in grown.log("east1")
    assert [model["name"] for model in grown.run("models", "--near", "east").json()] == ["basin"]


def test_the_doctor_finds_a_second_cluster_among_the_files_machines(grown):
    grown.describe("east", file=(other := grown.folder / "other.toml"))
    for name in ("east", "east1", "east2"):
        grown.start(name, other)
    freewheel("init", "--json", "--cluster", other).json()
    wait_until(lambda: "is ready" in grown.log("east1") and "is ready" in grown.log("east2"), "the second cluster")
    for site in ("north", "east"):
        assert "are of two different clusters" in str(grown.run("doctor", "--near", site).json(1))


def test_a_cluster_whose_credentials_are_made_anew_keeps_its_models_by_the_refusals_advice(grown):
    grown.stop(*grown.processes)
    grown.describe("north")
    (grown.folder / "credentials").rename(grown.folder / "leaked")
    grown.run("authority").json()
    grown.start("north")
    assert grown.start("north1").wait(30) != 0 and "remove the file cluster.json" in grown.log("north1")
    for label in grown.folder.glob("data/**/cluster.json"):
        label.unlink()
    grown.start("north1"), grown.start("north2")
    assert grown.run("submit", "basin", "--wait").json()["certified"]
