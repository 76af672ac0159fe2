"""Writes, seals, loads and deletes at random under a few paths and names, and asks for answers in between.

Each must be that of the data which the documents say it is of. A refusal must name something that has changed.
For a longer run than CI's: `PYTHONPATH=bench:python python tests/random_changes.py FIRST_SEED END_SEED`.
"""

import json
import random
import sys
import tempfile
import uuid
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import pytest
import xarray as xr

from local_cluster import LocalCluster
from valley import STRESSES, WELL, field, head_of, refusal, scenarios, through, true_head, valley, write

DAYS = [1, 2, 4]


@dataclass(frozen=True)
class Store:
    data: xr.Dataset
    seal: str
    """`none`, `sound`, or `broken` if it was changed and not sealed again."""

    def is_like(self, other):
        return self.seal == other.seal != "broken" and self.data.identical(other.data)


class Sequence:
    def __init__(self, cluster, folder, seed):
        self.cluster, self.folder, self.dice = cluster, folder, random.Random(seed)
        self.names = {kind: f"{kind}-{seed}" for kind in ("valley", "days")}
        self.stores, self.loaded, self.tally = {}, {}, Counter()

    def run(self, length=30):
        for kind in ("valley", "days", "night", "field"):
            self.write(kind)
        moves = {self.rewrite: 5, self.reload: 1, self.batch: 5, self.submit: 2, self.simulate: 3}
        for move in [self.reload, *self.dice.choices(list(moves), list(moves.values()), k=length)]:
            move()
        for kind in self.names:
            self.delete(kind)
        return self.tally

    def path(self, kind):
        return str(self.folder / f"{kind}.zarr")

    def write(self, kind):
        model = valley(self.dice.choice([5.0, 20.0]), self.dice.choice([1e-3, 3e-3]))
        data = {"valley": model, "days": through(DAYS, model), "night": model[STRESSES], "field": field(float(model.k))}
        is_sealed = self.dice.random() < 0.5
        write(
            data[kind],
            self.path(kind),
            is_sealed,
            encoding={"recharge": {"chunks": (12, 12, 1)}} if kind == "days" else {},
        )
        self.stores[kind] = Store(data[kind], "sound" if is_sealed else "none")

    def rewrite(self):
        kind = self.dice.choice(list(self.stores))
        if self.dice.random() < 0.5:
            return self.write(kind)
        # In place. Of a transient model only the last step changes, which a load does not read.
        old, variable = self.stores[kind], "multiplier" if kind == "field" else "recharge"
        data = old.data.assign(
            {variable: old.data[variable] * (1 + (old.data.time == DAYS[-1]) if kind == "days" else 2)}
        )
        is_sealed = old.seal != "none" and self.dice.random() < 0.5
        write(data[[variable]], self.path(kind), is_sealed, mode="r+")
        self.stores[kind] = Store(data, "sound" if is_sealed else "none" if old.seal == "none" else "broken")

    def delete(self, kind):
        """With its own jobs and batches, as the refusals advise. What was derived from it for a plain job stays."""
        models = {it["id"] for it in self.cluster.ask("GET", "/v1/models") if it["name"] == self.names[kind]}
        # Batches come first, since one that has finished goes by itself once its jobs have.
        for what in ("batches", "jobs", "models"):
            for it in self.cluster.ask("GET", f"/v1/{what}"):
                if it.get("model", it["id"]) in models:
                    if what == "batches":
                        self.cluster.ask("POST", f"/v1/batches/{it['id']}/cancel")
                    self.cluster.ask("DELETE", f"/v1/{what}/{it['id']}")
        self.loaded.pop(kind, None)

    def reload(self):
        self.delete("valley")
        if self.stores["valley"].seal == "broken":
            self.write("valley")
        self.cluster.run("load", self.path("valley"), "--name", self.names["valley"], "--blocks", 2).json()
        self.loaded["valley"] = self.stores["valley"]

    def member(self, kind):
        """What to ask, the right head, and the words of which a refusal may have one."""
        model, night, draw = self.loaded["valley"].data, self.stores["night"], self.stores["field"]
        own = [] if self.stores["valley"].is_like(self.loaded["valley"]) else ["recharge", " k ", "store's"]
        if kind == "night":
            excuses = ["recharge"] * (night.seal == "broken")
            return {"stresses": self.path("night")}, true_head(model.assign(night.data)), excuses
        if kind == "field":
            head, excuses = (
                true_head(model, float(draw.data.multiplier.max())),
                ["multiplier"] * (draw.seal == "broken"),
            )
            return {"conductivity": [{"field": self.path("field")}]}, head, own + excuses
        if kind == "factor":
            return {"conductivity": [{"factor": 0.5}]}, true_head(model, 0.5), own
        return {"edits": [WELL | {"add": 300}]}, true_head(model, added=300), []

    def batch(self):
        kinds = self.dice.choice([["night", "edits"], ["field", "factor", "night"]])
        members = [self.member(kind) for kind in kinds]
        lines = scenarios(self.cluster, self.names["valley"], [asked for asked, _, _ in members])
        for line, (_, head, excuses) in zip(lines, members, strict=True):
            self.judge(line, line["observed"][0] if line.get("certified") else None, head, excuses)

    def submit(self):
        asked, head, excuses = self.member(self.dice.choice(["night", "field", "factor", "edits"]))
        submission = {"model": self.names["valley"], "key": str(uuid.uuid4()), **asked}
        status, answer = self.cluster.persist("POST", "/v1/jobs", submission)
        line = json.loads(answer)
        line = self.cluster.run("watch", line["id"]).json() if status == 200 else line
        self.judge(line, head_of(self.cluster, line) if status == 200 else None, head, excuses)

    def simulate(self):
        if self.dice.random() < 0.3:
            self.delete("days")
        store, options = self.stores["days"], self.dice.choice([[], [], ["--send", "--keep-last"]])
        line = self.cluster.run("simulate", self.path("days"), "--name", self.names["days"], *options).lines[-1]
        loaded = self.loaded.setdefault("days", store)
        excuses = [] if store.is_like(loaded) else ["recharge", "has other data"]
        self.judge(line, head_of(self.cluster, line) if line.get("certified") else None, true_head(store.data), excuses)

    def judge(self, line, found, head, excuses):
        if found is None:
            assert any(excuse in refusal(line) for excuse in excuses), line
        else:
            assert found == pytest.approx(head, abs=1e-4), line
        self.tally["refused" if found is None else "right"] += 1


def trial(cluster, seed):
    with tempfile.TemporaryDirectory() as folder:
        return Sequence(cluster, Path(folder), seed).run()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as home, LocalCluster(Path(home), "--sites=1", "--workers=2") as local:
        for seed in range(*map(int, sys.argv[1:])):
            try:
                print(seed, dict(trial(local, seed)), flush=True)
            except AssertionError as failure:
                print(seed, "FAILED", failure, flush=True)
