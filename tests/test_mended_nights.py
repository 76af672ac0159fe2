"""What is made for a night serves the submission that caused it, and no other."""

import numpy as np
import pytest
import xarray as xr

import freewheel
from freewheel import BadInput, layered
from local_cluster import LocalCluster
from support import freewheel as command
from test_nights import STRESSES, write_stresses
from test_zarr import plain, write


def test_a_mended_night_is_accepted_under_the_key_that_was_refused(connected, tmp_path):
    model, store = plain(60), tmp_path / "night.zarr"
    connected.load("mended", write(model, tmp_path / "model.zarr"), blocks=12)
    expected = layered.night("mended", write_stresses(model, store), connected).certificate.rhs_hash
    for night in range(20):
        write_stresses(model.assign(well_x=model.well_x + 1e6), store, mode="w")
        with pytest.raises(BadInput, match="outside the grid"):
            connected.submit("mended", stresses=store, key=f"night-{night}")
        write_stresses(model, store, mode="w")
        job = connected.submit("mended", stresses=store, key=f"night-{night}")
        assert connected.watch(job).certified().rhs_hash == expected


def test_a_night_begins_before_it_is_submitted_and_keeps_that_run(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_LOG", "info,timeline=debug")
    model = plain(60)
    store = write_stresses(model, tmp_path / "night.zarr")
    with LocalCluster(tmp_path, "--workers=6") as cluster:
        connected = freewheel.connect(cluster.apis, cluster.authority.parent)
        connected.load("plain", write(model, tmp_path / "model.zarr"), blocks=12)
        layered.night("plain", store, connected)
        assert any("kept the run that it had begun" in log.read_text() for log in cluster.folder.glob("worker*/log"))


@pytest.mark.parametrize("is_sealed", [False, True])
def test_so_does_a_night_with_other_rivers_and_it_is_made_once(tmp_path, monkeypatch, is_sealed):
    monkeypatch.setenv("FREEWHEEL_LOG", "info,timeline=debug")
    model = plain(60)
    stage = xr.where((model.y == 800) & (model.layer == 1), 24.0, np.nan)
    model = model.assign(river_stage=stage, river_bottom=stage - 3, river_conductance=30.0)
    tonight, store = model.assign(river_stage=stage + 1), tmp_path / "night.zarr"
    tonight[[*STRESSES, "river_stage"]].to_zarr(store, write_empty_chunks=True)
    if is_sealed:
        command("seal", store)
    with LocalCluster(tmp_path, "--workers=6") as cluster:
        connected = freewheel.connect(cluster.apis, cluster.authority.parent)
        connected.load("rivers", write(model, tmp_path / "model.zarr"), blocks=12)
        night = layered.night("rivers", store, connected)
        logs = "".join(log.read_text() for log in cluster.folder.glob("worker*/log"))
        assert "kept the run that it had begun" in logs and "gave up a run" not in logs
        (loaded,) = layered.simulate(write(tonight, tmp_path / "whole.zarr"), connected, name="loaded")
        np.testing.assert_allclose(night.window(), loaded.window(), atol=1e-4)


def test_a_night_of_more_files_than_the_leads_would_list_has_the_same_equations(connected, tmp_path):
    """Each worker reads hundreds, so its reviewer fetches their hashes from it."""
    model = plain(60)
    connected.load("shredded", write(model, tmp_path / "model.zarr"), blocks=3)
    whole = write_stresses(model, tmp_path / "whole.zarr")
    shredded = write_stresses(model, tmp_path / "shredded.zarr", encoding={"recharge": {"chunks": (2, 2)}})
    hashes = {layered.night("shredded", store, connected).certificate.rhs_hash for store in (whole, shredded)}
    assert len(hashes) == 1
