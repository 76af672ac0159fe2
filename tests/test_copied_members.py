"""A member of etcd whose folder was put back from a copy does not vote before it has caught up."""

import contextlib
import json
import os
import shutil
import ssl
import subprocess
import urllib.request

import pytest

from host_site import stop
from lab import wait_until
from lab.build import program
from test_absent_members import NEW_C, A, B, C, ThreeSites, sites  # noqa: F401


def in_place_of(copy, folder):
    shutil.rmtree(folder), copy.rename(folder)


def over_it(copy, folder):
    shutil.copytree(copy, folder, dirs_exist_ok=True, copy_function=shutil.copyfile)


def over_it_with_its_times(copy, folder):
    subprocess.run(["cp", "-aT", copy, folder], check=True)


def what_differs(copy, folder):
    """As `rsync -a` does."""

    def update(source, target):
        if not os.path.exists(target) or os.stat(source).st_mtime_ns != os.stat(target).st_mtime_ns:
            os.replace(shutil.copy2(source, f"{target}.new"), target)

    probe, written = folder.with_name("clock"), max(it.stat().st_mtime for it in copy.rglob("*"))
    wait_until(lambda: probe.touch() or probe.stat().st_mtime > written + 2, "the copy to be two seconds old")
    shutil.copytree(copy, folder, dirs_exist_ok=True, copy_function=update)


def move_to_another_disk(folder):
    in_place_of(shutil.copytree(folder, folder.with_name("moved")), folder)


@pytest.mark.parametrize("put_back", [in_place_of, over_it, over_it_with_its_times, what_differs])
def test_it_does_not_elect_one_that_is_behind(sites, tmp_path, put_back):  # noqa: F811
    folder, deleted = tmp_path / "data/etcd-c", sites.solve()
    sites.stop(B, C, *"cf"), shutil.copytree(folder, tmp_path / "copy"), sites.start(C)
    sites.run("delete", "--job", deleted).json()
    sites.stop(*sites.processes), put_back(tmp_path / "copy", folder)
    sites.start(B, C, *"cf")
    assert sites.run("status", deleted, "--near", "c", "--patience", 15).status
    sites.start(A, *"abde")
    wait_until(lambda: "The copy is kept" in sites.log(C), "it to join anew")
    assert [sites.rely_on_c()] == sites.jobs()


def test_it_catches_up_unaided_while_the_others_run(sites, tmp_path):  # noqa: F811
    folder = tmp_path / "data/etcd-c"
    sites.stop(C), shutil.copytree(folder, tmp_path / "copy"), sites.start(C)
    first = sites.rely_on_c()
    sites.start(A), sites.stop(C), in_place_of(tmp_path / "copy", folder), sites.start(C)
    wait_until(lambda: "The copy is kept" in sites.log(C), "it to join anew")
    assert [first, sites.rely_on_c()] == sites.jobs()


