"""Files that make sense only together are replaced in one step, whichever system call is the writer's last."""

import errno
import fcntl
import itertools
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
from scipy import sparse

from freewheel.drafts import F_OFD_GETLK, F_OFD_SETLK
from freewheel.nonlinear import DecisionProcess
from lab import wait_until
from lab.build import ROOT, program
from operated_cluster import contents
from seeds import seeds
from support import freewheel
from system_calls import SYNCS, WRITES, Interposer, is_waiting
from valley import valley, write
from writers import credentials

# Without the rest of the package, which takes long to import. And without the names that a Python built for old systems lacks.
PYTHON = """
import fcntl, runpy, sys
for name in [name for name in dir(fcntl) if name.startswith("F_OFD_")]:
    delattr(fcntl, name)
fills = dict.fromkeys(["b.npy", "A.npz"], lambda file: file.write(sys.argv[2].encode()))
runpy.run_path(sys.argv[1])["write_together"](sys.argv[3], fills)
"""
WRITERS = {
    "gallery": lambda n: [program("freewheel"), "gallery", f"basin:side=8,seed={n + 1}", "--out"],
    "python": lambda n: [sys.executable, "-IS", "-c", PYTHON, ROOT / "python/freewheel/drafts.py", str(n)],
}
MISHAPS = ["kill", "Ctrl-C", "full disk"]


@pytest.fixture
def disk(tmp_path):
    with Interposer(tmp_path, WRITES) as disk:
        yield disk


def skip_syncs(call):
    """No power is cut here, and they would take most of the time."""
    return 0 if call.name in SYNCS else None


def run(words):
    return subprocess.run(words, capture_output=True, timeout=240).returncode


def seen(folder):
    """What any reader finds, if it looks at no hidden name."""
    return {name: held for name, held in contents(folder).items() if not str(name).startswith(".")}


def is_tidy(folder):
    return not any(path.is_symlink() or path.is_dir() for path in folder.iterdir())


def versions(disk, writer):
    for n in (0, 1):
        (folder := disk.folder / f"version{n}").mkdir()
        assert run([*WRITERS[writer](n), folder]) == 0
        yield seen(folder)


def filled(folder, files):
    folder.mkdir()
    for name, held in files.items():
        (folder / name).write_bytes(held)
    return folder


