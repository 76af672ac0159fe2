"""A user who mostly asks for a bound on the error, and also ranks pages and solves a flow by `flow-tiers`."""

import uuid

import numpy as np

from .user import load
from .varied import VariedUser, least_to_ask


class ExactingUser(VariedUser):
    RARER_KINDS = ("wetland", "graph", "flow")

    def new_rarer_model(self, kind):
        if kind == "flow":
            side = self._random.randint(self._largest_side // 5, self._largest_side // 3)
            flow, seed = self._random.choice(["meanders", "torrent", "gyre"]), self._random.randrange(10**6)
            return self._save_and_load("flow", f"transport:side={side},flow={flow},seed={seed}")
        return self._new_graph() if kind == "graph" else super().new_rarer_model(kind)

    def _floors(self, wetland):
        return super()._floors(wetland) | {"least_max_error": least_to_ask(wetland, "--max-error", loosest=1e-3)}

    def _new_graph(self):
        """Half of the links go to a page nearby and half to a hub. Some pages have none, and some link to themselves."""
        name, pages = f"model-{uuid.uuid4().hex[:8]}", self._random.randint(1, 3) * self._largest_side**2
        random = np.random.default_rng(self._random.getrandbits(32))
        sources = np.repeat(np.flatnonzero(random.uniform(size=pages) > 0.05), 8)
        near = (sources + random.integers(-40, 40, sources.size)) % pages
        hubs = random.permutation(pages)[(pages * random.uniform(size=sources.size) ** 3).astype(int)]
        links = np.c_[sources, np.where(random.uniform(size=sources.size) < 0.5, near, hubs)]
        np.save(self._record.folder / f"sent/{name}.npy", np.r_[links, [[pages - 1, 0]]])
        model = {"name": name, "input": f"sent/{name}.npy", "unknowns": pages, "blocks": self._random.randint(9, 18)}
        self._record.note("model", model=(model := model | {"damping": self._random.choice([0.7, 0.85])}))
        return model if load(self.seat, model, self._leaving).succeeded else None

    def _invent_request(self, model):
        request = {"key": f"job-{uuid.uuid4().hex[:8]}", "model": model["name"], "audit": self._chance(0.75)}
        request["rtol"] = max(self._random.choice([1e-6, 1e-8]), model.get("least_rtol", 0))
        if "basin" in model:
            request["night"] = self._random.randrange(100)
        elif "nonlinear" not in model and self._chance(0.6):
            request["rhs"] = self._random_vector(model, is_positive="damping" in model)
        request |= {"method": "flow-tiers"} if "flow" in model else {}
        if self._chance(0.3) and model["name"] in self._latest_result:
            request["from_job"] = self._latest_result[model["name"]]
        if self._chance(0.7):
            max_error = self._random.choice([1e-1, 1e-2] if "basin" in model else [1e-3, 1e-5])
            request["max_error"] = max(max_error, model.get("least_max_error", 0))
            request |= {"rtol": 0} if self._chance(0.7) else {}
        return request
