"""Which core each worker gets, and how much of it.

A slow worker gets 1 ms in every 5, as the lockstep rivals' slow ranks do. That alone would not slow a worker that
shares its core with five others, so it also gets a fifth of their weight.
"""

import collections
import itertools
import os
import re
import socket
import time
import uuid
from pathlib import Path

from .fleet import SITES

QUOTA_MICROSECONDS = 1000
V1, V2 = Path("/sys/fs/cgroup/cpu"), Path("/sys/fs/cgroup")


def cgroup_root():
    """Where we may make control groups with the cpu controller, or None."""
    if (V1 / "cpu.cfs_quota_us").exists():
        return V1 if os.access(V1, os.W_OK) else None
    controllers = V2 / "cgroup.subtree_control"
    return V2 if os.access(controllers, os.W_OK) and "cpu" in controllers.read_text().split() else None


class Cgroup:
    def __init__(self, path):
        self.path = path
        path.mkdir(exist_ok=True)

    def slow_down(self, factor, share=1, cores=1):
        """`share` is how much of each of its `cores` it would have at full speed."""
        period, limited = round(QUOTA_MICROSECONDS * factor / share), factor > 1
        if self.path.parent == V1:
            quota = QUOTA_MICROSECONDS * cores if limited else -1
            settings = {"cpu.cfs_period_us": period, "cpu.cfs_quota_us": quota, "cpu.shares": round(1024 / factor)}
        else:
            quota = QUOTA_MICROSECONDS * cores if limited else "max"
            settings = {"cpu.max": f"{quota} {period}", "cpu.weight": max(1, round(100 / factor))}
        for name, value in settings.items():
            (self.path / name).write_text(str(value))

    def adopt(self, thread):
        """Takes one thread out of its process's group. Only version 1 of control groups can."""
        (self.path / "tasks").write_text(str(thread))

    def go_first(self):
        name, most = ("cpu.shares", "262144") if self.path.parent == V1 else ("cpu.weight", "10000")
        (self.path / name).write_text(most)

    def joining(self, command):
        """The command, run in this group from its first instruction."""
        return ["sh", "-c", 'echo $$ >"$0" && exec "$@"', self.path / "cgroup.procs", *command]


def cores_for_leads(workers):
    """How many are set aside: none, unless so many workers share each that none could lead a site from its share."""
    cores = len(os.sched_getaffinity(0))
    return min(SITES, cores // 8) if workers > 8 * cores else 0


def deal_cores(fleet):
    """The cores of each worker, and the cores left for the emulator, etcd and clients."""
    cores = _idlest_first(os.sched_getaffinity(0))
    crowded = fleet.workers * fleet.threads > len(cores)
    leads = cores_for_leads(fleet.workers)
    spare = max(len(cores) // 16, bool(leads)) + leads
    taken = cores[: len(cores) - spare] if crowded else cores[: fleet.workers * fleet.threads]
    # Dealing the fast workers first and then the slow ones gives every shared core the same mix.
    order = sorted(range(fleet.workers), key=fleet.is_slow) if crowded else range(fleet.workers)
    dealt = itertools.cycle(taken)
    cores_of = {worker: sorted(set(itertools.islice(dealt, fleet.threads))) for worker in order}
    return cores_of, cores[len(taken) :] or cores


def claim(cores):
    """Sockets whose names tell other labs that workers are pinned to these cores. They go with their process."""
    claims = [socket.socket(socket.AF_UNIX) for _ in cores]
    for each, core in zip(claims, cores):
        each.bind(f"\0freewheel-core-{core}-{uuid.uuid4().hex}")
    return claims


def _idlest_first(cores):
    """So that labs that run at once keep out of each other's way.

    Claims count first: the cores of a lab that is waiting look idle, and on a busy computer all cores look alike.
    """

    def idle_ticks():
        rows = (line.split() for line in Path("/proc/stat").read_text().splitlines()[1:])
        return {int(row[0][3:]): int(row[4]) + int(row[5]) for row in rows if row[0].startswith("cpu")}

    before = idle_ticks()
    time.sleep(0.05)
    after = idle_ticks()
    idle = {core: min(after.get(core, 0) - before.get(core, 0), 4) for core in cores}
    claims = collections.Counter(map(int, re.findall(rb"@freewheel-core-(\d+)-", Path("/proc/net/unix").read_bytes())))
    return sorted(cores, key=lambda core: (claims[core], -idle[core], core))
