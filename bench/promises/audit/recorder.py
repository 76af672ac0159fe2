"""A cluster of real processes, and clients that write down all that they send and get. Nothing here judges.

Each line of `record.jsonl` has an `op` and the times `t0` and `t1`. A request also has its `outcome` and its `answer`,
and may say which refusals are fair (`may`), or which promise says that it must be refused (`must_refuse`).
Vectors are kept in `vectors/`, and named by their digests.
"""

import hashlib
import http.client
import itertools
import json
import os
import random
import ssl
import struct
import subprocess
import threading
import time
import traceback
from contextlib import closing, suppress
from pathlib import Path

import numpy as np

from lab import Cluster, Fleet, Lab, Link, wait_until

ENDED = ("converged", "not-certified", "cancelled")
PASSING = ("unavailable", "upload-expired", "storage", "silent", "killed", "hung")
"""Outcomes after which a client asks again."""


class SicklyCluster(Cluster):
    """Every worker runs with sick_disk.c, and so many in a row say that they are one machine."""

    def __init__(self, lab, options, per_machine, has_racks):
        self.per_machine, self.has_racks = per_machine, has_racks
        super().__init__(lab, options, fallible_disks=True)

    def wait_for_workers(self, seconds):
        def have_joined():
            with suppress(OSError):
                status, body = self.client.request("GET", "/v1/cluster")
                return status == 200 and sum(it["alive"] for it in json.loads(body)["workers"]) == len(self.workers)

        wait_until(have_joined, "the workers to join", seconds)

    def machine_of(self, worker):
        return worker.label

    def start_worker(self, machine):
        number = self.workers.index(machine)
        machine.label = self.workers[number - number % self.per_machine].name
        machine.disk = self.lab.folder / f"{machine.name}.disk"
        machine.disk.write_bytes(bytes(20))
        preload = [f"LD_PRELOAD={self.lab.folder}/sick_disk.so", f"SICK_DISK={machine.disk}"]
        preload = ["env", *preload, f"SICK_FOLDER={machine.data}/"]
        machine.with_fallible_disk = lambda words: (
            preload + [machine.label if it == machine.name else it for it in words]
        )
        machine.rack = f"rack{[it for it in self.workers if it.site == machine.site].index(machine) // 2}"
        super().start_worker(machine, *["--rack", machine.rack] * self.has_racks)


