"""The checker that judges the solver's heads is itself right, and can fail."""

import runpy

import numpy as np
import pytest

from basin import Basin, Window


def test_the_water_balance_is_the_reference_system(shared):
    reference = runpy.run_path(shared / "reference" / "basin.py")["Basin"]
    for settings in [(150, 1, "arid", 0), (131, 77, "wet", 1)]:
        basin, (a, b) = Basin(*settings), reference(*settings).system()
        heads = np.random.default_rng(1).normal(size=basin.unknowns)
        assert np.allclose(basin.sources().ravel(), b, rtol=1e-14, atol=0)
        assert (abs(basin.inflow(heads).ravel() + a @ heads) <= 1e-14 * (abs(a) @ abs(heads))).all()


def test_tiles_checked_where_they_lie_add_up_to_the_whole():
    basin = Basin(230, seed=3)
    heads = np.random.default_rng(1).normal(50, size=(230, 230, 8))
    halves = (range(101), range(101, 230))
    parts = []
    for tile in (Window(rows, columns) for rows in halves for columns in halves):
        held = basin.around(tile)
        parts.append(basin.squared_norms(heads[held.within(basin.whole)].copy(), tile, held))
    assert np.sum(parts, axis=0) == pytest.approx(basin.squared_norms(heads), rel=1e-12)


def test_true_heads_pass_and_one_wrong_head_or_night_fails():
    basin = Basin(6)
    a = np.column_stack([-basin.inflow(unit).ravel().astype(float) for unit in np.eye(basin.unknowns)])
    heads = np.linalg.solve(a, basin.sources().ravel())
    assert basin.relative_residual(heads) < 1e-12
    assert Basin(6, night=1).relative_residual(heads) > 1e-8
    heads[97] += 1e-3
    assert basin.relative_residual(heads) > 1e-8
    heads[97] = np.nan
    assert not basin.relative_residual(heads) <= 1e-8
