"""Reads the ground of a model: DIS, DISV or DISU, with NPF, STO and IC."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from ..groundwater import Aquifer, Faces, Plan, Storage
from ..groundwater.aquifer import ALONG_X, DOWN, Cells, Formulation
from ..groundwater.plan import layer_first, layer_last
from ..records import Vector
from . import lists, support
from .arrays import Layout
from .drying import Rewetting
from .simulation import Package, Simulation

AXES = {"dis": ("layer", "row", "column"), "disv": ("layer", "cell"), "disu": ("node",)}
SIZES = {"dis": ("nlay", "nrow", "ncol"), "disv": ("nlay", "ncpl"), "disu": ("nodes",)}
CONNECTIONS = ("ja", "ihc", "cl12", "hwva", "angldegx")
INTEGER_ARRAYS = ("idomain", "icelltype", "iconvert", "iac", "ja", "ihc")


class Grid:
    """Goes between MODFLOW's arrays and cell ids, which have the layer first, and our cells, which have it last."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation, self._dis = simulation, simulation.need(*support.GRIDS)
        self.kind, self.shape = self._dis.kind, self._dis.shape(*SIZES[self._dis.kind])
        self.layer = Layout(math.prod(self.shape[1:] or self.shape), (self.shape[-1],))
        """How one layer's values are read. DISU is all one layer."""
        self.arrays = self._read_arrays()
        self.aquifer = self._read_aquifer()
        self.start, self.icelltype = self._read("strt"), self._read("icelltype")
        self.aquifer.require(np.isfinite(self.start), "must have a finite STRT")

    def name(self, cell: int) -> str:
        *place, layer = np.unravel_index(cell, (*self.shape[1:], self.shape[0]))
        return ", ".join(f"{axis} {index + 1}" for axis, index in zip(AXES[self.kind], (layer, *place), strict=True))

    def cells(self, ids: NDArray[np.int64], package: Package) -> Cells:
        """MODFLOW refuses a list that names a cell outside the active grid, and so do we."""
        if (outside := ((ids < 0) | (ids >= self.shape)).any(axis=1)).any():
            raise BadInput(f"{package.filename} names the cell {(ids[outside][0] + 1).tolist()}, outside the grid")
        layer, *place = ids.T
        cells = np.asarray(np.ravel_multi_index((*place, layer), (*self.shape[1:], self.shape[0])))
        if (inactive := cells[~self.aquifer.active[cells]]).size:
            raise BadInput(f"{package.filename} names the cell at {self.name(inactive[0])}, which is inactive")
        return cells

    def shaped(self, values: Vector) -> Vector:
        return layer_first(values, self.shape)

    def rewetting(self) -> Rewetting | None:
        if not (line := self._simulation.need("npf").only("options", "rewet")):
            return None
        if [word.lower() for word in line.words[1:6:2]] != ["wetfct", "iwetit", "ihdwet"]:
            raise line.refusal("REWET needs WETFCT, IWETIT and IHDWET, in that order, each with its value")
        iwetit, ihdwet = (line.integer(line.word(at, "its value")) for at in (4, 6))
        numbers = layer_last(np.arange(self.start.size).reshape(self.shape))
        return Rewetting(line.real(line.words[2]), max(iwetit, 1), ihdwet, self._read("wetdry"), numbers)

    def _read_arrays(self) -> dict[str, NDArray[Any]]:
        dis, simulation = self._dis, self._simulation
        sizes = {"dis": {"delr": "ncol", "delc": "nrow"}, "disv": {}, "disu": dict.fromkeys(CONNECTIONS, "nja")}[
            self.kind
        ]
        special = {name: Layout(size := dis.dimension(it), (size,)) for name, it in sizes.items()} | {"top": self.layer}
        of_cells = self.layer._replace(layers=math.prod(self.shape) // self.layer.size)
        found: dict[str, NDArray[Any]] = {}
        for package in filter(None, (dis, simulation.need("npf"), simulation.need("ic"), simulation.find("sto"))):
            for block in filter(support.GRAMMAR[package.kind].get, support.ARRAY_BLOCKS):
                names = str(support.GRAMMAR[package.kind][block]).split()
                layouts = {it: special.get(it, of_cells)._replace(is_integer=it in INTEGER_ARRAYS) for it in names}
                found |= package.arrays(package.block(block), layouts)
        return found

    def _given(self, name: str) -> NDArray[Any]:
        if name not in self.arrays:
            raise BadInput(f"the model has no {name.upper()}")
        return self.arrays[name]

    def _read(self, name: str, default: Vector | float | None = None) -> Vector:
        if name not in self.arrays and default is not None:
            return np.broadcast_to(default, math.prod(self.shape))
        return layer_last(self._given(name).astype(np.float64).reshape(self.shape))

    def _read_aquifer(self) -> Aquifer:
        options, idomain = self._simulation.need("npf").options, self._read("idomain", 1.0)
        if self.kind == "disu" and (idomain < 0).any():
            raise BadInput(
                f"DISU has no layers to pass through, but IDOMAIN is -1 at {self.name(int(idomain.argmin()))}"
            )
        k = self._read("k")
        k22, k33 = (k * self._read(it, 1.0) if f"{it}overk" in options else self._read(it, k) for it in ("k22", "k33"))
        if self.kind != "dis" and (k22 != k)[idomain > 0].any():
            raise BadInput(f"not supported: K22 other than K, on a {self.kind.upper()} grid")

        if self.kind == "disu":
            top, bottom, area = self._read("top"), self._read("bot"), self._read("area")
            faces = self._connections(top - bottom)
        else:
            plan, bottom = self._plan(), self._read("botm")
            top = np.column_stack([self._given("top"), bottom.reshape(-1, self.shape[0])[:, :-1]]).ravel()
            area, faces = plan.area.repeat(self.shape[0]), plan.faces(top - bottom, idomain < 0)
        convertible, storage = self._read("icelltype") != 0, self._storage(top - bottom)
        ground = idomain > 0, top, bottom, area, (k, k22, k33), convertible
        return Aquifer(*ground, faces, self.name, storage, self._formulation())

    def _formulation(self) -> Formulation:
        is_newton = "newton" in self._simulation.name_file.options
        is_perched = "perched" in self._simulation.need("npf").options
        if is_newton and is_perched:
            raise BadInput("PERCHED in NPF cannot be used with NEWTON")
        return "newton" if is_newton else "perched" if is_perched else "standard"

    def _plan(self) -> Plan:
        if self.kind == "dis":
            if not all(((0 < it) & (it < np.inf)).all() for it in map(self._given, ("delc", "delr"))):
                raise BadInput(f"DELR and DELC in {self._dis.filename} must be positive")
            return Plan.of_rectangles(self._given("delc"), self._given("delr"))
        points, centres, polygons = self._points("vertices", "nvert"), self._points("cell2d", "ncpl"), []
        if plain := lists.plain(self._dis.block("cell2d"), self._dis.folder):
            counts, heads = np.diff(plain.starts) - 4, plain.columns(1, 4)
            place = np.arange(plain.values.size) - plain.starts[:-1].repeat(counts + 4)
            is_whole = heads is not None and (heads[:, 3] == counts).all() and plain.is_integer[place >= 3].all()
            rings = plain.values[place > 3]
            if is_whole and counts.min() >= 3 and 1 <= rings.min() and rings.max() <= len(points):
                return Plan.of_rings(points, centres, counts, rings.astype(np.int64) - 1)
        for line in lists.lines(self._dis.block("cell2d"), self._dis.folder):
            count = line.integer(line.word(3, "NCVERT"))
            polygons.append(corners := [line.integer(word) - 1 for word in line.words[4 : 4 + count]])
            if not (3 <= count == len(corners) and all(0 <= corner < len(points) for corner in corners)):
                raise line.refusal(f"a cell needs NCVERT vertices, at least three, of the {len(points)} that there are")
        return Plan.of_polygons(points, centres, polygons)

    def _points(self, name: str, size: str) -> NDArray[np.float64]:
        """Some versions of MODFLOW go by the rows' numbers, and others by their order."""
        ids, points = lists.read(block := self._dis.block(name), self._dis.folder, 1, 2)
        if not np.array_equal(ids.ravel(), np.arange(self._dis.dimension(size))):
            raise block.begin.refusal(f"the rows must be numbered from 1 to {size.upper()}, in order")
        return points

    def _connections(self, thickness: Vector) -> Faces:
        """DISU lists each node and then its neighbours, so every face comes twice."""
        dis, (iac, ja, ihc, cl12, hwva) = self._dis, map(self._given, ("iac", "ja", "ihc", "cl12", "hwva"))
        if iac.sum() != ja.size:
            raise BadInput(f"IAC in {dis.filename} adds up to {iac.sum()}, but JA has {ja.size} entries")
        node, neighbour = np.arange(iac.size).repeat(iac.clip(0)), abs(ja) - 1
        if iac.min() < 1 or not np.array_equal(np.flatnonzero(node == neighbour), iac.cumsum() - iac):
            raise BadInput(f"JA in {dis.filename} must list each node once, before its neighbours")
        if (ihc[node != neighbour] == 2).any():
            raise BadInput(f"not supported: IHC 2 (vertically staggered cells) in DISU ({dis.filename})")

        def in_order(first: Cells, second: Cells) -> NDArray[np.intp]:
            entries = np.flatnonzero(first < second)
            return entries[np.lexsort((second[entries], first[entries]))]

        there, back = in_order(node, neighbour), in_order(neighbour, node)
        if not np.array_equal([node[there], neighbour[there]], [neighbour[back], node[back]]):
            raise BadInput(f"JA in {dis.filename} is not symmetric")
        if not (np.array_equal(ihc[there], ihc[back]) and np.isin(ihc[there], (0, 1)).all()):
            raise BadInput(f"IHC in {dis.filename} must be 0 or 1, and the same from both sides")
        if not np.allclose(hwva[there], hwva[back], rtol=1e-5, atol=0):
            raise BadInput(f"HWVA in {dis.filename} must be the same from both sides")
        vertical = ihc[there] == 0
        near, far = (np.where(vertical, thickness[node[side]] / 2, cl12[side]) for side in (there, back))
        return Faces(node[there], node[back], np.where(vertical, DOWN, ALONG_X), hwva[there], near, far)

    def _storage(self, thickness: Vector) -> Storage | None:
        if not (sto := self._simulation.find("sto")):
            return None
        coefficient = self._read("ss") * (1.0 if "storagecoefficient" in sto.options else thickness)
        return Storage(coefficient, self._read("iconvert", 0.0) != 0, self._read("sy", 0.0))
