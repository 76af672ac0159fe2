"""Each of the `WRITERS` meets each mishap, at one after another of the calls or requests by which it writes.

Status 0 means that the output is whole, synced and that command's. After any other, each part of the place is as it was,
or is the whole new output: no command can take that back if it is killed, or its last sync fails.
"""

import contextlib
import errno
import itertools
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import pytest

from lab import wait_until
from lab.build import ROOT, program
from object_store import ObjectStore
from operated_cluster import OperatedCluster, contents
from seeds import seeds, some
from support import freewheel
from system_calls import FILLS, NAMES, SYNCS, WRITES, Interposer, is_waiting
from valley import valley, write
from writers import WRITERS, Inputs

pytestmark = pytest.mark.filterwarnings("ignore:Object at freewheel-unfinished")

FEW = 10
"""Of a writer that makes no more names than these, CI tries the making of each, and its first write.

So it does of every set of files: each name that a reader may look for, and the turn of the hidden switch.
"""


class Workshop(OperatedCluster):
    """A cluster whose workers write through the interposer, or to the object store with a token that names them."""

    def __init__(self, home, disk, server):
        super().__init__(home, "--sites=1", "--workers=3")
        self.disk, self.server, self.numbers, self.outputs = disk, server, itertools.count(), {}

    def __enter__(self):
        super().__enter__()
        self.restart_all()
        self.inputs = Inputs(self.home, self)
        return self

    def spawn(self, name, command):
        return super().spawn(name, ["env", f"AWS_SESSION_TOKEN={name}", *self.disk.prefix, *command])


@pytest.fixture(scope="module")
def workshop(tmp_path_factory):
    folder = tmp_path_factory.mktemp
    with Interposer(folder("disk"), WRITES) as disk, ObjectStore(folder("server")) as server:
        with pytest.MonkeyPatch.context() as patch:
            for name, value in server.environment.items():
                patch.setenv(name, value)
            with Workshop(folder("home"), disk, server) as workshop:
                yield workshop


class Place:
    """A new place for one writer. `changes` are the calls or requests that have changed it or its folder."""

    def __init__(self, workshop, kind):
        self.workshop, self.kind, self.writer = workshop, kind, WRITERS[kind.removesuffix(" at S3")]
        self.is_bucket, number = kind.endswith(" at S3"), f"place{next(workshop.numbers)}"
        self.gate = workshop.server if self.is_bucket else workshop.disk
        self.path = self.gate.folder / number / self.writer.name
        self.name = f"s3://{number}/{self.writer.name}" if self.is_bucket else self.path
        self.path.parent.mkdir()
        self.watch()

    def watch(self, fault=lambda number, change: None):
        changes, turn = [], threading.Lock()

        def see(it):
            path = self.gate.folder / it.key if self.is_bucket else it.path
            if path.is_relative_to(self.path.parent) and (
                it.verb in ("PUT", "DELETE") if self.is_bucket else it.is_change or it.name in SYNCS
            ):
                with turn:
                    changes.append(it)
                    number = len(changes) - 1
                return fault(number, it)

        self.changes, self.gate.fault = changes, see

    @contextlib.contextmanager
    def writing(self, version, name=None):
        shop = self.workshop
        words = [*shop.disk.prefix, *self.writer.words(shop.inputs, name or self.name, version)]
        where = {"FREEWHEEL_HOME": str(shop.home), "PYTHONPATH": str(ROOT / "python")}
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen(list(map(str, words)), env=os.environ | where, **quiet) as self.process:
            try:
                yield (process := self.process)
            finally:
                process.kill()

    def write(self, version, name=None):
        with self.writing(version, name) as process:
            return self.status_of(process)

    def status_of(self, process):
        self.said = process.communicate(timeout=240)[1]
        assert "panicked" not in self.said
        return process.returncode

    def holds(self):
        """Of each part that passes for an output: 0 or 1 for the version that it is, or else "neither"."""
        try:
            found = self.writer.read(self.path)
        except Exception as error:
            return {"": f"broken: {error!r}"}
        outputs = calm(self.workshop, self.kind)[0]

        def is_of(version, part):
            whole = outputs[version].get(part, np.empty(0))
            return found[part].shape == whole.shape and np.allclose(found[part], whole, rtol=1e-5)

        return {part: next((version for version in (0, 1) if is_of(version, part)), "neither") for part in found}

    def whole(self, version):
        return dict.fromkeys(calm(self.workshop, self.kind)[0][version], version)

    def with_last_nights(self):
        """Where the writer replaces what is there, that is version 0."""
        if self.writer.replaces:
            last = calm(self.workshop, self.kind)[1]
            subprocess.run(["cp", "-a", last.path, self.path], check=True)
        return self

    def check(self, status, before):
        """After a command that was to write version 1."""
        holds = self.holds()
        if status == 0:
            assert holds == self.whole(1)
        else:
            assert all(holds.get(part) in (before.get(part), 1) for part in {*before, *holds}), (holds, self.said)
            if not holds:
                assert self.write(1) == 0 or self.holds(), f"the same command cannot be run again: {self.said}"
                assert self.holds() == self.whole(1)


