"""What goes wrong halfway through a benchmark's job, and to whom."""

import random
import statistics
import sys
import threading
import time

HALFWAY_RESIDUAL = 1e-4
CRAWL = 20
DISK_SICKNESSES = {"hung-sync": "hung", "full-disk": "full", "read-only-disk": "read-only"}
CUTS = ["pair-cut", "pair-cut-one-way", "lead-loses-route", "sites-cut"]
SICKNESSES = [*DISK_SICKNESSES, *CUTS, "crawling-worker", "crawling-lead", "crawling-coordinator"]


class Mishap:
    """Strikes once: when the residual is first seen halfway to 1e-8, or `options.fault_at` seconds into its `with`."""

    def __init__(self, cluster, options):
        self._options, self._workers = options, cluster.workers
        self._lab, self._coordinator, self._leads = cluster.lab, cluster.coordinator(), cluster.leads()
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
        if options.sicken:
            record[options.sicken] = [victim.name for victim in self._sicken(options.sicken, busy)]
        self.record = record
        print(f"fault: {record}", file=sys.stderr)

    def _sicken(self, sickness, busy):
        """Returns the victims. Fast workers are chosen, since the slow ones have no blocks."""
        worker, *others = [it for it in busy if it.slow_down == 1 and it not in self._leads]
        lead = next(it for it in busy if it in self._leads)
        if sickness in DISK_SICKNESSES:
            worker.sicken_disk(DISK_SICKNESSES[sickness])
            return [worker]
        if sickness.startswith("pair-cut"):
            # Workers whose names come together have neighbouring blocks.
            line = sorted([worker, *(it for it in others if it.site == worker.site)], key=lambda it: it.name)
            mate = line[line.index(worker) - 1 if worker is not line[0] else 1]
            worker.isolate(incoming=sickness == "pair-cut", other=mate.address)
            return [worker, mate]
        if sickness == "lead-loses-route":
            lead.lose_route_out()
            return [lead]
        if sickness == "sites-cut":
            pair = self._random.sample(self._leads, 2)
            self._lab.links.cut([(pair[0].site, pair[1].site), (pair[1].site, pair[0].site)])
            return pair
        victim = {"crawling-worker": worker, "crawling-lead": lead, "crawling-coordinator": self._coordinator}[sickness]
        victim.throttle(CRAWL)
        return [victim]

    def _busy_workers(self):
        """All but the coordinator, the busier half first, each half in the seed's order."""
        used = {w: w.cpu_seconds() - self._cpu_before[w] for w in self._workers if w is not self._coordinator}
        median = statistics.median(used.values())
        return sorted(self._random.sample(list(used), len(used)), key=lambda worker: used[worker] < median)
