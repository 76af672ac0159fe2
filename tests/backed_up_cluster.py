"""A cluster with one member of etcd, which can be put back from a backup."""

import json
import shutil
from pathlib import Path

from lab import wait_until
from operated_cluster import OperatedCluster

FORGOTTEN = "as if restored from a backup"


class BackedUp(OperatedCluster):
    def back_up(self):
        with self.paused("etcd0"):
            shutil.copytree(self.data("etcd0"), self.home / "backup")

    def restore(self, copy="backup", *, is_disguised=True):
        """Touches no worker. To disguise it, its revision is carried past the true one."""
        command = Path(f"/proc/{self.pid('etcd0')}/cmdline").read_text().split("\0")[:-1]
        revision = self.revision()
        self.stop("etcd0")
        self.data("etcd0").rename(self.home / ("true" if copy == "backup" else "backup"))
        (self.home / copy).rename(self.data("etcd0"))
        self.spawn("etcd0", command)
        wait_until(self.serves, "etcd to serve")
        self.raise_revision(revision if is_disguised else 0)

    def lineage(self):
        return json.loads(self.records()["catalog/lineage"])

    def reserved_below(self):
        return json.loads(self.records()["catalog/numbers"])["reserved_below"]

    def draw_numbers(self, count, api=None):
        """Those of datasets, for uploads that never come."""
        uploads = [
            self.ask("POST", "/v1/uploads", {"model": "basin", "key": f"k{key}"}, api=api) for key in range(count // 2)
        ]
        return {upload[vector] for upload in uploads for vector in ("rhs", "x0")}

    def serves(self):
        try:
            return self.revision()
        except OSError:
            return False

    def answer(self, path, api):
        try:
            return self.call("GET", path, api=api)[0]
        except OSError:
            return None