def upset(disk, words, mishap, moment, otherwise=skip_syncs):
    """The command's status, and whether it made so many changes that it met the mishap."""
    numbers, has_begun, has_met = itertools.count(), threading.Event(), threading.Event()

    def fault(call):
        is_sync = call.name in SYNCS
        # To a process that is killed, a sync is no step.
        if (call.is_change or is_sync and mishap != "kill") and next(numbers) == moment and has_begun.wait(240):
            has_met.set()
            if mishap != "full disk":
                process.send_signal(signal.SIGKILL if mishap == "kill" else signal.SIGINT)
        needs_space = is_sync or call.is_change and not call.name.startswith(("unlink", "rename"))
        return -errno.ENOSPC if mishap == "full disk" and has_met.is_set() and needs_space else otherwise(call)

    disk.fault = fault
    with subprocess.Popen([*disk.prefix, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        has_begun.set()
        status = process.wait(240)
    disk.fault = skip_syncs
    return status, has_met.is_set()


def at_each_moment(disk, words, before, mishap, stride=1, **options):
    """A place that held the files `before`, and the status of the command that was given it.

    CI takes the moments at this `stride`, and a long run takes them all.
    """
    for moment in itertools.count(0, stride if len(seeds([0])) == 1 else 1):
        place = filled(disk.folder / f"place{moment}", before)
        status, has_met = upset(disk, [*words, place], mishap, moment, **options)
        yield place, status
        if not has_met:
            assert status == 0 and moment > 5
            return


@pytest.mark.parametrize("mishap", MISHAPS)
@pytest.mark.parametrize("writer", WRITERS)
def test_a_reader_finds_all_the_old_files_or_all_the_new_and_the_next_writer_clears_up(disk, writer, mishap):
    old, new = versions(disk, writer)
    [other] = WRITERS.keys() - {writer}
    for place, status in at_each_moment(disk, WRITERS[writer](1), old, mishap, 1 if mishap == "kill" else 3):
        assert seen(place) == new or status and seen(place) == old
        if mishap != "kill":
            assert is_tidy(place) and contents(place) == seen(place)
        elif not is_tidy(place):
            assert run([*disk.prefix, *WRITERS[other](0), place]) == 0 and is_tidy(place)


def test_whatever_a_kill_leaves_is_solved_although_the_terms_of_the_old_system_were_to_go(disk):
    old, new = versions(disk, "gallery")
    old[Path("terms.npz")] = b"of an earlier system"
    for place, _ in at_each_moment(disk, WRITERS["gallery"](1), old, "kill", 2):
        assert seen(place) == old or seen(place) == new and freewheel("solve", place).status == 0


@pytest.mark.parametrize("writer", WRITERS)
def test_where_there_are_no_symbolic_links_a_kill_leaves_no_matrix_beside_the_wrong_files(disk, writer):
    old, new = versions(disk, writer)
    options = {"otherwise": lambda call: -errno.EPERM if call.name.startswith("symlink") else skip_syncs(call)}
    for place, status in at_each_moment(disk, WRITERS[writer](1), old, "kill", 2, **options):
        assert seen(place) == new or status and (seen(place) == old or not (place / "A.npz").exists())


@pytest.mark.parametrize("writer", WRITERS)
def test_a_file_of_a_set_keeps_its_mode_and_a_link_is_written_through(disk, writer):
    old, new = versions(disk, writer)
    place = filled(disk.folder / "place", old)
    (place / "A.npz").chmod(0o640)
    assert run([*WRITERS[writer](0), place]) == 0
    (place / "b.npy").symlink_to((place / "b.npy").rename(disk.folder / "elsewhere"))
    assert run([*WRITERS[writer](1), place]) == 0
    assert seen(place) == new and (place / "b.npy").is_symlink() and (place / "A.npz").stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize("writer", WRITERS)
def test_a_switch_that_was_planted_moves_no_file(disk, writer):
    private = filled(disk.folder / "now", {"key": b"secret"})
    place = filled(disk.folder / "place", {})
    (place / ".freewheel-switch").symlink_to(disk.folder)
    (place / "key").symlink_to(".freewheel-switch/now/key")
    assert run([*WRITERS[writer](0), place]) != 0 and (private / "key").exists()


@pytest.mark.parametrize("writer", WRITERS)
def test_of_two_writers_the_second_waits_for_its_turn(disk, writer):
    old, new = versions(disk, writer)
    place, has_come, may_go_on = filled(disk.folder / "place", old), threading.Event(), threading.Event()

    def hold(call):
        if call.name.startswith("rename") and call.path == place / "b.npy":
            has_come.set()
            may_go_on.wait()

    disk.fault = hold
    with subprocess.Popen([*disk.prefix, *WRITERS[writer](0), place]) as first:
        try:
            assert has_come.wait(240)
            second = subprocess.Popen([*WRITERS["gallery" if writer == "python" else "python"](1), place])
            wait_until(lambda: second.poll() is not None or is_waiting(second), "the second to end or to wait", 240)
        finally:
            may_go_on.set()
    assert first.returncode == 0 and second.wait(240) == 0
    (calm := disk.folder / "calm").mkdir()
    assert run([*second.args[:-1], calm]) == 0 and seen(place) == seen(calm) and is_tidy(place)


@pytest.mark.parametrize("writer", WRITERS)
def test_where_there_are_no_locks_the_second_writer_is_refused(tmp_path, writer):
    with Interposer(tmp_path, WRITES | {"fcntl": (0, None)}) as disk:
        old, new = versions(disk, writer)
        place, has_come, may_go_on = filled(disk.folder / "place", old), threading.Event(), threading.Event()

        def without_locks(call):
            # Opening a listing asks for flags by the same call.
            return -errno.ENOLCK if call.name == "fcntl" and call.arguments[1] in (F_OFD_GETLK, F_OFD_SETLK) else None

        def hold(call):
            if call.name.startswith("rename") and call.path == place / "A.npz" and not has_come.is_set():
                has_come.set()
                may_go_on.wait()
            return without_locks(call)

        disk.fault, other = hold, WRITERS["gallery" if writer == "python" else "python"]
        with subprocess.Popen([*disk.prefix, *WRITERS[writer](1), place]) as first:
            try:
                assert has_come.wait(240)
                second = subprocess.run([*disk.prefix, *other(0), place], capture_output=True, text=True, timeout=240)
            finally:
                may_go_on.set()
    assert second.returncode != 0 and "another writer is at work" in second.stderr
    assert first.returncode == 0 and contents(place) == new and is_tidy(place)


def save_process(n, folder):
    moves = sparse.csr_matrix(np.roll(np.eye(3), n, axis=1))
    DecisionProcess(transitions=moves, rewards=np.arange(3.0)[:, None] + n, discount=0.9).save(folder)


@pytest.mark.parametrize(
    ("save", "last"),
    [(lambda n, folder: run([*WRITERS["gallery"](n), folder]), "b.npy"), (save_process, "transitions.npz")],
    ids=["matrix", "decision process"],
)
def test_a_set_that_is_replaced_between_the_reading_of_two_of_its_files_is_refused(disk, save, last):
    save(0, place := filled(disk.folder / "place", {}))

    def replace(call):
        if call.path == place / last:
            save(1, place)

    disk.fault = replace
    done = subprocess.run([*disk.prefix, program("freewheel"), "solve", place], capture_output=True, text=True)
    assert done.returncode == 2 and "was written while it was being read" in done.stderr


@pytest.mark.parametrize("writer", WRITERS)
def test_a_set_is_written_in_a_folder_that_its_caller_has_locked(tmp_path, writer):
    """As by `flock out/ freewheel gallery --out out/`."""
    fcntl.flock(folder := os.open(tmp_path, os.O_RDONLY), fcntl.LOCK_EX)
    try:
        assert run([*WRITERS[writer](0), tmp_path]) == 0 and (tmp_path / "A.npz").exists()
    finally:
        os.close(folder)


@pytest.mark.parametrize("mishap", ["kill", "full disk"])
def test_credentials_appear_whole_and_private_or_can_be_made_again(disk, mishap):
    words = [program("freewheel"), "authority", "--host=192.0.2.1"]
    for place, status in at_each_moment(disk, words, {}, mishap, 7):
        assert credentials(place) or status and not seen(place) and run([*disk.prefix, *words, place]) == 0
        assert list(credentials(place)[""]) == [0, 7]
        assert all(path.stat().st_mode & 0o077 == 0 for path in place.rglob("*") if path.is_file())


def test_part_of_a_set_of_credentials_is_left_alone_and_is_not_called_usable(tmp_path):
    (tmp_path / "token").write_text("mine")
    outcome = subprocess.run(
        [program("freewheel"), "authority", "--host=::1", tmp_path], capture_output=True, text=True
    )
    assert outcome.returncode and "no whole set" in outcome.stderr and os.listdir(tmp_path) == ["token"]


@pytest.mark.parametrize("was_sealed", [False, True])
def test_a_store_whose_sealing_is_killed_is_as_it_was_or_is_wholly_sealed(disk, was_sealed):
    sound = write(valley(), disk.folder / "sound.zarr", was_sealed)
    for moment in itertools.count():
        subprocess.run(["cp", "-a", sound, store := disk.folder / f"{moment}.zarr"], check=True)
        renames = itertools.count()

        def kill(call, moment=moment, renames=renames):
            if call.name.startswith("rename") and next(renames) == moment:
                os.kill(call.thread, signal.SIGKILL)
            return skip_syncs(call)

        disk.fault = kill
        status = run([*disk.prefix, program("freewheel"), "seal", store])
        checked = subprocess.run([program("freewheel"), "seal", "--check", store], capture_output=True, text=True)
        assert checked.returncode == 0 or status and not was_sealed and "has no sealed variables" in checked.stderr
        if status == 0:
            assert moment > 2
            return


def is_unnamed(call):
    """To open a folder for writing is to ask for a file without a name."""
    return call.name.startswith("open") and call.is_change and call.path.is_dir()


REFUSALS = {
    "a read-only answer to symbolic links": (errno.EROFS, lambda call: call.name.startswith("symlink")),
    "no right to make symbolic links": (errno.EACCES, lambda call: call.name.startswith("symlink")),
    "no hard links": (errno.EMLINK, lambda call: call.name.startswith("link") or is_unnamed(call)),
    "no syncs of folders": (errno.EINVAL, lambda call: call.name in SYNCS and call.path.is_dir()),
    "no files without a name": (errno.EOPNOTSUPP, is_unnamed),
    "no right to read the folder": (
        errno.EACCES,
        lambda call: call.name.startswith("open") and not call.is_change and call.path.name == "place",
    ),
}


@pytest.mark.parametrize("refusal", REFUSALS)
@pytest.mark.parametrize("writer", WRITERS)
def test_a_set_is_written_wherever_plain_files_can_be(disk, writer, refusal):
    old, new = versions(disk, writer)
    place, (error, is_refused) = filled(disk.folder / "place", old), REFUSALS[refusal]
    disk.fault = lambda call: -error if is_refused(call) else None
    assert run([*disk.prefix, *WRITERS[writer](1), place]) == 0
    assert contents(place) == new and is_tidy(place)


def test_python_names_the_folder_in_which_it_may_make_no_draft(disk):
    old, _ = versions(disk, "python")
    place = filled(disk.folder / "place", old)
    disk.fault = lambda call: -errno.EACCES if call.name.startswith("open") and call.is_change else None
    said = subprocess.run([*disk.prefix, *WRITERS["python"](1), place], capture_output=True, text=True).stderr
    assert said.splitlines()[-1].endswith(f"must be writable: '{place}'") and contents(place) == old