def ask_a_about_members(three, what, **body):
    keys = three.folder / "keys"
    (tls := ssl.create_default_context(cafile=keys / "authority.pem")).load_cert_chain(
        keys / "etcd.pem", keys / "etcd.key"
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    url = f"https://127.0.0.1:{three.port}/v3/cluster/member/{what}"
    with contextlib.suppress(OSError), opener.open(url, json.dumps(body).encode(), 10) as answer:
        return json.load(answer)


@pytest.mark.parametrize("command", [C, NEW_C])
def test_one_that_was_stopped_between_its_removal_and_its_addition_joins(sites, tmp_path, command):  # noqa: F811
    def is_removed():
        members = (ask_a_about_members(sites, "list") or {}).get("members", [])
        for it in (it for it in members if it["name"] == "c"):
            ask_a_about_members(sites, "remove", ID=it["ID"])
        return len(members) == 2

    sites.stop(C), (tmp_path / "data/etcd-c/member").rename(tmp_path / "data/etcd-c/member.set-aside-1")
    wait_until(is_removed, "its removal")
    sites.start(command)
    assert [sites.rely_on_c()] == sites.jobs()


def test_one_that_was_moved_to_a_disk_with_no_room_for_two_folders_starts(sites, tmp_path):  # noqa: F811
    sites.stop(C), (folder := tmp_path / "data/etcd-c").rename(f"{folder}.old")
    script = (
        'mkdir "$0"; mount -t tmpfs -o size=175m,mode=700 tmpfs "$0"; cp -aT --sparse=never "$0.old" "$0"; exec "$@"'
    )
    alone = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--mount", "sh", "-ec", script, folder]
    sites.callback(
        stop, member := subprocess.Popen([*alone, program("freewheel"), *C.split(), "--cluster", sites.file])
    )
    wait_until(lambda: os.readlink(f"/proc/{member.pid}/exe").endswith("/etcd"), "it to start")
    sites.stop(A)
    assert [sites.solve()] == sites.jobs()


@pytest.mark.parametrize("old", ["left behind", "unstamped", "format 9", "all"])
def test_nor_does_an_old_folder_that_bears_no_sign_of_it(sites, tmp_path, old):  # noqa: F811
    """A folder that a move has left behind is as one on a data disk that was put back from an image."""
    folders, deleted = [tmp_path / f"data/etcd-{it}" for it in ("abc" if old == "all" else "c")], sites.solve()
    sites.stop(A, B, C, *"cf")
    for folder in folders:
        shutil.copytree(folder, copy := tmp_path / folder.name)
        if old != "all":
            (copy / "member/stamp").unlink()
        if old == "format 9":
            (copy / "member/anchor").unlink()
        if old == "left behind":
            folder.rename(tmp_path / "swap"), copy.rename(folder), (tmp_path / "swap").rename(copy)
    sites.start(A, C)
    sites.run("delete", "--job", deleted).json()
    sites.stop(*sites.processes)
    for folder in folders:
        in_place_of(tmp_path / folder.name, folder)
    sites.start(B, C, *"cf")
    assert sites.run("status", deleted, "--near", "c", "--patience", 60).status


def test_folders_may_be_moved_to_other_disks(sites, tmp_path):  # noqa: F811
    job = sites.solve()
    sites.stop(A, B, C)
    for site in "ab":
        move_to_another_disk(tmp_path / f"data/etcd-{site}")
    sites.start(A, B)
    assert sites.jobs() == [job]

    # One alone, while another is down, needs its operator's word.
    sites.stop(A), move_to_another_disk(tmp_path / "data/etcd-a"), sites.start(A)
    wait_until(lambda: "member/stamp" in sites.log(A), "it to say what it waits for")
    sites.stop(A), (tmp_path / "data/etcd-a/member/stamp").unlink(), sites.start(A)
    assert sites.jobs() == [job]
    sites.stop(B), sites.start(B)
    assert sites.jobs() == [job]


def test_a_start_that_was_cut_off_between_two_anchors_makes_no_copy(sites, tmp_path):  # noqa: F811
    job, state = sites.solve(), tmp_path / "data/etcd-a/member"
    sites.stop(A, B, C)
    (state / "stamp").write_text(""), (state / "anchor").unlink()
    sites.start(A, B)
    assert sites.jobs() == [job]


def test_a_change_of_owner_makes_no_copy(sites, tmp_path):  # noqa: F811
    job = sites.solve()
    sites.stop(A, B, C)
    for path in (tmp_path / "data/etcd-a").rglob("*"):
        os.chown(path, os.geteuid(), -1)
    sites.start(A, B)
    assert sites.jobs() == [job]


def test_two_of_five_that_were_moved_do_not_wait_for_each_other(tmp_path):
    others = [f"etcd --site {site}" for site in "de"]
    with ThreeSites(tmp_path) as five:
        five.prepare("abcdef"), shutil.rmtree(tmp_path / "keys")
        with five.file.open("a") as file:
            file.writelines(f'[sites.{it}]\netcd = "127.0.0.{at}"\nmachines = {{}}\n' for at, it in enumerate("de", 4))
        five.run("authority").json()
        five.start("etcd", *others, *"abcdef"), five.init(), five.await_workers(6)
        five.stop(*others)
        for site in "de":
            move_to_another_disk(tmp_path / f"data/etcd-{site}")
        stamps = {path: path.read_text() for path in tmp_path.glob("data/etcd-[de]/member/stamp")}

        def have_started():
            with contextlib.suppress(FileNotFoundError):
                return all(path.read_text() != old and path.with_name("wal").exists() for path, old in stamps.items())

        five.start(*others)
        wait_until(have_started, "both to start")
        five.stop(A, B)
        five.run("load", "basin:side=20").json()


def test_a_founder_that_dies_before_etcds_first_write_strands_no_other(tmp_path, monkeypatch):
    (dying := tmp_path / "bin/etcd").parent.mkdir()
    dying.write_text("#!/bin/sh\nexit 1\n"), dying.chmod(0o755)
    with ThreeSites(tmp_path) as three:
        three.prepare("abcdef"), three.start(A)
        with monkeypatch.context() as patch:
            patch.setenv("PATH", str(dying.parent), prepend=os.pathsep)
            three.start(B)
        assert three.processes[B].wait(60) == 1
        wait_until((tmp_path / "data/etcd-a/member/wal").exists, "the other to start")
        three.start(B)
        wait_until(lambda: "no catalog" in three.run("backup", tmp_path / "backup").stdout, "the two to answer")
        three.start(C, *"abcdef"), three.init(), three.await_workers(6)
