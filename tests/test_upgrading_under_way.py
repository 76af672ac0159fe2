"""A simulation that an earlier build left half done is finished by this one."""

import contextlib
import zipfile

import numpy as np
import pytest

from freewheel import layered
from lab.build import ROOT
from operated_cluster import OperatedCluster
from stored_simulation import FOLDER, STEPS, STORE
from stored_sites import SIZE, put_back_whole, result


@pytest.mark.parametrize("number", [11, 12])
def test_a_simulation_goes_on_from_the_steps_that_an_earlier_format_certified(tmp_path, number):
    """Written by 3ea999a3 and by 91e25c29."""
    under_way = ROOT / f"tests/data/format-{number}-under-way.zip"
    with zipfile.ZipFile(under_way) as archive:
        archive.extractall(tmp_path, [name for name in archive.namelist() if name.startswith(FOLDER)])
    with contextlib.chdir(tmp_path), OperatedCluster(tmp_path, *SIZE) as cluster:
        (then,) = put_back_whole(cluster, under_way)["simulations"]
        assert then["state"] == "running" and 3 < len(then["certified"]) < STEPS
        cluster.up().json()

        steps = cluster.run("simulate", STORE, "--keep-every", 2).lines
        assert len(steps) == STEPS // 2 and all(step["certified"] for step in steps)
        assert steps[0]["id"] == then["certified"][1]
        for step in steps[0], steps[-1]:
            assert cluster.run("verify", step["id"]).json()["verified"]
        last = result(cluster, steps[-1]["id"])
    anew = layered.solve(tmp_path / FOLDER)["head"].isel(time=-1).transpose("y", "x", "layer")
    np.testing.assert_allclose(last.ravel(), anew.fillna(0).values.ravel(), atol=1e-5)
