"""Only `freewheel init` founds a cluster, and not on top of one whose etcd was lost."""

import shutil
import subprocess

import pytest

from host_site import stop
from lab import wait_until
from lab.build import program
from restored_site import RestoredSite

WAITS = "etcd holds no cluster"


@pytest.fixture
def site(tmp_path):
    with RestoredSite(tmp_path) as site:
        yield site


def await_decision(log):
    wait_until(lambda: WAITS in log() or "is ready at" in log(), "the worker to decide", 60)
    assert "is ready at" not in log()


def test_workers_wait_for_init_which_waits_for_every_machine_and_is_safe_to_repeat(site):
    site.prepare("abc"), site.start("etcd", *"ab")
    await_decision(lambda: site.log("a")), await_decision(lambda: site.log("b"))
    api = "--api", f"https://127.78.0.{ord('a')}:{site.port + 3}", "--credentials", site.folder / "keys"
    assert "freewheel init" in site.run("jobs", "--patience", 2, *api).stdout
    assert "has come from c," in site.run("init", "--wait", 1).json(1)["error"]["message"]
    site.start("c"), site.init(), site.await_workers(3)
    site.run("load", "basin:side=20").json()
    job = site.solve()
    assert not site.run("init").json()["founded"] and site.jobs() == [job]


def test_it_begins_with_fewer_machines_if_it_is_given_their_names(site):
    site.open("abc", "ab")
    job = site.solve()
    site.start("c"), site.await_workers(3)
    assert site.jobs() == [job]


def test_empty_workers_on_an_empty_etcd_begin_no_cluster_even_with_credentials_that_were_never_used(site, tmp_path):
    site.prepare("abcd"), shutil.copytree(tmp_path / "keys", tmp_path / "unused")
    site.start("etcd", *"abcd"), site.init(), site.await_workers(4)
    site.run("load", "basin:side=20").json()
    job = site.solve()
    site.lose_etcd()
    shutil.rmtree(tmp_path / "keys"), (tmp_path / "unused").rename(tmp_path / "keys")
    for name in "ab":
        shutil.rmtree(tmp_path / "data" / name)
    site.start(*"abcd")
    await_decision(lambda: site.log("a"))
    assert site.run("jobs", "--patience", 2).status
    assert "has come from c, d," in site.run("init", "--wait", 2).json(1)["error"]["message"]
    site.restore("abcd", "--accept-loss").json()
    assert site.jobs() == [job]

    site.lose_etcd()
    for name in "abcd":
        shutil.rmtree(tmp_path / "data" / name)
    site.start(*"abcd"), site.init()
    assert site.jobs() == []


def test_nor_does_a_worker_without_a_cluster_file(site):
    site.open("abc")
    site.lose_etcd()
    place = {"data": site.folder / "new", "site": "hall", "credentials": site.folder / "keys"}
    place |= {"etcd": f"127.0.0.1:{site.port}", "listen": "127.0.0.1:0", "api-listen": "127.0.0.1:0"}
    with (site.folder / "new.log").open("w") as log:
        command = [program("freewheel"), "worker", *(f"--{name}={value}" for name, value in place.items())]
        site.callback(stop, subprocess.Popen(command, stdout=log, stderr=log))
    await_decision(lambda: site.log("new"))
