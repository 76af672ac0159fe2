"""A Zarr store that has lost a chunk, or whose copy at one site is stale, must not give a certified answer in silence."""

import shutil

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, layered
from lab import CommandFailed, Fleet, Lab
from test_zarr import CHUNK, imbalance, plain, with_a_folder_for_each_site, write

CHUNKS = {"recharge": {"chunks": (CHUNK, CHUNK)}, "general_head": {"chunks": (CHUNK, 1)}}


@pytest.mark.parametrize(("version", "chunk"), [(3, "c/1/0"), (2, "1.0")])
def test_a_lost_chunk_of_recharge_is_refused_even_with_no_seal(tmp_path, version, chunk):
    store = write(plain(24), tmp_path / "m.zarr", encoding=CHUNKS, zarr_format=version)
    (store / "recharge" / chunk).unlink()
    with pytest.raises(BadInput, match=f"recharge lacks its chunk {chunk}"):
        layered.solve(store)


def test_chunks_that_the_writer_left_out_are_refused_until_the_store_is_sealed(tmp_path, recwarn):
    model = plain(24)
    store = write(model, tmp_path / "m.zarr", encoding=CHUNKS, write_empty_chunks=False)
    with pytest.raises(BadInput, match=r"general_head lacks its chunk .* run `freewheel seal`"):
        layered.solve(store)
    recwarn.clear()
    layered.seal(store)
    xr.testing.assert_equal(xr.open_zarr(store, consolidated=False, chunks=None), model)
    assert imbalance(model, layered.solve(store)["head"]) <= 1.001e-8 and not recwarn


def test_a_desert_needs_a_seal_and_so_does_a_sea(tmp_path):
    model = plain(24)
    corner = (model.x > model.x[CHUNK - 1]) & (model.y < model.y[CHUNK - 1])
    desert = model.assign(recharge=model.recharge.where(~corner, 0), well_x=("well", [400, 500]))
    encoding = {"recharge": CHUNKS["recharge"] | {"fill_value": 0.0}}
    store = write(desert, tmp_path / "desert.zarr", encoding=encoding, write_empty_chunks=False)
    with pytest.raises(BadInput, match="recharge lacks its chunk"):
        layered.solve(store)
    layered.seal(store)
    for given in (store, desert):
        assert imbalance(desert, layered.solve(given)["head"]) <= 1.001e-8

    sea = desert.assign(active=~corner, recharge=model.recharge.where(~corner))
    sea = write(sea, tmp_path / "sea.zarr", encoding={"recharge": CHUNKS["recharge"]}, write_empty_chunks=False)
    with pytest.raises(BadInput, match="lacks its chunk"):
        layered.solve(sea)
    layered.seal(sea)
    assert layered.solve(sea)["head"].count() == 3 * 3 * CHUNK**2


@pytest.mark.parametrize(
    ("damage", "complaint"),
    [
        (lambda store: (store / "general_head/c/0/0").unlink(), "general_head has lost its file c/0/0"),
        (lambda store: shutil.copy(store / "k/c/0/0/0", store / "k/c/0/1/1"), "k has got other contents in its file"),
        (lambda store: shutil.copytree(store / "general_head/c/0", store / "general_head/c/1"), "has gained a file"),
        (lambda store: shutil.rmtree(store / "recharge"), "has lost the variable recharge"),
        (lambda store: (store / "k/freewheel-seal.json").unlink(), "its variable k is not"),
    ],
    ids=["lost", "changed", "gained", "a variable lost", "a seal lost"],
)
@pytest.mark.parametrize(
    "k", [{"chunks": (3, 12, 12)}, {"chunks": (1, 6, 6), "shards": (3, 12, 12)}], ids=["chunks", "shards"]
)
def test_any_damage_to_a_sealed_store_is_refused(tmp_path, k, damage, complaint):
    store = write(plain(24), tmp_path / "m.zarr", encoding=CHUNKS | {"k": k}, write_empty_chunks=False)
    layered.seal(store)
    layered.seal(store, check=True)
    damage(store)
    for use in (layered.solve, lambda store: layered.seal(store, check=True)):
        with pytest.raises(BadInput, match=complaint):
            use(store)


def test_a_stale_copy_at_any_site_is_refused_at_load_by_site_and_variable(tmp_path):
    model, store = plain(120), "/proc/self/cwd/m.zarr"
    # One cell in the middle of the grid, which only one site reads.
    old_recharge = model.assign(recharge=model.recharge.where((model.x != model.x[66]) | (model.y != model.y[66]), 0))
    stale = {"k": model.assign(k=2 * model.k), "recharge": old_recharge, "k_vertical": model.assign(k_vertical=1.0)}

    def distribute(models, sealed):
        for site, copy in enumerate(models):
            path = write(copy, tmp_path / f"site{site}/m.zarr", encoding=CHUNKS, mode="w")
            if sealed:
                layered.seal(path)

    distribute([model] * 3, sealed=False)
    with Lab(Fleet.ideal(6)) as lab:
        cluster = with_a_folder_for_each_site(lab, tmp_path)
        for sealed in (False, True):
            for odd, (variable, old) in enumerate(stale.items()):
                distribute([old if site == odd else model for site in range(3)], sealed)
                with pytest.raises(CommandFailed, match=f"copy at site{odd} differs in {variable} from"):
                    cluster.client("load", store, "--blocks", 12, "--overlap", 4)
        assert not cluster.client("models")

        distribute([model] * 3, sealed=True)
        assert cluster.client("load", store, "--blocks", 12)["unknowns"] == np.prod(model.k.shape)
        distribute([model, old_recharge, model], sealed=False)
        with pytest.raises(CommandFailed, match="copy at site1 differs in recharge from"):
            cluster.client("submit", "m", "--stresses", store)
        assert not cluster.client("jobs")

        distribute([model] * 3, sealed=True)
        shutil.rmtree(tmp_path / "site2/m.zarr/recharge/c")
        with pytest.raises(CommandFailed, match=r"at site2, .* recharge has lost its file"):
            cluster.client("load", store)
