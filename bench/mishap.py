"""What goes wrong halfway through a benchmark's job, and to whom."""

import random
import statistics
import sys
import threading
import time

HALFWAY_RESIDUAL = 1e-4


class Mishap:
    """Strikes once: when the residual is first seen halfway to 1e-8, or `options.fault_at` seconds into its `with`."""

    def __init__(self, cluster, options):
        self._options, self._workers = options, cluster.workers
        self._coordinator = cluster.coordinator()
        self._random = random.Random(options.seed)
        self._once = threading.Lock()
        self._timer = None
        self.record = None

    def __enter__(self):
        self._cpu_before = {worker: worker.cpu_seconds() for worker in self._workers}
        self._armed_at = time.monotonic()
        if self._options.fault_at is not None:
            self._timer = threading.Timer(self._options.fault_at, self._strike, [None])
            self._timer.start()
        return self

    def __exit__(self, *_):
        if self._timer:
            self._timer.cancel()

    def observe(self, residual):
        if self._options.fault_at is None and residual <= HALFWAY_RESIDUAL:
            self._strike(residual)

    def _strike(self, residual):
        if not self._once.acquire(blocking=False):
            return
        options, busy = self._options, self._busy_workers()
        record = {"at_seconds": round(time.monotonic() - self._armed_at, 3), "residual": residual}
        if options.kill:
            victim = self._coordinator if options.kill == "coordinator" else busy.pop(0)
            victim.kill()
            record["killed"] = victim.name
        if options.stall:
            victim = self._coordinator if options.stall == "coordinator" else busy.pop(0)
            victim.pause()
            record["stalled"] = victim.name
        for victim in [worker for worker in busy if worker.slow_down == 1][: options.slow_down]:
            victim.throttle()
            record.setdefault("slowed", []).append(victim.name)
        self.record = record
        print(f"fault: {record}", file=sys.stderr)

    def _busy_workers(self):
        """All but the coordinator, the busier half first, each half in the seed's order."""
        used = {w: w.cpu_seconds() - self._cpu_before[w] for w in self._workers if w is not self._coordinator}
        median = statistics.median(used.values())
        return sorted(self._random.sample(list(used), len(used)), key=lambda worker: used[worker] < median)
