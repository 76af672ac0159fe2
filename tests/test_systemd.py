"""The units in deploy/, set up as docs/operating.md says, under a real systemd on each of three machines of the lab."""

import contextlib
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

from basin import Basin
from lab import Fleet, Lab, wait_until
from lab.build import ROOT, program, tool
from support import freewheel

WORKERS = "freewheel-worker"
DATA = "/var/lib/data"
"""Stands for /data, which could be made only in the computer's own root."""


class Computer:
    def __init__(self, machine, cgroup, *shared):
        self.machine, self._cgroup = machine, cgroup
        cgroup.mkdir()
        machine.data.chmod(0o755)
        machine.start([ROOT / "tests/boot-systemd", cgroup, machine.data, *shared])
        wait_until(self._has_booted, f"systemd on {machine}")

    def _has_booted(self):
        assert self.machine.alive, self.machine.log.read_text()
        process = self.machine.process.pid
        self._first = Path(f"/proc/{process}/task/{process}/children").read_text().strip()
        return self._first and self.run("systemctl is-system-running || true").strip() == "running"

    def run(self, script, given=b""):
        command = ["nsenter", "--all", "--target", self._first, "bash", "-ec", script]
        done = subprocess.run(command, input=given, capture_output=True, timeout=120)
        assert done.returncode == 0 or "|| true" in script, done
        return done.stdout.decode()

    def allow_packages(self):
        """Only this machine sees what is then written under /usr. Its dpkg knows of no other package."""
        self.run("""
            mkdir /run/usr /run/usr-work; mkdir -p /var/lib/dpkg
            mount -t overlay overlay -o lowerdir=/usr,upperdir=/run/usr,workdir=/run/usr-work /usr
            mount --bind /run/units /lib/systemd/system""")

    def show(self, unit, what):
        return self.run(f"systemctl show --value --property={what} {unit}").strip()

    def switch_off(self):
        def is_gone():
            with contextlib.suppress(OSError):
                for folder, _, _ in os.walk(self._cgroup, topdown=False):
                    os.rmdir(folder)
            return not self._cgroup.exists()

        self.machine.kill()
        wait_until(is_gone, "its control groups to empty")


def control_groups():
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    cgroups = next((Path(folder) for _, folder, kind, *_ in mounts if kind == "cgroup2"), None)
    if os.geteuid() != 0 or not (cgroups and os.access(cgroups, os.W_OK) and Path("/lib/systemd/systemd").exists()):
        pytest.skip("this needs root, systemd and control groups of version 2, so the units were not started")
    return cgroups


@pytest.fixture
def computers(tmp_path_factory):
    cgroups = control_groups()
    with Lab(Fleet.ideal(3)) as lab, contextlib.ExitStack() as afterwards:
        if lab.workers[0].address.startswith("127."):
            pytest.skip("this needs network namespaces, so the units were not started")
        booted, shared = [], tmp_path_factory.mktemp("shared")
        shared.chmod(0o755)
        for machine in lab.workers:
            booted.append(Computer(machine, cgroups / f"{lab.folder.name}-{machine.name}-systemd", shared))
            afterwards.callback(booted[-1].switch_off)
        yield booted


def install(computer, folder):
    """Runs the lines of docs/operating.md."""
    bundle = subprocess.run(["tar", "-chC", folder, "."], capture_output=True, check=True).stdout
    computer.run("mkdir /tmp/files; cd /tmp/files; tar -x; cp -r freewheel /etc; cp etcd /usr/local/bin", bundle)
    if (folder / "dist").exists():
        computer.allow_packages()
        lines = re.search(r"With the package:\n\n```sh\n(.*?)```", (ROOT / "docs/operating.md").read_text(), re.S)[1]
        computer.run(f"""
            cd /tmp/files; cp etcd /usr/local/bin; export DPKG_FORCE=depends
            {lines.replace("/data", DATA)}""")
        return
    lines = re.search(r"With systemd:\n\n```sh\n(.*?)```", (ROOT / "docs/operating.md").read_text(), re.S)[1]
    computer.run(f"sed -i s,/data,{DATA},g /tmp/files/deploy/freewheel-worker.service")
    computer.run("cd /tmp/files\n" + lines.replace("/data", DATA))


def set_up(computers, tmp_path):
    """Returns the cluster's file."""
    addresses = [computer.machine.address for computer in computers]
    file = tmp_path / "freewheel/cluster.toml"
    file.parent.mkdir()
    machines = ", ".join(f'{it.machine.name} = "{it.machine.address}"' for it in computers)
    # One site with the machines, and two that have only a member of etcd.
    sites = [f'[sites.site{number}]\netcd = "{address}"' for number, address in enumerate(addresses)]
    sites[0] += f"\nmachines = {{ {machines} }}"
    file.write_text("\n".join(['credentials = "credentials"', 'data = "/var/lib/freewheel"', *sites]))
    freewheel("authority", "--cluster", file, "--json").json()
    (tmp_path / "target/release").mkdir(parents=True)
    subprocess.run(["strip", "-o", tmp_path / "target/release/freewheel", program("freewheel")], check=True)
    shutil.copytree(ROOT / "deploy", tmp_path / "deploy")
    (tmp_path / "etcd").symlink_to(tool("etcd"))
    for computer in computers:
        install(computer, tmp_path)
    computers[0].run("freewheel init --cluster /etc/freewheel/cluster.toml")
    return file


