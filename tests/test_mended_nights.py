"""A night's head start serves the submission that caused it, and no other."""

import pytest

import freewheel
from freewheel import BadInput, layered
from local_cluster import LocalCluster
from test_nights import write_stresses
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


def test_a_night_is_answered_from_its_head_start(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_LOG", "info,timeline=debug")
    model = plain(60)
    store = write_stresses(model, tmp_path / "night.zarr")
    with LocalCluster(tmp_path, "--workers=6") as cluster:
        connected = freewheel.connect(cluster.apis, cluster.authority.parent)
        connected.load("plain", write(model, tmp_path / "model.zarr"), blocks=12)

        def has_head_start():
            layered.night("plain", store, connected)
            return any("answered from its head start" in log.read_text() for log in cluster.folder.glob("worker*/log"))

        # With no slow link between the sites, a submission may overtake the orders.
        assert any(has_head_start() for _ in range(30))
