"""The newer errands: changes, ensembles, growing simulations, gradients, flows, and users with tokens of their own."""

import json
import shutil
import time

import numpy as np
import xarray

from .equations import make
from .recorder import PASSING
from .users import FIELDS, NIGHTS, Users, seal

OWNERS = ["ada", "bob", None]
PHYSICS = ["confined", "drains", "table", "newton"]


class Modellers(Users):
    kept = {}
    """How many nights of each nightly model each owner keeps."""

    def settle(self, dice):
        """Makes the tokens, and loads small models that lie at every site. Ada owns every other one."""
        for name, role in [("ada", "submitter"), ("bob", "submitter"), ("rita", "reader")]:
            self.add_token(name, role)
        self.zoo, self.kept = list(PHYSICS), {f"nightly-{it}": dice.randint(1, 3) for it in ("confined", "table")}
        self.owner = dict(zip([*self.zoo, *self.kept], ["ada", None] * 3))
        for model in self.owner:
            self.describe(model, self.recipe(dice, model.split("-")[-1]))
        for model in ("grid", "small"):  # From files. The second lies at one site.
            self.owner[model] = None
            self.describe(model, {"kind": "grid", "seed": dice.randrange(10**6), "side": 36})
        load = lambda model: self.load(model, blocks=9 * (model != "small"), user=self.owner[model])  # noqa: E731
        self.rec.side_by_side(load, self.owner)

    def recipe(self, dice, physics, **more):
        return {
            "kind": "aquifer",
            "seed": dice.randrange(10**6),
            "side": dice.randint(33, 40),
            "physics": physics,
        } | more

    def errands(self):
        work = [self.what_if, self.own_night, self.own_night, self.ensemble, self.growth, self.matrix_job]
        return work + [self.meddle, self.watch_copies]

    def matrix_job(self, dice):
        model, how = dice.choice(["grid", "small"]), dice.choice(["rhs", "edits", "coefficients", "x0"])
        options = dice.choice([{}, {"max_error": 1e-3}, {"audit": True}])
        self.solve({"model": model} | self.change(dice, model, how), options), self.rec.stopping.wait(1)

    def changes(self, dice, model):
        system = self.system(model)

        def one():
            box = dice.choice([{}, self.zone(dice, system, 20)])
            flat, by = {name: it for name, it in box.items() if name != "layer"}, dice.uniform(0.5, 2)
            choices = [
                ("k", box | {"scale": dice.choice([by, {"field": dice.randrange(FIELDS)}])}),
                ("k", box | {"add": by}),
                ("k_y", box | {"scale": by}),
                ("k_vertical", box | {"set": by / 4}),
                ("recharge", flat | dice.choice([{"scale": by}, {"add": by * 1e-4}, {"set": by * 1e-4}])),
                ("well_rate", {"scale": by / 2}),
                ("general_head", box | dice.choice([{"set": 39 + by}, {"add": by / 4}, {"set": {"levels": 1}}])),
                ("general_head_conductance", box | {"scale": by}),
                ("fixed_head", flat | dice.choice([{"set": 39 + by}, {"add": by / 4}])),
                ("top", flat | {"add": by}),
                ("bottom", box | {"add": -by}),
            ]
            if not system.is_linear:
                choices += [("river_conductance", box | {"set": 100 * by}), ("river_stage", box | {"add": by / 4})]
                choices += [("drain_elevation", box | {"set": 40 + by}), ("drain_conductance", box | {"scale": by})]
            if system.durations:
                choices += [("specific_storage", box | {"scale": by}), ("recharge", {"scale": by, "step": 1})] * 2
            name, change = dice.choice(choices)
            return {"variable": name} | change

        return [one() for _ in range(dice.randint(1, 3))]

    def variation(self, dice, model):
        ask = {"stresses": dice.randrange(1, NIGHTS)} if dice.random() < 0.4 else {}
        ask |= {"boundaries": dice.randint(1, 4)} if dice.random() < 0.3 else {}
        ask |= {"changes": self.changes(dice, model)} if dice.random() < 0.75 else {}
        return ask | (self.change(dice, model, "conductivity") if dice.random() < 0.2 else {})

    def arrays(self, store):
        with xarray.open_zarr(store, consolidated=False) as opened:
            turned = opened.transpose(..., "y", "x", "layer", missing_dims="ignore")
            return {
                "attributes": opened.attrs,
                "arrays": {name: self.rec.keep(it.values.ravel()) for name, it in turned.items()},
            }

    def until_written(self, dice, op, words, **about):
        """Runs a command, and sometimes kills it, until its store opens. Returns what is in that, or None."""
        rec, store = self.rec, self.rec.fresh(".zarr")
        if dice.random() < 0.3:
            rec.cli(op, *words, "--out", store, kill_after=dice.uniform(0.2, 2), waits=True, may=["invalid"], **about)
        while not (store / "zarr.json").exists() and not rec.abandoned.is_set():
            rec.announce()
            entry = rec.cli(op, *words, "--out", store, waits=True, may=["invalid"], **about)
            if entry["outcome"] not in PASSING:
                rec.note(
                    "store",
                    t0=entry["t0"],
                    by=op,
                    is_done=(store / "zarr.json").exists(),
                    said=entry["answer"][-1:],
                    **about,
                )
                break
        return self.arrays(store) if (store / "zarr.json").exists() else None

    # Single jobs

    def what_if(self, dice):
        model = dice.choice(self.zoo)
        ask = {"model": model, "user": dice.choice(OWNERS)} | self.variation(dice, model)
        by_command = dice.random() < 0.6 and "conductivity" not in ask
        ask |= {"from_job": "last"} if by_command and dice.random() < 0.7 else {}
        options = dice.choice([{}, {}, {"rtol": 1e-9}, {"max_error": 1e-4}])
        if not (job := self.solve(ask, options, by_command=by_command)):
            return False
        if dice.random() < 0.5 and not any(it["variable"] == "k_y" for it in ask.get("changes", [])):
            self.gradient(dice, job["id"], model)
        if dice.random() < 0.4:
            self.flows(dice, job["id"], model)
        self.post("budget", f"/v1/jobs/{job['id']}/budget", job=job["id"])
        if dice.random() < 0.3:
            self.delete("delete", f"/v1/jobs/{job['id']}", job=job["id"], user=ask["user"])
        return True

    def own_night(self, dice, *whose):
        """Several users run the nightly command on one model."""
        model, user = whose or (dice.choice(list(self.kept)), dice.choice(OWNERS))
        ask = {"model": model, "user": user, "stresses": dice.randrange(1, NIGHTS), "from_job": "last"}
        ask |= {"boundaries": dice.randint(1, 4)} if dice.random() < 0.5 else {}
        options = {"priority": "high", "keep_last": self.kept[model]}
        done = self.solve(ask, options, key=self.name("night"), by_command=True)
        self.rec.stopping.wait(dice.uniform(0, 2))
        return bool(done)

    def gradient(self, dice, job, model, **about):
        rec, system = self.rec, self.system(model)
        weigh = lambda it: {"weight": dice.uniform(0.5, 2)} | dice.choice([{}, {"observed": it}])  # noqa: E731
        of = [{"cell": int(dice.choice(np.flatnonzero(system.free)))} | weigh(39.0) for _ in range(dice.randint(1, 3))]
        heads = [self.place(system, it["cell"]) | {name: it[name] for name in it if name != "cell"} for it in of]
        flows = [{"boundary": "rivers", "weight": 0.01}] * (not system.is_linear and dice.random() < 0.5)
        (file := rec.fresh(".json")).write_text(json.dumps({"heads": heads, "flows": flows}))
        user, discards = dice.choice(OWNERS), dice.random() < 0.6
        words = ["gradient", job, "--of", file, *["--discard"] * discards]
        if found := self.until_written(dice, "gradient", words, job=job, user=user, discards=discards, **about):
            rec.note("derivatives", job=job, of=of + flows, **found, **about)

    def place(self, system, cell):
        at = system.coordinates()
        return {
            name: at[name][it].item() for name, it in zip(("y", "x", "layer"), np.unravel_index(cell, system.shape))
        }

    def flows(self, dice, job, model):
        rec, shape = self.rec, self.system(model).shape
        if found := self.until_written(dice, "export-flows", ["fetch", job, "--flows", "--chunk", 16], job=job):
            rec.note("flows", job=job, **found)
        row, column = np.indices(shape[:2])
        np.save(file := rec.fresh(".npy"), zones := (row // dice.randint(9, 20) + 2 * (column // 15)) % 4)
        rec.insist(rec.cli, "zone-budget", "budget", job, "--zones", file, job=job, zones=rec.keep(zones.repeat(3)))

    def overwriting(self, dice):
        """The stores of a job's night, and then of its model, come to hold other data. At last the name does too."""
        rec, model, user = self.rec, self.name("valley"), dice.choice(OWNERS)
        self.describe(model, recipe := self.recipes[dice.choice(self.zoo)])
        store, night = rec.fresh(".zarr"), rec.fresh(".zarr")
        shutil.copytree(self.saved(model), store)
        words = ["load", store, "--name", model, "--blocks", dice.choice([1, 6])]
        if rec.insist(rec.cli, "load", *words, model=model)["outcome"] != "ok":
            return False
        ask = {"model": model, "user": user} | dice.choice(
            [{}, {"stresses": 1}, {"boundaries": 1}, {"stresses": 3, "boundaries": 3}]
        )
        if source := self.fields(model, ask).get("stresses"):
            ask["night_at"] = str(shutil.copytree(source, night))
        if not (job := self.solve(ask, {})):
            return False
        if source:
            shutil.rmtree(night)
            if dice.random() < 0.7:
                shutil.copytree(self.saved(model, "boundaries", (2, 2)), night)
            self.flows(dice, job["id"], model), self.gradient(dice, job["id"], model, may_be_refused=True)
        dataset = xarray.load_dataset(store, engine="zarr", consolidated=False)
        name = dice.choice([it for it in dataset if dataset[it].dtype == float and it not in ("well_x", "well_y")])
        dataset[name] = dataset[name] * 1.01
        dataset.to_zarr(store, mode="w", consolidated=False), seal(store)
        rec.note("overwritten", model=model, variable=name)
        self.flows(dice, job["id"], model), self.gradient(dice, job["id"], model, may_be_refused=True)
        for other in ({"changes": self.changes(dice, model)}, {"boundaries": 2}, {"stresses": 2}):
            self.solve({"model": model} | other, {}, may=["invalid", "conflict"])
        stored = rec.get("model", f"/v1/models/{model}")
        for it in (it for it in rec.get("list", "/v1/jobs?limit=1000") or [] if it["model"] == stored["id"]):
            self.delete("delete", f"/v1/jobs/{it['id']}", job=it["id"])
        if self.delete("delete-model", f"/v1/models/{stored['id']}", model=model, may=["conflict"])["outcome"] != "ok":
            return True
        self.describe(heir := self.name("valley"), recipe | {"seed": recipe["seed"] + 1})
        shutil.rmtree(store), shutil.copytree(self.saved(heir), store)
        rec.insist(rec.cli, "load", *words, model=heir, called=model)
        if job := self.solve({"model": heir, "called": model, "user": user}, {}):
            self.gradient(dice, job["id"], heir)
        return True

    # Series

    def ensemble(self, dice, model=None, steps=0, user=None):
        """`series`, which may be killed and is then run again. With `steps`, each member takes so many."""
        rec, name, user = self.rec, self.name("ensemble"), user if model else dice.choice(OWNERS)
        system = self.system(model := model or dice.choice(self.zoo))
        vary = lambda: {"changes": self.changes(dice, model)} if steps else self.variation(dice, model)  # noqa: E731
        asks = [vary() for _ in range(2 if steps else dice.randint(3, 8))]
        cells = [int(dice.choice(np.flatnonzero(system.free))) for _ in range(3)]
        lines = ["general heads", "recharge", "wells"] + ["rivers", "drains"] * (not system.is_linear)
        plan = {"scenarios": [self.fields(model, ask) | {"name": f"{name}-{at}"} for at, ask in enumerate(asks)]}
        plan["observe"] = [self.place(system, it) for it in cells] + [{"flow": it} for it in lines]
        how, folder = dice.choice(["kept", "discarded", "discarded", "observed"]), rec.fresh("")
        (file := rec.fresh(".json")).write_text(json.dumps(plan | {"keep_only_observed": how == "observed"}))
        rec.note("ensemble-plan", series=name, model=model, asks=asks, cells=cells, lines=lines, steps=steps, how=how)
        if not (stored := rec.get("model", f"/v1/models/{model}")):
            return False
        words = ["series", stored["id"], file, *["--discard"] * (how == "discarded")]
        words += ["--out", folder] * (how != "observed") + ["--from-job", "last"] * (not steps and dice.random() < 0.5)
        about = {"series": name, "user": user, "waits": True}
        for _ in range(dice.choice([0, 0, 1, 2])):
            rec.cli("ensemble", *words, kill_after=dice.uniform(0.3, 4), **about)
        for _ in range(dice.choice([1, 1, 2])):
            entry = rec.insist(rec.cli, "ensemble", *words, **about)
        if entry["outcome"] == "ok":
            rec.note(
                "ensemble-files", series=name, files={it.stem: rec.keep(np.load(it)) for it in folder.glob("*.npy")}
            )
        return entry["outcome"] == "ok"

    def growth(self, dice):
        """Times are appended to a store, and the same command is run, with one store for its heads."""
        rec, name, user = self.rec, self.name("growing"), dice.choice(OWNERS)
        durations = [dice.choice([10, 30, 30]) for _ in range(7)]
        recipe = self.recipe(dice, dice.choice(PHYSICS), durations=durations, tidal=dice.random() < 0.5)
        recipe |= {"side": 120} if dice.random() < 0.3 else {}  # In several blocks.
        steady = dice.choice(self.zoo)
        if origin := dice.random() < 0.4 and self.solve({"model": steady, "stresses": 2}, {}):
            recipe |= self.recipes[steady]
        self.describe(name, recipe)
        start = origin and self.fetch(origin["id"])
        discards = dice.random() < 0.5  # The store then has the only copy of all steps but the last.
        store, out, steps = rec.fresh(".zarr"), rec.fresh(".zarr"), 2
        about = {"simulation": name, "user": user}
        words = ["simulate", store, "--name", name, "--out", out] + (["--from-job", origin["id"]] if origin else [])

        def write(count, spoilt=False):
            """Beside the store, and then in its place: others read its coordinates meanwhile."""
            make(recipe | {"durations": durations[:count]}).save(draft := rec.fresh(".zarr"), lambda path: None)
            if spoilt:
                rain = xarray.load_dataset(draft, engine="zarr", consolidated=False)[["recharge"]]
                rain["recharge"][dice.randrange(steps), 5, 5] *= 1.5
                rain.to_zarr(draft, mode="a", consolidated=False)
            seal(draft)
            if store.exists():
                store.rename(rec.fresh(".zarr"))
            draft.rename(store)

        write(steps)
        words += ["--discard"] * discards
        while True:
            keep = [steps - 1] if discards else list(range(steps))
            rec.note("simulation-plan", simulation=name, keep=keep, options={}, start=start)
            for _ in range(dice.choice([0, 0, 1, 2])):
                rec.cli(
                    "grow", *words, waits=True, kill_after=dice.uniform(0.2, 2), steps=steps, may=["invalid"], **about
                )
            # A store that an earlier try finished is refused. The judge sees whether it was finished.
            if (
                rec.insist(rec.cli, "grow", *words, waits=True, steps=steps, may=["invalid"], **about)["outcome"]
                in PASSING
            ):
                return False
            if not (seen := rec.get("simulation", f"/v1/simulations/{name}", simulation=name)):
                return False
            [self.fetch(id) for id in seen["certified"][-1 if discards else -2 :]]
            rec.note("grown", simulation=name, steps=steps, jobs=seen["certified"], **self.contents(out))
            if steps == 2 and recipe["side"] < 100 and dice.random() < 0.6:
                self.ensemble(dice, name, steps, user)
            if origin and steps == 2:
                self.delete("delete", f"/v1/jobs/{origin['id']}", job=origin["id"])
            if steps == len(durations) or rec.stopping.is_set():
                return True
            if dice.random() < 0.3:
                write(steps + 1, spoilt=True)
                refusal = rec.insist(rec.cli, "changed-past", *words, waits=True, may=["invalid", "conflict"], **about)
                if refusal["outcome"] in ("ok", "killed"):
                    return False
            write(steps := min(len(durations), steps + dice.randint(1, 2)))

    # Tokens

    def add_token(self, name, role):
        def once():
            self.rec.folders[name] = folder = self.rec.fresh("")
            return self.rec.cli(
                "add-token", "token", "add", name, "--role", role, "--replace", "--out", folder, name=name
            )

        return self.rec.insist(once)["outcome"] == "ok"

    def meddle(self, dice):
        """Somebody tries what is not theirs to do, at any worker. Now and then a visitor comes and is revoked."""
        rec = self.rec
        ask = lambda *words, **about: rec.http("meddle", *words, via=dice.choice(rec.workers), timeout=5, **about)  # noqa: E731
        recent = [it["answer"] for it in rec.entries[-400:] if it["op"] == "event"]
        if job := recent and dice.choice(recent):
            other, path = "ada" if job.get("user") == "bob" else "bob", f"/v1/jobs/{job['id']}"
            request = dice.choice([("DELETE", path), ("POST", path + "/cancel")])
            ask(*request, user=other, job=job["id"], must_refuse="US3"), ask(*request, user="rita", must_refuse="US1")
            self.borrow_key(job, other)
        model = dice.choice(self.zoo)
        ask("POST", "/v1/jobs", {"model": model}, user="rita", must_refuse="US1")
        ask(*dice.choice([("GET", "/v1/tokens"), ("DELETE", "/v1/tokens/rita")]), user="bob", must_refuse="US1")
        ask("DELETE", f"/v1/models/{model}", user="bob", must_refuse="US3")
        for entry in [it for it in rec.entries if it["op"] == "revoke"][-4:]:
            rec.http(
                "visit",
                "GET",
                "/v1/cluster",
                via=dice.choice(rec.workers),
                timeout=3,
                user=entry["name"],
                may=["unauthorized"],
            )
        if dice.random() < 0.2 and self.add_token(name := self.name("visitor"), "reader"):
            for worker in dice.sample(rec.workers, 4):
                rec.http("visit", "GET", "/v1/catalog", via=worker, timeout=2, user=name)
            rec.announce()
            rec.insist(rec.cli, "revoke", "token", "revoke", name, name=name, may=["not-found", "invalid"])
            rec.announce()
        time.sleep(1)

    def borrow_key(self, job, user):
        """A key that another user chose makes a job of one's own. One that the cluster made up for another is refused."""
        rec, key = self.rec, job["key"]
        asks = {it["ask"].get("user"): it["ask"] for it in list(rec.entries) if it["op"] == "ask" and it["key"] == key}
        if not asks:
            rec.http(
                "meddle", "POST", "/v1/jobs", {"model": str(job["model"]), "key": key}, user=user, must_refuse="US3"
            )
        elif user not in asks:
            self.solve({"model": asks[job.get("user")]["model"], "user": user}, {}, key=key)

    def watch_copies(self, dice):
        op, path = dice.choice([("survival",) * 2] * 3 + [("list", "jobs?limit=40"), ("models",) * 2, ("losses",) * 2])
        self.rec.http(op, "GET", f"/v1/{path}", via=dice.choice(self.rec.workers), timeout=6)
        time.sleep(0.4)
