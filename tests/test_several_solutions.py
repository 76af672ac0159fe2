"""Under the standard formulation a pumped cell can be wet, or dry with its well failed, and both balance.

MODFLOW's Picard iteration comes down from above, and so finds the wet solution. Every method must find that one too.
"""

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage, sparse
from scipy.sparse.linalg import spsolve

from support import freewheel

SIDE, CELL, TOP, RECHARGE, RIVER_BED = 48, 250.0, 35.0, 1e-4, 2000.0


class Valley:
    """One thin layer that drains to a river. Its wells take `demand` of the most that leaves every cell wet."""

    def __init__(self, seed, demand):
        random = np.random.default_rng(seed)
        k, bottom = (ndimage.gaussian_filter(random.normal(size=(SIDE, SIDE)), 3) for _ in range(2))
        self.k, self.bottom = 5 * np.exp(0.7 * k / k.std()), 1.5 * bottom / bottom.std()
        self.stage = np.full((SIDE, SIDE), np.nan)
        self.stage[:, SIDE // 3] = np.linspace(15, 10, SIDE)
        self.wells = np.unravel_index(random.choice(SIDE**2, 12, replace=False), (SIDE, SIDE))
        shares, most, too_much = self.k[self.wells] * random.uniform(0.8, 1, 12), 0.0, 1000.0
        for _ in range(10):
            trial = (most + too_much) / 2
            most, too_much = (most, trial) if self.picard(trial * shares) is None else (trial, too_much)
        self.rates = demand * most * shares

    def picard(self, rates):
        """The heads, or None if a cell dries."""
        bed, line = RIVER_BED * ~np.isnan(self.stage), sparse.eye(SIDE)
        inflow = RECHARGE * CELL**2 + bed * np.nan_to_num(self.stage)
        inflow[self.wells] -= rates
        step = sparse.eye(SIDE - 1, SIDE, 1) - sparse.eye(SIDE - 1, SIDE)
        faces, heads = sparse.vstack([sparse.kron(step, line), sparse.kron(line, step)]), np.full(SIDE**2, TOP)
        for _ in range(200):
            wet = np.minimum(heads, TOP) - self.bottom.ravel()
            if wet.min() <= 0:
                return None
            conductances = sparse.diags(2 / (abs(faces) @ (1 / (self.k.ravel() * wet))))
            matrix = faces.T @ conductances @ faces + sparse.diags(bed.ravel())
            heads, before = spsolve(matrix.tocsc(), inflow.ravel()), heads
            if abs(heads - before).max() < 1e-6:
                return heads
        return None

    def dataset(self):
        centres, cells = CELL * np.arange(SIDE), ("y", "x", "layer")
        variables = {
            "top": TOP,
            "bottom": (cells, self.bottom[..., None]),
            "k": (cells, self.k[..., None]),
            "convertible": True,
            "recharge": RECHARGE,
            "general_head": (cells, self.stage[..., None]),
            "general_head_conductance": RIVER_BED,
            "well_layer": 0,
            "well_y": ("well", centres[self.wells[0]]),
            "well_x": ("well", centres[self.wells[1]]),
            "well_rate": ("well", -self.rates),
        }
        return xr.Dataset(variables, {"y": centres, "x": centres, "layer": [0]})


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_wells_that_can_just_be_fed_do_not_fail(tmp_path, seed):
    valley, store = Valley(seed, demand=0.98), tmp_path / "valley.zarr"
    valley.dataset().to_zarr(store, consolidated=False)
    for blocks in (1, 4, 9):
        job = freewheel("solve", store, "--blocks", blocks, "--out", tmp_path / "x.npy", "--json").json()
        assert job["method"] == "nonlinear-tiers"
        assert abs(np.load(tmp_path / "x.npy").ravel() - valley.picard(valley.rates)).max() < 1e-2
