"""Errands whose commands get in each other's way, or whose input tempts the cluster to answer another question."""

import hashlib
import json
import shutil
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import xarray

from .modellers import OWNERS, PHYSICS, Modellers
from .recorder import PASSING
from .users import seal

STEPS, NIGHTS_KEPT = 4, 3
Spoil = Callable[[xarray.Dataset], xarray.Dataset]


def _transient(users: Modellers, dice: Random) -> str:
    users.describe(model := str(users.name("days")), users.recipe(dice, dice.choice(PHYSICS), durations=[30] * STEPS))
    return model


def rewrite(users: Modellers, model: str, change: Spoil, store: Path | None = None, seals: bool = True) -> Path:
    store = store or Path(users.rec.fresh(".zarr"))
    dataset = xarray.load_dataset(users.saved(model), engine="zarr", consolidated=False).drop_attrs().drop_encoding()
    shutil.rmtree(store, ignore_errors=True)
    change(dataset).to_zarr(store, write_empty_chunks=not seals)
    if seals:
        seal(store)
    return store


def _digest(path: Path) -> str:
    files = sorted(it for it in [path, *path.rglob("*")] if it.is_file())
    return hashlib.sha1(b"".join(bytes(it) + it.read_bytes() for it in files)).hexdigest()


def nights_and_what_ifs(users: Modellers, dice: Random) -> None:
    """One user keeps several nights of a model, and only the last of the what-ifs."""
    users.night(dice, "nights", NIGHTS_KEPT)
    change = dice.choice([{"changes": users.changes(dice, "nights")}, users.change(dice, "nights", "edits")])
    users.solve({"model": "nights"} | change, {"keep_last": 1})


def single_file(users: Modellers, dice: Random) -> None:
    """A simulation discards its steps into one file, and its command is killed on the way."""
    rec, model, out = users.rec, _transient(users, dice), users.rec.fresh(".nc")
    words = ["simulate", users.saved(model), "--name", f"{model}-filed", "--out", out, "--discard"]
    lives = [dice.uniform(0.5, 3) for _ in range(dice.randint(1, 3))]
    while not out.exists():
        if rec.cli("to-file", *words, waits=True, kill_after=lives.pop() if lives else None)["outcome"] not in PASSING:
            break
        if rec.abandoned.is_set():
            return
    heads = [None] * STEPS
    if out.exists():
        filed = xarray.load_dataset(out)["head"].sortby("y", ascending=False).transpose("time", "y", "x", "layer")
        heads[: len(filed)] = [rec.keep(it.ravel()) for it in filed.values]
    for step, vector in enumerate(heads):
        rec.note("delivered", promise="DL2", ask={"model": model, "time_step": step}, vector=vector)


def two_readers(users: Modellers, dice: Random) -> None:
    """Two commands at two sites run one file of scenarios, and one of them discards."""
    rec, model, user = users.rec, dice.choice(users.zoo), dice.choice(OWNERS)
    asks = [users.change(dice, model, "edits") for _ in range(dice.randint(4, 8))]
    (plan := rec.fresh(".json")).write_text(json.dumps({"scenarios": asks}))

    def read(how: tuple[int, list[str]]) -> None:
        (site, more), folder = how, rec.fresh("")
        rec.insist(rec.cli, "rival", "series", model, plan, "--out", folder, *more, site=site, user=user, waits=True)
        for at, ask in enumerate([] if rec.abandoned.is_set() else asks):
            vector = rec.keep(np.load(file)) if (file := folder / f"{at}.npy").exists() else None
            rec.note("delivered", promise="DL3", ask={"model": model} | ask, vector=vector)

    rec.side_by_side(read, zip(dice.sample(range(3), 2), [[], ["--discard"]]))


def finished_outputs(users: Modellers, dice: Random) -> None:
    """Another simulation and a fetch are aimed at a finished store, and the fetch also at a file that it may replace."""
    rec, model = users.rec, _transient(users, dice)
    simulate = ["simulate", users.saved(model), "--name", f"{model}-stored", "--out", out := rec.fresh(".zarr")]
    if (entry := rec.insist(rec.cli, "to-store", *simulate, waits=True, may=["invalid"]))["outcome"] != "ok":
        return
    (file := rec.fresh(".nc")).write_text("yesterday's")
    fetch = ["fetch", entry["answer"][-1]["id"], "--out", out, "--also", file]
    for promise, words, path in [("DL4", [*simulate, "--keep", 0], out), ("DL5", fetch, file)]:
        before = _digest(path)
        rec.insist(rec.cli, "over-output", *words, must_refuse=promise)
        rec.note("untouched", promise=promise, by=words, before=before, after=_digest(path))


