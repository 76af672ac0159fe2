"""`cluster up` and `cluster down` report only what they have done."""

import contextlib
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab import wait_until
from support import freewheel


def processes_in(folder):
    """Those whose command lines name something in it."""
    found = []
    for line in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if f"={folder}/".encode() in line.read_bytes():
                found.append(int(line.parent.name))
    return found


@pytest.fixture
def cluster(tmp_path):
    """Runs `freewheel cluster`, with one up in `first`. Whatever that leaves running is killed."""

    def cluster(verb, name, *options):
        return freewheel("cluster", verb, "--dir", tmp_path / name, *options, "--json", FREEWHEEL_HOME=str(tmp_path))

    try:
        cluster("up", "first", "--sites=1", "--workers=2").json()
        assert len(processes_in(tmp_path)) >= 3
        yield cluster
    finally:
        for process in processes_in(tmp_path):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)
        wait_until(lambda: not processes_in(tmp_path), "the processes to end")


def test_down_in_a_renamed_folder_stops_the_cluster_or_says_that_it_could_not(cluster, tmp_path):
    (tmp_path / "first").rename(tmp_path / "moved")
    down = cluster("down", "moved")
    assert down.status != 0 or not processes_in(tmp_path)


def test_down_stops_all_that_two_ups_at_once_have_started(cluster, tmp_path):
    cluster("down", "first").json()
    for _ in range(3):
        with ThreadPoolExecutor() as threads:
            list(threads.map(cluster, ["up"] * 2, ["first"] * 2))
        cluster("down", "first").json()
        assert not processes_in(tmp_path)


def test_a_copy_of_a_running_cluster_is_not_said_to_be_up(cluster, tmp_path):
    shutil.copytree(tmp_path / "first", tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    statuses = [cluster("up", "copy").status for _ in range(5)]
    assert 0 not in statuses


def test_down_in_a_copy_of_hard_links_leaves_the_original_running(cluster, tmp_path):
    """As `cp -al` and `rsync --link-dest` make them."""
    running, no_data = len(processes_in(tmp_path)), shutil.ignore_patterns("data")
    shutil.copytree(tmp_path / "first", tmp_path / "copy", ignore=no_data, copy_function=os.link)
    assert cluster("down", "copy").json()["stopped"] == 0
    assert len(processes_in(tmp_path)) == running
