"""Three sites of machines on one computer. The lab knows nothing of what runs on them, nor they of it."""

import os
import resource
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path

from .fleet import SITES, Fleet
from .janitor import Janitor
from .links import Traffic
from .machine import Machine
from .network import Loopback, Sites, Unavailable, why_no_namespaces
from .processor import V1, Cgroup, cgroup_root, claim, cores_for_leads, deal_cores


class Lab:
    """Use it in a `with`. If `keep` names a folder, the machines' logs are copied there at the end."""

    def __init__(self, fleet=Fleet(), keep=None, sites=Sites):
        self.fleet, self.keep, self._sites = fleet, keep, sites
        self.machines, self.workers, self._claims = [], [], []
        self._numbers = count(fleet.workers)
        self.shortcomings = []
        """How this lab falls short of its fleet, for lack of privileges."""
        # Not /tmp, which is often memory: a sync must cost what it costs.
        self.folder = Path(tempfile.mkdtemp(prefix="freewheel-lab-", dir=os.environ.get("FREEWHEEL_LAB", "/var/tmp")))
        self._cgroup_root, self._network = cgroup_root(), Loopback()
        self._janitor = Janitor((self._cgroup_root or self.folder) / self.folder.name, self.folder)
        try:
            self._build()
        except BaseException:
            self.close()
            raise

    def _build(self):
        resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
        for part in ("data", "logs"):
            (self.folder / part).mkdir()
        cores_of, self.spare_cores = deal_cores(self.fleet)
        self._claims = claim(set().union(*cores_of.values()))
        self._lead_cores = [self.spare_cores.pop() for _ in range(cores_for_leads(self.fleet.workers))]
        if reason := why_no_namespaces():
            self._fall_short(f"plain loopback, with no delay, rate limit or partitions ({reason})")
        else:
            self._network = self._sites(self._janitor, self.fleet.link, self.spare_cores)
        if not self._cgroup_root:
            self._fall_short("no worker is slowed (the cpu controller of cgroups is not ours to use)")
        # Wiring a machine is mostly waiting for the kernel.
        with ThreadPoolExecutor(16) as threads:
            self.workers = list(threads.map(self._add_worker, *zip(*sorted(cores_of.items()))))
        self.machines = list(self.workers)

    def _add_worker(self, number, cores):
        worker = self._machine(number, f"worker{number}", self.fleet.site_of(number), cores)
        worker.threads_wanted = self.fleet.threads
        if self.can_throttle and self.fleet.is_slow(number):
            worker.throttle(self.fleet.slow_down(number))
        return worker

    def ease_throng(self, computing_thread, leads):
        """Where many workers share each core, lets all their threads but the computing one go first.

        On a machine of its own a worker answers at once, however busy. Here it would wait for thirty others' sweeps.
        Those of the `leads` also get cores of their own.
        """
        if self._cgroup_root != V1:
            return
        prompt = Cgroup(V1 / f"{self.folder.name}-prompt")
        prompt.go_first()
        for worker in self.workers:
            for thread in [thread for thread, name in worker.threads().items() if name != computing_thread]:
                with suppress(ProcessLookupError):
                    prompt.adopt(thread)
                    if worker in leads:
                        os.sched_setaffinity(int(thread), [self._lead_cores[worker.site % len(self._lead_cores)]])
        self._fall_short("so many workers share each core that only their computing is slowed, not their messages")

    @property
    def is_thronged(self):
        return bool(self._lead_cores)

    def _fall_short(self, how):
        self.shortcomings.append(how)
        print(f"lab: {how}", file=sys.stderr)

    def add_machine(self, name, site):
        """One more machine, on the cores that no worker has."""
        self.machines.append(machine := self._machine(next(self._numbers), name, site, self.spare_cores))
        return machine

    def _machine(self, number, name, site, cores):
        # Where cores are shared, the machines without a group of their own would get one machine's time between them.
        cgroup = self._cgroup_root and Cgroup(self._cgroup_root / f"{self.folder.name}-{name}")
        host = self._network.add_host(site, number)
        return Machine(name, host, cores, cgroup, self.folder, self._network, self._janitor)

    @property
    def can_partition(self):
        return self._network.links is not None

    @property
    def can_throttle(self):
        return self._cgroup_root is not None

    @property
    def links(self):
        if not self._network.links:
            raise Unavailable("this lab has no slow links: it needs root, and a fleet with a link")
        return self._network.links

    def partition(self, site, outgoing=True, incoming=True):
        """Cuts a site off from the others, in one direction or both. `links.cut` cuts any pairs."""
        others = [other for other in range(SITES) if other != site]
        self.links.cut(
            [(site, other) for other in others if outgoing] + [(other, site) for other in others if incoming]
        )

    @property
    def firewalls(self):
        """For a lab of `WalledSites`."""
        return self._network

    def heal(self):
        """Ends every partition, of sites and of single machines."""
        self._network.unblock()
        if self._network.links:
            self.links.mend()

    def traffic(self):
        return self.links.traffic() if self._network.links else Traffic(time.monotonic(), {})

    def close(self):
        try:
            if self.keep:
                shutil.copytree(self.folder / "logs", self.keep, dirs_exist_ok=True)
        finally:
            self._janitor.sweep()
            self._network.close()
            for each in self._claims:
                each.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()
