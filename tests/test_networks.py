"""Names that come late or go with their site, a proxy's setting, and an etcd that is too old."""

import os
import subprocess
import sys

import pytest

from lab import wait_until
from lab.build import program

NAMES = ["north", "east", "south"]
HOSTS = {f"{name}.example": f"10.9.0.{at + 1}" for at, name in enumerate(NAMES)}


def sites(names):
    return "".join(f'[sites.{it}]\netcd = "{it}.example"\nmachines = {{ {it}1 = "{it}.example" }}\n' for it in names)


class Network:
    """A network and a table of names of its own."""

    def __init__(self, home):
        self.home, self.processes = home, []
        self.name(HOSTS)
        (home / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        script = [f"mount --bind {home}/{it} /etc/{it}" for it in ("hosts", "nsswitch.conf")] + ["ip link set lo up"]
        script += [f"ip address add {it}/32 dev lo" for it in HOSTS.values()] + ["echo up", "exec cat"]
        command = ["unshare", "--net", "--mount", "sh", "-ec", "; ".join(script)]
        self.processes.append(holder := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not holder.stdout.readline():
            pytest.skip("this needs root, namespaces and iproute2")
        self.enter = ["nsenter", f"--target={holder.pid}", "--net", "--mount"]

    def name(self, hosts):
        (self.home / "hosts").write_text("".join(f"{address} {name}\n" for name, address in hosts.items()))

    def describe(self, text):
        (self.home / "cluster.toml").write_text('credentials = "keys"\ndata = "data"\n' + text)
        assert self.start("authority").wait() == 0

    def start(self, *arguments, **settings):
        log = self.home / f"log{len(self.processes)}"
        environment = {name: it for name, it in os.environ.items() if "proxy" not in name.lower()} | settings
        command = [*self.enter, program("freewheel"), *arguments, "--cluster", self.home / "cluster.toml"]
        with log.open("w") as out:
            self.processes.append(process := subprocess.Popen(command, env=environment, stdout=out, stderr=out))
        process.said = log.read_text
        return process


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path)
    yield network
    stop(*network.processes)


def stop(*processes):
    for process in processes:
        process.kill()
        process.wait()


def is_ready(worker):
    wait_until(lambda: "is ready" in worker.said() or worker.poll() is not None, "the worker", 60)
    return "is ready" in worker.said()


def test_a_name_that_went_with_its_site_stops_nothing_but_a_founding(network):
    def start(name):
        return network.start("etcd", "--site", name), network.start("worker", "--machine", f"{name}1")

    network.describe(sites(NAMES))
    without_south = {name: it for name, it in HOSTS.items() if name != "south.example"}
    network.name(without_south)
    for process in start("north"):
        assert process.wait(60) == 1 and "south.example" in process.said()
    network.name(HOSTS)
    north, east, south = map(start, NAMES)
    assert network.start("init", *(f"{name}1" for name in NAMES)).wait() == 0
    assert all(is_ready(worker) for _, worker in (north, east, south))

    stop(*south, *north)
    network.name(without_south)
    assert is_ready(start("north")[1])
    assert is_ready(network.start("worker", "--machine", "east1", "--slot", "1")), "a new worker may join too"
    assert network.start("jobs").wait(90) == 0


def test_a_worker_that_starts_before_its_network_ends_so_that_systemd_starts_it_again(network):
    network.describe(sites(["north"]))
    network.name({})
    assert network.start("worker").wait(30) == 1
    network.name({"north.example": "10.9.0.9"})
    assert network.start("worker").wait(30) == 1


def test_a_name_that_leads_to_loopback_on_its_own_machine_is_refused(network):
    network.describe('[sites.north]\netcd = "10.9.0.1"\nmachines = { east1 = "east.example" }\n')
    network.start("etcd")
    network.name(HOSTS | {"east.example": "127.0.1.1"})
    assert not is_ready(worker := network.start("worker")) and "/etc/hosts" in worker.said()


def test_no_gateway_listens_on_loopback_for_its_public_name(network):
    site = '[sites.north]\netcd = "10.9.0.1"\nmachines = { n1 = "10.9.0.1" }\n'
    network.describe(site + 'gateways.door = { public = "gate.example:7443" }\n')
    network.name({"gate.example": "127.0.1.1"})
    assert (gateway := network.start("gateway")).wait(30) == 1 and "/etc/hosts" in gateway.said()


def test_a_proxy_for_the_object_store_is_not_etcds(network):
    network.describe(sites(["north"]))
    proxy = {"HTTPS_PROXY": "http://10.9.0.3:3128", "no_proxy": "localhost"}
    network.start("etcd", **proxy)
    worker = network.start("worker", **proxy)
    assert network.start("init", **proxy).wait() == 0 and is_ready(worker)


@pytest.mark.parametrize(
    ("version", "is_taken"), [("3.3.25", False), ("3.4.16", False), ("3.4.17", True), ("3.5.0", True)]
)
def test_an_etcd_that_cannot_give_large_answers_is_not_started(network, version, is_taken):
    network.describe(sites(["north"]))
    (etcd := network.home / "etcd").write_text(f"#!{sys.executable}\nprint('etcd Version: {version}')\n")
    etcd.chmod(0o755)
    member = network.start("etcd", PATH=f"{network.home}:{os.environ['PATH']}")
    assert (member.wait(30), "or later" in member.said()) == ((0, False) if is_taken else (2, True))


@pytest.mark.parametrize(("version", "prefix"), [("3.5.21", "--experimental-"), ("3.6.0", "--"), ("3.7.5", "--")])
def test_behind_gateways_etcd_is_given_the_flag_that_its_version_has(network, version, prefix):
    site = '[sites.north]\netcd = "10.9.0.1"\nmachines = { n1 = "10.9.0.1" }\n'
    network.describe(site + 'gateways.door = { public = "10.9.0.1:7443" }\n')
    (etcd := network.home / "etcd").write_text(f'#!/bin/sh\necho "etcd Version: {version}"\necho "$@"\n')
    etcd.chmod(0o755)
    member = network.start("etcd", "--site", "north", PATH=f"{network.home}:{os.environ['PATH']}")
    assert member.wait(60) == 0 and f"{prefix}peer-skip-client-san-verification" in member.said().split()
