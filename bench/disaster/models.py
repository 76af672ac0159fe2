"""What the users solve. Each model finds the residual of a night's heads by NumPy, which shares no code with the solver."""

import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from basin import Basin
from lab.build import program
from province import Province
from province_store import write

NIGHTS = 4


@dataclass(frozen=True)
class Model:
    name: str
    load: list[str]
    """The arguments of `load`."""
    night: Callable[[int], list[str]]
    """Those that `submit` needs for a night."""
    residual: Callable[[int, Path], float]


def basin(name: str, seed: int, blocks: int | None) -> Model:
    """From the gallery. Without a number of blocks, it lies at one site."""
    side = 48
    return Model(
        name,
        [f"basin:side={side},seed={seed}", "--name", name, *(["--blocks", str(blocks)] if blocks else [])],
        lambda night: ["--night", str(night)],
        lambda night, heads: Basin(side, seed, night=night).relative_residual(np.load(heads), processes=1),
    )


def province(name: str, seed: int, blocks: int, folder: Path) -> Model:
    """In Zarr, with a store for each night's stresses."""
    side = 64
    write(Province(side, seed), folder / f"{name}.zarr")
    subprocess.run([program("freewheel"), "seal", folder / f"{name}.zarr"], check=True, capture_output=True)
    for night in range(NIGHTS):
        write(Province(side, seed, night), folder / f"{name}-{night}.zarr", only_stresses=True)

    def residual(night: int, heads: Path) -> float:
        model = Province(side, seed, night)
        outer_flows, imbalance = model.gains(np.load(heads).reshape(side, side, -1), model.basin.whole)
        return float(np.linalg.norm(imbalance) / np.linalg.norm(outer_flows))

    return Model(
        name,
        [str(folder / f"{name}.zarr"), "--blocks", str(blocks)],
        lambda night: ["--stresses", str(folder / f"{name}-{night}.zarr")],
        residual,
    )
