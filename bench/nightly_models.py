"""The models of the main job: what to load, how to ask for another night, and how to check the heads."""

import math
import os
import subprocess
from dataclasses import astuple, replace

from lab.build import program

RTOL = 1e-8
LAYERS = 8


class BasinJob:
    """The workers generate it, and each night's right-hand side."""

    name = "basin"

    def __init__(self, options, _folder):
        self._options = options
        self.source = f"basin:side={options.side},seed={options.seed},climate={options.climate}"
        self.cells = self.active_cells = options.side**2 * LAYERS
        self.settings = {"climate": options.climate}

    def night(self, number, _load):
        """The arguments of `submit`."""
        return [self.name, "--rtol", RTOL, *(["--night", number] if number else [])]

    def check(self, night, heads, _job):
        """The relative residual, and the most that it may be."""
        from basin import Basin

        basin = Basin(self._options.side, self._options.seed, self._options.climate, night)
        return basin.relative_residual(heads), RTOL


class GalleryJob(BasinJob):
    """Harder ground of the basin's size. Its check multiplies by the matrix in SciPy, as `freewheel gallery` writes it."""

    def __init__(self, options, folder):
        self.name, self._folder, self.settings = options.model, folder / "system", {"model": options.model}
        self.source = f"{options.model}:side={options.side},seed={options.seed}"
        side = -(-options.side // 16) * 16 if options.model == "mesh" else options.side
        self.cells = self.active_cells = side**2 * LAYERS

    def check(self, night, heads, _job):
        import numpy
        from scipy import sparse

        command = [program("freewheel"), "gallery", f"{self.source},night={night}", "--out", self._folder]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        a, b = sparse.load_npz(self._folder / "A.npz"), numpy.load(self._folder / "b.npy")
        return numpy.linalg.norm(b - a @ heads) / numpy.linalg.norm(b), RTOL


class ProvinceJob:
    """It is written to Zarr and sealed off the clock, and the workers read it as they would any user's model.

    An older build is driven as well as it can be. If it cannot take a night's stresses from a store, it loads the night as
    another model, on the clock. If its `rtol` is of the right-hand side, it is given an `atol` of 1e-8 of the outer flows
    that an earlier run with the same --stores found. With no such run it is held only to its own, looser tolerance.
    """

    name = "province"

    def __init__(self, options, folder):
        from province import Province

        self._province = Province(options.side, options.seed, 0, options.physics, options.outline, options.geology)
        self._folder = (options.stores or folder).resolve()
        abilities = subprocess.check_output([program("freewheel"), "submit", "--help"], text=True)
        self._takes_stresses, self._knows_flows = "--stresses" in abilities, "flows" in abilities
        self.source = self._store(0)
        self._later = None if options.no_resolve else self._store(1, only_stresses=self._takes_stresses)
        self._outer_flows = {night: float(it.read_text()) for night in (0, 1) if (it := self._note(night)).exists()}

        self.cells, self.active_cells = self._province.basin.unknowns, self._province.active_cells()
        self.settings = {name: getattr(options, name) for name in ("model", "physics", "outline", "geology")}
        self.settings |= {"active_cells": self.active_cells, "cells": self.cells}
        self.settings |= {"tolerance_of": "outer flows" if self._is_held_to_flows(0) else "right-hand side"}
        self.settings |= {"resolve_loads_again": not self._takes_stresses}

    def night(self, number, load):
        """The arguments of `submit`."""
        tolerance = ["--rtol", RTOL]
        if not self._knows_flows and number in self._outer_flows:
            # A hair less, since this run's flows will not be quite those of the last.
            tolerance = ["--rtol", 0, "--atol", 0.999 * RTOL * self._outer_flows[number]]
        if number == 0:
            return [self.name, *tolerance]
        if self._takes_stresses:
            return [self.name, "--stresses", self._later, *tolerance]
        load(self._later, "another-night")
        return ["another-night", *tolerance]

    def check(self, night, heads, job):
        """The relative residual, and the most that it may be."""
        imbalance, outer_flows = replace(self._province, night=night).norms(heads)
        limit = RTOL if self._is_held_to_flows(night) else RTOL * job["rhs_norm"] / outer_flows
        if imbalance / outer_flows <= limit:
            self._note(night).write_text(repr(outer_flows))
        return imbalance / outer_flows, limit

    def _is_held_to_flows(self, night):
        return self._knows_flows or night in self._outer_flows

    def _note(self, night):
        return self._path("outer-flows", night).with_suffix(".txt")

    def _path(self, kind, night):
        return self._folder / "-".join(map(str, [kind, *astuple(replace(self._province, night=night))]))

    def _store(self, night, only_stresses=False):
        from province_store import write_sealed

        store = self._path("stresses" if only_stresses else "province", night).with_suffix(".zarr")
        if not store.exists():
            # Under another name until it is whole, since it may be found by a later run.
            unfinished = store.with_suffix(f".{os.getpid()}")
            write_sealed(replace(self._province, night=night), unfinished, only_stresses=only_stresses)
            unfinished.rename(store)
        return store


class RegionJob:
    """One of the random regional models. Like the province, it is written to Zarr off the clock."""

    def __init__(self, options, folder):
        from regions import FAMILIES
        from regions.store import write

        family, self.name = FAMILIES[options.model], options.model
        self._region = family(options.side, options.seed) if options.side else family.of_size(24e6, options.seed)
        self.source, self._later = folder / "region.zarr", folder / "stresses.zarr"
        self.cells, self.active_cells = self._region.side**2 * self._region.layers, write(self._region, self.source)
        if not options.no_resolve:
            write(replace(self._region, night=1), self._later, only_stresses=True)
        self.settings = {"model": self.name, "side": self._region.side, "active_cells": self.active_cells}

    def night(self, number, _load):
        """The arguments of `submit`."""
        return [self.name, "--rtol", RTOL, *(["--stresses", self._later] if number else [])]

    def check(self, night, heads, _job):
        """The relative residual, and the most that it may be."""
        from regions.balance import relative_residual

        return relative_residual(replace(self._region, night=night), heads), RTOL


class RealGroundJob(RegionJob):
    """A night changes the rivers too, so the workers read more than recharge and wells."""

    def __init__(self, options, folder):
        from real_ground import RealGround
        from real_ground.store import write

        self.name, self.source, self._later = options.model, folder / "ground.zarr", folder / "stresses.zarr"
        self._model = RealGround(self.name, options.cells, options.seed, 0, options.month, options.confined)
        self.cells, self.active_cells = math.prod(self._model.shape), write(self._model, self.source).active_cells
        if not options.no_resolve:
            write(replace(self._model, night=1), self._later, only_stresses=True)
        self.settings = {name: getattr(options, name) for name in ("model", "month", "confined")}
        self.settings |= {"active_cells": self.active_cells, "cells": self.cells}

    def check(self, night, heads, _job):
        """The relative residual, and the most that it may be."""
        from real_ground.balance import relative_residual

        return relative_residual(replace(self._model, night=night), heads), RTOL


REAL_GROUND = ("europe", "india")
REGIONS = ("hills", "globe", "coast", "delta", "deep", "mountains", "valleys")
MODELS = {"basin": BasinJob, "province": ProvinceJob} | dict.fromkeys(["contrast", "channels", "mesh"], GalleryJob)
MODELS |= dict.fromkeys(REGIONS, RegionJob) | dict.fromkeys(REAL_GROUND, RealGroundJob)
