"""The folder of `cluster up` outlasts a power cut, and has nothing in it that another user put there."""

import os
import shutil
import subprocess

import pytest

from lab.build import program
from lab.power import mount_again, shut_down
from local_cluster import LocalCluster
from operated_cluster import OperatedCluster
from support import BAD_INPUT, freewheel

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to mount a disk, or to be another user")

NOBODY = 65534


def succeeds(*command):
    return subprocess.run(list(map(str, command)), capture_output=True).returncode == 0


@pytest.fixture
def disk(tmp_path):
    """Where a disk is mounted, and its image."""
    (home := tmp_path / "home").mkdir()
    with (image := tmp_path / "disk.img").open("w") as file:
        file.truncate(1 << 30)
    if not (succeeds("mkfs.ext4", "-q", image) and succeeds("mount", "-o", "loop", image, home)):
        pytest.skip("a loop file cannot be mounted here")
    yield home, image
    succeeds("umount", "--lazy", home)


def test_a_cluster_starts_again_after_a_power_cut_in_its_first_seconds(disk):
    home, image = disk
    with LocalCluster(home, "--sites", 1) as cluster:
        cluster.run("load", "basin:side=24", "--name", "basin").json()
        job = cluster.run("submit", "basin", "--wait").json()["id"]
        pids = [cluster.pid(name) for name in ("worker0", "worker1", "etcd0")]
        shut_down(home)
        for pid in pids:
            succeeds("kill", "-9", pid)
        mount_again(image, home)
        cluster.run("cluster", "up").json()
        cluster.run("verify", job).json()


@pytest.mark.parametrize("planted", ["", "credentials", "credentials/token", "a folder that all may write"])
def test_credentials_that_another_user_may_have_planted_are_refused(tmp_path, planted):
    assert freewheel("authority", (folder := tmp_path / "cluster") / "credentials").status == 0
    if (folder / planted).exists():
        os.chown(folder / planted, NOBODY, NOBODY)
    else:
        folder.chmod(0o1777)
    outcome = freewheel("cluster", "up", "--sites", 1, "--dir", folder, FREEWHEEL_HOME=str(tmp_path))
    freewheel("cluster", "down", "--dir", folder, FREEWHEEL_HOME=str(tmp_path))
    assert outcome.status == BAD_INPUT and "could take over the cluster" in outcome.stderr


def test_down_ends_no_process_that_another_users_folder_names(tmp_path):
    with LocalCluster(tmp_path / "home", "--sites", 1, "--workers", 2) as cluster:
        (planted := tmp_path / "planted").mkdir()
        for file in filter(os.path.isfile, cluster.folder.iterdir()):
            shutil.copy(file, planted)
    with subprocess.Popen(["sleep", "600"], stdout=subprocess.DEVNULL) as victim:
        (planted / "worker0").mkdir()
        (planted / "worker0/pid").write_text(str(victim.pid))
        (planted / "worker0/log").symlink_to(os.devnull)
        for path in [planted, *planted.rglob("*")]:
            os.lchown(path, NOBODY, NOBODY)
        outcome = freewheel("cluster", "down", "--dir", planted, FREEWHEEL_HOME=str(tmp_path))
        is_alive = victim.poll() is None
        victim.kill()
    assert is_alive and outcome.status == BAD_INPUT and "belongs to another user" in outcome.stderr


def test_an_address_that_another_user_planted_is_neither_followed_nor_written_through(tmp_path):
    with LocalCluster(tmp_path / "theirs", "--sites", 1, "--workers", 2) as theirs:
        (home := tmp_path / "home").mkdir()
        os.chown(planted := shutil.copy(theirs.home / "connection.json", home), NOBODY, NOBODY)
        outcome = freewheel("load", "basin:side=8", FREEWHEEL_HOME=str(home))
        assert outcome.status == BAD_INPUT and "belongs to another user" in outcome.stderr
        named = "--api", theirs.apis[0], "--credentials", theirs.authority.parent
        assert freewheel("models", *named, FREEWHEEL_HOME=str(home)).status == 0
        # As under `sudo -E`: it is then the file of the user whose home this is.
        os.chown(home, NOBODY, NOBODY)
        assert freewheel("models", FREEWHEEL_HOME=str(home)).status == BAD_INPUT
        assert freewheel("models", FREEWHEEL_HOME=str(home), HOME=str(home)).status == 0
        os.chown(home, 0, 0)

    (own := tmp_path / "thesis").write_text("mine")
    os.remove(planted)
    os.symlink(own, planted)
    os.lchown(planted, NOBODY, NOBODY)
    outcome = freewheel("cluster", "up", "--sites", 1, FREEWHEEL_HOME=str(home))
    freewheel("cluster", "down", FREEWHEEL_HOME=str(home))
    assert outcome.status == BAD_INPUT and own.read_text() == "mine"


def test_an_etcd_that_another_user_planted_above_the_program_is_not_run(tmp_path):
    installed, planted = tmp_path / "venv/bin/freewheel", tmp_path / ".tools/usr/bin/etcd"
    for file in installed, planted:
        file.parent.mkdir(parents=True)
    shutil.copy(program("freewheel"), installed)
    planted.write_text(f"#!/bin/sh\necho > {tmp_path}/ran\n")
    planted.chmod(0o755)
    (tmp_path / "Cargo.toml").touch()
    os.chown(tmp_path / ".tools", NOBODY, NOBODY)
    where = {"PATH": str(installed.parent), "FREEWHEEL_HOME": str(tmp_path / "home")}
    done = subprocess.run([installed, "cluster", "up", "--sites=1"], env=where, capture_output=True, text=True)
    assert not (tmp_path / "ran").exists() and "etcd is not on the path" in done.stderr


def test_the_logs_in_a_folder_that_is_open_are_closed_to_others(tmp_path):
    (tmp_path / "cluster").mkdir(mode=0o755)
    with LocalCluster(tmp_path, "--sites", 1) as cluster:
        assert cluster.folder.stat().st_mode & 0o005
        assert {log.parent.stat().st_mode & 0o077 for log in cluster.folder.glob("*/log")} == {0}


def test_a_folder_that_is_shared_with_a_group_is_refused(tmp_path):
    (folder := tmp_path / "cluster").mkdir()
    os.chown(folder, 0, NOBODY)
    folder.chmod(0o775)
    outcome = freewheel("cluster", "up", "--sites", 1, "--dir", folder, FREEWHEEL_HOME=str(tmp_path))
    freewheel("cluster", "down", "--dir", folder, FREEWHEEL_HOME=str(tmp_path))
    assert outcome.status == BAD_INPUT and "the users of its group" in outcome.stderr
    assert folder.stat().st_mode & 0o777 == 0o775


def test_one_that_only_the_umask_opened_to_the_users_own_group_is_closed(tmp_path):
    (tmp_path / "cluster").mkdir()
    (tmp_path / "cluster").chmod(0o775)
    with LocalCluster(tmp_path, "--sites", 1) as cluster:
        assert cluster.folder.stat().st_mode & 0o777 == 0o755


def test_a_worker_refuses_another_users_data_folder(tmp_path):
    with OperatedCluster(tmp_path, "--sites", 1) as cluster:
        cluster.stop("worker0")
        os.chown(cluster.data("worker0"), NOBODY, NOBODY)
        assert "give that folder to the worker's user" in cluster.refusal("worker0")
