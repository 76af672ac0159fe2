"""The half of BMI that describes variables and grids, and passes values."""

from typing import Any, NoReturn

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..errors import BadInput
from ..extras import needing
from ..records import Vector
from .inputs import Input
from .session import Session
from .variables import GRIDS, Variable

with needing("coupling"):
    from bmipy import Bmi


class Exchange(Bmi):
    _open: Session | None = None

    @property
    def _session(self) -> Session:
        if self._open is None:
            raise BadInput("no model is open; call initialize first")
        return self._open

    def get_input_var_names(self) -> tuple[str, ...]:  # type: ignore[override]
        return tuple(self._session.variables.inputs)

    def get_output_var_names(self) -> tuple[str, ...]:  # type: ignore[override]
        return tuple(self._session.variables.outputs)

    def get_input_item_count(self) -> int:
        return len(self.get_input_var_names())

    def get_output_item_count(self) -> int:
        return len(self.get_output_var_names())

    def get_var_grid(self, name: str) -> int:
        """0 is that of the cells, 1 of the columns, 2 of the wells and 3 of the observations."""
        return GRIDS.index(self._session.variables[name].axes)

    def get_var_shape(self, name: str) -> tuple[int, ...]:
        """That to which its flat array may be reshaped."""
        return self._session.variables.shape(self._session.variables[name].axes)

    def get_var_units(self, name: str) -> str:
        return self._session.variables.unit(self._session.variables[name].powers)

    def get_var_type(self, name: str) -> str:
        self.get_var_grid(name)
        return "float64"

    def get_var_itemsize(self, name: str) -> int:
        return np.dtype(self.get_var_type(name)).itemsize

    def get_var_nbytes(self, name: str) -> int:
        return self.get_var_itemsize(name) * self.get_grid_size(self.get_var_grid(name))

    def get_var_location(self, name: str) -> str:
        """The grids' nodes are the cells' centres."""
        self.get_var_grid(name)
        return "node"

    def get_value(self, name: str, dest: NDArray[Any] | None = None) -> NDArray[Any]:
        """A copy, in `dest` or else in a new flat array."""
        values = self._session.values(self._session.variables[name])
        return values.copy() if dest is None else _fill(name, dest, values, self.get_var_shape(name))

    def get_value_at_indices(self, name: str, dest: NDArray[Any], inds: ArrayLike) -> NDArray[Any]:
        at = self._indices(name, inds)
        return _fill(name, dest, self._session.values(self._session.variables[name])[at], np.shape(inds))

    def get_value_ptr(self, name: str) -> Vector:
        """A flat array that stays up to date. What is written to an input's counts as set. An output's is read-only."""
        return self._session.pointer(self._session.variables[name])

    def set_value(self, name: str, src: ArrayLike) -> None:
        """From a flat array, or one of the variable's shape. The values hold until they are set again, or reset."""
        target, axes = self._input(name), self._session.variables[name].axes
        if set(getattr(src, "dims", ())) == set(axes):
            src = src.transpose(*axes)  # type: ignore[union-attr]
        target.set(_numbers(name, src, self.get_var_shape(name)))

    def set_value_at_indices(self, name: str, inds: ArrayLike, src: ArrayLike) -> None:
        self._input(name).set(_numbers(name, src, np.shape(inds)), self._indices(name, inds))

    def reset_value(self, name: str) -> None:
        """Gives an input the model's own values again, now and in later steps."""
        self._input(name).reset()

    def _input(self, name: str) -> Input:
        variable = self._session.variables[name]
        if variable.place is None:
            raise BadInput(f"{name} is an output; the inputs are {', '.join(self.get_input_var_names())}")
        return self._session.input(variable)

    def _indices(self, name: str, inds: ArrayLike) -> NDArray[np.intp]:
        at, size = np.ravel(inds), self.get_grid_size(self.get_var_grid(name))
        if at.size and (at.dtype.kind not in "iu" or at.min() < 0 or at.max() >= size):
            raise BadInput(f"indices of {name} must be whole numbers from 0 to {size - 1}")
        return at.astype(np.intp)

    def _axes(self, grid: int) -> tuple[str, ...]:
        if grid not in range(len(GRIDS)) or not self._session.variables.size(GRIDS[grid]):
            raise BadInput(f"this model has no grid {grid!r}")
        return GRIDS[grid]

    def _is_table(self, grid: int) -> bool:
        return len(self._axes(grid)) == 1

    def get_grid_type(self, grid: int) -> str:
        """Wells and observations are nodes with no edges."""
        return "unstructured" if self._is_table(grid) else "rectilinear"

    def get_grid_rank(self, grid: int) -> int:
        return max(len(self._axes(grid)), 2)

    def get_grid_size(self, grid: int) -> int:
        return self._session.variables.size(self._axes(grid))

    def get_grid_node_count(self, grid: int) -> int:
        return self.get_grid_size(grid)

    def get_grid_names(self, grid: int) -> tuple[str, ...]:
        """Those of the wells or the observations, in their order."""
        if not self._is_table(grid):
            self._lacks(grid, "names")
        return tuple(self._session.variables.coordinates[GRIDS[grid][0]])

    def get_grid_shape(self, grid: int, shape: NDArray[Any]) -> NDArray[Any]:
        if self._is_table(grid):
            self._lacks(grid, "shape")
        return _fill("the shape", shape, np.array(self._session.variables.shape(GRIDS[grid])))

    def get_grid_x(self, grid: int, x: NDArray[Any]) -> NDArray[Any]:
        """In the model's own order, which is that of the values."""
        return _fill("x", x, self._coordinate(grid, "x"))

    def get_grid_y(self, grid: int, y: NDArray[Any]) -> NDArray[Any]:
        """Likewise, so it may fall."""
        return _fill("y", y, self._coordinate(grid, "y"))

    def get_grid_z(self, grid: int, z: NDArray[Any]) -> NDArray[Any]:
        """The layers' numbers, from the top down. Their elevations are the outputs `top` and `bottom`."""
        if "layer" not in self._axes(grid):
            self._lacks(grid, "z")
        return _fill("z", z, self._coordinate(grid, "layer"))

    def _coordinate(self, grid: int, axis: str) -> Vector:
        if self._is_table(grid):
            name = f"{GRIDS[grid][0]}_{axis}"
            return self._session.stored(Variable(name, name, None, GRIDS[grid], varies=True))
        return np.array(self._session.variables.coordinates[axis], float)

    def get_grid_edge_count(self, grid: int) -> int:
        return 0 if self._is_table(grid) else self._lacks(grid, "list of edges or faces")

    def get_grid_face_count(self, grid: int) -> int:
        return self.get_grid_edge_count(grid)

    def get_grid_edge_nodes(self, grid: int, edge_nodes: NDArray[Any]) -> NDArray[Any]:
        return _fill("the list", edge_nodes, np.empty(self.get_grid_edge_count(grid), int))

    def get_grid_face_edges(self, grid: int, face_edges: NDArray[Any]) -> NDArray[Any]:
        return self.get_grid_edge_nodes(grid, face_edges)

    def get_grid_face_nodes(self, grid: int, face_nodes: NDArray[Any]) -> NDArray[Any]:
        return self.get_grid_edge_nodes(grid, face_nodes)

    def get_grid_nodes_per_face(self, grid: int, nodes_per_face: NDArray[Any]) -> NDArray[Any]:
        return self.get_grid_edge_nodes(grid, nodes_per_face)

    def get_grid_spacing(self, grid: int, spacing: NDArray[Any]) -> NDArray[Any]:
        self._lacks(grid, "spacing; see get_grid_x, get_grid_y and the output area")

    def get_grid_origin(self, grid: int, origin: NDArray[Any]) -> NDArray[Any]:
        self._lacks(grid, "origin; see get_grid_x and get_grid_y")

    def _lacks(self, grid: int, what: str) -> NoReturn:
        raise NotImplementedError(f"grid {grid} is {self.get_grid_type(grid)}, and has no {what}")


def _check_shape(name: str, given: tuple[int, ...], shape: tuple[int, ...]) -> None:
    size = int(np.prod(shape))
    if given not in (shape, (size,)):
        either = f", flat or of the shape {shape}" if len(shape) > 1 else ""
        raise BadInput(f"{name} needs an array of {size} values{either}, and not one of the shape {given}")


def _numbers(name: str, src: ArrayLike, shape: tuple[int, ...]) -> Vector:
    given = np.asanyarray(src)
    if given.dtype.kind not in "biuf":
        raise BadInput(f"{name} must be real numbers, and not {given.dtype}")
    _check_shape(name, given.shape, shape)
    return np.ravel(np.ma.filled(given.astype(float, copy=False), np.nan))


def _fill(name: str, dest: NDArray[Any], values: NDArray[Any], shape: tuple[int, ...] | None = None) -> NDArray[Any]:
    if not (isinstance(dest, np.ndarray) and np.can_cast(values.dtype, dest.dtype, "same_kind")):
        raise BadInput(f"{name} needs a NumPy array of {values.dtype} to go into")
    _check_shape(name, dest.shape, values.shape if shape is None else shape)
    dest[...] = values.reshape(dest.shape)
    return dest
