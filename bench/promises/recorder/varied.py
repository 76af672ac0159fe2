"""A user who also edits models, solves nonlinear ones, and asks for every kind of tolerance and for `krylov`."""

import json
import re
import subprocess
import uuid

import numpy as np

from lab.build import program

from .user import User, load

NONLINEAR = {"wetland": "wetland:side={half},seed={seed}", "fishery": "fishery:side={side},horizon=30,seed={seed}"}
FLOOR_MARGIN = 4


def least_to_ask(folder, option, loosest):
    """A few wetlands have float64's floor far above the rest. A solve with no faults, asked for too much, names it."""
    command = [program("freewheel"), "solve", folder, option, "1e-14", "--workers", "2"]
    said = subprocess.run(command, capture_output=True, text=True)
    floor = re.search(r"(?:tolerance|an error) of (\de-\d+)", said.stdout + said.stderr)
    return min(FLOOR_MARGIN * float(floor[1]), loosest) if floor else 0


class VariedUser(User):
    RARER_KINDS = tuple(NONLINEAR)

    def new_rarer_model(self, kind):
        side = self._random.randint(self._largest_side // 2, self._largest_side)
        gallery = NONLINEAR[kind].format(side=side, half=side // 2, seed=self._random.randrange(1, 10**6))
        return self._save_and_load("nonlinear", gallery)

    def _save_and_load(self, label, gallery):
        """From files, so that the checker has the very numbers that were sent. None if it was never acknowledged."""
        folder = self._record.folder / "sent" / (name := f"model-{uuid.uuid4().hex[:8]}")
        subprocess.run([program("freewheel"), "gallery", gallery, "--out", folder], check=True, capture_output=True)
        model = {"name": name, label: gallery, "input": f"sent/{name}", "blocks": self._random.randint(9, 18)}
        model |= self._floors(folder) if gallery.startswith("wetland") else {}
        self._record.note("model", model=(model := model | {"unknowns": np.load(folder / "b.npy").size}))
        return model if load(self.seat, model, self._leaving).succeeded else None

    def _floors(self, wetland):
        return {"least_rtol": max(least_to_ask(wetland, "--rtol", loosest=1e-7), 1e-8)}

    def _invent_request(self, model):
        request = super()._invent_request(model)
        if "nonlinear" in model:
            request = {name: request[name] for name in request if name not in ("rhs", "x0", "method", "atol")}
            request["rtol"] = max(request["rtol"], model.get("least_rtol", 0))
        elif self._chance(0.5):
            request = {name: request[name] for name in request if name not in ("rhs", "x0")}
            request["edits"] = [self._edit(model) for _ in range(self._random.randint(1, 3))]
            (self._record.folder / f"sent/{request['key']}.json").write_text(json.dumps(request["edits"]))
        if request.get("method") == "plain" and self._chance(0.6):
            request["method"] = "krylov"
        request |= {"norm": "max", "rtol": max(request["rtol"], 1e-7)} if self._chance(0.25) else {}
        if self._chance(0.35) and not model.get("nonlinear", "").startswith("wetland"):
            # Under an edited basin's heads, rounding alone can make the bound a tenth.
            of_a_basin = [100, 3] if "edits" in request else [1e-1, 1e-2]
            request["max_error"] = self._random.choice(of_a_basin if "basin" in model else [1e-3, 1e-6])
            request |= {"rtol": 0} if self._chance(0.7) else {}
        elif self._chance(0.25) and "from_job" not in request:
            request |= {"reduction": 1e-6, "rtol": 0}
        return request

    def _edit(self, model):
        start = self._random.randrange(model["unknowns"])
        end = min(start + self._random.randint(1, model["unknowns"] // 3), model["unknowns"])
        changes = [{"add": self._random.uniform(-1, 1)}, {"scale": 0.5}, {"set": 0.25}]
        # Each of these makes a model of its own, which the checker must factorise. That is slow for a basin.
        if "basin" not in model or self._chance(0.15):
            changes += [{"add_diagonal": 0.1}] + [{"scale_couplings": 0.5}] * ("basin" not in model)
        return {"unknown": [start, end]} | self._random.choice(changes)
