"""What the users do. Each method is one errand: it asks again after every passing failure, and says whether it succeeded."""

import functools
import json
import random
import subprocess
import threading
import time

import numpy as np
import xarray

from lab.build import program

from .equations import Aquifer, Matrix, make
from .recorder import ENDED, PASSING

NIGHTS, FIELDS = 6, 2
TOLERANCES = [{}, {}, {"rtol": 1e-6}, {"rtol": 1e-9}, {"rtol": 1e-7, "norm": "max"}, {"reduction": 1e-6}]
TOLERANCES += [{"max_error": 1e-3}, {"max_error": 1e-5}, {"rtol": 0.0, "atol": 1e-5}]
GALLERY_TOLERANCES = {
    "basin": [{}, {}, {"rtol": 1e-6}, {"max_error": 0.1}],
    "wetland": [{}, {"rtol": 1e-6}, {"max_error": 1e-3}],
}
"""Float64's floor lies higher in these."""
PRIORITIES = ["normal"] * 5 + ["high", "low"]


def seal(path):
    subprocess.run([program("freewheel"), "seal", path], check=True, capture_output=True)


def flags(options):
    pairs = (("--" + name.replace("_", "-"), value) for name, value in options.items())
    return [word for flag, value in pairs for word in ([flag] if value is True else [flag, value])]


