"""Hands arrays to the command as files, in the form that it uses as it is."""

import contextlib
import json
import math
import os
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike
from scipy import sparse

from . import arrays
from .errors import BadInput
from .forms import FixedPoint, PageRank
from .nonlinear import DecisionProcess, Nonlinear

Matrix: TypeAlias = Any
"""A SciPy sparse matrix or array, or a dense one; or else a file, a folder or a gallery name, as the command takes."""
Values: TypeAlias = ArrayLike | os.PathLike[str]
"""A vector, or the path of one."""


class Files:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def problem(self, a: Matrix) -> tuple[str, dict[str, Any]]:
        """What the command is to read, and the flags that say what that stands for. Neither means anything alone."""
        if isinstance(a, PageRank):
            heading = None if a.heading is None else str(a.heading)
            return self._links(a.links), {"pagerank": True, "damping": a.damping, "heading": heading}
        if isinstance(a, FixedPoint):
            return self._matrix(a.M), {"fixed_point": True}
        return self._matrix(a), {}

    def _matrix(self, a: Matrix) -> str:
        if isinstance(a, str | os.PathLike):
            return os.fspath(a)
        if isinstance(a, DecisionProcess | Nonlinear):
            a.save(self.folder)
            return str(self.folder)
        sparse.save_npz(self.folder / "A.npz", sparse.csr_matrix(arrays.matrix(a)), compressed=False)
        return str(self.folder / "A.npz")

    def _links(self, links: Values) -> str:
        if isinstance(links, str | os.PathLike):
            return os.fspath(links)
        array = arrays.plain("links", links)
        if array.dtype.kind not in "iu":
            raise BadInput(f"links must be pairs of integers, but their type is {array.dtype}")
        np.save(self.folder / "links.npy", array)
        return str(self.folder / "links.npy")

    def cells(self, cells: Values | None) -> str | None:
        if cells is None or isinstance(cells, str | os.PathLike):
            return None if cells is None else os.fspath(cells)
        np.save(self.folder / "cells.npy", arrays.plain("cells", cells))
        return str(self.folder / "cells.npy")

    def vector(self, name: str, values: Values | None) -> str | None:
        if values is None:
            return None
        if isinstance(values, str | os.PathLike):
            return os.fspath(values)
        np.save(self.folder / f"{name}.npy", arrays.vector(name, values))
        return str(self.folder / f"{name}.npy")

    def json(self, name: str, value: object) -> str:
        (self.folder / f"{name}.json").write_text(json.dumps(_plain(name, value)))
        return str(self.folder / f"{name}.json")


def _plain(where: str, value: object) -> object:
    """In Python's own types. NumPy's are taken too, but no blank from a table: NaN, `pandas.NA` or a masked value."""
    if isinstance(value, Mapping):
        return {name: _plain(f"{where}.{name}", it) for name, it in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(f"{where}[{at}]", it) for at, it in enumerate(value)]
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, str | int | None) or (isinstance(value, float) and math.isfinite(value)):
        return value
    if isinstance(value, float) or type(plain := arrays.plain(where, value).tolist()) is type(value):
        raise BadInput(f"{where} is {value}; give a number, or leave it out")
    return _plain(where, plain)


@contextlib.contextmanager
def temporary_files() -> Iterator[Files]:
    with tempfile.TemporaryDirectory(prefix="freewheel-") as folder:
        try:
            yield Files(Path(folder))
        except BadInput as error:
            # The user gave `A` and `b`, and has never heard of their files.
            message = str(error).replace(folder + os.sep + "A.npz", "A")
            for name in ("b", "x0", "links", "cells"):
                message = message.replace(f"{folder}{os.sep}{name}.npy", name)
            raise BadInput(message.replace(folder + os.sep, "").removeprefix(folder + ": ")) from None
