"""Errands that take many time steps: long simulations with their statistics, stress periods, and coupled models."""

import sys
from random import Random
from typing import Any

import numpy as np
import xarray

from lab.build import ROOT
from lab.client import api_url

from .equations import NEW_YEAR
from .modellers import PHYSICS, Modellers
from .rivals import rewrite

STATISTICS = [f"{of}_{it}" for of in ("head", "depth") for it in ("mean", "min", "max", "trend")]
DURATIONS = [1] * 25 + [3] * 15
CLOSURE = 1e-3


def intervals(durations: list[int], interval: str) -> list[int]:
    """Of each step, the first step of its interval. That is the month of its middle: docs/transient.md."""
    hours = (24 * np.cumsum(durations) - 12 * np.array(durations)).astype("m8[h]")
    months = list((NEW_YEAR + hours * (interval == "month")).astype("M8[M]"))
    return [months.index(it) for it in months]


def _simulate(users: Modellers, recipe: dict[str, Any], interval: str, more: list[int]) -> bool:
    """Keeps the end of each interval and some `more` steps, and reads their heads and statistics."""
    rec, name = users.rec, users.name("long")
    users.describe(name, recipe)
    firsts = intervals(recipe["durations"], interval)
    keep = sorted({*more, *{first: step for step, first in enumerate(firsts)}.values()})
    rec.note("simulation-plan", simulation=name, keep=keep, options={})
    words = ["simulate", users.saved(name), "--name", name, "--statistics", interval, "--detach"]
    rec.insist(rec.cli, "simulate", *words, *["--keep", ",".join(map(str, more))] * bool(more), simulation=name)
    while (seen := rec.get("simulation", f"/v1/simulations/{name}", simulation=name)) and seen["state"] == "running":
        if rec.abandoned.wait(0.1):
            break
    if not seen or seen["state"] != "finished":
        return False
    for step in keep:
        variables, out = ["head", *STATISTICS], rec.fresh(".zarr")
        words = ["fetch", seen["certified"][step], "--out", out, "--variables", ",".join(variables)]
        # A store that an earlier try finished is refused.
        entry = rec.insist(rec.cli, "fetch-statistics", *words, may=["invalid"], simulation=name)
        if entry["outcome"] not in ("ok", "invalid"):
            return False
        arrays = users.arrays(out)["arrays"] if (out / "zarr.json").exists() else {}
        rec.note("statistics", simulation=name, first=firsts[step], step=step, arrays=arrays)
    return True


def statistics(users: Modellers, dice: Random) -> bool:
    """Each step has stresses of its own, and only the last is kept."""
    recipe = users.recipe(dice, dice.choice(PHYSICS), durations=DURATIONS)
    return _simulate(users, recipe | {"side": 120} if dice.random() < 0.5 else recipe, "all", [])


def periods(users: Modellers, dice: Random, side: int | None = None) -> bool:
    """Stresses hold for several steps, and may recur. Statistics are by months, which end in mid-period."""
    ends = dice.sample(range(1, len(DURATIONS)), 5)
    order = dice.choice([range(6), [2, 0, 1, 0, 3, 2]])
    of_steps = [order[sum(end <= step for end in ends)] for step in range(len(DURATIONS))]
    recipe = users.recipe(dice, dice.choice(PHYSICS), durations=DURATIONS, periods=of_steps, dated=True)
    recipe |= {"side": side or dice.choice([recipe["side"], 120]), "tidal": dice.random() < 0.5}
    return _simulate(users, recipe, "month", sorted(dice.sample(range(len(DURATIONS)), dice.choice([0, 2]))))


def faulty_periods(users: Modellers, dice: Random) -> None:
    """Periods overlap or leave a gap, or a step lies in two or in none."""
    rec, name = users.rec, users.name("faulty")
    users.describe(name, users.recipe(dice, "confined", durations=[2] * 6, periods=[0, 0, 1, 1, 2, 2]))
    faults = [([0, 2, 8], [4, 8, 12]), ([0, 6, 8], [4, 8, 12]), ([0, 5, 8], [5, 8, 12]), ([0, 4, 8], [4, 8, 10])]
    starts, ends = np.array(dice.choice(faults), float)

    def spoil(it: xarray.Dataset) -> xarray.Dataset:
        return it.assign_coords(period_start=("period", starts), period_end=("period", ends))

    words = ["simulate", rewrite(users, name, spoil), "--name", name, "--detach"]
    rec.insist(rec.cli, "faulty-periods", *words, name=name, must_refuse="GS10", must_mention=["period"])


