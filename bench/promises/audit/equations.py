"""The problems that the clients pose, and their equations, in long doubles and with no code of the solver's.

A *recipe* (a dict) makes a model, always the same one. An *ask* (a dict) says what one job was asked to solve on it.
"""

import copy
import functools
import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import scipy.sparse as sp
import scipy.sparse.linalg as spl

from lab.build import program

LONG, EPSILON = np.longdouble, 2.0**-53
NEW_YEAR = np.datetime64("2024-01-01", "ns")


class System:
    """`residual(x)` is b − f(x), `scale(x)` what `rtol` multiplies, and `slopes(x)` nearly the derivative of f."""

    is_linear = is_contraction = False
    gallery = None

    def scale(self, x):
        return self.residual(np.zeros(self.n))

    def doubt(self, x):
        """How far each row's residual may be from that of the stored equations, which were made in float64."""
        return np.zeros(self.n)

    def factors(self, x):
        options = {"permc_spec": "MMD_AT_PLUS_A", "diag_pivot_thresh": 0, "options": {"SymmetricMode": True}}
        return spl.splu(self.slopes(np.asarray(x, float)).tocsc(), **options)

    def exact(self, near):
        """The solution next to `near`, how far it may itself be off, and the factors of the slopes there."""
        x, size, factors = near.astype(LONG), np.inf, self.factors(near)
        for _ in range(80):
            step = factors.solve(self.residual(x).astype(float))
            x, before, size = x + step, size, float(abs(step).max())
            if size < 1e-14 * abs(x).max():
                break
            if size > before / 3 and size > 1e-11 * abs(x).max():
                factors = self.factors(x)
        return x, 4 * size + float(abs(factors.solve(self.doubt(x))).max()), factors


def span(value):
    """A zone's index or [start, end], as a slice."""
    return slice(None) if value is None else slice(*value) if isinstance(value, list) else slice(value, value + 1)


class Matrix(System):
    is_linear = True

    def __init__(self, A, b, is_edited=False):
        self.A, self.b, self.n, self.is_edited = sp.csr_matrix(A), b, len(b), is_edited
        self.A.sort_indices()
        self.shared = {}

    def save(self, path, sealer=None):
        path.mkdir()
        sp.save_npz(path / "A.npz", self.A, compressed=False)
        np.save(path / "b.npy", self.b)

    def residual(self, x):
        return self.b - np.add.reduceat(self.A.data * x.astype(LONG)[self.A.indices], self.A.indptr[:-1])

    def doubt(self, x):
        return self.is_edited * 8 * EPSILON * (abs(self.A) @ abs(x.astype(float)) + abs(self.b))

    def slopes(self, x):
        return self.A

    def factors(self, x):
        if "factors" not in self.shared:
            self.shared["factors"] = super().factors(x)
        return self.shared["factors"]

    def cells(self, zone):
        return np.arange(self.n)[span(zone["unknown"])]

    def asked(self, ask, vectors):
        """docs/series.md: edits apply in order, and then a time step's storage."""
        A, b = self.A, (vectors[ask["rhs"]] if "rhs" in ask else self.b).copy()
        for edit in ask.get("edits", []):
            inside = np.isin(np.arange(self.n), self.cells(edit))
            b[inside] = edit["set"] if "set" in edit else b[inside] * edit.get("scale", 1) + edit.get("add", 0)
            if "add_diagonal" in edit:
                A = A + sp.diags(inside * float(edit["add_diagonal"]))
            if "scale_couplings" in edit:
                within = sp.diags(inside * 1.0)
                change = (edit["scale_couplings"] - 1) * (within @ (A - sp.diags(A.diagonal())) @ within)
                A = A + change - sp.diags(change @ np.ones(self.n))
        if "duration" in ask:
            rate = ask["capacity"] / ask["duration"]
            A, b = A + rate * sp.eye(self.n), b + rate * vectors[ask["past"]]
        system = Matrix(A, b, is_edited="edits" in ask or "duration" in ask)
        system.shared = self.shared if A is self.A else {}
        return system


