"""Another night's recharge and wells, taken from Zarr by a model that is already stored."""

import shutil

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, layered
from test_zarr import CHUNK, imbalance, plain, write

STRESSES = ["recharge", "well_y", "well_x", "well_layer", "well_rate"]


def varied(physics):
    """With fixed heads beside a well and under recharge. A water table has wells of its own, which are part of its rows."""
    model = plain(60).assign(well_layer=("well", [3, 1]))
    model["fixed_head"] = xr.where((model.x == model.x[20]) & (model.y < 900) & (model.layer == 1), 24.0, np.nan)
    if physics != "linear":
        model = model.assign(drain_elevation=xr.where(model.layer == 1, 26.0, np.nan), drain_conductance=10.0)
    return model.assign(convertible=model.layer == 1, top=30.0) if physics == "table" else model


def tomorrow(model):
    """It is wetter, except for a patch with no recharge and one that loses water. One well has gone, two share a cell, and one is in a fixed head."""
    recharge = (1.3 * model.recharge).where((model.x > 200) | (model.y < 4000), 0)
    recharge[30:33, 30:33] = -1e-4
    x, rate = [400, 2000, 2000, 3000, float(model.x[20])], [-450.0, -20, -30, 70, -10]
    wells = {"well_x": x, "well_y": [160, 2400, 2400, 800, 80], "well_layer": [3, 1, 1, 1, 1], "well_rate": rate}
    return model.drop_dims("well").assign(recharge=recharge, **{name: ("well", it) for name, it in wells.items()})


def write_stresses(model, path, **options):
    model[STRESSES].to_zarr(path, **{"write_empty_chunks": True} | options)
    return path


@pytest.mark.parametrize("physics", ["linear", "drains", "table"])
def test_a_night_has_the_very_equations_of_a_load_and_needs_no_aquifer(connected, tmp_path, physics):
    model, name = varied(physics), f"nights-{physics}"
    (first,) = layered.simulate(write(model, tmp_path / "first.zarr"), connected, name=name)
    (loaded,) = layered.simulate(write(tomorrow(model), tmp_path / "whole.zarr"), connected, name=f"loaded-{physics}")

    (tmp_path / "first.zarr").rename(tmp_path / "away")
    night = layered.night(name, write_stresses(tomorrow(model), tmp_path / "night.zarr"), connected, start=first)
    (tmp_path / "away").rename(tmp_path / "first.zarr")
    assert night.certificate.rhs_hash == loaded.certificate.rhs_hash != first.certificate.rhs_hash
    # Rows keep the withdrawals from a water table that they were loaded with, for jobs that bring none.
    assert (night.certificate.matrix_hash == loaded.certificate.matrix_hash) == (physics != "table")
    assert night.job.json["model"] == first.job.json["model"]
    xr.testing.assert_allclose(night.window(), loaded.window(), atol=1e-3)
    xr.testing.assert_allclose(night.budget, loaded.budget, rtol=1e-4)

    whole = connected.watch(connected.submit(name, stresses=tmp_path / "whole.zarr", key=name))
    assert whole.certified().rhs_hash == loaded.certificate.rhs_hash
    # A new coordinator submits a simulation's step again in just this way.
    assert connected.submit(name, stresses=tmp_path / "whole.zarr", key=name).id == whole.id
    with pytest.raises(BadInput, match="other data|something else"):
        connected.submit(name, stresses=tmp_path / "first.zarr", key=name)


def test_a_night_may_be_written_over_the_last_in_a_sealed_store_and_be_edited(connected, tmp_path):
    model, store = plain(60), tmp_path / "overwritten.zarr"
    layered.seal(write(model, store))
    layered.simulate(store, connected)
    wetter = model.assign(recharge=2 * model.recharge)
    wetter[["recharge"]].to_zarr(store, mode="r+", write_empty_chunks=True)
    with pytest.raises(BadInput, match="recharge has got other contents"):
        layered.night("overwritten", store, connected)
    layered.seal(store)
    night = layered.night("overwritten", store, connected)
    assert imbalance(wetter, night.window()) <= 1.001e-8 and "edits" not in night.budget.boundary

    well = {"row": 9, "column": 9, "layer": 1, "add": -70}
    job = connected.watch(connected.submit("overwritten", stresses=store, edits=[well], key="edited"))
    assert connected._run("budget", job.id)["edits"] == pytest.approx({"inflow": 0, "outflow": 70})
    assert connected.submit("overwritten", stresses=store, edits=[well], key="edited").id == job.id
    with pytest.raises(BadInput, match="key"):
        connected.submit("overwritten", stresses=store, key="edited")


