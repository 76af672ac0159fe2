"""What a batch scheduler does at each institution: it lends nodes that the cluster has never seen, and takes them back."""

import itertools
import shutil
import signal
from typing import Any

from lab import Machine, wait_until

from .consortium import Consortium

ENDINGS = "SIGTERM", "SIGKILL", "a power cut"


class Scheduler:
    """It must be there before the workers start, since they read the guests' certificate then."""

    def __init__(self, sites: Consortium) -> None:
        self._sites, self._numbers, self._keys = sites, itertools.count(), sites.lab.folder / "guests-keys"
        self.nodes: list[Machine] = []
        sites.must("authority", "--guests")
        self._keys.mkdir()
        for name in ("authority.pem", "guest.pem", "guest.key"):
            shutil.copy(sites.credentials / name, self._keys)

    def lend(self, site: int, count: int) -> None:
        """Each node gets the spare core that has the fewest."""
        lab = self._sites.lab
        for _ in range(count):
            node = lab.add_machine(f"node{next(self._numbers)}", site)
            node.cores = [min(lab.spare_cores, key=lambda core: sum(it.cores == [core] for it in self.nodes))]
            options = "--machine", node.name, "--credentials", self._keys, "--scratch", node.data
            node.start(self._sites.command(site, "guest", *options))
            self.nodes.append(node)

    def listed(self) -> list[Any]:
        names = {node.name for node in self.nodes}
        return [it for it in self._sites.must("workers").get("guests", []) if it["machine"] in names]

    def wait_for_all(self) -> None:
        wait_until(lambda: len(self.listed()) == len(self.nodes), "the guests to join")

    def take_back(self, nodes: list[Machine], ending: str) -> None:
        for node in nodes:
            if ending == "a power cut":
                node.pause()
            elif node.process:
                node.process.send_signal(signal.Signals[ending])
        for node in nodes:
            if ending == "a power cut":
                node.isolate()
            elif node.process and ending == "SIGTERM":
                node.process.wait(30)
            node.kill()
            shutil.rmtree(node.data, ignore_errors=True)
        self.nodes = [node for node in self.nodes if node not in nodes]