class Recorder:
    def __init__(self, out, workers=12, delay_ms=40, slow_quarter=False, options=(), per_machine=1, racks=False):
        self.out, self.entries, self.threads = out, [], []
        (out / "vectors").mkdir(parents=True)
        self._file, self._lock, self._began = (out / "record.jsonl").open("w"), threading.Lock(), time.monotonic()
        self.numbers, self.avoided, self.folders = itertools.count(), set(), {}
        self.stopping, self.abandoned, self.news = threading.Event(), threading.Event(), threading.Condition()
        self.lab = Lab(Fleet(workers, Link(delay_ms=delay_ms), slow_quarter), keep=out / "logs")
        self.folder, self.workers = self.lab.folder, self.lab.workers
        for worker in self.workers:
            worker.cores = sorted(os.sched_getaffinity(0))
        source = Path(__file__).with_name("sick_disk.c")
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", self.folder / "sick_disk.so", source], check=True)
        # With no limit on a drain, a worker that exits has been released.
        self.cluster = SicklyCluster(self.lab, ["--drain-limit", "100000", *options], per_machine, racks)
        self.etcd = self.cluster.etcd.members
        self._tls = ssl.create_default_context(cafile=self.cluster.credentials / "authority.pem")
        self._tls.check_hostname = False
        self._token = (self.cluster.credentials / "token").read_text().strip()

    def close(self):
        self.abandoned.set()
        with self._lock:
            self._file.close()
        self.lab.close()

    def now(self):
        return round(time.monotonic() - self._began, 4)

    def note(self, op, t0=None, **fields):
        with self._lock:
            entry = {"op": op, "t0": self.now() if t0 is None else t0, "t1": self.now(), **fields}
            if not self._file.closed:
                self._file.write(json.dumps(entry, default=str) + "\n")
                self.entries.append(entry)
        return entry

    def keep(self, vector):
        vector = np.ascontiguousarray(vector, float)
        digest = hashlib.sha1(np.where(np.isnan(vector), np.nan, vector).tobytes()).hexdigest()[:16]
        if not self.file_of(digest).exists():
            np.save(draft := self.out / f"draft{next(self.numbers)}.npy", vector)
            draft.rename(self.file_of(digest))
        return digest

    def file_of(self, digest):
        return self.out / "vectors" / f"{digest}.npy"

    def fresh(self, suffix):
        return self.folder / f"file{next(self.numbers)}{suffix}"

    def announce(self):
        """Something has just happened, or is about to: a good moment for a fault."""
        with self.news:
            self.news.notify_all()

    def thread(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.note("harness", text=traceback.format_exc())

        self.threads.append(thread := threading.Thread(target=guarded, daemon=True))
        thread.start()
        return thread

    def side_by_side(self, work, items, lanes=6):
        items = list(items)
        for thread in [self.thread(lambda at: [work(it) for it in items[at::lanes]], at) for at in range(lanes)]:
            thread.join()

    def set_disk(self, worker, sync_ms=0, sync_hangs=0, open_hangs=0, create_errno=0, read_errno=0):
        with worker.disk.open("r+b") as file:
            file.write(struct.pack("5i", sync_ms, sync_hangs, open_hangs, create_errno, read_errno))

    def some_worker(self):
        well = [it for it in self.workers if it.alive and not it.paused and it not in self.avoided]
        return random.choice(well or self.workers)

    def _open(self, method, path, body, via, timeout, token=None):
        connection = http.client.HTTPSConnection(via.address, 7701, timeout=min(timeout, 3), context=self._tls)
        with self.cluster.clients[via.site].machine.entered():
            connection.connect()
        connection.sock.settimeout(timeout)
        headers = {"Authorization": f"Bearer {token or self._token}", "Content-Type": "application/json"}
        connection.request(method, path, None if body is None else json.dumps(body, default=str), headers)
        return connection

    def http(self, op, method, path, body=None, via=None, timeout=12, token=None, **about):
        """One request to one worker."""
        via, t0 = via or self.some_worker(), self.now()
        token = token or about.get("user") and (self.folders[about["user"]] / "token").read_text().strip()
        try:
            with closing(self._open(method, path, body, via, timeout, token)) as connection:
                response = connection.getresponse()
                status, data = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            status, outcome, answer = None, "silent", repr(error)
        else:
            if "json" in response.getheader("content-type", ""):
                answer = json.loads(data)
            else:
                answer = self.keep(np.frombuffer(data, "<f8")) if status == 200 else data.decode(errors="replace")
            outcome = "ok" if status == 200 else kind_of(answer) or "malformed"
        about |= {"request": f"{method} {path}", "via": via.name, "status": status}
        return self.note(op, t0, outcome=outcome, answer=answer, **about)

    def cli(self, op, *words, kill_after=None, waits=False, makes=None, site=None, patience=10, **about):
        """One command. Unless it `waits` for jobs it has hung after 150 s. The vector in the file that it `makes` is kept."""
        t0, client = self.now(), self.cluster.clients[self.some_worker().site if site is None else site]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        own = ["--credentials", self.folders[about["user"]]] if about.get("user") else []
        own += [] if op in ("restore", "backup") else ["--patience", patience]
        process, outcome = client.spawn(*words, "--json", *own, **pipes), None
        while True:
            try:
                output, errors = process.communicate(timeout=min(kill_after or 1, 1))
                break
            except subprocess.TimeoutExpired:
                if self.abandoned.is_set() or self.now() - t0 >= (kill_after or np.inf):
                    outcome = "killed"
                elif self.now() - t0 > 150 and not waits:
                    outcome = "hung"
                if outcome:
                    process.kill()
        answer = [json.loads(line) for line in output.split("\n")[:-1]]
        if outcome is None:
            failure = kind_of(answer[-1]) if answer else None
            by_status = {0: "ok", 1: failure or "failed", 2: failure or "invalid", 3: "uncertified"}
            outcome = "crashed" if "panicked" in errors else by_status.get(process.returncode, "crashed")
        if makes and makes.exists():
            try:
                about["vector"] = self.keep(np.load(makes))
            except (ValueError, EOFError):
                about["vector"] = "torn"
            makes.unlink()
        about |= {"request": " ".join(map(str, words)), "exit": process.returncode, "errors": errors[-400:]}
        return self.note(op, t0, outcome=outcome, answer=answer, **about)

    def insist(self, call, *arguments, seconds=np.inf, **options):
        """Repeats a request for as long as the documents say to ask again."""
        end = self.now() + seconds
        while (entry := call(*arguments, **options))["outcome"] in PASSING and self.now() < end:
            if self.abandoned.wait(0.3):
                break
        return entry

    def get(self, op, path, seconds=np.inf, **about):
        entry = self.insist(self.http, op, "GET", path, seconds=seconds, **about)
        return entry["answer"] if entry["outcome"] == "ok" else None

    def watch(self, job, seconds=np.inf, until=ENDED):
        """Follows a job's events, from one worker after another. Returns the last record that it saw."""
        end, record = self.now() + seconds, None
        while self.now() < end and not self.abandoned.wait(0.05):
            t0, stream, event = self.now(), next(self.numbers), None
            with suppress(OSError, http.client.HTTPException, json.JSONDecodeError):
                with closing(self._open("GET", f"/v1/jobs/{job}/events", None, self.some_worker(), 3)) as connection:
                    response = connection.getresponse()
                    if response.status == 404:
                        return record
                    while self.now() < end and not self.abandoned.is_set() and (line := response.readline()):
                        if line.startswith(b"event:"):
                            event = line[6:].strip()
                        elif line.startswith(b"data:") and event == b"job":
                            record = json.loads(line[5:])
                            self.note("event", t0, stream=stream, outcome="ok", answer=record)
                            if record["state"] in until or record["state"] in ENDED:
                                self.announce()
                                return record
                        elif line.startswith(b"data:") and kind_of(json.loads(line[5:].strip() or "0")) == "not-found":
                            return record
        return record


def kind_of(answer):
    error = answer.get("error") if isinstance(answer, dict) else None
    return error.get("kind") if isinstance(error, dict) and error.get("message") and len(answer) == 1 else None
