"""A river so stiff that float64 cannot resolve its flow makes a job hopeless, and that job ends by itself."""

import numpy as np
import pytest
import xarray as xr

import freewheel
from freewheel import layered

NEVER_STALLS = pytest.mark.xfail(strict=False, raises=AssertionError, reason="N1074: timing decides whether it stalls")


@pytest.mark.parametrize("blocks", [1, pytest.param(4, marks=NEVER_STALLS)])
def test_the_job_ends_and_blames_rounding(tmp_path, blocks):
    centres, cells = 100.0 * np.arange(16), ("y", "x", "layer")
    row, column, layer = np.indices((16, 16, 3))
    model = xr.Dataset({"top": 30.0, "recharge": 5e-4}, {"y": centres, "x": centres, "layer": [1, 2, 3]})
    model["bottom"] = "layer", [0.0, -20.0, -60.0]
    model["k"] = cells, np.random.default_rng(0).lognormal(0, 0.7, row.shape) * [8, 0.2, 15]
    model["fixed_head"] = cells, np.where((column == 0) & (layer == 0), 20.0, np.nan)
    model["river_stage"] = cells, np.where((row == 12) & (column > 0) & (layer == 0), 21 + column / 4, np.nan)
    layered.save(model.assign(river_conductance=1e22, river_bottom=model.river_stage - 1), store := tmp_path / "m.zarr")
    with pytest.raises(freewheel.NotCertified) as failure:
        freewheel.solve(store, blocks=blocks, time_limit_s=30 if blocks > 1 else None, progress=False)
    assert "rounding" in str(failure.value) and "time limit" not in str(failure.value)
