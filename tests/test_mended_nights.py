"""A night that was refused is mended in place, and submitted again under its key."""

import pytest

from freewheel import BadInput, layered
from open_bugs import Breach, promised
from test_nights import write_stresses
from test_zarr import plain, write


@pytest.mark.xfail(raises=Breach, reason="N270: a worker answers with its head start on the store as it was")
def test_a_mended_night_is_accepted_under_the_key_that_was_refused(connected, tmp_path):
    model, store = plain(60), tmp_path / "night.zarr"
    connected.load("mended", write(model, tmp_path / "model.zarr"), blocks=12)
    expected = layered.night("mended", write_stresses(model, store), connected).certificate.rhs_hash
    for night in range(20):
        write_stresses(model.assign(well_x=model.well_x + 1e6), store, mode="w")
        with pytest.raises(BadInput, match="outside the grid"):
            connected.submit("mended", stresses=store, key=f"night-{night}")
        write_stresses(model, store, mode="w")
        with promised(BadInput):
            job = connected.submit("mended", stresses=store, key=f"night-{night}")
        assert connected.watch(job).certified().rhs_hash == expected
