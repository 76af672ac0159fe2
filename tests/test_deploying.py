"""The cluster file at work: the tutorial as it is written, the systemd units, and the Slurm script on a real Slurm."""

import contextlib
import getpass
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

from basin import Basin
from host_site import HostSite
from lab import wait_until
from lab.build import ROOT, program, tool
from ports import reserved_port
from support import freewheel


def with_programs(**more):
    assert tool("etcd") and tool("jq")
    return os.environ | {"PATH": f"{program('freewheel').parent}:{os.environ['PATH']}"} | more


@contextlib.contextmanager
def running(command, **options):
    """In a process group of its own, all of which is killed afterwards."""
    process = subprocess.Popen(command, start_new_session=True, **options)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def test_the_tutorial_of_three_sites_runs_as_written(tmp_path):
    script = "".join(re.findall(r"```sh\n(.*?)```", (ROOT / "docs/tutorials/three-sites.md").read_text(), re.S))
    log = tmp_path / "transcript"
    options = {"cwd": tmp_path, "env": with_programs(), "stdout": log.open("w"), "stderr": subprocess.STDOUT}
    with running(["bash", "-e", "-c", script], **options) as shell:
        assert shell.wait(240) == 0, log.read_text()
    assert "is certified" in log.read_text() and "✗ etcd" in log.read_text()
    assert Basin(400).relative_residual(np.load(tmp_path / "heads.npy")) <= 1e-8


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed, so its units are unchecked")
def test_systemd_finds_no_fault_with_the_units(tmp_path):
    for unit in (ROOT / "deploy").glob("*.service"):
        text = unit.read_text().replace("/usr/local/bin/freewheel", str(program("freewheel")))
        (tmp_path / unit.name).write_text(text)
        verdict = subprocess.run(["systemd-analyze", "verify", tmp_path / unit.name], capture_output=True, text=True)
        assert verdict.returncode == 0 and "freewheel" not in verdict.stderr, verdict.stderr

        # Every argument is accepted, so the first thing that the command misses is its file.
        arguments = re.search(r"^ExecStart=\S+ (.*)", text, re.M)[1].replace("%i", "3")
        outcome = freewheel(*arguments.replace("/etc/freewheel", str(tmp_path)).split())
        assert "cluster.toml: No such file" in outcome.stderr


NODES = {f"node{number}": f"127.78.0.{number}" for number in (1, 2, 3)}


@pytest.fixture
def spool():
    """Slurm puts sockets there, whose paths must be short."""
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        yield folder


@pytest.fixture
def slurm(tmp_path, spool):
    """A private Slurm with three nodes of two processors, all on this computer. Gives the environment that finds it."""
    if os.geteuid() != 0 or not all(map(shutil.which, ["slurmctld", "slurmd", "sbatch"])):
        pytest.skip("this needs root and Debian's slurm-wlm (`.ci/install slurm`), so the Slurm script was not run")
    host, settings = socket.gethostname().split(".")[0], tmp_path / "slurm.conf"
    nodes = [f"NodeName={name} NodeHostname={host} NodeAddr=127.0.0.1 Port={reserved_port()} CPUs=2" for name in NODES]
    settings.write_text(f"""
        ClusterName=test
        SlurmctldHost={host}(127.0.0.1)
        SlurmctldPort={reserved_port()}
        SlurmUser={getpass.getuser()}
        AuthType=auth/munge
        AuthInfo=socket={tmp_path}/munge
        ProctrackType=proctrack/linuxproc
        SlurmdParameters=config_overrides
        StateSaveLocation={tmp_path}/state
        SlurmdSpoolDir={spool}/%n
        SlurmctldPidFile={tmp_path}/controller.pid
        SlurmdPidFile={tmp_path}/%n.pid
        KillWait=2
        {os.linesep.join(nodes)}
        PartitionName=all Nodes=ALL Default=YES
    """)
    (tmp_path / "key").write_bytes(os.urandom(128))
    (tmp_path / "key").chmod(0o600)
    environment = with_programs(SLURM_CONF=str(settings))
    munge = [f"--{name}={tmp_path}/{file}" for name, file in [("socket", "munge"), ("key-file", "key")]]
    munge += [f"--{name}-file={tmp_path}/munge.{name}" for name in ("pid", "seed", "log")]
    with contextlib.ExitStack() as daemons:

        def start(*command):
            log = (tmp_path / "slurm.log").open("a")
            daemons.enter_context(running(command, env=environment, stdout=log, stderr=log))

        def ask(*command):
            return subprocess.run(command, env=environment, capture_output=True, text=True).stdout

        start("munged", "--foreground", "--force", *munge)
        wait_until((tmp_path / "munge").exists, "munge")
        start("slurmctld", "-D")
        for name in NODES:
            start("slurmd", "-D", "-N", name)
        wait_until(lambda: ask("sinfo", "--noheader", "--format=%D %t").strip() == "3 idle", "Slurm's nodes")

        def cancel_all():
            ask("scancel", "--partition=all")
            wait_until(lambda: not ask("squeue", "--noheader"), "the allocation to end")

        daemons.callback(cancel_all)
        yield environment, cancel_all