def calm(workshop, kind):
    """Both outputs, and the place of the first, when nothing goes wrong."""
    if kind not in workshop.outputs:
        places = []
        for version in (0, 1):
            places.append(place := Place(workshop, kind))
            assert place.write(version) == 0, place.said
        workshop.outputs[kind] = [place.writer.read(place.path) for place in places], places[0]
        assert [place.holds() for place in places] == [places[0].whole(0), places[0].whole(1)] and place.holds()
    return workshop.outputs[kind]


def moments(workshop, kind):
    """Each with a place of its own, and what that holds."""
    last = calm(workshop, kind)[1]
    numbers = set(some(range(len(last.changes)), 1))
    names = [at for at, it in enumerate(last.changes) if not last.writer.is_store and it.name in NAMES]
    turns = [at for at in names if last.changes[at].name.startswith("rename") and last.changes[at].path.name == "now"]
    names = [at for at in names if ".freewheel-switch" not in last.changes[at].path.parts]
    if turns or 0 < len(names) <= FEW:
        numbers |= {*names, *turns, next(at for at, it in enumerate(last.changes) if it.name in FILLS)}
    for number in sorted(numbers):
        place = Place(workshop, kind).with_last_nights()
        yield number, place, place.whole(0) if place.writer.replaces else {}


IN_FOLDERS = list(WRITERS)
EVERYWHERE = IN_FOLDERS + [f"{kind} at S3" for kind, writer in WRITERS.items() if writer.is_store]
PYTHONS = ["modflow.solve(hds=)", "Nonlinear.save", "DecisionProcess.save", "groundwater.save"]
# A longer run has these too, where CI has not the time.
SLOW = (
    []
    if len(seeds([0])) > 1
    else [*PYTHONS, "import", "fetch --zone --out", "simulate --out .zarr", "fetch --out .zarr at S3"]
)
QUICK = [kind for kind in EVERYWHERE if kind not in SLOW]


def each(kinds):
    return pytest.mark.parametrize("kind", kinds)


@pytest.fixture(autouse=True)
def modflow_for_import(request):
    if "import" in request.node.name:
        request.getfixturevalue("libmf6")


def test_the_table_has_every_option_that_writes():
    commands = re.findall(r"^  ([a-z]+)  ", freewheel("--help").stdout, re.M)
    helps = {name: freewheel(name, "--help").stdout for name in commands if name != "help"}
    options = {(name, it) for name, text in helps.items() for it in re.findall(r"^ +(--out|--table) <", text, re.M)}
    assert options == {(kind.split()[0], it) for kind in WRITERS for it in re.findall("--out|--table", kind)}


@each(IN_FOLDERS)
def test_status_0_means_that_every_byte_and_every_name_is_synced(workshop, kind):
    calm(workshop, kind)
    place, unsynced = Place(workshop, kind), set()

    def note(_, call):
        if call.name in FILLS:
            unsynced.add((call.inode, None))
        elif call.name in SYNCS:
            unsynced.difference_update([it for it in list(unsynced) if it[0] == call.inode])
        elif call.name in NAMES and call.path.parent.exists() and not (call.name.startswith("open") and call.inode):
            unsynced.add((call.path.parent.stat().st_ino, call.path.name))

    place.watch(note)
    assert place.write(1) == 0 and place.holds() == place.whole(1)
    # Receipts only spare work.
    paths = [path for path in place.path.parent.rglob("*") if path.name != ".freewheel-receipts"]
    assert not [it for it in paths if {(it.stat().st_ino, None), (it.parent.stat().st_ino, it.name)} & unsynced]


@each(QUICK)
def test_what_is_there_is_replaced_whole_or_left_alone_by_whatever_path_it_is_named(workshop, kind):
    last = calm(workshop, kind)[1]
    for way in ["{name}"] if last.is_bucket else ["{name}", "link", "old/../{name}", "new/../{name}"]:
        place = Place(workshop, kind)
        subprocess.run(["cp", "-a", last.path, place.path], check=True)
        if not place.is_bucket:
            (place.path.parent / "old").mkdir()
            (place.path.parent / f"link{place.path.suffix}").symlink_to(place.path.name)
        before = contents(place.path.parent)
        way = way.format(name=place.path.name).replace("link", f"link{place.path.suffix}")
        status = place.write(1, None if place.is_bucket else f"{place.path.parent}/{way}")
        assert "new" in way or (status == 0) == place.writer.replaces, place.said
        assert place.holds() == place.whole(1) if status == 0 else contents(place.path.parent) == before
        assert status or place.writer.replaces
        assert place.is_bucket or (place.path.parent / f"link{place.path.suffix}").is_symlink()


