"""Reads the ground of a model: DIS, DISV or DISU, with NPF, STO and IC."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from ..groundwater import Aquifer, Faces, Plan, Storage
from ..groundwater.aquifer import ALONG_X, DOWN, Cells, Formulation
from ..groundwater.plan import layer_first, layer_last
from ..records import Vector

AXES = {"dis": ("layer", "row", "column"), "disv": ("layer", "cell"), "disu": ("node",)}


class Grid:
    """Goes between MODFLOW's arrays and cell ids, which have the layer first, and our cells, which have it last."""

    def __init__(self, model: Any) -> None:
        self._model, self._dis = model, model.get_package("dis")
        self.kind: str = self._dis.package_type
        sizes = {"dis": ("nlay", "nrow", "ncol"), "disv": ("nlay", "ncpl"), "disu": ("nodes",)}[self.kind]
        self.shape = tuple(int(getattr(self._dis, size).get_data()) for size in sizes)
        self.aquifer = self._read_aquifer()
        self.start = self._read(model.get_package("ic").strt)
        self.aquifer.require(np.isfinite(self.start), "must have a finite STRT")

    def name(self, cell: int) -> str:
        *place, layer = np.unravel_index(cell, (*self.shape[1:], self.shape[0]))
        return ", ".join(f"{axis} {index + 1}" for axis, index in zip(AXES[self.kind], (layer, *place), strict=True))

    def cells(self, ids: Any, package: Any) -> Cells:
        """MODFLOW refuses a list that names a cell outside the active grid, and so do we."""
        ids = np.array(list(ids), dtype=np.int64).reshape(len(ids), -1)
        if (outside := ((ids < 0) | (ids >= self.shape)).any(axis=1)).any():
            raise BadInput(f"{package.filename} names the cell {(ids[outside][0] + 1).tolist()}, outside the grid")
        layer, *place = ids.T
        cells = np.asarray(np.ravel_multi_index((*place, layer), (*self.shape[1:], self.shape[0])))
        if (inactive := cells[~self.aquifer.active[cells]]).size:
            raise BadInput(f"{package.filename} names the cell at {self.name(inactive[0])}, which is inactive")
        return cells

    def shaped(self, values: Vector) -> Vector:
        return layer_first(values, self.shape)

    def _read(self, data: Any, default: Vector | float | None = None) -> Vector:
        if data.has_data():
            return layer_last(np.asarray(data.array, dtype=np.float64).reshape(self.shape))
        if default is None:
            raise BadInput(f"the model has no {data.name.upper()}")
        return np.broadcast_to(default, int(np.prod(self.shape)))

    def _read_aquifer(self) -> Aquifer:
        dis, npf = self._dis, self._model.get_package("npf")
        idomain = self._read(dis.idomain, 1.0)
        if self.kind == "disu" and (idomain < 0).any():
            raise BadInput(
                f"DISU has no layers to pass through, but IDOMAIN is -1 at {self.name(int(idomain.argmin()))}"
            )
        k = self._read(npf.k)
        k22, k33 = (
            k * self._read(data, 1.0) if is_ratio.get_data() else self._read(data, k)
            for data, is_ratio in ((npf.k22, npf.k22overk), (npf.k33, npf.k33overk))
        )
        if self.kind != "dis" and (k22 != k)[idomain > 0].any():
            raise BadInput(f"not supported: K22 other than K, on a {self.kind.upper()} grid")

        if self.kind == "disu":
            top, bottom, area = self._read(dis.top), self._read(dis.bot), self._read(dis.area)
            faces = self._connections(top - bottom)
        else:
            plan, bottom = self._plan(), self._read(dis.botm)
            top = np.column_stack([dis.top.array.ravel(), bottom.reshape(-1, self.shape[0])[:, :-1]]).ravel()
            area, faces = plan.area.repeat(self.shape[0]), plan.faces(top - bottom, idomain < 0)
        convertible, storage = self._read(npf.icelltype) != 0, self._storage(top - bottom)
        ground = idomain > 0, top, bottom, area, (k, k22, k33), convertible
        return Aquifer(*ground, faces, self.name, storage, self._formulation())

    def _formulation(self) -> Formulation:
        is_newton, is_perched = self._model.name_file.newtonoptions.has_data(), self._model.npf.perched.get_data()
        if is_newton and is_perched:
            raise BadInput("PERCHED in NPF cannot be used with NEWTON")
        return "newton" if is_newton else "perched" if is_perched else "standard"

    def _plan(self) -> Plan:
        dis = self._dis
        if self.kind == "dis":
            return Plan.of_rectangles(dis.delc.array.astype(np.float64), dis.delr.array.astype(np.float64))
        vertices, cells = (sorted(data.get_data().tolist()) for data in (dis.vertices, dis.cell2d))
        polygons = [[int(vertex) for vertex in polygon[:count]] for _, _, _, count, *polygon in cells]
        points, centres = (np.array([row[1:3] for row in rows], dtype=np.float64) for rows in (vertices, cells))
        return Plan.of_polygons(points, centres, polygons)

    def _connections(self, thickness: Vector) -> Faces:
        """DISU lists each node and then its neighbours, so every face comes twice."""
        dis = self._dis
        iac, ja, ihc, cl12, hwva = (data.array.ravel() for data in (dis.iac, dis.ja, dis.ihc, dis.cl12, dis.hwva))
        node = np.arange(iac.size).repeat(iac)
        if node.size != ja.size:
            raise BadInput(f"IAC in {dis.filename} adds up to {node.size}, but JA has {ja.size} entries")
        neighbour = ja.astype(np.int64)
        neighbour[iac.cumsum() - iac] = np.arange(iac.size)
        if (ihc[node != neighbour] == 2).any():
            raise BadInput(f"not supported: IHC 2 (vertically staggered cells) in DISU ({dis.filename})")

        def in_order(first: Cells, second: Cells) -> NDArray[np.intp]:
            entries = np.flatnonzero(first < second)
            return entries[np.lexsort((second[entries], first[entries]))]

        there, back = in_order(node, neighbour), in_order(neighbour, node)
        if not np.array_equal([node[there], neighbour[there]], [neighbour[back], node[back]]):
            raise BadInput(f"JA in {dis.filename} is not symmetric")
        vertical = ihc[there] == 0
        near, far = (np.where(vertical, thickness[node[side]] / 2, cl12[side]) for side in (there, back))
        return Faces(node[there], node[back], np.where(vertical, DOWN, ALONG_X), hwva[there], near, far)

    def _storage(self, thickness: Vector) -> Storage | None:
        if (sto := self._model.get_package("sto")) is None:
            return None
        coefficient = self._read(sto.ss) * (1.0 if sto.storagecoefficient.get_data() else thickness)
        return Storage(coefficient, self._read(sto.iconvert, 0.0) != 0, self._read(sto.sy, 0.0))
