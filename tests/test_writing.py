"""No file of the user's is harmed, and status 0 means that ours is whole."""

import json
import os
import resource
import signal
import subprocess

import numpy as np
import pytest

from lab import wait_until
from lab.build import program
from local_cluster import LocalCluster
from support import BAD_INPUT, freewheel

MODEL, UNKNOWNS = "basin:side=20", 3200


@pytest.fixture
def writers(tmp_path):
    """For each option that writes a plain file: the command's words before the path, and whether a file is its output."""
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": [{"edits": [{"unknown": 3, "add": -5}]}]}))
    return {
        "--out": (["solve", MODEL, "--out"], lambda file: np.load(file).size == UNKNOWNS),
        "--table": (["series", "--here", MODEL, plan, "--table"], lambda file: file.read_text().count("\n") == 2),
    }


def on_a_small_disk(most_bytes):
    def limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (most_bytes, most_bytes))

    return limit


def run(*words, **options):
    return subprocess.run([program("freewheel"), *map(str, words)], stderr=subprocess.PIPE, timeout=120, **options)


@pytest.mark.parametrize("option", ["--out", "--table"])
@pytest.mark.parametrize("is_there", [True, False])
def test_a_link_is_written_through_and_a_private_file_stays_private(tmp_path, writers, option, is_there):
    (words, is_whole), real, link = writers[option], tmp_path / "real", tmp_path / "link"
    link.symlink_to("real")
    if is_there:
        real.touch(0o600)
    assert freewheel(*words, link).status == 0
    assert link.is_symlink() and is_whole(real)
    assert not is_there or real.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("option", ["--out", "--table"])
@pytest.mark.parametrize("mishap", ["full disk", "refusal"])
def test_a_command_that_fails_leaves_the_last_file_as_it_was(tmp_path, writers, option, mishap):
    words, last = writers[option][0], tmp_path / "last"
    last.write_text("last night's")
    before = set(tmp_path.iterdir())
    if mishap == "full disk":
        assert run(*words, last, stdout=subprocess.PIPE, preexec_fn=on_a_small_disk(30)).returncode in (1, BAD_INPUT)
    else:
        assert run(*words, last, "--rtol", 1e-30, stdout=subprocess.PIPE).returncode != 0
    assert last.read_text() == "last night's" and set(tmp_path.iterdir()) == before


def test_a_table_or_a_graph_that_is_protected_from_writing_is_not_replaced(tmp_path, writers):
    unprivileged = ["setpriv", "--bounding-set=-dac_override"] * (os.geteuid() == 0)
    table, links = tmp_path / "table.csv", tmp_path / "links.npy"
    for file, words in [
        (table, [*writers["--table"][0], table]),
        (links, ["gallery", "web:pages=50", "--out", tmp_path]),
    ]:
        file.write_text("last night's")
        file.chmod(0o444)
        done = subprocess.run([*unprivileged, program("freewheel"), *words], capture_output=True, text=True)
        assert done.returncode and "Permission denied" in done.stderr and file.read_text() == "last night's"


def test_standard_output_is_never_replaced_and_takes_a_table(tmp_path, writers):
    (stdout := tmp_path / "stdout").symlink_to("/proc/self/fd/1")
    (log := tmp_path / "log").write_text("earlier\n")
    with log.open("a") as file:
        assert run(*writers["--out"][0], stdout, stdout=file).returncode == BAD_INPUT
        assert run(*writers["--table"][0], stdout, stdout=file).returncode == 0
    assert stdout.is_symlink() and log.read_text().startswith("earlier\n") and "name,job," in log.read_text()


def test_output_that_cannot_be_written_is_a_failure_and_costs_no_result(tmp_path):
    with LocalCluster(tmp_path, "--sites", 1) as cluster:
        cluster.run("load", MODEL, "--name", "basin").json()
        job, where = cluster.run("submit", "basin", "--wait").json()["id"], {"FREEWHEEL_HOME": str(tmp_path)}
        with (tmp_path / "x.txt").open("w") as file:
            done = run("fetch", job, stdout=file, env=where, preexec_fn=on_a_small_disk(2000))
        assert done.returncode == 1 and b"cut short" in done.stderr

        (steps := tmp_path / "steps.json").write_text(
            json.dumps({"storage": [{"capacity": 1}], "steps": [{"duration": 1}] * 3})
        )
        with open("/dev/full", "w") as full:
            assert run("series", "basin", steps, "--from-job", job, "--discard", stdout=full, env=where).returncode == 1
        wait_until(lambda: cluster.ask("GET", "/v1/batches")[0]["state"] == "finished", "the steps to be taken")
        assert [it["certified"] for it in cluster.run("jobs").json()] == [True] * 4

        command = [program("freewheel"), "fetch", str(job)]
        with subprocess.Popen(command, env=where, stdout=subprocess.PIPE) as process:
            process.stdout.close()
        assert process.returncode == 0


@pytest.mark.parametrize("arguments", [["--help"], ["--version"], ["fetch", "--help"]])
def test_help_that_cannot_be_written_is_a_failure(arguments):
    assert run(*arguments, stdout=subprocess.DEVNULL).returncode == 0
    with open("/dev/full", "w") as full:
        assert run(*arguments, stdout=full).returncode == 1


@pytest.mark.parametrize("name", ["etcd.key", "token", "authority.key"])
def test_a_new_authority_replaces_no_key(tmp_path, name):
    (tmp_path / name).write_text("another service's")
    outcome = freewheel("authority", tmp_path)
    assert outcome.status == BAD_INPUT and name in outcome.stderr
    assert [file.read_text() for file in tmp_path.iterdir()] == ["another service's"]
