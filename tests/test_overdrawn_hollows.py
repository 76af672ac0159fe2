"""One well that asks slightly more than reaches its hollow does not hold up the job."""

import numpy as np
import pytest
import xarray as xr

from support import freewheel

SIDE = 256


def plain(width, at, rate):
    """Drained land round a hollow in the bedrock, 16 km across, whose well is in the row and the column `at`."""
    centres = (np.arange(SIDE) + 0.5) * width
    far = np.hypot(centres[:, None] - centres[at], centres - centres[at])
    bottom = np.where(far < 8000, 20 - 400 * (1 - far / 8000) ** 2, 20 - np.minimum((far - 8000) / 100, 60))
    is_drained = (far > 12_000) & ((far < 14_000) | (np.arange(SIDE) % 20 == 0))
    return xr.Dataset(coords={"layer": [1], "y": centres, "x": centres}).assign(
        top=60.0,
        bottom=(("y", "x"), bottom),
        k=15.0,
        convertible=1,
        upstream_weighting=1,
        recharge=2e-4,
        drain_elevation=(("y", "x"), np.where(is_drained, 0.0, np.nan)),
        drain_conductance=1e4,
        well_layer=1,
        well_y=("well", [centres[at]]),
        well_x=("well", [centres[at]]),
        well_rate=("well", [-rate]),
    )


@pytest.mark.parametrize(("width", "at"), [(1000, 85), (500, 122)], ids=["within a block", "where four blocks meet"])
def test_a_well_that_asks_a_thousandth_too_much_gets_what_reaches_its_hollow(tmp_path, width, at):
    def solve(rate):
        plain(width, at, rate).to_zarr(tmp_path / "model.zarr", mode="w", write_empty_chunks=True)
        job = freewheel("solve", tmp_path / "model.zarr", "--blocks", 4, "--time-limit", 120, "--json").json()
        assert job["method"] == "nonlinear-tiers"
        return job["shortfall"]["wells"][0]["got"]

    supply = solve(1e6)
    assert solve(1.001 * supply) == pytest.approx(supply, rel=1e-4)