def mended_twice(users: Modellers, dice: Random) -> None:
    """A simulation fails at a bad step, and ends on a mended store. Then that step is given other rain."""
    rec, model, bad, store = users.rec, _transient(users, dice), dice.randrange(1, STEPS), users.rec.fresh(".zarr")
    words = ["simulate", store, "--name", name := f"{model}-mended"]

    def simulate(factor: float, **about: object) -> Any:
        by = xarray.DataArray(np.where(np.arange(STEPS) == bad, factor, 1), dims="time")
        rewrite(users, model, lambda it: it.assign(recharge=it.recharge * by), store)
        return rec.insist(rec.cli, "mending", *words, waits=True, **about)

    rec.note("doomed", simulation=name)
    simulate(np.inf, must_refuse="FI2")
    if (entry := simulate(1))["outcome"] == "ok" and (vector := users.fetch(entry["answer"][-1]["id"])):
        rec.note("delivered", promise="QA1", ask={"model": model, "time_step": STEPS - 1}, vector=vector)
        simulate(3, must_refuse="QA1")


def false_claims(users: Modellers, dice: Random) -> None:
    """A submitter sets what is for the cluster to fill in, and names a store outside the users' places."""
    rec, model = users.rec, dice.choice(users.zoo)
    claims = {"matrix": 1, "stresses_hash": "0" * 64, "original": "{}", "past": {"job": 1}}
    field, value = dice.choice([*claims.items(), ("changed", {"changes": [{"variable": "k", "scale": 10}]})])
    about = {"user": "bob", "must_refuse": "QA3", "must_mention": ["for the cluster"]}
    users.post("claim", "/v1/jobs", {"model": model, field: value}, **about)
    night = shutil.copytree(users.saved(model, "night", 1), rec.out / f"{users.name('private')}.zarr")
    users.post("claim", "/v1/jobs", {"model": model, "stresses": night}, user="bob", must_refuse="US11")
    shutil.rmtree(night)


def stated_units(users: Modellers, dice: Random) -> None:
    """A model's rain is given in another unit, or in none that there is."""
    rec, model, name = users.rec, dice.choice(users.zoo), users.name("units")

    def load(units: str, factor: float, **about: object) -> bool:
        def restate(it: xarray.Dataset) -> xarray.Dataset:
            return it.assign(
                recharge=(it.recharge * factor).assign_attrs(units=units), k=it.k.assign_attrs(units="m/d")
            )

        words = ["load", rewrite(users, model, restate), "--name", name]
        return bool(rec.insist(rec.cli, "load-file", *words, **about)["outcome"] == "ok")

    load("buckets", 1, must_refuse="FI1")
    if load(dice.choice(["mm/d", "mmday-1", "l/m2/d"]), 1e3, may=["invalid"]) or load("m day-1", 1):
        if job := users.solve({"model": model, "called": name}, {}):
            rec.note("delivered", promise="FI1", ask={"model": model}, vector=users.fetch(job["id"]))


def gaps(users: Modellers, dice: Random) -> None:
    """A store has no rain over one active cell, or has lost its chunk of general heads before it was sealed."""
    rec, model = users.rec, dice.choice(users.zoo)
    if dice.random() < 0.5:
        store = rewrite(users, model, lambda it: it.assign(recharge=it.recharge.where((it.x != 550) | (it.y != 1550))))
    else:
        shutil.rmtree((store := rewrite(users, model, lambda it: it, seals=False)) / "general_head/c")
    about = {"must_refuse": "FI2", "must_mention": ["recharge", "general_head"]}
    rec.insist(rec.cli, "load-file", "load", store, "--name", users.name("gap"), **about)


def pumped_island(users: Modellers, dice: Random) -> None:
    """A moat is dug round a well, and there is no rain. No heads can balance that, at any datum."""
    rec, name, datum = users.rec, users.name("island"), dice.choice([0.0, 1000.0])
    row, column = np.indices((40, 40))
    active = np.maximum(abs(row - 20), abs(column - 20)) != dice.randint(2, 8)
    island = xarray.Dataset(
        {"top": datum + 50, "bottom": ("layer", [datum]), "k": 10.0, "active": (("y", "x"), active)},
        {"y": 100.0 * np.arange(40), "x": 100.0 * np.arange(40), "layer": [1]},
    )
    island["fixed_head"] = ("y", "x"), np.where(column == 0, datum + 30 + row / 4, np.nan)
    well = {"well_x": 2000.0, "well_y": 2000.0, "well_layer": 1, "well_rate": -(10.0 ** dice.randint(-7, 2))}
    island.assign({name: ("well", [it]) for name, it in well.items()}).to_zarr(store := rec.fresh(".zarr"))
    seal(store)
    rec.note("doomed", key=name, has_no_solution=True)
    if (
        rec.insist(rec.cli, "load-file", "load", store, "--name", name, "--blocks", 4, may=["invalid"])["outcome"]
        == "ok"
    ):
        entry = users.post("submit", "/v1/jobs", {"model": name, "key": name}, may=["invalid"])
        if entry["outcome"] == "ok":
            rec.watch(entry["answer"]["id"])
