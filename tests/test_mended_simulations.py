"""A simulation that has stopped goes on once its store is mended, and no step is deleted into a store that cannot show it."""

import shutil

import numpy as np
import pytest
import xarray as xr

from operated_cluster import contents
from support import BAD_INPUT
from test_growing_stores import WHOLE, assert_has, simulate, with_rain  # noqa: F401
from test_tidying import cluster, name  # noqa: F401
from valley import head_of, refusal, scenarios, through, true_head, true_heads, valley, write

# ruff: noqa: F811 (the fixtures)
pytestmark = pytest.mark.filterwarnings("ignore:Object at freewheel-unfinished")


@pytest.mark.parametrize("flaw", ["from another run", "has lost head/c/0/0/0/0"])
def test_nothing_is_discarded_into_an_older_store_or_one_that_has_lost_a_chunk(simulate, tmp_path, flaw):
    out, every = tmp_path / "heads.zarr", ("--keep-every", 2)
    for steps in 3, 5:
        simulate(WHOLE, steps, *every).json()
        shutil.copytree(out, tmp_path / str(steps))
    if "lost" in flaw:
        (out / "head/c/0/0/0/0").unlink()
    else:
        shutil.rmtree(out)
        shutil.move(tmp_path / "3", out)
    before = contents(out)
    error = refusal(simulate(WHOLE, 11, *every).json(BAD_INPUT))
    assert contents(out) == before and flaw in error
    shutil.rmtree(out)
    shutil.move(tmp_path / "5", out)
    simulate(WHOLE, 11, *every).json()
    assert_has(out, [1, 3, 5, 7, 9, 10])


@pytest.mark.parametrize(("every", "kept"), [(1, range(9)), (2, [1, 3, 5, 7, 8])])
def test_a_mend_may_divide_the_step_that_failed(simulate, tmp_path, every, kept):
    simulate(WHOLE, 2, "--keep-every", every).json()
    assert "step 6" in refusal(simulate(with_rain(6, np.nan), 9, "--keep-every", every).json(BAD_INPUT))
    mended = through([*WHOLE.time.values[:6], 0.065, 0.07, 0.08], valley())
    simulate(mended, 9, "--keep-every", every).json()
    heads = xr.open_zarr(tmp_path / "heads.zarr", chunks=None)["head"].isel(y=6, x=8, layer=0)
    assert list(heads.time) == list(mended.time[list(kept)])
    assert heads.values == pytest.approx(np.array(true_heads(mended))[list(kept)])


def test_a_chunk_that_could_not_be_read_may_be_copied_again(cluster, name, simulate, tmp_path):
    model = WHOLE.transpose("time", ...).isel(time=slice(6))
    store = write(model, tmp_path / "days.zarr", encoding={"recharge": {"chunks": (1, 12, 12)}})
    chunk = tmp_path / "days.zarr/recharge/c/4/0/0"
    chunk.write_bytes(chunk.read_bytes()[:9])
    first = cluster.run("simulate", store, "--name", name, "--out", tmp_path / "heads.zarr", "--discard")
    assert "step 4" in refusal(first.json(BAD_INPUT))
    assert "recharge has changed at step 3" in refusal(simulate(with_rain(3, 0), 6).json(BAD_INPUT))
    for steps in 6, 8:
        simulate(WHOLE, steps).json()
        assert_has(tmp_path / "heads.zarr", range(steps))


@pytest.mark.parametrize("then", [["--send"], []])
def test_a_step_that_could_not_be_sent_may_be_mended(cluster, name, tmp_path, then):
    def run(model, steps, *options):
        store = write(model.isel(time=slice(steps)), tmp_path / "days.zarr")
        return cluster.run("simulate", store, "--name", name, *options)

    run(WHOLE, 3, "--send").json()
    run(with_rain(3, np.nan), 4, "--send").json(BAD_INPUT)
    assert "recharge has changed at step 2" in refusal(run(with_rain(2, 0), 4, *then).json(BAD_INPUT))
    assert head_of(cluster, run(WHOLE, 4, *then).json()) == pytest.approx(true_head(WHOLE.isel(time=slice(4))))


def test_an_ensemble_follows_the_simulation_of_what_its_store_now_holds(cluster, name, tmp_path):
    def run(model, steps, *options):
        store = write(model.isel(time=slice(steps)), tmp_path / "days.zarr")
        return cluster.run("simulate", store, "--name", name, *options)

    def last_head():
        return scenarios(cluster, name, [{"name": "as it is"}])[3]["observed"][0]

    strict, flooded = ("--max-error", 1e-9), with_rain(3, 1e7)
    run(WHOLE, 3, *strict).json()
    assert run(flooded, 4, *strict).status == 3
    run(flooded, 4, "--send").json()
    assert last_head() == pytest.approx(true_heads(flooded)[3], rel=1e-4)
    run(WHOLE, 4, *strict).json()
    assert last_head() == pytest.approx(true_heads(WHOLE)[3])
