"""Writes an aquifer as the tables that the solver's assembler reads."""

import os
from pathlib import Path
from typing import Any

import numpy as np

from .. import drafts
from ..errors import BadInput
from ..records import Vector
from .aquifer import Aquifer
from .stresses import Stresses


def save(
    folder: str | os.PathLike[str],
    aquifer: Aquifer,
    stresses: Stresses,
    heads: Vector,
    duration: float | None = None,
    past: Vector | None = None,
) -> None:
    """Writes `aquifer.npz`, after which the folder goes wherever a matrix does.

    It is of the steady state or, with a `duration`, of one implicit time step that begins at the `past` heads.
    Those are by default the initial `heads`.
    """
    faces, (wall, factor) = aquifer.faces, stresses.walls(aquifer)
    ground = aquifer.active, aquifer.top, aquifer.bottom, aquifer.area, *aquifer.k, aquifer.convertible
    tables: dict[str, Any] = {
        "cells": (*ground, stresses.fixed_heads, first_guess(aquifer, stresses, heads)),
        "faces": (
            faces.first,
            faces.second,
            faces.axis,
            factor * faces.size,
            faces.first_distance,
            faces.second_distance,
            wall,
        ),
    }
    if duration is not None:
        if (storage := aquifer.storage) is None:
            raise BadInput("a time step needs an aquifer with storage")
        cells = np.flatnonzero(aquifer.active)
        columns = storage.coefficient, storage.convertible, storage.specific_yield, heads if past is None else past
        tables["storage"] = cells, *(column[cells] for column in columns), np.full(cells.size, duration)
    tables = {name: np.ascontiguousarray(np.column_stack(columns), np.float64) for name, columns in tables.items()}
    tables |= {kind: np.ascontiguousarray(rows) for kind, rows in stresses.tables.items()}
    drafts.write(Path(folder, "aquifer.npz"), lambda file: np.savez(file, formulation=aquifer.formulation, **tables))


def first_guess(aquifer: Aquifer, stresses: Stresses, heads: Vector) -> Vector:
    """These heads, with the fixed ones in place, and none of the -1e30 that MODFLOW leaves in a dry cell."""
    heads = np.where(aquifer.convertible & (heads <= -1e29), aquifer.bottom, heads)
    return np.where(aquifer.active, np.where(np.isnan(stresses.fixed_heads), heads, stresses.fixed_heads), 0.0)