@each(EVERYWHERE)
def test_a_disk_that_fills_costs_nothing_that_was_there(workshop, kind):
    for moment, place, before in moments(workshop, kind):

        def be_full(number, it):
            if number >= moment and place.is_bucket:
                return it.verb == "PUT" and (403, b"<Error><Code>QuotaExceeded</Code></Error>")
            if number >= moment and not it.name.startswith(("unlink", "rename")):
                return -errno.ENOSPC

        place.watch(be_full)
        status = place.write(1)
        place.watch()
        place.check(status, before)


@each(QUICK)
def test_ctrl_c_leaves_the_old_or_the_new_and_no_other_file(workshop, kind):
    stop_at_each_moment(workshop, kind, signal.SIGINT)


@each(QUICK)
def test_a_command_that_is_killed_leaves_the_old_or_the_new(workshop, kind):
    stop_at_each_moment(workshop, kind, signal.SIGKILL)


def stop_at_each_moment(workshop, kind, how):
    for moment, place, before in moments(workshop, kind):
        has_begun = threading.Event()

        def stop(number, _):
            if number == moment and has_begun.wait(60):
                process.send_signal(how)
            # A slow disk, so that the signal is heard before the end.
            time.sleep(0.02 * (moment <= number < moment + 4))

        place.watch(stop)
        with place.writing(1) as process:
            has_begun.set()
            status = place.status_of(process)
        place.watch()
        if how == signal.SIGINT and not place.writer.is_store:
            last = calm(workshop, kind)[1].path.parent
            assert all((last / name).exists() for name in contents(place.path.parent)), "a file is left over"
        place.check(status, before)


@contextlib.contextmanager
def held(place, moment):
    """Starts version 1, and gives its command and the change at which it waits. It may have ended with fewer."""
    waiting, may_go_on = [], threading.Event()

    def hold(number, change):
        if number == moment:
            waiting.append(change)
            may_go_on.wait()

    place.watch(hold)
    with place.writing(1) as process:
        try:
            wait_until(lambda: waiting or process.poll() is not None, "its moment", 240, pause=0.002)
            yield process, waiting, may_go_on
        finally:
            may_go_on.set()


@each(QUICK)
def test_of_two_writers_at_once_the_place_has_the_whole_output_of_one(workshop, kind):
    for moment, place, _ in moments(workshop, kind):
        with held(place, moment) as (late, _, may_go_on):
            with place.writing(0) as rival:
                # It may wait for its turn.
                with contextlib.suppress(TimeoutError):
                    wait_until(lambda it=rival: it.poll() is not None or is_waiting(it), "the rival", 5, pause=0.01)
                may_go_on.set()
                statuses = [place.status_of(rival), place.status_of(late)]
        winners = [version for version in (0, 1) if statuses[version] == 0]
        assert len(winners) == 1 or winners and place.writer.replaces, place.said
        holds = place.holds()
        assert holds.keys() == place.whole(1).keys() and set(holds.values()) <= set(winners)


@each([kind for kind in QUICK if re.match("(fetch|simulate) --out .zarr", kind)])
def test_a_worker_that_wakes_after_its_export_has_ended_changes_nothing(workshop, kind):
    for moment in some(range(len(calm(workshop, kind)[1].changes)), 1):
        place = Place(workshop, kind)
        with held(place, moment) as (command, waiting, may_go_on):
            names = [name for change in waiting for name in workshop.workers if is_of(workshop, name, change)]
            with workshop.paused(*names):
                status = place.status_of(command)
                before = contents(place.path.parent)
                may_go_on.set()
        # By the end of another export it has long had its turn.
        for api in workshop.apis:
            workshop.ask("GET", "/v1/models", api=api)
        assert Place(workshop, kind).write(0) == 0
        assert status == 0, place.said
        wait_until(lambda: contents(place.path.parent) == before, "the store to be as it was", 30)
        assert place.holds() == place.whole(1)


def test_a_store_that_could_not_be_sealed_for_want_of_space_is_still_solved(workshop):
    """`seal` adds to its input, and so has no place in the table."""
    disk, calls = workshop.disk, itertools.count()
    store = write(valley(), disk.folder / "unsealed.zarr")
    disk.fault = lambda call: -errno.ENOSPC if call.name in FILLS and next(calls) >= 2 else None
    assert subprocess.run([*disk.prefix, program("freewheel"), "seal", store], capture_output=True).returncode in (1, 2)
    assert freewheel("solve", store).status == 0


def is_of(workshop, worker, change):
    if hasattr(change, "headers"):
        return change.headers["x-amz-security-token"] == worker
    return Path(f"/proc/{workshop.pid(worker)}/task/{change.thread}").exists()
