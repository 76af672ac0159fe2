#!/usr/bin/env python3
"""Prints a worker's and its machine's counters, as a line of JSON twenty times a second, until the worker ends.

    meter.py PID > meter.log

`bench/timeline --phases` reads the file of that name beside a worker's log. Times are in seconds, summed over cores.
"""

import contextlib
import json
import os
import sys
import time
from collections import defaultdict
from pathlib import Path

PAUSE_SECONDS = 0.05
SECTOR_BYTES = 512
THREADS = {"compute": "computing", "express": "computing", "protocol": "protocol", "blobs": "blobs", "disk": "disk"}
"""What each of a worker's threads does, by its name. The rest serve the API, which also makes models and forcings."""


def of_machine() -> dict[str, float]:
    ticks = [int(it) / os.sysconf("SC_CLK_TCK") for it in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, for_disk, interrupts, soft_interrupts, stolen = ticks
    links = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [
        path.read_text().split() for path in Path("/sys/block").glob("*/stat") if (path.parent / "device").exists()
    ]
    return {
        "busy": user + nice + system + interrupts + soft_interrupts,
        "idle": idle + for_disk,
        "stolen": stolen,
        # A tunnel's bytes pass two interfaces, so they are not summed.
        "sent_bytes": max((int(counts.split()[8]) for name, counts in links if name.strip() != "lo"), default=0),
        "written_bytes": SECTOR_BYTES * sum(int(disk[6]) for disk in disks),
    }


def main(worker: Path) -> None:
    # A thread's counters go when it ends, so the last that were seen are kept.
    threads: dict[str, tuple[str, float]] = {}
    while worker.exists():
        for thread in worker.glob("task/*"):
            with contextlib.suppress(OSError):
                kind = THREADS.get((thread / "comm").read_text().strip(), "api")
                threads[thread.name] = (kind, int((thread / "schedstat").read_text().split()[0]) / 1e9)
        counters = defaultdict(float, of_machine(), time=time.time())
        for kind, seconds in threads.values():
            counters[kind] += seconds
        print(json.dumps({name: round(value, 3) for name, value in counters.items()}), flush=True)
        time.sleep(PAUSE_SECONDS)


if __name__ == "__main__":
    main(Path("/proc", sys.argv[1]))
