"""The slow links between sites: the handle on the emulator in crates/lab."""

import json
import subprocess
import threading
import time
from dataclasses import asdict, dataclass, replace
from itertools import permutations

from .build import program
from .fleet import SITES

PAIRS = list(permutations(range(SITES), 2))


@dataclass(frozen=True)
class Traffic:
    """Every link's counters at one moment. `later.since(earlier)` tells what happened between two."""

    at: float
    counters: dict

    def since(self, earlier):
        """For each (from, to): bytes, packets, dropped packets, and the share of the time that the link was busy."""

        def growth(pair):
            grown = {name: value - earlier.counters[pair][name] for name, value in self.counters[pair].items()}
            return {
                "bytes": grown["bytes"],
                "packets": grown["packets"],
                "dropped_packets": grown["overflowed_packets"] + grown["lost_packets"],
                "utilisation": grown["busy_seconds"] / (self.at - earlier.at),
            }

        return {pair: growth(pair) for pair in self.counters}

    @property
    def worst_lateness_seconds(self):
        return max((link["worst_lateness_seconds"] for link in self.counters.values()), default=0.0)


class Links:
    def __init__(self, janitor, devices, link, cores):
        # A late packet is an error of the measurement, so the emulator goes first where it shares a core.
        command = ["nice", "-n", "-20", "taskset", "-c", ",".join(map(str, cores)), program("freewheel-links")]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self._emulator = janitor.spawn([*command, *devices], pass_fds=devices, **pipes)
        self._lock = threading.RLock()
        self._links = dict.fromkeys(PAIRS, link)
        self._cut = set()
        self._send(PAIRS)

    def shape(self, pairs=PAIRS, **changes):
        """Changes some fields of `Link`, as in `shape(mbit=22)` or `shape([(0, 1)], loss=0.01)`."""
        with self._lock:
            self._links |= {pair: replace(self._links[pair], **changes) for pair in pairs}
            self._send(pairs)

    def cut(self, pairs):
        with self._lock:
            self._cut |= set(pairs)
            self._send(pairs)

    def mend(self, pairs=PAIRS):
        with self._lock:
            self._cut -= set(pairs)
            self._send(pairs)

    def traffic(self):
        readings = self._send([])
        return Traffic(time.monotonic(), {(link["from"], link["to"]): link["counters"] for link in readings})

    def _send(self, pairs):
        def change(pair):
            link = replace(self._links[pair], loss=1) if pair in self._cut else self._links[pair]
            return {"from": pair[0], "to": pair[1], "conditions": asdict(link)}

        with self._lock:
            print(json.dumps([change(pair) for pair in pairs]), file=self._emulator.stdin, flush=True)
            answer = json.loads(self._emulator.stdout.readline())
        if "error" in answer:
            raise ValueError(answer["error"])
        return answer
