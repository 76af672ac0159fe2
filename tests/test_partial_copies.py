"""No other program can open a partial copy, and `layered.save` leaves a store that needs nothing more."""

import json
import shutil

import numpy as np
import pytest
import xarray as xr
import zarr

from freewheel import BadInput, layered
from support import freewheel
from valley import through, valley

pytestmark = pytest.mark.parametrize("version", [2, 3])

WRITES = {
    "r+": lambda dry, store: dry.to_zarr(store, mode="r+"),
    "a": lambda dry, store: dry.to_zarr(store, mode="a", zarr_format=3),
    "a, in version 2": lambda dry, store: dry.to_zarr(store, mode="a", zarr_format=2),
    "region": lambda dry, store: dry.drop_vars(["y", "x"]).to_zarr(store, region={"y": slice(0, 12)}),
    "open_group": lambda _, store: zarr.open_group(store)["recharge"].__setitem__(..., 0),
    "open_array": lambda _, store: zarr.open_array(store / "recharge").__setitem__(..., 0),
}


def heads(model):
    return layered.solve(model)["head"].values


def load(store):
    return freewheel("solve", store, "--json").lines[-1]


def whole_and_cut(folder, version, is_sealed=True):
    """A store, a copy that lacks one chunk of `recharge`, and that chunk's name."""
    form = dict(zarr_format=version, write_empty_chunks=True, encoding={"recharge": {"chunks": (6, 6)}})
    valley().to_zarr(whole := folder / "whole.zarr", **form)
    if is_sealed:
        layered.seal(whole)
    (
        shutil.copytree(whole, cut := folder / "cut.zarr") / "recharge" / (chunk := {2: "1.1", 3: "c/1/1"}[version])
    ).unlink()
    return whole, cut, chunk


@pytest.mark.parametrize("write", WRITES)
def test_a_write_to_a_partial_copy_fails_or_has_it_refused(tmp_path, version, write):
    _, cut, _ = whole_and_cut(tmp_path, version)
    layered.seal(cut, partial=True)
    try:
        WRITES[write](0 * valley()[["recharge"]], cut)
    except (OSError, ValueError, KeyError, TypeError):
        return
    assert "another program has written to it" in load(cut)["error"]["message"]


@pytest.mark.parametrize("is_sealed", [True, False])
def test_a_partial_copy_is_neither_solved_alone_nor_sealed_but_can_be_made_whole(tmp_path, version, is_sealed):
    whole, cut, chunk = whole_and_cut(tmp_path, version, is_sealed)
    for _ in range(2):
        assert freewheel("seal", cut, "--partial", "--json").json() == {"left_out": 1}
    assert f"leaves out the file recharge/{chunk}" in load(cut)["error"]["message"]
    for door in layered.solve, layered.seal:
        with pytest.raises(BadInput, match="partial"):
            door(cut)
    for source, target in (whole, cut), (cut, whole):
        shutil.copytree(
            source, shutil.copytree(target, both := tmp_path / f"{source.stem}-over.zarr"), dirs_exist_ok=True
        )
        assert heads(both) == pytest.approx(heads(valley()))
        if is_sealed:
            layered.seal(both, check=True)


def test_a_declaration_that_was_cut_short_is_finished_by_the_same_command(tmp_path, version):
    whole, cut, chunk = whole_and_cut(tmp_path, version)
    layered.seal(cut, partial=True)
    description = {2: "top/.zarray", 3: "top/zarr.json"}[version]
    shutil.copy(whole / description, cut / description)
    assert "run it again" in load(cut)["error"]["message"]
    layered.seal(cut, partial=True)
    assert f"leaves out the file recharge/{chunk}" in load(cut)["error"]["message"]


def test_a_copy_that_an_earlier_version_declared_is_not_sealed_as_whole(tmp_path, version):
    _, cut, chunk = whole_and_cut(tmp_path, version, is_sealed=False)
    (earlier := cut / "recharge/freewheel-left-out.json").write_text(json.dumps({"seal": None, "chunks": [chunk]}))
    for door in layered.solve, layered.seal:
        with pytest.raises(BadInput, match="run `freewheel seal --partial`"):
            door(cut)
    assert freewheel("seal", cut, "--partial", "--json").json() == {"left_out": 1} and not earlier.exists()


def test_seal_says_what_it_takes_for_granted(tmp_path, version):
    model = valley().assign(convertible=False)
    model["recharge"] = model.recharge.where(model.y < model.y[6])
    model.to_zarr(store := tmp_path / "m.zarr", zarr_format=version, encoding={"recharge": {"chunks": (6, 6)}})
    said = freewheel("seal", store).stdout
    assert "convertible has no chunk, and is taken to be 0" in said
    assert "recharge lacks 2 chunks, taken to be missing" in said


def test_save_writes_a_sealed_store_and_seals_no_loss_in_as_it_grows(tmp_path, version):
    days = through([1.0, 2.0, 3.0], valley().assign(convertible=False))
    layered.save(days.isel(time=[0]), store := tmp_path / "m.zarr", zarr_format=version)
    layered.save(days[["recharge"]].isel(time=[1]), store, append_dim="time")
    layered.seal(store, check=True)
    assert np.allclose(heads(store), heads(days.isel(time=[0, 1])))
    (store / "top" / {2: "0", 3: "c"}[version]).unlink()
    with pytest.raises(BadInput, match="top has lost its file"):
        layered.save(days[["recharge"]].isel(time=[2]), store, append_dim="time")
    assert xr.open_zarr(store, chunks=None).sizes["time"] == 2
