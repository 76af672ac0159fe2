"""A command that is told to stop, by Ctrl-C or by its time limit, stops, and leaves nothing half done."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from scipy import sparse

from lab import wait_until
from lab.build import program
from support import save_system

INTERRUPTED = 130


def is_half_written(path):
    try:
        return path.suffix not in (".npy", ".npz") or np.load(path, mmap_mode="r") is None
    except (ValueError, EOFError):
        return True


@pytest.fixture
def interrupt(tmp_path):
    """Sends Ctrl-C to `gallery --out`, on a disk whose syncs take half a second. Gives the files that it leaves."""
    slow, out = tmp_path / "slow.so", tmp_path / "out"
    source = b"#include <unistd.h>\nint fsync(int file) { return usleep(500000); }"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", slow], input=source, check=True)

    def interrupt(model, is_time):
        gallery = [program("freewheel"), "gallery", model, "--out", out]
        with subprocess.Popen(gallery, env=os.environ | {"LD_PRELOAD": str(slow)}) as command:
            wait_until(lambda: is_time(command, out) or command.poll() is not None, "its moment", pause=0.0005)
            command.send_signal(signal.SIGINT)
        assert command.returncode in (0, INTERRUPTED)
        return list(out.iterdir())

    return interrupt


def is_writing(command, folder):
    with contextlib.suppress(OSError):
        return any(it.readlink().parent == folder for it in Path(f"/proc/{command.pid}/fd").iterdir())


@pytest.mark.parametrize("model", ["basin:side=400", "web:pages=2000000"])
def test_ctrl_c_leaves_no_half_written_file(interrupt, model):
    assert not [path for path in interrupt(model, is_writing) if is_half_written(path)]


def test_ctrl_c_leaves_no_matrix_without_its_right_hand_side(interrupt):
    left = {path.name for path in interrupt("basin:side=20", lambda _, out: (out / "A.npz").exists())}
    assert ("A.npz" in left) == ("b.npy" in left)


def test_cells_far_from_the_origin_are_solved_as_soon_as_near_ones(tmp_path):
    line, core = sparse.diags([-1.0, 2.01, -1.0], [-1, 0, 1], (10, 10)), min(os.sched_getaffinity(0))
    system = save_system(tmp_path / "window", sparse.kronsum(line, line), np.ones(100))

    def solve_at(*corner):
        """On one core, with three seconds of its time."""
        np.save(cells := tmp_path / "cells.npy", np.argwhere(np.ones((1, 10, 10))) + corner)
        limits = ["taskset", "-c", str(core), "prlimit", "--cpu=3", "--core=0"]
        command = [*limits, program("freewheel"), "solve", system, "--cells", cells]
        return subprocess.run(command, capture_output=True, timeout=120).returncode

    assert solve_at(0, 0, 0) == 0
    far = solve_at(0, 500_000, 150_000)
    assert far not in (-signal.SIGKILL, -signal.SIGXCPU)
    assert far == 0
