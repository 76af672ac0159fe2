"""A seal covers a store's projection and units, ties its variables together, and blesses no loss."""

import shutil

import pytest
import xarray as xr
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


def test_a_copy_whose_update_stopped_between_variables_is_refused(tmp_path):
    layered.save(MODEL, monday := tmp_path / "monday.zarr")
    layered.save(MODEL.assign(k=20.0, recharge=9e-3), copy := tmp_path / "copy.zarr")
    shutil.copytree(monday / "k", copy / "k", dirs_exist_ok=True)
    for door in layered.solve, lambda store: layered.seal(store, check=True):
        with pytest.raises(BadInput, match="sealed in different versions of the store"):
            door(copy)
    layered.seal(copy)
    assert mound(copy) == pytest.approx(mound(MODEL.assign(recharge=9e-3)))


@pytest.mark.parametrize("through_a_link", [False, True])
def test_a_dataset_may_be_saved_over_the_store_that_it_was_opened_from(tmp_path, through_a_link):
    layered.save(model := MODEL.assign(convertible=True), store := tmp_path / "m.zarr")
    (link := tmp_path / "link.zarr").symlink_to(store)
    layered.save(xr.open_zarr(store).assign(k=20.0), link if through_a_link else store, mode="w")
    xr.testing.assert_equal(xr.open_zarr(link), model.assign(k=20.0))
    layered.seal(store, check=True)
    assert sorted(tmp_path.iterdir()) == [link, store] and link.is_symlink()
