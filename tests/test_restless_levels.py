"""A model whose equations are solved, but whose free levels are surveyed again and again."""

from pathlib import Path

import pytest

from freewheel import NotCertified, layered
from open_bugs import Breach, promised


@pytest.mark.xfail(raises=Breach, reason="N272: each survey upsets what the method then restores")
def test_a_rainless_slope_with_wells_comes_to_rest():
    with promised(NotCertified):
        result = layered.solve(Path(__file__).parent / "data/rainless-slope.zip")
    assert result["relative_residual"] <= 1e-8