class Users:
    def __init__(self, recorder):
        self.rec, self.recipes, self.zoo, self.transient, self.results = recorder, {}, [], [], []
        self._writing = threading.Lock()

    def name(self, stem):
        return f"{stem}{next(self.rec.numbers)}"

    def system(self, model):
        return make(self.recipes[model])

    # Models

    @functools.cache
    def _saved(self, system, what=None, number=None):
        if system.gallery:
            return system.gallery
        path = self.rec.fresh(".zarr" if isinstance(system, Aquifer) else "")
        if what == "night":
            system.write(path, system.stress_variables(number), seal)
        elif what in ("boundaries", "levels"):
            night, stresses = number if what == "boundaries" else (number, None)
            levels = {name: (("y", "x", "layer"), it) for name, it in system.boundaries(night).items()}
            levels = levels if what == "boundaries" else {"general_head": levels["general_head"]}
            system.write(path, levels | (system.stress_variables(stresses) if stresses else {}), seal)
        elif what == "field":
            system.write(path, {"multiplier": (("y", "x"), system.field(number))}, seal)
        else:
            system.save(path, seal)
        return path

    def saved(self, model, *what):
        with self._writing:
            return self._saved(self.system(model), *what)

    def describe(self, model, recipe):
        self.recipes[model] = recipe
        self.rec.note("recipe", model=model, recipe=recipe)

    def load(self, model, recipe=None, blocks=None, **about):
        if recipe:
            self.describe(model, recipe)
        words = ["load", self.saved(model), "--name", model, *(["--blocks", blocks] if blocks else [])]
        self.rec.announce()
        return self.rec.insist(self.rec.cli, "load", *words, model=model, **about)["outcome"] == "ok"

    def stock(self, dice):
        """Loads one model of each kind, and writes the transient ones."""

        def recipe(kind, low, high, **more):
            return {"kind": kind, "seed": dice.randrange(10**6), "side": dice.randint(low, high), **more}

        recipes = {kind: recipe(kind, 70, 100) for kind in ("grid", "flow", "net", "maze")}
        recipes |= {it: recipe("aquifer", 66, 84, physics=it) for it in ("confined", "drains", "table", "newton")}
        recipes |= {
            "basin": recipe("gallery", 60, 110, name="basin"),
            "wetland": recipe("gallery", 32, 56, name="wetland"),
        }
        recipes["small"] = recipe("grid", 30, 50)
        blocks = {model: None if model == "small" else dice.choice([9, 12, 12, 18]) for model in recipes}
        self.zoo = list(recipes)
        # `simulate` takes no --blocks: the first lies at every site, the second at one, and the third on one machine.
        for side, physics in zip((305, 150, 70), dice.sample(["confined", "drains", "table", "newton"], 3)):
            durations, tidal = dice.choice([[30] * 6, [30, 30, 10, 10, 30]]), dice.random() < 0.25
            self.transient.append(recipe("aquifer", side, side + 9, physics=physics, durations=durations, tidal=tidal))
        self.rec.side_by_side(lambda model: self.load(model, recipes[model], blocks[model]), self.zoo)

    # One job

    def fields(self, model, ask):
        """An ask, as the fields of a submission."""
        fields = {name: ask[name] for name in ("edits", "from_job", "name") if name in ask}
        if "stresses" in ask:
            fields["stresses"] = str(self.saved(model, "night", ask["stresses"]))
        if "boundaries" in ask:
            fields["stresses"] = str(self.saved(model, "boundaries", (ask["boundaries"], ask.get("stresses"))))
        if "night_at" in ask:
            fields["stresses"] = ask["night_at"]
        if "changes" in ask:
            stored = lambda it: str(self.saved(model, *next(iter(it.items())))) if isinstance(it, dict) else it  # noqa: E731
            fields["changes"] = [{name: stored(it) for name, it in change.items()} for change in ask["changes"]]
        if "conductivity" in ask:
            where = lambda it: {"field": str(self.saved(model, "field", it["field"]))} if "field" in it else {}  # noqa: E731
            fields["conductivity"] = [change | where(change) for change in ask["conductivity"]]
        return fields

    def send(self, key, ask, options, by_command=False, seconds=np.inf, **about):
        """Submits by the API, or by the command where that must be. Returns the job's record, or None."""
        rec, model = self.rec, ask["model"]
        fields, about = self.fields(model, ask), {"user": ask.get("user")} | about | {"key": key, "seconds": seconds}
        model = ask.get("called", model)
        rec.announce()
        if by_command and "conductivity" not in ask or "rhs" in ask or "x0" in ask:
            for name in {"edits", "changes"} & set(fields):
                (file := rec.fresh(".json")).write_text(json.dumps(fields[name]))
                fields[name] = file
            fields |= {name: rec.file_of(ask[name]).resolve() for name in ("rhs", "x0") if name in ask}
            entry = rec.insist(rec.cli, "submit", "submit", model, "--key", key, *flags(fields | options), **about)
        else:
            body = {"model": model, "key": key} | fields | options
            entry = rec.insist(rec.http, "submit", "POST", "/v1/jobs", body, timeout=30, **about)
        rec.announce()
        if entry["outcome"] == "ok":
            return entry["answer"][-1] if "exit" in entry else entry["answer"]

    def submit(self, ask, options, key=None, **how):
        key = key or self.name("job")
        self.rec.note("ask", key=key, ask=ask, options=options)
        return self.send(key, ask, options, **how)

    def fetch(self, job, snapshot=None, by_command=False, seconds=np.inf, **about):
        """The digest of a result, or None."""
        rec, about = self.rec, about | {"job": job, "snapshot": snapshot, "seconds": seconds}
        if by_command:
            file, more = rec.fresh(".npy"), ["--snapshot", snapshot] if snapshot else []
            return rec.insist(rec.cli, "fetch", "fetch", job, "--out", file, *more, makes=file, **about).get("vector")
        path = f"/v1/jobs/{job}/values" + (f"?snapshot={snapshot}" if snapshot else "")
        entry = rec.insist(rec.http, "fetch", "GET", path, timeout=30, **about)
        return entry["answer"] if entry["outcome"] == "ok" else None

    def post(self, op, path, body=None, **about):
        if path.startswith(("/v1/batches", "/v1/simulations")):
            path = self.following(path, about.get("seconds", np.inf))
        return self.rec.insist(self.rec.http, op, "POST", path, body, timeout=30, **about)

    def following(self, path, seconds=np.inf):
        """A path that says which version it follows. That is read once, before the first try: docs/api.md."""
        catalog = self.rec.get("catalog", "/v1/catalog", seconds)
        return f"{path}?follows={catalog['version']}" if catalog else path

    def delete(self, op, path, may=(), **about):
        return self.rec.insist(self.rec.http, op, "DELETE", path, timeout=30, may=["not-found", *may], **about)

    def solve(self, ask, options, **how):
        """Submits, waits and fetches. Returns the certified job's record, or None."""
        job = self.submit(ask, options, **how)
        job = job and self.rec.watch(job["id"])
        return job if job and job["certified"] and self.fetch(job["id"]) else None

    def zone(self, dice, system, size):
        if not isinstance(system, Aquifer):
            return {"unknown": [at := dice.randrange(system.n - size * size), at + size * size]}
        row, column = dice.randrange(system.shape[0] - size), dice.randrange(2, system.shape[1] - size)
        return {"row": [row, row + size], "column": [column, column + size], "layer": dice.randrange(3)}

    def change(self, dice, model, how):
        """Some "edits", "coefficients", "stresses", "conductivity", "rhs" or "x0", where the model takes them."""
        system, rng = self.system(model), np.random.default_rng(dice.randrange(2**32))
        zone, is_aquifer = self.zone(dice, system, 12), isinstance(system, Aquifer)
        if how == "stresses" and is_aquifer:
            return {"stresses": dice.randrange(1, NIGHTS)}
        if how == "conductivity" and is_aquifer:
            field = [{"field": dice.randrange(FIELDS)}] if dice.random() < 0.5 else []
            return {"conductivity": [*field, self.zone(dice, system, 30) | {"factor": dice.uniform(0.3, 3)}]}
        if how == "rhs" and not is_aquifer and not system.gallery:
            return {"rhs": self.rec.keep(system.b * rng.uniform(0.5, 1.5, system.n) + 0.01 * rng.normal(size=system.n))}
        if how == "x0" and model != "wetland":
            return {"x0": self.rec.keep(41 * system.active.ravel() if is_aquifer else rng.normal(size=system.n))}
        edits = [zone | {"add": dice.uniform(-0.05, 0.05) * (20 if is_aquifer else 1)}]
        if isinstance(system, Matrix) and not system.gallery:
            edits += [self.zone(dice, system, 9) | dice.choice([{"scale": 2.0}, {"set": 0.01}])]
            if how == "coefficients" and self.recipes[model]["kind"] == "grid":
                change = dice.choice([{"add_diagonal": 0.25}, {"scale_couplings": dice.uniform(0.2, 3)}])
                edits += [self.zone(dice, system, 25) | change]
        return {"edits": edits} if how != "nothing" else {}

    def draw(self, dice):
        model = dice.choice(self.zoo)
        how = dice.choice("nothing edits coefficients stresses stresses conductivity rhs rhs x0".split())
        options = dice.choice(GALLERY_TOLERANCES.get(model, TOLERANCES)) | {"priority": dice.choice(PRIORITIES)}
        if dice.random() < 0.5:
            options |= {"audit": True, "status_share": dice.choice([0.1, 0.5])}
        if model in ("net", "small") and dice.random() < 0.3:
            options |= {"method": dice.choice(["krylov", "tiers"])}
        return {"model": model} | self.change(dice, model, how), options

    def one_job(self, dice):
        rec, (ask, options), key = self.rec, self.draw(dice), self.name("job")
        if not (job := self.submit(ask, options, key, by_command=dice.random() < 0.4)):
            return
        id = job["id"]
        if dice.random() < 0.15:
            self.fetch(id, by_command=dice.random() < 0.5, seconds=0, may=["conflict", "invalid"])
        if dice.random() < 0.2:
            self.send(key, ask, options)
        if dice.random() < 0.15:
            others = [
                (ask, options | {"rtol": 3e-7}),
                ({"model": "small" if ask["model"] != "small" else "net"}, options),
            ]
            others += [({"model": ask["model"]} | self.change(dice, ask["model"], "edits"), options)]
            self.send(key, *dice.choice(others), seconds=0, must_refuse="G24")
        if dice.random() < 0.07:
            self.post("cancel", f"/v1/jobs/{id}/cancel", job=id)
        if dice.random() < 0.2:
            rec.cli("follow", "watch", id, waits=True, kill_after=20, job=id)
        job = rec.watch(id, seconds=8 if options["priority"] == "low" else np.inf)
        if job and job["state"] in ENDED:
            rec.thread(self.read, random.Random(dice.random()), job, ask)

    def read(self, dice, job, ask):
        """Reads an ended job in every way, and perhaps deletes it."""
        rec, id, system = self.rec, job["id"], self.system(ask["model"])
        for snapshot in dice.sample(job["audited"], min(3, len(job["audited"]))):
            self.fetch(id, snapshot, by_command=dice.random() < 0.2)
        if not job["certified"]:
            return self.fetch(id, seconds=0, may=["conflict"])
        self.fetch(id, by_command=dice.random() < 0.3)
        start, zones = dice.randrange(system.n - 3000), [self.zone(dice, system, 20), self.zone(dice, system, 2)]
        if dice.random() < 0.3:
            rec.get(
                "part", f"/v1/jobs/{id}/values?start={start}&end={start + 3000}", job=id, range=[start, start + 3000]
            )
            self.post("part", f"/v1/jobs/{id}/values", zones, job=id, zones=zones)
        if dice.random() < 0.3:
            self.post("verify", f"/v1/jobs/{id}/verify", job=id)
        if dice.random() < 0.1:
            self.post("cancel", f"/v1/jobs/{id}/cancel", job=id)
        if isinstance(system, Aquifer):
            self.post("budget", f"/v1/jobs/{id}/budget", job=id, may=["invalid", "conflict"] * ("conductivity" in ask))
            rec.insist(rec.cli, "heads", "heads", id, "--x", "2000:6900", "--y", "300:1500", job=id)
            if dice.random() < 0.6:
                self.export(dice, id)
        if dice.random() < 0.4:
            self.delete("delete", f"/v1/jobs/{id}", job=id)

    def many_jobs(self, dice):
        """Enough jobs on one model to make a queue: the columns of a matrix, and then some of each priority."""
        model, key, ids = dice.choice(["grid", "flow"]), self.name("columns"), []
        columns = [self.change(dice, model, "rhs") for _ in range(7)]
        np.save(file := self.rec.fresh(".npy"), np.stack([np.load(self.rec.file_of(it["rhs"])) for it in columns], 1))
        for number, column in enumerate(columns):
            self.rec.note("ask", key=f"{key}-{number}", ask={"model": model} | column, options={})
        self.rec.insist(self.rec.cli, "columns", "submit", model, "--rhs", file, "--key", key, key=key, columns=7)
        for priority in dice.sample(["high", "normal", "normal", "normal", "low"], 5):
            job = self.submit({"model": model} | self.change(dice, model, "edits"), {"priority": priority})
            ids += [job["id"]] if job and priority != "low" else []
        for id in ids:
            self.rec.watch(id)
        self.rec.stopping.wait(6)

    def passing_model(self, dice):
        """Loads a model, solves it, and perhaps deletes both."""
        model = self.name("model")
        if not self.load(model, self.recipes[dice.choice(self.zoo)], dice.choice([None, 9, 12])):
            return False
        if (job := self.solve({"model": model}, {})) and dice.random() < 0.6:
            self.rec.http("delete-model", "DELETE", f"/v1/models/{model}", model=model, must_refuse="A8")
            self.delete("delete", f"/v1/jobs/{job['id']}", job=job["id"])
            self.delete("delete-model", f"/v1/models/{model}", model=model)
        return bool(job)

    def night(self, dice, model, keep_last):
        """The nightly command of docs/sharing.md, sometimes run twice. Now and then a job that is to stay."""
        key, ask = self.name("night"), {"model": model, "stresses": dice.randrange(1, NIGHTS), "from_job": "last"}
        options = {"priority": "high"} | ({"keep_last": keep_last} if keep_last else {})
        job = self.solve(ask, options, key=key, by_command=True)
        if job and dice.random() < 0.4:
            self.send(key, ask, options, by_command=True)
        if job:
            self.post("budget", f"/v1/jobs/{job['id']}/budget", job=job["id"])
        return bool(job)

    # Zarr

    def contents(self, store):
        try:
            with xarray.open_zarr(store, consolidated=False) as opened:
                heads = opened["head"].transpose(..., "y", "x", "layer").values
                found = {"attributes": opened.attrs, "at": {it: opened[it].values.tolist() for it in opened.coords}}
                return found | {"heads": [self.rec.keep(it) for it in heads.reshape(-1, np.prod(heads.shape[-3:]))]}
        except Exception as error:
            return {"unreadable": repr(error)}

    def writing(self, dice, op, words, **about):
        """Runs a command that writes a store, sometimes killing it, until it is done. The store is read once it opens."""
        rec, store, over = self.rec, self.rec.fresh(".zarr"), threading.Event()
        about |= {"store": store.name}

        def lurk():
            while not (store / "zarr.json").exists():
                if over.wait(0.01) and not (store / "zarr.json").exists():
                    return
            rec.note("opened", **self.contents(store), **about)

        lurker, words = rec.thread(lurk), [*words, "--out", store, "--chunk", dice.choice([16, 32, 128])]
        if dice.random() < 0.4:
            rec.cli(op, *words, kill_after=dice.uniform(0.2, 2), waits=True, **about)
        while not (store / "zarr.json").exists() and not rec.abandoned.is_set():
            rec.announce()
            # Whether a refusal is fair depends on whether the store was finished meanwhile, so the judge decides.
            entry = rec.cli(op, *words, waits=op == "simulate", may=["invalid"], **about)
            if entry["outcome"] not in PASSING:
                break
        over.set()
        lurker.join()
        if is_done := (store / "zarr.json").exists():
            sealed = subprocess.run([program("freewheel"), "seal", "--check", store], capture_output=True).returncode
            rec.note("sealed", is_whole=sealed == 0, **about)
        rec.note("written", is_done=is_done, is_abandoned=rec.abandoned.is_set(), **about)
        return store if is_done else None

    def export(self, dice, job):
        store = self.writing(dice, "export", ["fetch", job], job=job)
        if store and dice.random() < 0.3:
            self.rec.cli("export", "fetch", job, "--out", store, must_refuse="Z4", job=job)
        return bool(store)

    def rival_exports(self, jobs):
        """Each job is exported to one and the same path, at once."""
        rec, store, site = self.rec, self.rec.fresh(".zarr"), self.rec.some_worker().site
        about = {"store": store.name, "may": ["invalid", "conflict", "failed"], "site": site}
        rec.side_by_side(
            lambda job: rec.cli("export", "fetch", job, "--out", store, "--chunk", 16, job=job, **about), jobs
        )
        if (store / "zarr.json").exists():
            found = self.contents(store)
            rec.note("opened", **found, store=store.name, job=found.get("attributes", {}).get("job"))

    # Names and paths that are used again

    def answer(self, what, ask, fields, as_batch, may=()):
        """Sends `fields`, whose names and paths mean `ask` at this moment. Returns the certified job's number, or None."""
        rec, options = self.rec, {"rtol": 1e-7}
        if as_batch:
            member = {name: value for name, value in fields.items() if name != "model"} | {"name": "one"}
            plan = {"each": {"model": fields["model"]} | options, "members": [member]}
            entry = self.post("lone-batch", "/v1/batches", plan, may=may)
            seen = entry["outcome"] == "ok" and entry["answer"]
            while seen and seen["state"] == "running" and not rec.abandoned.wait(0.2):
                seen = rec.get("lone-batch", f"/v1/batches/{seen['id']}")
            job = seen and (seen["members"][0] or {}).get("job")
        else:
            entry = self.post("submit", "/v1/jobs", fields | options | {"key": self.name("again")}, may=may)
            job = entry["outcome"] == "ok" and entry["answer"]["id"]
        if job and (rec.watch(job) or {}).get("certified") and (vector := self.fetch(job)):
            rec.note("answer", what=what, job=job, ask=ask, options=options, vector=vector)
            return job

    # Series

    def batch(self, dice, members=None):
        rec, name, model = (
            self.rec,
            self.name("batch"),
            dice.choice(["grid", "basin", "confined", "drains", "table", "newton"]),
        )
        hows = ["edits", "coefficients", "stresses", "conductivity"]
        asks = [self.change(dice, model, dice.choice(hows)) for _ in range(members or dice.randint(4, 10))]
        options = dice.choice(
            [{}, {"rtol": 1e-7}, {"max_error": 0.1 if model == "basin" else 1e-3}, {"priority": "high"}, {}]
        )
        zones = (
            [self.zone(dice, self.system(model), 2) for _ in range(2)]
            if dice.random() < 0.5 and model != "basin"
            else []
        )
        rec.note("batch-plan", batch=name, model=model, asks=asks, options=options, zones=zones)
        named = [self.fields(model, ask) | {"name": f"{name}-{at}"} for at, ask in enumerate(asks)]
        plan = {"each": {"model": model} | options, "members": named, "keep_only": zones}
        (file := rec.fresh(".json")).write_text(
            json.dumps({"scenarios": named} | ({"observe": zones, "keep_only_observed": True} if zones else {}))
        )
        origin = dice.random() < 0.4 and self.solve({"model": model}, {})

        def start():
            rec.announce()
            if origin:
                words = ["series", origin["model"], file, "--detach", "--from-job", origin["id"], *flags(options)]
                return (entry := rec.insist(rec.cli, "batch", *words, batch=name))["outcome"] == "ok" and entry[
                    "answer"
                ][-1]
            return (entry := self.post("batch", "/v1/batches", plan, batch=name))["outcome"] == "ok" and entry["answer"]

        if not (seen := start()):
            return False
        plan["each"]["model"] = str(seen["model"])  # Its name may pass to another model.
        path, cancels_at = f"/v1/batches/{seen['id']}", dice.randrange(4 * len(asks))
        if loses_guess := origin and cancels_at > len(asks) and dice.random() < 0.5:
            self.delete("delete", f"/v1/jobs/{origin['id']}", job=origin["id"], may=["conflict"])
        while seen and seen["state"] == "running" and not rec.abandoned.wait(0.4):
            if sum(bool(it and it["outcome"]) for it in seen["members"]) >= cancels_at:
                cancels_at = np.inf
                self.post("cancel-batch", path + "/cancel", batch=name)
                time.sleep(dice.choice([0, 2]))
                start()
            seen = rec.get("batch", path, batch=name)
        if not seen or seen["state"] != "finished":
            return False
        if dice.random() < 0.3 and not loses_guess and all(it["outcome"] == "converged" for it in seen["members"]):
            start()
        self.collect(name, seen)
        if dice.random() < 0.3:
            self.delete("delete-batch", path, batch=name)
        return True

    def collect(self, name, batch, **how):
        for at, member in enumerate(batch["members"]):
            if member and member["has_extract"]:
                self.rec.get("extract", f"/v1/batches/{batch['id']}/extracts/{at}", batch=name, member=at, **how)
            elif member and member["outcome"] == "converged":
                self.rec.get("status", f"/v1/jobs/{member['job']}", job=member["job"], **how)
                self.fetch(member["job"], **how)

    def simulation(self, dice, recipe=None, options=None, name=None):
        """With `options`, it is a plain one that keeps every step."""
        rec, name, is_plain = self.rec, name or self.name("years"), options is not None
        self.describe(name, recipe := recipe or dice.choices(self.transient, [3, 2, 1])[0])
        steps = len(recipe["durations"])
        keep = list(range(steps)) if is_plain else dice.choice([list(range(steps))] * 2 + [[1, 2], [steps - 1]])
        options = (
            options if is_plain else dice.choice([{}, {}, {"rtol": 1e-7}, {"priority": "high"}, {"max_error": 1e-3}])
        )
        rec.note("simulation-plan", simulation=name, keep=sorted({*keep, steps - 1}), options=options)
        words = ["simulate", self.saved(name), "--name", name, "--keep", ",".join(map(str, keep)), *flags(options)]
        path, cancels_at = f"/v1/simulations/{name}", np.inf if is_plain else dice.randrange(4 * steps)
        if dice.random() < 0.4 and not is_plain:
            self.writing(dice, "simulate", words, simulation=name)
        else:
            rec.insist(rec.cli, "simulate", *words, "--detach", simulation=name)
        while (seen := rec.get("simulation", path, simulation=name)) and seen["state"] == "running":
            if len(seen["certified"]) >= cancels_at:
                cancels_at = np.inf
                self.post("cancel-simulation", path + "/cancel", simulation=name)
                rec.insist(rec.cli, "simulate", *words, "--detach", simulation=name)
            if rec.abandoned.wait(0.3):
                break
        if not seen or seen["state"] != "finished":
            return False
        for id in (seen["certified"][step] for step in sorted({*keep, steps - 1})):
            rec.get("status", f"/v1/jobs/{id}", job=id)
            self.fetch(id)
            self.post("budget", f"/v1/jobs/{id}/budget", job=id)
            self.post("verify", f"/v1/jobs/{id}/verify", job=id)
        return True

    def steps(self, dice):
        """Time steps as edits, which live in the client. It may be killed, and is then run again."""
        rec, name, model = self.rec, self.name("steps"), dice.choice(["grid", "small"])
        if not (origin := self.solve({"model": model}, {})):
            return False
        steps = [{"duration": dice.choice([10, 30])} | self.change(dice, model, "edits") for _ in range(3)]
        (file := rec.fresh(".json")).write_text(json.dumps({"storage": [{"capacity": 2}], "steps": steps}))
        rec.note("steps-plan", series=name, model=model, capacity=2, steps=steps, origin=origin["id"])
        words = ["series", origin["model"], file, "--from-job", origin["id"]]
        rec.cli("steps", *words, waits=True, kill_after=dice.uniform(1, 8), series=name)
        entry = rec.insist(rec.cli, "steps", *words, waits=True, series=name)
        return entry["outcome"] == "ok" and all([self.fetch(line["id"]) for line in entry["answer"]])

    # Onlookers

    def look(self, dice):
        """One question to any worker, well or not, which is never repeated."""
        rec, via = self.rec, dice.choice(self.rec.workers)
        ask = functools.partial(rec.http, via=via, timeout=6)
        recent = [it["answer"]["id"] for it in rec.entries[-300:] if it["op"] == "event"]
        match dice.choices(["status", "unended", "list", "other", "wrong"], [10, 6, 1, 3, 0.5])[0]:
            case "status" if recent:
                ask("status", "GET", f"/v1/jobs/{(id := dice.choice(recent))}", job=id, may=["not-found"])
            case "unended":
                ask("unended", "GET", "/v1/jobs?unended=true")
            case "list":
                ask("list", "GET", "/v1/jobs?limit=40", limit=40)
            case "other":
                ask(op := dice.choice(["models", "batches", "simulations", "losses", "losses"]), "GET", f"/v1/{op}")
            case "wrong":
                path = dice.choice(["/v1/jobs", "/v1/models", "/v1/cluster", "/metrics", "/v1/batches", "/v1/checkup"])
                ask("stranger", "GET", path, token="guess", must_refuse="X1")
                ask("misspelt", "POST", "/v1/jobs", {"model": "small", "rtoll": 1e-3}, must_refuse="A1")
        time.sleep(0.15)

    def busy(self, seed, errands):
        """Gives each errand a user, who repeats it until the run is stopping."""

        def work(number, errand):
            dice = random.Random(f"{seed} {number}")
            while not self.rec.stopping.is_set():
                errand(dice)

        for number, errand in enumerate(errands):
            self.rec.thread(work, number, errand)
