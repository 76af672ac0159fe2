"""One site whose workers are started by hand, so that a test sees their statuses and their folders, and can sicken their disks."""

import collections
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from lab import wait_until
from lab.build import ROOT, program
from local_cluster import LocalCluster
from operated_cluster import keeping_their_votes


class Worker:
    def __init__(self, site, planned, machine):
        self.id, self.api, self.machine, self.process = planned["listen"], planned["api"], machine, None
        self.home, self._site = site.folder / planned["machine"], site
        self.data = self.home / "by-hand"

    def start(self, *options):
        site = self._site
        command = [program("freewheel"), "worker", "--site=site0", "--machine", self.machine, "--data", self.data]
        command += ["--listen", self.id, "--api-listen", self.api, "--credentials", site.authority.parent]
        command += ["--etcd", ",".join(member["client"] for member in site.plan["members"]), *map(str, options)]
        shim = {"LD_PRELOAD": site.home / "sick_disk.so", "SICK_DISK": self.home / "ailment"}
        with open(self.home / "log", "a") as log:
            self.process = subprocess.Popen(command, env=os.environ | shim, stdout=log, stderr=log)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def has_a_handler_for_sigterm(self):
        caught = re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{self.process.pid}/status").read_text())[1]
        return int(caught, 16) >> (signal.SIGTERM - 1) & 1

    def wipe(self):
        self.kill()
        shutil.rmtree(self.data)

    def sicken_disk(self, ailment):
        """With one that `sick_disk.c` knows, or with None to make it well."""
        (self.home / "ailment").unlink(missing_ok=True)
        if ailment:
            (self.home / "ailment").symlink_to(ailment)

    def blobs(self, *datasets):
        """Of these datasets, or of all."""
        return {path.name for dataset in datasets or ["*"] for path in self.data.glob(f"blobs/{dataset}-*")}

    def log(self):
        return (self.home / "log").read_text(errors="replace")


def pause(workers):
    for worker in workers:
        worker.process.send_signal(signal.SIGSTOP)


def take_away(blobs, losers):
    """Kills these workers. The first loses its disk, and the others only these blobs, so that the model stays whole."""
    pause(losers)
    with keeping_their_votes(losers[0].data):
        losers[0].wipe()
    for loser in losers[1:]:
        loser.kill()
        for blob in blobs:
            (loser.data / "blobs" / blob).unlink()


class OneSite(LocalCluster):
    """It has a worker for each letter of `machines`, on the machine of that name."""

    def __init__(self, home, machines):
        super().__init__(home, "--sites=1", f"--workers={len(machines)}")
        self._machines, self.workers = machines, []

    def __enter__(self):
        shim = ["cc", "-shared", "-fPIC", "-o", self.home / "sick_disk.so", ROOT / "bench/lab/sick_disk.c", "-ldl"]
        subprocess.run(shim, check=True)
        super().__enter__()
        try:
            self.plan = json.loads((self.folder / "cluster.json").read_text())
            self.workers = [Worker(self, *each) for each in zip(self.plan["workers"], self._machines)]
            self.stop(*(planned["machine"] for planned in self.plan["workers"]))
            for worker in self.workers:
                (worker.home / "data").rename(worker.data)
            self.start(*self.workers)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for worker in self.workers:
            worker.kill()
        super().__exit__()

    def start(self, *workers):
        """Returns once they have joined."""
        starts = [worker.log().count("is ready at") for worker in workers]
        for worker in workers:
            worker.start()

        def have_joined():
            if any(worker.log().count("is ready at") == before for worker, before in zip(workers, starts)):
                return False
            alive = {(it["id"], it["machine"]) for it in self.view().get("workers", []) if it["alive"]}
            return all((it.id, it.machine) in alive for it in workers)

        wait_until(have_joined, "the workers to join")

    def view(self):
        return self.run("workers", "--patience", 2).lines[-1]

    def solve(self, blocks=12):
        self.run("load", "basin:side=40", "--blocks", blocks).json()
        return self.run("submit", "basin", "--wait").json()

    def closest_holders(self, job, copies):
        """The workers that alone have the most blocks of a result, once it has so many copies, and those blocks."""
        blobs = set().union(*(worker.blobs(job["snapshot"]) for worker in self.workers))
        wait_until(lambda: self.fewest_copies(blobs) >= copies, "the result to have its copies")
        shared = collections.defaultdict(set)
        for blob in blobs:
            shared[tuple(worker for worker in self.workers if blob in worker.blobs())].add(blob)
        if all(len(holders) > copies for holders in shared):
            # Every block's copy was late, and so another was made.
            (*_, extra), (blob, *_) = shared.popitem()
            extra.kill()
            (extra.data / "blobs" / blob).unlink()
            self.start(extra)
            return self.closest_holders(job, copies)
        closest = max((it for it in shared if len(it) == copies), key=lambda holders: len(shared[holders]))
        return *closest, shared[closest]

    def fewest_copies(self, blobs, without=()):
        """On how many machines, other than those of these workers, the rarest of these blobs is."""
        left_out = {worker.machine for worker in without}
        held = [(worker.machine, worker.blobs()) for worker in self.workers if worker.machine not in left_out]
        return min(len({machine for machine, its in held if blob in its}) for blob in blobs)

    def verifies(self, job):
        return self.run("verify", job["id"]).json()["verified"]