@pytest.mark.parametrize("physics", ["linear", "table"])
def test_an_edit_cannot_set_a_fixed_head(connected, tmp_path, physics):
    name, fixed = f"set-{physics}", {"row": 55, "column": 20, "layer": 0}
    store = write(varied(physics), tmp_path / "model.zarr")
    (first,) = layered.simulate(store, connected, name=name)
    assert first.window().isel(y=55, x=20, layer=0) == pytest.approx(24)
    for stresses in [None, store]:
        with pytest.raises(BadInput, match=r"layer 1, y 320.0, x 1363.98\d+, which is a fixed head"):
            connected.submit(name, stresses=stresses, edits=[fixed | {"set": 26}])
    connected.watch(connected.submit(name, edits=[fixed | {"column": 22, "set": 0}])).certified()


@pytest.mark.parametrize("finish", [layered.seal, lambda store: None], ids=["sealed", "unsealed"])
def test_a_budget_is_that_of_its_own_night_whatever_has_become_of_the_stores(connected, tmp_path, finish):
    model, name, store = plain(30), tmp_path.name, tmp_path / "tonight.zarr"
    layered.simulate(write(model, tmp_path / "model.zarr"), connected, name=name)

    def rain(factor):
        finish(write_stresses(model.assign(recharge=factor * model.recharge), store, mode="w"))

    rain(2)
    job = layered.night(name, store, connected).job
    rain(5)
    shutil.rmtree(tmp_path / "model.zarr")
    budget = connected._run("budget", job.id)
    assert budget["recharge"]["inflow"] == pytest.approx(2 * float((model.recharge * model.dx * 80).sum()))
    assert sum(it["inflow"] for it in budget.values()) == pytest.approx(sum(it["outflow"] for it in budget.values()))


def test_a_budget_stays_the_same_when_the_models_own_unsealed_store_gets_other_stresses(connected, tmp_path):
    model, store = plain(30), tmp_path / "own.zarr"
    (state,) = layered.simulate(write(model, store), connected)
    budget = connected._run("budget", state.job.id)
    write(model.assign(recharge=5 * model.recharge), store, mode="w")
    assert connected._run("budget", state.job.id) == budget


def test_stresses_that_do_not_fit_are_refused_by_name(connected, tmp_path):
    model, path = plain(60), tmp_path / "night.zarr"
    layered.simulate(write(model, tmp_path / "refusing.zarr"), connected)
    stresses = model[STRESSES]
    for wrong, complaint in [
        (model.assign(bottom=model.bottom - 1), "the bottom beside these stresses"),
        (stresses.assign(evaporation=1e-4), "not supported: the variables evaporation"),
        (stresses.drop_vars("recharge").assign_coords(model.coords), "the model has recharge, but"),
        (stresses.assign_coords(y=model.y + 1), "other coordinates"),
        (stresses.assign_coords(layer=[3, 4, 5]), "other coordinates"),
        (stresses.assign(recharge=model.recharge.expand_dims(time=[1, 2])), "recharge varies along time"),
        (stresses.assign(well_x=30, well_y=0, well_layer=1), "has a well, but is inactive"),
        (stresses.assign(well_rate=("well", [np.inf, 1])), "its wells: the rate of a well must be finite"),
    ]:
        wrong.to_zarr(path, mode="w", write_empty_chunks=True)
        with pytest.raises(BadInput, match=complaint):
            connected.submit("refusing", stresses=path)

    shutil.rmtree(path)
    write_stresses(model, path, encoding={"recharge": {"chunks": (CHUNK, CHUNK)}})
    (path / "recharge/c/2/2").unlink()
    with pytest.raises(BadInput, match="recharge lacks its chunk c/2/2"):
        connected.submit("refusing", stresses=path)
    connected.load("gallery", "basin:side=20")
    with pytest.raises(BadInput, match="not loaded from Zarr"):
        connected.submit("gallery", stresses=path)