def test_under_systemd_workers_solve_come_back_from_a_kill_and_drain_when_stopped(computers, tmp_path):
    subprocess.run([ROOT / "deploy/make-deb", program("freewheel").parent, tmp_path / "dist"], check=True)
    file, (first, second, third) = set_up(computers, tmp_path), computers

    def run(*arguments):
        with first.machine.entered():
            return freewheel(*arguments, "--json", FREEWHEEL_CLUSTER=str(file)).json()

    def wait_for_workers(count):
        wait_until(lambda: sum(it["alive"] for it in run("workers")["workers"]) == count, f"{count} workers")

    wait_for_workers(3)
    assert first.run("ps -o user:20= -C freewheel,etcd | sort -u").strip() == "freewheel"
    run("load", "basin:side=60", "--blocks", 12)
    job = run("submit", "basin", "--wait")

    second.run("systemctl kill --signal=KILL freewheel-worker freewheel-etcd")
    wait_until(lambda: second.show("freewheel-worker", "NRestarts") == "1", "the worker to be restarted")
    wait_until(lambda: second.show("freewheel-etcd", "NRestarts") == "1", "etcd to be restarted")
    wait_for_workers(3)

    first.run("systemctl kill --signal=INT freewheel-worker")
    wait_until(lambda: first.show("freewheel-worker", "NRestarts") == "1", "the restart that an upgrade relies on")
    wait_for_workers(3)

    third.run(f"systemctl stop {WORKERS}")
    assert third.show(WORKERS, "Result") == "success"
    journal = third.run("journalctl -o cat -t freewheel").splitlines()
    assert len([json.loads(line) for line in journal if "draining, on SIGTERM" in line]) == 1

    # Had the third not handed over its data, some block would now have no copy left.
    second.run(f"systemctl kill --signal=STOP {WORKERS}")
    run("fetch", job["id"], "--out", tmp_path / "x.npy")
    assert Basin(60).relative_residual(np.load(tmp_path / "x.npy")) <= 1e-8

    third.run("echo 'misspelt = 1' >>/etc/freewheel/cluster.toml; systemctl start freewheel-worker")
    wait_until(lambda: third.show("freewheel-worker", "ActiveState") == "failed", "wrong settings to stop a worker")
    assert third.show("freewheel-worker", "NRestarts") == "0"

    third.run(
        "dpkg --purge freewheel; test ! -e /usr/bin/freewheel; ls /var/lib/freewheel/* /etc/freewheel/credentials"
    )
    assert third.show("freewheel-etcd", "ActiveState") == "inactive"


def test_under_systemd_workers_write_heads_as_zarr(computers, tmp_path):
    file = set_up(computers, tmp_path)

    def run(*arguments):
        with computers[0].machine.entered():
            return freewheel(*arguments, "--json", FREEWHEEL_CLUSTER=str(file))

    def wait_for_workers():
        wait_until(lambda: sum(it["alive"] for it in run("workers").json()["workers"]) == 3, "3 workers")

    wait_for_workers()
    run("load", "basin:side=24").json()
    job = run("submit", "basin", "--wait").json()["id"]
    run("fetch", job, "--out", f"{DATA}/heads.zarr").json()
    computers[1].run(
        f"setpriv --reuid nobody cat {DATA}/heads.zarr/zarr.json {DATA}/heads.zarr/head/c/0/0/0 >/dev/null"
    )

    # Elsewhere the error names the cure, and the lines that operating.md gives for it work.
    for computer in computers:
        computer.run(f"""
            mount -t tmpfs -o mode=755 tmpfs /srv; mount -t tmpfs -o mode=755 tmpfs /home
            for folder in /srv/results /home/ada/models; do
                install -d -o freewheel {DATA}$folder; mount --mkdir --bind {DATA}$folder $folder
            done; systemctl restart {WORKERS}""")
        wait_for_workers()
    for folder, cure in {
        "/srv/results": "ReadWritePaths=",
        "/home/ada/models": "BindPaths=",
        "/tmp": "BindPaths=",
    }.items():
        refused = run("fetch", job, "--out", f"{folder}/heads.zarr")
        assert refused.status != 0 and cure in refused.stdout, refused
    lines = re.search(r"```ini\n(.*?)```", (ROOT / "docs/operating.md").read_text(), re.S)[1]
    for computer in computers:
        computer.run("cd /etc/systemd/system; mkdir freewheel-worker.service.d; cat >$_/override.conf", lines.encode())
        computer.run(f"systemctl daemon-reload; systemctl restart {WORKERS}")
        wait_for_workers()
    for folder in ("/srv/results", "/home/ada/models"):
        run("fetch", job, "--out", f"{folder}/heads.zarr").json()
