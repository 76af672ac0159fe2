"""A seal covers the attributes that give a store's numbers their meaning, and does not bless their loss."""

import pytest
import zarr

from freewheel import BadInput, layered
from test_heights_and_places import DEGREES, mound, strip

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")
MODEL = strip(*DEGREES).assign_attrs(crs="EPSG:4326")


def assert_is_refused(store, key):
    for door in layered.solve, lambda store: layered.seal(store, check=True):
        with pytest.raises(BadInput, match=f"attribute {key} is not as it was sealed"):
            door(store)


def test_a_sealed_store_that_has_lost_its_own_attributes_is_refused(tmp_path):
    layered.save(MODEL, store := tmp_path / "m.zarr", zarr_format=2)
    (store / ".zattrs").unlink()
    assert_is_refused(store, "crs")


def test_nor_is_one_sealed_that_lost_them_earlier(tmp_path):
    MODEL.to_zarr(store := tmp_path / "m.zarr", zarr_format=2)
    (store / ".zattrs").unlink()
    with pytest.raises(BadInput, match=r"has lost its file \.zattrs"):
        layered.seal(store)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(("key", "value"), [("crs", "EPSG:4269"), ("modflow_length_units", "meters")])
def test_a_projection_or_a_unit_changes_only_with_a_new_seal_and_a_title_freely(tmp_path, version, key, value):
    layered.save(MODEL, store := tmp_path / "m.zarr", zarr_format=version)
    zarr.open_group(store, mode="r+").attrs["title"] = "A strip"
    layered.seal(store, check=True)
    assert mound(store) == pytest.approx(mound(MODEL))
    zarr.open_group(store, mode="r+").attrs[key] = value
    assert_is_refused(store, key)
    layered.seal(store)
    assert mound(store) == pytest.approx(mound(MODEL))
