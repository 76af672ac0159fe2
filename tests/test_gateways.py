"""Three sites with the same private addresses, behind firewalls: a slice of `bench/consortium`, and the tutorial."""

import contextlib
import re
import shutil
import subprocess
import sys

import numpy as np
import pytest

from basin import Basin
from institutions import Trial, play
from lab import Fleet, Lab, wait_until
from lab.build import ROOT, program, tool
from lab.firewalls import WalledSites
from lab.network import why_no_namespaces
from open_bugs import Breach, promised
from support import BAD_INPUT
from test_systemd import DATA, Computer, control_groups

pytestmark = pytest.mark.skipif(bool(why_no_namespaces()), reason="firewalls need root")

SITES = "north", "east", "south"
PLACES = {"every machine": ".*", "each machine 1": ".*1", "each machine 2 and 3": ".*[23]"}
SOLVE = """
import os, numpy, scipy.sparse, freewheel
cluster = freewheel.connect()
del os.environ["FREEWHEEL_CLUSTER"], os.environ["FREEWHEEL_SITE"]
A, b = scipy.sparse.diags([-1.0, 4, -1], [-1, 0, 1], (600, 600), format="csr"), numpy.ones(600)
x = cluster.fetch(cluster.watch(cluster.submit(cluster.load("line", A, b, blocks=6))))
assert numpy.linalg.norm(b - A @ x) <= 1e-8 * numpy.linalg.norm(b)
"""


def test_everything_works_through_gateways_and_outlives_one():
    assert not play("gateways", seed=0, is_slice=True)


def test_users_change_only_their_own_work_and_a_revocation_reaches_a_site_that_is_cut_off():
    assert not play("tokens", seed=0, is_slice=True)


@pytest.fixture(scope="module")
def sites():
    with Trial("users", 0, True, None).consortium() as sites:
        yield sites


def test_python_keeps_the_gateways(sites):
    variables = sites.command(1)[:-1] + [f"PYTHONPATH={ROOT / 'python'}"]
    assert sites.desks[1].spawn([*variables, sys.executable, "-c", SOLVE]).wait(120) == 0


def test_a_user_who_names_the_wrong_site_drains_no_worker_with_the_same_address(sites):
    outcome = sites.run("drain", sites.workers[0].name, "--near", "north", "--patience", 10, site=1)
    assert outcome.status == BAD_INPUT and "FREEWHEEL_SITE must be" in outcome.lines[-1]["error"]["message"]
    assert all(worker.alive for worker in sites.workers)


@pytest.mark.parametrize("service", [["worker"], ["etcd", "--replace"]])
def test_a_service_that_is_told_the_wrong_site_takes_nobodys_place(sites, service, tmp_path):
    machine = sites.etcd[1] if "etcd" in service else sites.workers[3]
    shutil.copy(sites.file, tmp_path)
    (tmp_path / "credentials").symlink_to(sites.credentials)
    machine.kill()
    command = sites.command(0, *service, "--cluster", tmp_path / sites.file.name)
    impostor = machine.spawn(command, stderr=subprocess.PIPE, text=True)
    assert "another machine answers" in impostor.communicate(timeout=30)[1] and impostor.returncode == BAD_INPUT
    machine.start()
    sites.wait_for_workers()


SILENCE = pytest.mark.xfail(strict=True, raises=Breach, reason="N707: only a gateway can show that its site is wrong")


@pytest.mark.parametrize("has_gateways", [True, pytest.param(False, marks=SILENCE)])
def test_nor_does_a_worker_whose_twin_is_down(tmp_path, has_gateways):
    with Trial("users", 0, True, None).consortium() as sites, (log := tmp_path / "log").open("w") as output:
        shutil.copy(sites.file, tmp_path)
        (tmp_path / "credentials").symlink_to(sites.credentials)
        (twin,) = (it for it in sites.workers if it.site == 0 and it.address == sites.workers[3].address)
        twin.kill(), sites.workers[3].kill()
        for gateway in (it for it in sites.gateways if it.site == 0 and not has_gateways):
            gateway.kill()
        command = sites.command(0, "worker", "--cluster", tmp_path / sites.file.name)
        impostor = sites.workers[3].spawn(command, stdout=output, stderr=output)
        try:
            wait_until(lambda: impostor.poll() is not None or "is ready" in log.read_text(), "it to start or stop")
        finally:
            impostor.kill()
        with promised():
            assert impostor.wait() == BAD_INPUT


def test_the_page_has_an_address_that_a_browser_can_reach(sites):
    assert re.match(r"https://192\.168\.0\.1[123]:7701/#", sites.must("page", site=1)["url"])


def test_the_tutorial_of_three_institutions_runs_as_written_under_systemd(tmp_path):
    """Each machine's home is a folder of `tmp_path`. The test does only the copying that the text asks for."""
    cgroups, checkout = control_groups(), tmp_path / "north1"
    subprocess.run([ROOT / "deploy/make-deb", program("freewheel").parent, checkout / "dist"], check=True)
    shutil.copy(tool("etcd"), tmp_path)
    blocks = re.findall(r"```sh\n# On (.*?)\n(.*?)```", (ROOT / "docs/tutorials/institutions.md").read_text(), re.S)
    with Lab(Fleet(9, slow_quarter=False), sites=WalledSites) as lab, contextlib.ExitStack() as afterwards:
        computers, transcript = {}, ""
        for machine in lab.workers:
            name = SITES[machine.site] + machine.address[-1]
            computers[name] = Computer(machine, cgroups / f"{lab.folder.name}-{name}-systemd", tmp_path)
            afterwards.callback(computers[name].switch_off)
            computers[name].allow_packages()
            if name.endswith("1"):
                computers[name].run(f"install {DATA}/etcd /usr/local/bin")
        for place, script in blocks:
            if place == "each firewall":
                for site in range(len(SITES)):
                    with lab.firewalls.router(site).entered():
                        subprocess.run(["bash", "-ec", script], check=True)
                continue
            if place == "every machine":
                for name in set(computers) - {"north1"}:
                    (tmp_path / name).mkdir()
                    subprocess.run(["cp", "-al", checkout / "kit", tmp_path / name], check=True)
            names = [name for name in computers if re.fullmatch(PLACES.get(place, place), name)]
            assert names, place
            for name in names:
                login = f"exec 2>&1; cd {DATA}/{name}; SITE={name[:-1]}; export DPKG_FORCE=depends"
                transcript += computers[name].run(f"{login}\n{script}")
    assert re.search(r"✓ gateways +6 gateways", transcript) and "is certified" in transcript, transcript
    assert Basin(200, night=1).relative_residual(np.load(checkout / "heads.npy")) <= 1e-8