class _Coupler:
    """Notes every solve with all that has been set until then. Its arrays lie along y, x and layer."""

    def __init__(self, users: Modellers, dice: Random, name: str, aquifer: Any) -> None:
        self.rec, self.dice, self.name, self.aquifer, self.model = users.rec, dice, name, aquifer, users.system(name)
        self.given: dict[str, Any] = {}
        self.past: str | None = None

    def set_something(self, by: float) -> None:
        model, rng = self.model, np.random.default_rng(self.dice.randrange(2**32))
        own = {"recharge": model.recharge, "well_rate": model.wells[3], "general_head": model.general}
        own |= {"fixed_head": model.fixed, "specific_storage": model.specific_storage}
        own |= {} if model.is_linear else {"river_stage": model.river, "drain_conductance": model.drain_conductance}
        name = self.dice.choice([*own, "recharge", "recharge", "well_rate"])
        spread = by * (0.01 if name in model.LEVELS else 0.5)
        values = own[name] * rng.uniform(1 - spread, 1 + spread, own[name].shape)
        places = np.arange(values.size).reshape(values.shape)
        places = (places.transpose(2, 0, 1) if values.ndim == 3 else places).ravel()
        at = np.flatnonzero(rng.random(values.size) < self.dice.choice([0.3, 1]))
        self.aquifer.set_value_at_indices(name, at, values.ravel()[places[at]])
        self.given.setdefault(name, np.full(values.size, np.nan))[places[at]] = values.ravel()[places[at]]

    def reset(self, name: str) -> None:
        self.aquifer.reset_value(name)
        self.given.pop(name, None)

    def shown(self) -> dict[str, Any]:
        heads = self.aquifer.get_value("head").reshape(3, *self.model.shape[:2]).transpose(1, 2, 0)
        return {"heads": self.rec.keep(np.nan_to_num(heads).ravel()), "time": self.aquifer.get_current_time()}

    def note(self, step: int, **more: object) -> None:
        given = {name: self.rec.keep(it) for name, it in self.given.items()}
        ask = {"model": self.name, "time_step": step, "past": self.past, "given": given}
        job = {it: self.aquifer.state.job.json.get(it) for it in ("id", "model", "atol", "vector_hash", "past_hash")}
        self.rec.note("coupled", coupling=self.name, ask=ask, solve=job, **self.shown(), **more)

    def ask_the_impossible(self) -> None:
        """With no storage, the rain on the island has nowhere to go."""
        from freewheel import NotCertified

        before, has_raised = self.shown(), False
        self.aquifer.set_value("specific_storage", np.zeros(self.model.n))
        try:
            self.aquifer.update()
        except NotCertified as error:
            has_raised = True
            self.rec.note("doomed", key=error.job and error.job.json["key"])
        self.rec.note("impossible", coupling=self.name, has_raised=has_raised, before=before, after=self.shown())
        self.reset("specific_storage")

    def take(self, step: int, solves_again: bool) -> None:
        if self.given and self.dice.random() < 0.3:
            self.reset(self.dice.choice(sorted(self.given)))
        if self.dice.random() < 0.8:
            self.set_something(1)
        self.rec.announce()
        if solves_again:
            self.aquifer.prepare_time_step(), self.aquifer.prepare_solve()
            for by in (1, 1, 0):
                self.note(step, is_closed=self.aquifer.solve())
                if by:
                    self.set_something(by)
            self.aquifer.finalize_solve(), self.aquifer.finalize_time_step()
        else:
            self.aquifer.update()
        self.note(step, is_accepted=True)
        self.past = self.shown()["heads"]


def coupling(users: Modellers, dice: Random, side: int | None = None) -> None:
    """Another model sets values and takes the steps, through the Python package, on a model with or without a name."""
    if (package := str(ROOT / "python")) not in sys.path:
        sys.path.insert(0, package)
    import freewheel
    from freewheel.coupling import Aquifer

    rec, name, is_named = users.rec, users.name("coupling"), dice.random() < 0.5
    recipe = users.recipe(dice, dice.choice(PHYSICS), durations=[10, 10, 5, 10, 10], island=True)
    recipe |= {"side": side or dice.choice([recipe["side"], 120, 305]), "tidal": dice.random() < 0.5}
    users.describe(name, recipe | dice.choice([{}, {"periods": [0, 0, 1, 1, 0]}]))
    site = dice.randrange(3)
    urls = tuple(api_url(it) for it in sorted(rec.workers, key=lambda it: it.site != site))
    cluster = freewheel.Cluster(urls, str(rec.cluster.credentials), patience_s=60)
    rec.note("coupling", coupling=name, is_named=is_named, closure=CLOSURE)
    try:
        with Aquifer(cluster=cluster, closure=CLOSURE, name=name if is_named else None) as aquifer:
            with rec.cluster.clients[site].machine.entered():
                aquifer.initialize(users.saved(name))
            coupler, impossible_at, again_at = _Coupler(users, dice, name, aquifer), *dice.sample(range(1, 5), 2)
            for step in range(5):
                if step == impossible_at:
                    coupler.ask_the_impossible()
                coupler.take(step, step == again_at or dice.random() < 0.3)
            model, end = aquifer.state.job.json["model"], rec.now() + 30
            while len(jobs := [it["id"] for it in rec.get("list", "/v1/jobs?limit=1000") if it["model"] == model]) > 2:
                if rec.abandoned.wait(0.5) or rec.now() > end:
                    break
    except freewheel.Error as error:
        rec.note("uncoupled", coupling=name, error=repr(error))
    else:
        rec.note("uncoupled", coupling=name, error=None, jobs=jobs)
