"""Random aquifers with water that nothing holds, and the runs that must all give them the same heads.

Each has hills and cliffs under one to three layers, barriers, wells that may fail, rain on only a part, and two islands.
Arrays are by row, column and layer, as a result is.
"""

import tempfile
import warnings
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xarray as xr
from scipy import ndimage

import freewheel
from freewheel import layered

CELLS, PLAN = ("y", "x", "layer"), ("y", "x")
WIDTH, TOP, CONDUCTANCE = 50.0, 60.0, 40.0
DURATIONS = 30.0, 30.0
ISLANDS = "at rest", "under a drain", "balanced", "balanced under a drain", "overdrawn", "rained on"
METHODS = "nonlinear-tiers", "grid-tiers", "tiers", "plain", "krylov", "gauss-seidel"


def draw(seed: int) -> xr.Dataset:
    """Every third is transient."""
    random = np.random.default_rng(seed)
    side, layers = int(random.integers(16, 29)), int(random.integers(1, 4))
    shape, (row, column) = (side, side, layers), np.indices((side, side))

    def field(width: float) -> np.ndarray:
        values = ndimage.gaussian_filter(random.normal(size=(side, side)), width)
        return (values - values.mean()) / values.std()

    floor = np.minimum(12 + random.uniform(3, 9) * field(1.8) + random.choice([0, 12]) * (field(3) > 0.6), 45)
    bottom = floor[..., None] + random.uniform(1, 5) * np.arange(layers)[::-1]
    strait, middle = side - 7, side // 2
    active = np.broadcast_to(((row != strait) & ((row < strait) | (column != middle)))[..., None], shape)
    lake, drains = np.full(shape, np.nan), np.full(shape, np.nan)
    shore = np.argsort(floor[0])[:4]
    lake[0, shore, -1] = floor[0, shore].max() + random.uniform(1, 6)
    recharge = np.where(row < random.integers(strait // 2), 10 ** random.uniform(-4.5, -3), 0.0)
    wells = [(*random.integers(strait, size=2), -(10 ** random.uniform(0, 2.5))) for _ in range(random.integers(1, 4))]
    for island in (row > strait) & (column < middle), (row > strait) & (column > middle):
        kind, (one, other, third) = random.choice(ISLANDS), random.permutation(np.argwhere(island))[:3]
        if "drain" in kind or kind == "rained on":
            drains[*third, -1] = floor[*third] + random.uniform(1, 12)
        if "balanced" in kind or kind == "overdrawn":
            wells += [(*one, 3.0), (*other, -6.0 if kind == "overdrawn" else -3.0)]
        recharge[island] = 1e-4 * (kind == "rained on")
    initial = random.uniform(5, 30) + random.choice([0, 2]) * (field(4)[..., None] + 0.1 * np.arange(layers))
    k = 10 ** random.uniform(-0.5, 1) * random.lognormal(0, 0.7, shape)
    rows, columns, rates = np.transpose(wells)
    coordinates = {"y": WIDTH * np.arange(side), "x": WIDTH * np.arange(side), "layer": 1 + np.arange(layers)}
    model = xr.Dataset({"top": TOP, "convertible": True, "upstream_weighting": random.random() < 0.4}, coordinates)
    model = model.assign(bottom=(CELLS, bottom), k=(CELLS, k), active=(CELLS, active), initial_head=(CELLS, initial))
    model = model.assign(general_head=(CELLS, lake), general_head_conductance=CONDUCTANCE, recharge=(PLAN, recharge))
    model = model.assign(drain_elevation=(CELLS, drains), drain_conductance=CONDUCTANCE, well_layer=layers)
    model = model.assign(well_y=("well", WIDTH * rows), well_x=("well", WIDTH * columns), well_rate=("well", rates))
    model["barrier_x"] = PLAN, np.where(column == random.integers(side), 10 ** random.uniform(-4, -1), np.nan)
    if seed % 3 == 2:
        # Only where nothing is stored can a level be free.
        stores = row < random.choice([strait // 2, side])
        model = model.assign(specific_yield=(PLAN, 0.1 * stores), specific_storage=(PLAN, 1e-5 * stores))
        model = model.assign_coords(time=np.cumsum(DURATIONS))
    return model


def cells_of(model: xr.Dataset, name: str) -> np.ndarray:
    return np.array(model[name].broadcast_like(model["k"]).transpose(*CELLS).values, float)


def save_tables(model: xr.Dataset, folder: Path, past: np.ndarray, duration: float | None) -> Path:
    """The same aquifer for the door that takes any grid, which unlike a simulation can be given blocks and guesses."""
    bottom, k, active = (cells_of(model, name) for name in ("bottom", "k", "active"))
    top = np.concatenate([np.full_like(bottom[..., :1], TOP), bottom[..., :-1]], axis=-1)
    number, thickness = np.arange(k.size).reshape(k.shape), top - bottom

    def table(*columns: np.ndarray | float, where: np.ndarray | bool = True) -> np.ndarray:
        *columns, where = np.broadcast_arrays(*columns, where)
        return np.stack([it[where] for it in columns], axis=-1).astype(float)

    wall, half = np.nan_to_num(1 / cells_of(model, "barrier_x")), WIDTH / 2
    faces = [table(number[:-1], number[1:], 1, WIDTH, half, half, 0)]
    faces += [table(number[:, :-1], number[:, 1:], 0, WIDTH, half, half, wall[:, :-1])]
    faces += [table(number[..., :-1], number[..., 1:], 2, WIDTH**2, thickness[..., :-1] / 2, thickness[..., 1:] / 2, 0)]
    tables = {"cells": table(active, top, bottom, WIDTH**2, k, k, k, 1, np.nan, past), "faces": np.concatenate(faces)}
    tables["recharge"] = table(number[..., 0], model["recharge"].values, where=active[..., 0] > 0)
    places = ((model[name].values / WIDTH).astype(int) for name in ("well_y", "well_x"))
    tables["wells"] = table(number[*places, -1], model["well_rate"].values)
    for name, level in (
        ("general_heads", cells_of(model, "general_head")),
        ("drains", cells_of(model, "drain_elevation")),
    ):
        tables[name] = table(number, level, CONDUCTANCE, where=~np.isnan(level))
    if duration:
        elastic, pores = cells_of(model, "specific_storage") * thickness, cells_of(model, "specific_yield")
        tables["storage"] = table(number, elastic, 1, pores, past, duration, where=active > 0)
    folder.mkdir(exist_ok=True)
    np.savez(folder / "aquifer.npz", formulation="newton" if model["upstream_weighting"] else "standard", **tables)
    return folder


def by_the_rule(model: xr.Dataset, heads: np.ndarray) -> np.ndarray:
    """A steady model's heads, with each cell that no water reaches where docs/free-levels.md puts it."""
    floor, active = cells_of(model, "bottom")[..., -1], cells_of(model, "active")[..., -1] > 0
    is_reached = (model["recharge"].values > 0) | ~np.isnan(model["general_head"].values[..., -1])
    rest = np.maximum(cells_of(model, "initial_head"), cells_of(model, "bottom")).min(axis=-1)
    rest = np.fmin.reduce([rest, *(model[name].values[..., -1] for name in ("drain_elevation", "general_head"))])
    for y, x, rate in zip(*(model[name].values for name in ("well_y", "well_x", "well_rate"))):
        place = int(y / WIDTH), int(x / WIDTH)
        is_reached[place] |= rate > 0
        rest[place] = floor[place] if rate < 0 else rest[place]
    pairs = [(np.s_[:-1], np.s_[1:]), (np.s_[:, :-1], np.s_[:, 1:])]
    for one, other in floor.size * (pairs + [pair[::-1] for pair in pairs]):
        sill = np.where(active[one] & active[other], np.maximum(floor[one], floor[other]), np.inf)
        is_reached[other] |= is_reached[one] & (heads[..., -1][one] > sill)
        rest[other] = np.minimum(rest[other], np.maximum(rest[one], sill))
    return np.where((is_reached | ~active)[..., None], heads, rest[..., None])


@dataclass(frozen=True)
class Run:
    method: str | None = None
    blocks: int = 1
    guess: str | None = None
    by_tables: bool = False

    def heads(self, model: xr.Dataset, folder: Path, time_limit_s: float) -> np.ndarray:
        """At the last time, if there are several."""
        shape, active = model["k"].shape, cells_of(model, "active") > 0
        guesses = {"low": 3.0, "high": 55.0, "ragged": np.random.default_rng(0).uniform(0, 50, shape)}
        x0 = self.guess and np.full(shape, guesses[self.guess]).ravel()
        options = {"method": self.method, "time_limit_s": time_limit_s, "progress": False}
        if self.by_tables:
            heads = cells_of(model, "initial_head")
            for duration in DURATIONS if "time" in model.coords else [None]:
                tables = save_tables(model, folder / "tables", heads, duration)
                heads = freewheel.solve(tables, blocks=self.blocks, x0=x0, **options).x.reshape(shape)
            # That door leaves a level island at rest just as it was given, even under its bottom.
            heads = np.maximum(heads, cells_of(model, "bottom")[..., -1:])
        elif "time" in model.coords:
            heads = layered.solve(folder / "model.zarr", **options)["head"].isel(time=-1).transpose(*CELLS).values
        else:
            heads = freewheel.solve(folder / "model.zarr", blocks=self.blocks, x0=x0, **options).x.reshape(shape)
        return np.where(active, heads, 0)


def runs_for(seed: int, is_transient: bool) -> list[Run]:
    """Each method gets another number of blocks and another guess with each seed."""
    random, guesses = np.random.default_rng(seed), [None, "low", "high", "ragged"]
    runs = [Run(), Run(blocks=3, by_tables=True)]
    runs += [Run(None, blocks, guess, is_transient) for blocks, guess in zip((4, 9, 1, 2), guesses)]
    for method in METHODS:
        blocks, guess = int(random.choice([1, 2, 4, 6])), guesses[random.integers(3)]
        runs.append(Run(method) if is_transient else Run(method, blocks, guess))
    return runs


@dataclass
class Outcome:
    spread: float
    """The most by which two certified runs differ in any cell, dry ones included."""
    off_the_rule: float
    certified: list[Run]
    missed: list[tuple[Run, str]]


def trial(seed: int, time_limit_s: float, most_runs: int = 12) -> Outcome:
    """With fewer runs, it makes the plainest and a sample of the others."""
    model, found, missed = draw(seed), {}, []
    with tempfile.TemporaryDirectory() as name, warnings.catch_warnings(action="ignore"):
        model.to_zarr(Path(name) / "model.zarr", write_empty_chunks=True)
        layered.seal(Path(name) / "model.zarr")
        plainest, *others = runs_for(seed, "time" in model.coords)
        for run in [plainest, *np.random.default_rng(seed).permutation(others)][:most_runs]:
            try:
                found[run] = run.heads(model, Path(name), time_limit_s)
            except freewheel.NotCertified as error:
                missed.append((run, str(error)))
    heads = list(found.values())
    off = [abs(by_the_rule(model, it) - it).max() for it in heads[:1] if "time" not in model.coords]
    return Outcome(np.ptp(heads, axis=0).max() if heads else 0.0, max(off, default=0.0), list(found), missed)