def patchy(rng, shape, spread):
    """A positive field with patches six cells wide."""
    coarse = rng.normal(size=(shape[0] // 6 + 1, shape[1] // 6 + 1, shape[2])).repeat(6, 0).repeat(6, 1)
    return np.exp(spread * coarse[: shape[0], : shape[1]] + 0.2 * rng.normal(size=shape))


def neighbours(shape):
    """Every face of a box: its two cells, and its axis."""
    ids = np.arange(np.prod(shape)).reshape(shape)
    pairs = [(ids[:-1], ids[1:]), (ids[:, :-1], ids[:, 1:]), (ids[..., :-1], ids[..., 1:])]
    i, j = (np.concatenate([pair[end].ravel() for pair in pairs]) for end in (0, 1))
    return i, j, np.repeat([0, 1, 2], [pair[0].size for pair in pairs])


def network(n, i, j, forth, back, leak):
    off = sp.csr_matrix((np.r_[forth, back], (np.r_[i, j], np.r_[j, i])), (n, n))
    return sp.diags(off @ np.ones(n) + leak) - off


def grid(rng, side, layers=3, leaky=0.004):
    shape = (side, side + 7, layers)
    (i, j, axis), k = neighbours(shape), patchy(rng, shape, 1.0).ravel()
    w = np.where(axis == 2, 0.3, 1) * 2 / (1 / k[i] + 1 / k[j])
    leak = np.where(rng.random(k.size) < leaky, 2.0, 0.0)
    return Matrix(network(k.size, i, j, w, w, leak), 0.01 + 0.05 * rng.normal(size=k.size))


def flow(rng, side):
    """Upwinded transport in a wavy stream: not symmetric."""
    (i, j, axis), k = neighbours((side, side, 1)), patchy(rng, (side, side, 1), 0.5).ravel()
    w, v = 2 / (1 / k[i] + 1 / k[j]), np.where(axis, 4 + 2 * np.cos(i // side / 11), 3 * np.sin(i % side / 13))
    leak = 1e-3 + 3.0 * (np.arange(k.size) % side == 0)
    return Matrix(network(k.size, i, j, w + np.maximum(-v, 0), w + np.maximum(v, 0), leak), rng.random(k.size))


def net(rng, side):
    """Nearest neighbours in a random order, with a tenth of the signs wrong and rows in odd units."""
    from scipy.spatial import cKDTree

    n = side * side
    points = rng.random((n, 2))
    j = cKDTree(points).query(points, 7)[1][:, 1:].ravel()
    w = rng.uniform(0.2, 1, j.size) * np.where(rng.random(j.size) < 0.1, -1, 1)
    off = sp.csr_matrix((w, (np.arange(n).repeat(6), j)), (n, n))
    units = 10 ** rng.uniform(-1, 1, n) * rng.choice([1, 1, -1], n)
    return Matrix(sp.diags(units) @ (sp.diags(1.02 * (abs(off) @ np.ones(n))) - off), units * rng.normal(size=n))


class Maze(System):
    """A decision process: docs/nonlinear.md."""

    is_contraction, discount = True, 0.95

    def __init__(self, rng, side):
        self.n = n = side * side
        row, column = np.divmod(np.arange(n), side)
        moves = ((0, 1), (1, 0), (0, -1), (-1, 0))
        to = np.stack([(row + a).clip(0, side - 1) * side + (column + b).clip(0, side - 1) for a, b in moves], 1)
        p = rng.random((n, 4, 4)) * 0.2 + np.eye(4)
        p = np.floor(p / p.sum(2, keepdims=True) * 2**20) / 2**20
        self.P = sp.csr_matrix((p.ravel(), (np.arange(4 * n).repeat(4), to[:, None].repeat(4, 1).ravel())), (4 * n, n))
        self.rewards, self.b = rng.normal(size=(n, 4)) + 5 * (rng.random((n, 1)) < 0.01), np.zeros(n)

    def save(self, path, sealer=None):
        path.mkdir()
        sp.save_npz(path / "transitions.npz", self.P)
        np.save(path / "rewards.npy", self.rewards)
        np.save(path / "discount.npy", np.float64(self.discount))

    def worth(self, x):
        expected = np.add.reduceat(self.P.data * x.astype(LONG)[self.P.indices], self.P.indptr[:-1])
        return self.rewards + LONG(self.discount) * expected.reshape(-1, 4)

    def residual(self, x):
        return self.b + self.worth(x).max(1) - x

    def slopes(self, x):
        return sp.eye(self.n) - self.discount * self.P[4 * np.arange(self.n) + self.worth(x).argmax(1)]

    cells = Matrix.cells

    def asked(self, ask, vectors):
        system = copy.copy(self)
        system.b = (vectors[ask["rhs"]] if "rhs" in ask else self.b).copy()
        for edit in ask.get("edits", []):
            system.b[self.cells(edit)] += edit["add"]
        return system


class Wetland(Matrix):
    """The gallery's water table, from its files: docs/nonlinear.md. It has only the terms Cell, Boundary and Face."""

    is_linear = False

    def __init__(self, A, b, starts, numbers):
        super().__init__(A, b)
        terms, cells = numbers.reshape(-1, 8), np.arange(self.n).repeat(np.diff(starts) // 8)
        assert set(terms[:, 0]) == {0, 1, 2}
        (own, *extent), self.boundaries, (i, entry, *face) = (
            (cells[terms[:, 0] == tag], *terms[terms[:, 0] == tag, 1:].T) for tag in (0, 1, 2)
        )
        self.bottom, self.thickness = np.full(self.n, -np.inf), np.ones(self.n)
        self.bottom[own], self.thickness[own] = extent[:2]
        named, rows = self.A.indptr[i] + entry.astype(int), np.arange(self.n).repeat(np.diff(self.A.indptr))
        self.faces, self.is_plain = (i, self.A.indices[named], *face[1:]), np.diff(starts) == 0
        links = np.delete(np.arange(self.A.nnz), np.r_[named, np.flatnonzero(rows == self.A.indices)])
        self.links = rows[links], self.A.indices[links], -self.A.data[links]
        self.leak = self.is_plain * np.add.reduceat(self.A.data.astype(LONG), self.A.indptr[:-1])

    def conductances(self, h):
        i, j, bottom, thickness, near, far, wall = self.faces
        t = np.clip(h - self.bottom, 1e-6 * self.thickness, self.thickness)[i]
        u = np.clip(h[j] - bottom, 1e-6 * thickness, thickness)
        return (np.r_[a, b] for a, b in zip((i, j, 1 / (near / t + far / u + 2 * wall / (t + u))), self.links))

    def scale(self, x):
        (cell, conductance, stage, floor, *_), gains = self.boundaries, self.b - self.leak * x
        np.add.at(gains, cell, conductance * (stage - np.maximum(x.astype(LONG)[cell], floor)))
        return gains

    def residual(self, x):
        gains, (i, j, conductance) = self.scale(x), self.conductances(h := x.astype(LONG))
        np.add.at(gains, i, conductance * (h[j] - h[i]))
        return gains

    def slopes(self, h):
        (i, j, c), (cell, conductance, _, floor, *_) = self.conductances(h), self.boundaries
        return network(
            self.n, i, j, c, 0 * c, self.leak.astype(float) + np.bincount(cell, conductance * (h[cell] > floor), self.n)
        )

    factors = System.factors

    def asked(self, ask, vectors):
        system = copy.copy(self)
        system.b, system.is_edited = super().asked(ask, vectors).b, "edits" in ask
        return system


def gallery(rng, name, side):
    """A model of the gallery. The workers make it from its name, and we read its equations from the files."""
    name = f"{name}:side={side},seed={rng.integers(1, 10**6)}"
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([program("freewheel"), "gallery", name, "--out", folder], check=True, capture_output=True)
        A, b, terms = sp.load_npz(f"{folder}/A.npz"), np.load(f"{folder}/b.npy"), Path(folder, "terms.npz")
        system = Wetland(A, b, np.load(terms)["starts"], np.load(terms)["numbers"]) if terms.exists() else Matrix(A, b)
    system.gallery = name
    return system


class Aquifer(System):
    """A layered model with a coast: docs/models.md and docs/groundwater.md. Its arrays lie along y, x and layer.

    `physics` is "confined", "drains" (and rivers), "table" (those and a water table) or "newton" (weighted upstream).
    With `durations` it is transient, and with `tidal` its general heads vary in time too. `periods` gives each step's
    stress period, and with `dated` the steps are days from the first of January. An `island` has only its storage.
    """

    WIDTH, WELLS = 100.0, 9
    NUMBERS = {"general_head_conductance": 60.0, "drain_conductance": 80.0, "river_conductance": 200.0}
    NUMBERS |= {"specific_storage": 1e-5, "specific_yield": 0.1}
    LEVELS = {"river_stage": "river", "drain_elevation": "drain", "general_head": "general", "fixed_head": "fixed"}
    """The store's names for our attributes, where they differ."""

    precision = LONG

    def __init__(self, rng, side, physics, durations=(), tidal=False, periods=None, dated=False, island=False):
        self.shape = shape = (side, side + 6, 3)
        self.n, self.physics, self.durations, self.tidal = int(np.prod(shape)), physics, durations, tidal
        self.seed, self.is_linear = int(rng.integers(2**31)), physics == "confined"
        self.periods, self.dated = periods, dated
        row, column, layer = np.indices(shape)
        self.top = 60 + 2 * np.sin(row[..., 0] / 9) * np.cos(column[..., 0] / 7)
        self.bottom = np.array([10.0, -5, -45]) + np.sin(row / 13 + layer) + np.cos(column / 8)
        self.k = np.array([8, 0.3, 15]) * patchy(rng, shape, 0.7)
        self.k_vertical = self.k / 10
        self.active = (column < shape[1] * (0.88 + 0.1 * np.sin(row / 7))) & ((layer > 0) | (row < 0.9 * side))
        offshore = np.maximum(side - 1 - row, abs(column - 6)) if island else np.inf
        self.active &= offshore != 3
        self.convertible = (layer == 0) & (physics in ("table", "newton"))
        self.fixed = np.where((column == 0) & (layer == 0) & self.active, 40 + row / side, np.nan)

        def scattered(share, low, high, on=0):
            chosen = self.active & (layer == on) & (column > 1) & (offshore > 3) & (rng.random(shape) < share)
            return np.where(chosen, rng.uniform(low, high, shape), np.nan)

        self.general, switches = scattered(0.01, 39, 41, on=2), physics != "confined"
        self.drain, self.river = scattered(0.06 * switches, 40.5, 43), scattered(0.01 * switches, 39, 43)
        self.extra, self.past, self.duration = np.zeros(self.n), None, None
        self.recharge, self.wells = self.stresses(0)
        self.river_bottom, self.k_y = self.river - 1, None
        for name, value in self.NUMBERS.items():
            setattr(self, name, np.full(shape, value))
        self.initial = np.where(np.isnan(self.fixed), 42.0, self.fixed).ravel()

    def stresses(self, night):
        """The recharge, and each well's row, column, layer and rate. On odd nights the wells have moved."""
        rng = np.random.default_rng([self.seed, night])
        places = np.random.default_rng([self.seed, 0 if self.durations or night % 2 == 0 else night, 1])
        rows = places.choice(int(0.85 * self.shape[0]), self.WELLS, replace=False)
        columns = places.integers(3, int(0.7 * self.shape[1]), self.WELLS)
        layers = np.resize([2, 2, 0], self.WELLS)
        rates = np.where((layers == 0) & (night % 4 == 0), -150.0, -rng.uniform(50, 400, self.WELLS))
        return 1e-4 * rng.uniform(0.5, 2) * patchy(rng, self.shape, 0.3)[..., 0], (rows, columns, layers, rates)

    def field(self, number):
        return patchy(np.random.default_rng([self.seed, number, 2]), self.shape, 0.4)[..., 0]

    def boundaries(self, night):
        """Those that a night replaces. They rise, come and go."""
        rng, (_, column, layer) = np.random.default_rng([self.seed, night, 3]), np.indices(self.shape)
        added = self.active & (layer == 2) & (column > 1) & (rng.random(self.shape) < 0.004 * (night % 2))
        kept = lambda levels: np.where(rng.random(self.shape) < 0.3 * (night % 2), np.nan, levels)  # noqa: E731
        levels = {"general_head": np.where(added, 40.5, kept(self.general + night / 10))}
        if night % 3 == 0:
            levels["fixed_head"] = kept(self.fixed + 0.25)
        if not self.is_linear:
            levels |= {"river_stage": kept(self.river + night / 20), "drain_elevation": kept(self.drain - 0.2)}
        return levels

    def change(self, change, step, loaded):
        """One of a job's `changes`: docs/ensembles.md."""
        name, how = change["variable"], next(it for it in ("set", "scale", "add") if it in change)
        if "step" in change and step not in range(len(self.durations))[span(change["step"])]:
            return
        if name == "well_rate":
            self.wells = (*self.wells[:3], self.wells[3] * change["scale"])
            return
        old, by = getattr(self, self.LEVELS.get(name, name)), change[how]
        if isinstance(by, dict) and how == "set":
            new = loaded.boundaries(by["levels"])[name]
        elif isinstance(by, dict):
            new = (old.T * self.field(by["field"]).T).T
        else:
            new = {"set": 0 * old + by, "scale": old * by, "add": old + by}[how]
        box, values = tuple(span(change.get(it)) for it in ("row", "column", "layer"))[: old.ndim], old.copy()
        values[box] = new[box]
        setattr(self, self.LEVELS.get(name, name), values)

    def give(self, name, values):
        """What a coupler has set, with NaN where the model's own value holds: docs/coupling.md."""
        own = self.wells[3] if name == "well_rate" else getattr(self, self.LEVELS.get(name, name))
        values = np.where(np.isnan(values), own.ravel(), values).reshape(own.shape)
        if name == "well_rate":
            self.wells = (*self.wells[:3], values)
        else:
            setattr(self, self.LEVELS.get(name, name), values)

    def coordinates(self):
        y, x = (self.WIDTH * (0.5 + np.arange(count)) for count in self.shape[:2])
        return {"y": y[::-1], "x": x, "layer": np.arange(1, 4)}

    def stress_variables(self, night):
        recharge, (rows, columns, layers, rates) = self.stresses(night)
        at = self.coordinates()
        wells = {"well_y": at["y"][rows], "well_x": at["x"][columns], "well_layer": layers + 1, "well_rate": rates}
        return {"recharge": (("y", "x"), recharge)} | {name: ("well", values) for name, values in wells.items()}

    def write(self, path, variables, sealer, **more):
        import xarray

        dataset = xarray.Dataset(variables, self.coordinates() | more)
        if self.dated:
            dataset["k"].attrs["units"] = "m/d"
        dataset.to_zarr(path, write_empty_chunks=True)
        sealer(path)

    def save(self, path, sealer):
        cells = {"bottom": self.bottom, "k": self.k, "k_vertical": self.k_vertical, "active": self.active}
        cells |= {"fixed_head": self.fixed, "general_head": self.general}
        cells |= {"convertible": self.convertible} if self.convertible.any() else {}
        variables = {"top": (("y", "x"), self.top), "general_head_conductance": 60.0} | self.stress_variables(0)
        if not self.is_linear:
            cells |= {"drain_elevation": self.drain, "river_stage": self.river, "river_bottom": self.river - 1}
            variables |= {"drain_conductance": 80.0, "river_conductance": 200.0}
            variables |= {"upstream_weighting": self.physics == "newton"}
        variables |= {name: (("y", "x", "layer"), values) for name, values in cells.items()}
        if not self.durations:
            return self.write(path, variables, sealer)
        along, times = "period" if self.periods else "time", np.cumsum(self.durations, dtype=float)
        steps = range(max(self.periods) + 1 if self.periods else len(times))
        variables |= {"specific_storage": 1e-5, "specific_yield": 0.1}
        variables["initial_head"] = (("y", "x", "layer"), self.initial.reshape(self.shape))
        variables["recharge"] = ((along, "y", "x"), [self.stresses(step)[0] for step in steps])
        variables["well_rate"] = ((along, "well"), [self.stresses(step)[1][3] for step in steps])
        if self.tidal:
            variables["general_head"] = ((along, "y", "x", "layer"), [self.general + step / 8 for step in steps])
        when = {"start_time": NEW_YEAR} if self.dated else {}
        when["time"] = times = NEW_YEAR + times.astype("m8[D]") if self.dated else times
        if self.periods and self.periods == sorted(self.periods):
            when["period_end"] = "period", times[np.searchsorted(self.periods, steps, "right") - 1]
        elif self.periods:
            when["step_period"] = "time", self.periods
        self.write(path, variables, sealer, **when)

    def cells(self, zone):
        box = tuple(span(zone.get(name)) for name in ("row", "column", "layer"))
        return np.arange(self.n).reshape(self.shape)[box].ravel()

    def asked(self, ask, vectors):
        system = copy.copy(self)
        for name in ("faces", "free", "thickness"):
            system.__dict__.pop(name, None)
        if "boundaries" not in ask and "changes" not in ask:
            system.faces = self.faces
        period = self.periods[ask["time_step"]] if self.periods and "time_step" in ask else ask.get("time_step", 0)
        system.recharge, system.wells = self.stresses(ask.get("stresses", period))
        system.general = self.general + self.tidal * period / 8
        for name, digest in ask.get("given", {}).items():
            system.give(name, vectors[digest])
        for name, levels in (self.boundaries(ask["boundaries"]) if "boundaries" in ask else {}).items():
            setattr(system, self.LEVELS[name], levels)
        for change in sorted(ask.get("changes", []), key=lambda it: it["variable"] == "k_y"):
            if change["variable"] == "k_y" and system.k_y is None:
                system.k_y = system.k
            system.change(change, ask.get("time_step"), self)
        factor, system.extra = np.ones(self.n), np.zeros(self.n)
        for change in ask.get("conductivity", []):
            field = self.field(change["field"]).repeat(3) if "field" in change else np.ones(self.n)
            factor[self.cells(change)] *= change.get("factor", 1) * field[self.cells(change)]
        system.k, system.k_vertical, system.k_y = (
            k if k is None else k * factor.reshape(self.shape) for k in (system.k, system.k_vertical, system.k_y)
        )
        for edit in ask.get("edits", []):
            system.extra[self.cells(edit)] += edit["add"]
        if "time_step" in ask:
            system.duration = self.durations[ask["time_step"]]
            system.past = vectors[ask["past"]] if ask["time_step"] else self.initial
            system.past = vectors[ask["start"]] if "start" in ask else system.past
        return system

    @functools.cached_property
    def thickness(self):
        return (np.dstack([self.top, self.bottom[..., :-1]]) - self.bottom).ravel()

    @functools.cached_property
    def free(self):
        return (self.active & np.isnan(self.fixed)).ravel()

    @functools.cached_property
    def faces(self):
        """Each face of each free cell: the cell, its active neighbour, and whether they lie side by side."""
        i, j, axis = neighbours(self.shape)
        i, j, sideways = np.r_[i, j], np.r_[j, i], np.r_[axis, axis] < 2
        kept = self.free[i] & self.active.ravel()[j]
        return i[kept], j[kept], sideways[kept]

    def wet(self, h, least=1e-14):
        wet = np.clip(h - self.bottom.ravel(), least * self.thickness, self.thickness)
        return np.where(self.convertible.ravel(), wet, self.thickness)

    def conductances(self, h):
        (i, j, sideways), full, wet = self.faces, self.thickness, self.wet(h)
        k, vertical, upstream = self.k.ravel(), self.k_vertical.ravel(), self.physics == "newton"
        t = full if upstream else wet
        k_y, along_y = k if self.k_y is None else self.k_y.ravel(), abs(i - j) > self.shape[2]
        k_of = lambda cells, faces=slice(None): np.where(along_y[faces], k_y[cells], k[cells])  # noqa: E731
        side = 2 / (1 / (k_of(i) * t[i]) + 1 / (k_of(j) * t[j]))
        high, low = np.where(h[i] > h[j], i, j), np.where(h[i] > h[j], j, i)
        if upstream:
            side = side * (wet / full)[high]
        elif (steep := np.flatnonzero(sideways & self.convertible.ravel()[low] & (h[high] - h[low] > wet[low]))).size:
            # The cap of docs/groundwater.md: the flow is held at its peak.
            high, low = high[steep], low[steep]
            height, near = np.maximum(h[high] - self.bottom.ravel()[low], 0), 1 / (k_of(high, steep) * wet[high])
            peak = np.minimum(height / (1 + np.sqrt(1 + near * k_of(low, steep) * height)), full[low])
            held = 2 * (height - peak) / (near + 1 / (k[low] * peak)) / (h[high] - h[low])
            side[steep] = np.where(wet[low] < peak, held, side[steep])
        return np.where(sideways, side, 2 * self.WIDTH**2 / (full[i] / vertical[i] + full[j] / vertical[j]))

    def holds(self, h):
        elastic, t = self.specific_storage.ravel() * self.WIDTH**2, self.wet(h, least=0)
        table = elastic * t * (h - self.bottom.ravel() - t / 2) + self.specific_yield.ravel() * self.WIDTH**2 * t
        return np.where(self.convertible.ravel(), table, elastic * self.thickness * h)

    def flows(self, x):
        """What each free cell gains, by the names of a budget; and what it gains from its free neighbours."""
        fixed, (i, j, _) = self.fixed.ravel(), self.faces
        h = np.where(np.isnan(fixed), x, fixed).astype(self.precision)
        across, inner, from_fixed = self.conductances(h) * (h[j] - h[i]), *np.zeros((2, self.n), self.precision)
        np.add.at(inner, i, across * self.free[j])
        np.add.at(from_fixed, i, across * ~self.free[j])
        highest = self.active & (self.active.cumsum(2) == 1)
        wells, (*place, rates) = np.zeros(self.shape), self.wells
        wells[tuple(place)] = rates

        def exchange(conductance, level, floor):
            """Only where there is such a boundary, since long doubles are very slow over NaN."""
            level, floor = level.ravel(), np.broadcast_to(floor, self.shape).ravel()
            at, gain = np.flatnonzero(~np.isnan(level + floor)), np.zeros_like(h)
            gain[at] = conductance.ravel()[at] * (level[at] - np.maximum(h[at], floor[at]))
            return gain

        gains = {
            "fixed heads": from_fixed,
            "recharge": (highest * self.recharge[..., None] * self.WIDTH**2).ravel(),
            "wells": wells.ravel() * np.minimum(self.wet(h, least=0) / (1e-3 * self.thickness), 1),
            "general heads": exchange(self.general_head_conductance, self.general, -np.inf),
            "rivers": exchange(self.river_conductance, self.river, self.river_bottom),
            "drains": exchange(self.drain_conductance, self.drain, self.drain),
            "edits": self.extra,
        }
        if self.duration:
            gains["storage"] = (self.holds(self.past.astype(self.precision)) - self.holds(h)) / self.duration
        return {name: gain * self.free for name, gain in gains.items()}, inner

    @property
    def holding(self):
        """The diagonal of a fixed cell's row, which is a power of two under its transmissivity; of an inactive one, 1."""
        return np.where(self.active.ravel(), 2 ** np.floor(np.log2(self.k.ravel() * self.thickness)), 1)

    def residual(self, x):
        gains, inner = self.flows(x)
        return np.where(self.free, sum(gains.values()) + inner, self.holding * (np.nan_to_num(self.fixed.ravel()) - x))

    def scale(self, x):
        return sum(self.flows(x)[0].values())

    def slopes(self, h):
        (i, j, _), h = self.faces, np.where(np.isnan(self.fixed.ravel()), h, self.fixed.ravel())
        c = self.conductances(h)
        at = h.reshape(self.shape)
        own = self.general_head_conductance * ~np.isnan(self.general) + self.drain_conductance * (at > self.drain)
        own = (own + self.river_conductance * (at > self.river_bottom + 0 * self.river)).ravel()
        if self.duration:
            own = own + (self.holds(h + 1e-4) - self.holds(h)) / 1e-4 / self.duration
        diagonal = np.where(self.free, own + np.bincount(i, c, self.n), self.holding)
        return sp.diags(diagonal) - sp.csr_matrix((c * self.free[j], (i, j)), (self.n, self.n))

    def doubt(self, x):
        x = x.astype(float)
        return 8 * EPSILON * self.slopes(x).diagonal() * abs(x)

    def face_flows(self, x):
        """From each cell to the next along y, x and layer: docs/flows.md."""
        (i, j, _), found = self.faces, np.zeros((3, self.n))
        axis = (abs(i - j) <= self.shape[2]) * 1 + (abs(i - j) == 1)
        found[axis, np.minimum(i, j)] = self.conductances(x) * (x[i] - x[j]) * np.sign(j - i)
        return found

    def differences(self, function, at, step):
        """The derivative of a function in which each cell depends on its six neighbours: seven colours will do."""
        (row, column, layer), (i, j, _) = np.indices(self.shape), neighbours(self.shape)
        colour, own = ((3 * row + 2 * column + layer) % 7).ravel(), np.arange(self.n)
        at, step = at.astype(LONG).ravel(), step * np.ones(self.n)
        moved = np.array([function(at + step * (colour == c)) - function(at - step * (colour == c)) for c in range(7)])
        i, j = np.r_[i, j, own], np.r_[j, i, own]
        return sp.csr_matrix(((moved[colour[j], i] / 2 / step[j]).astype(float), (i, j)), (self.n, self.n))

    def gradient(self, x, of):
        """An objective of docs/sensitivities.md at the heads `x`, and its derivatives by each variable."""
        objective, by_head, by_river = 0.0, np.zeros(self.n), 0.0
        rivers = lambda h: self.flows(h)[0]["rivers"]  # noqa: E731
        for entry in of:
            value, weight = x[entry["cell"]] if "cell" in entry else float(rivers(x).sum()), entry["weight"]
            miss = value - entry.get("observed", 0)
            objective += (weight * miss) ** 2 if "observed" in entry else weight * value
            weight = 2 * weight**2 * miss if "observed" in entry else weight
            if "cell" in entry:
                by_head[entry["cell"]] += weight
            else:
                by_head, by_river = by_head + weight * self.differences(rivers, x, 1e-9).diagonal(), by_river + weight
        worth = -spl.splu(self.differences(self.residual, x, 1e-9).T.tocsc()).solve(by_head) * self.free

        def residual_with(name, values):
            system = copy.copy(self)
            setattr(system, name, values.reshape(self.shape))
            return system.residual(x) * self.free

        found, gains = {}, self.flows(x)[0]
        for name in ("k", "k_vertical"):
            k = getattr(self, name)
            found[name] = worth @ self.differences(functools.partial(residual_with, name), k, 1e-6 * k.ravel())
        for name, line in [("river", "rivers"), ("drain", "drains"), ("general_head", "general heads")]:
            each = gains[line].astype(float) / getattr(self, name + "_conductance").ravel()
            found[name + "_conductance"] = (worth + by_river * (name == "river")) * each
        found = {name: np.where(self.active.ravel(), it, np.nan) for name, it in (found | {"pumping": -worth}).items()}
        highest = self.active & (self.active.cumsum(2) == 1)
        by_rain = (highest * worth.reshape(self.shape)).sum(2) * self.WIDTH**2
        return objective, found | {"recharge": np.where(self.active.any(2), by_rain, np.nan).ravel()}


def coast(path, side=128):
    """Writes a store whose sea is fixed heads, with islands of one cell on every line where a block might end."""
    import xarray

    heads = np.full((side, side, 2), 40.0)
    heads[:, :24] = heads[4::8, 81] = heads[4::8, 105] = heads[1::16, 104] = heads[::4, 98] = np.nan
    variables = {"top": 50.0, "bottom": ("layer", [30.0, 10.0]), "k": 10.0, "recharge": 1e-4, "convertible": False}
    places = {"y": 100.0 * np.arange(side), "x": 100.0 * np.arange(side), "layer": np.arange(2)}
    xarray.Dataset(variables | {"fixed_head": (("y", "x", "layer"), heads)}, places).to_zarr(
        path, write_empty_chunks=True
    )


MAKERS = {"grid": grid, "flow": flow, "net": net, "maze": Maze, "aquifer": Aquifer, "gallery": gallery}


@functools.cache
def _made(text):
    recipe = json.loads(text)
    return MAKERS[recipe.pop("kind")](np.random.default_rng(recipe.pop("seed")), **recipe)


def make(recipe):
    return _made(json.dumps(recipe, sort_keys=True))