def test_workers_under_slurm_outlive_a_task_and_their_results_outlive_the_allocation(slurm, tmp_path):
    environment, cancel_all = slurm
    machines = ", ".join(f'{name} = "{address}"' for name, address in NODES.items())
    file = tmp_path / "cluster.toml"
    file.write_text(
        f'credentials = "keys"\ndata = "data"\n[sites.hall]\netcd = "127.78.0.1"\nmachines = {{ {machines} }}'
    )

    def run(*arguments):
        return freewheel(*arguments, "--json", FREEWHEEL_CLUSTER=str(file)).json()

    def alive():
        return [worker for worker in run("workers")["workers"] if worker["alive"] and not worker["draining"]]

    def allocate(shape, workers):
        command = ["sbatch", "--nodelist", "node[1-3]", shape, ROOT / "deploy/workers.sbatch", file]
        subprocess.run(command, env=environment, cwd=tmp_path, check=True)
        run("init")
        wait_until(lambda: len(alive()) == workers, f"{workers} workers")

    run("authority")
    with running([program("freewheel"), "etcd", "--cluster", file], env=environment, stderr=subprocess.DEVNULL):
        allocate("--ntasks-per-node=2", 6)
        run("load", "basin:side=60", "--blocks", 12)
        tasks = subprocess.check_output(
            ["scontrol", "listpids", "--all"], env=environment | {"SLURMD_NODENAME": "node2"}, text=True
        )
        os.kill(
            int(next(line.split()[0] for line in tasks.splitlines() if line.split()[2:4] == ["0", "1"])), signal.SIGKILL
        )
        wait_until(lambda: len(alive()) == 5, "one worker to be missed")
        job = run("submit", "basin", "--wait")

        cancel_all()
        allocate("--cpus-per-task=2", 3)
        run("fetch", job["id"], "--out", tmp_path / "x.npy")
    assert Basin(60).relative_residual(np.load(tmp_path / "x.npy")) <= 1e-8


def test_guests_under_slurm_come_back_from_a_crash_and_leave_nothing_on_their_nodes(slurm, tmp_path):
    environment, cancel_all = slurm

    def guests_on(node):
        listing = ["scontrol", "listpids", "--all"]
        tasks = subprocess.check_output(listing, env=environment | {"SLURMD_NODENAME": node}, text=True)
        processes = [Path("/proc", line.split()[0]) for line in tasks.splitlines()[1:]]
        return [int(it.name) for it in processes if (it / "comm").read_text() == "freewheel\n"]

    with HostSite(tmp_path) as site:
        site.open().run("load", "basin:side=60", "--blocks", 12).json()
        jobs = []
        for night, nodes in enumerate([{"node1", "node2"}, {"node3"}]):
            script = ROOT / "deploy/guests.sbatch", site.guests_file, "hall", "--scratch", site.scratch
            subprocess.run(
                ["sbatch", "--nodelist", ",".join(nodes), *script], env=environment, cwd=tmp_path, check=True
            )
            wait_until(lambda nodes=nodes: set(site.guests()) == nodes, "the guests")
            if "node1" in nodes:
                first = site.guests()["node1"]
                os.kill(*guests_on("node1"), signal.SIGKILL)
                wait_until(lambda first=first: site.guests().get("node1", first)["id"] != first["id"], "its return")
            jobs.append(site.night_with_guests(night))
            cancel_all()
            assert not list(site.scratch.iterdir())
        assert all(site.run("verify", job).json()["verified"] for job in jobs)


@pytest.mark.parametrize("options", [["--exclusive"], ["--cpus-per-task=2", "--export=PATH"]], ids=" ".join)
def test_a_guest_gets_its_whole_node_under_ordinary_options(slurm, tmp_path, options):
    environment, cancel_all = slurm
    with HostSite(tmp_path) as site:
        site.open()
        script = ROOT / "deploy/guests.sbatch", site.guests_file, "hall", "--scratch", site.scratch
        subprocess.run(["sbatch", "--nodelist=node1", *options, *script], env=environment, cwd=tmp_path, check=True)
        wait_until(site.guests, "the guest")
        assert "CPUs=2" in subprocess.check_output(["scontrol", "show", "step"], env=environment, text=True).split()
        cancel_all()
