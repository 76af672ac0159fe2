"""Nights and time steps with other boundaries, on the model that is stored. Each is held to a load of the same data."""

import shutil

import numpy as np
import pytest
import xarray as xr

import regions.store
from freewheel import BadInput, layered
from local_cluster import LocalCluster
from polder import polder
from test_zarr import plain
from valley import write

RIVERS = ["river_stage", "river_conductance", "river_bottom"]
EVAPORATION = {"evapotranspiration_rate": 1e-3, "evapotranspiration_surface": 6.0, "evapotranspiration_depth": 3.0}
BOUNDARIES = [*RIVERS, "drain_elevation", "drain_conductance", "general_head", "general_head_conductance"]


def stored(connected, tmp_path, model, name="first", **options):
    store = write(model, tmp_path / f"{name}.zarr", seal=True)
    return layered.simulate(store, connected, name=f"{tmp_path.name}-{name}", **options)


def assert_alike(connected, state, loaded, atol=1e-5):
    xr.testing.assert_allclose(state.window(), loaded.window(), atol=atol, rtol=0)
    xr.testing.assert_allclose(state.budget, loaded.budget, rtol=1e-5, atol=1e-3)
    assert connected._run("verify", state.job.id)["verified"]


def test_a_night_replaces_every_boundary_and_the_next_has_the_models_own(connected, tmp_path):
    size = {"rows": 60, "columns": 70}
    model, other = polder(1, **size).assign(EVAPORATION), polder(2, **size)
    tonight = model.assign(other[[*BOUNDARIES, "recharge"]].data_vars)
    tonight["evapotranspiration_rate"] = (3e-3 + 0 * model.top).where(model.top > 10)
    (first,), (loaded,) = stored(connected, tmp_path, model), stored(connected, tmp_path, tonight, "whole")
    models, name = connected.models(), f"{tmp_path.name}-first"
    stresses = [it for it in tonight if it.startswith(("well", "evap"))] + [*BOUNDARIES, "recharge"]
    night = layered.night(name, write(tonight[stresses], tmp_path / "night.zarr"), connected, start=first)
    assert abs(night.window() - first.window()).max() > 0.1
    assert_alike(connected, night, loaded)
    assert_alike(connected, layered.night(name, tmp_path / "first.zarr", connected, start=night), first)

    shutil.rmtree(tmp_path / "first.zarr")
    whole = layered.night(name, tmp_path / "whole.zarr", connected)
    assert whole.certificate.rhs_hash == night.certificate.rhs_hash
    assert [it.id for it in connected.models()] == [it.id for it in models]


def test_a_night_of_stages_alone_keeps_all_else(connected, tmp_path):
    model, name = polder(3), f"{tmp_path.name}-first"
    flood = model.assign(river_stage=model.river_stage + 0.7)
    (first,), (loaded,) = stored(connected, tmp_path, model), stored(connected, tmp_path, flood, "whole")
    night = layered.night(name, write(flood[["river_stage"]], tmp_path / "night.zarr"), connected, start=first)
    assert_alike(connected, night, loaded)
    for wrong, why in [
        (flood.sel(layer=1), "of one layer"),
        (flood.sel(river_system="main"), "of one river_system"),
        (flood.assign_coords(river_system=["ditches", "Rijn", "main"]), "other systems of rivers"),
        (flood.assign(river_stage=model.river_stage - 2), "bottom not above the stage"),
        (flood.expand_dims(time=[1.0, 2.0]), "varies along time"),
    ]:
        with pytest.raises(BadInput, match=why):
            layered.night(name, write(wrong[["river_stage"]], tmp_path / "night.zarr"), connected)
    write(model.assign(river_conductance=2 * model.river_conductance), tmp_path / "first.zarr", seal=True)
    with pytest.raises(BadInput, match="river_conductance .* has changed"):
        layered.night(name, write(flood[["river_stage"]], tmp_path / "night.zarr"), connected)


def test_a_bound_on_the_error_is_proved_for_the_nights_own_matrix(connected, tmp_path):
    model, name = plain(40), f"{tmp_path.name}-first"
    silted = model.assign(general_head_conductance=0.04)
    (first,) = stored(connected, tmp_path, model, max_error=1e-3)
    (loaded,) = stored(connected, tmp_path, silted, "whole", max_error=1e-3)
    night = layered.night(name, tmp_path / "whole.zarr", connected, start=first, max_error=1e-3)
    again = layered.night(name, tmp_path / "first.zarr", connected, max_error=1e-3)
    factors = [it.job.json["amplification"]["factor"] for it in (first, again, night, loaded)]
    assert factors[0] == factors[1] < factors[2] / 10 and 0.2 < factors[2] / factors[3] < 5
    xr.testing.assert_allclose(night.window(), loaded.window(), atol=2e-3, rtol=0)
    with pytest.raises(BadInput, match="the model is linear"):
        drained = model.assign(drain_elevation=20.0, drain_conductance=1.0)
        layered.night(name, write(drained, tmp_path / "drained.zarr"), connected)


@pytest.mark.parametrize("convertible", [False, True])
def test_an_island_has_the_level_that_its_night_gives_it(connected, tmp_path, convertible):
    """The eastern half is cut off and gets no water. Its initial heads are lowest just where a lake may hold it."""
    x = y = 100.0 * np.arange(48)
    model = xr.Dataset({"top": 30.0, "bottom": 0.0, "k": 5.0}, {"layer": [1], "y": y, "x": x})
    is_lake = (model.x == x[-1]) & (model.y == 0)
    model["active"], model["convertible"] = model.x != x[20], convertible
    model["recharge"] = xr.where(model.x < x[20], 1e-4, 0.0) + 0 * model.y
    model["initial_head"], model["general_head_conductance"] = xr.where(is_lake, 12.0, 15.0), 50.0
    adrift = model.assign(general_head=xr.where(model.x == 0, 20.0, np.nan) + 0 * model.y)
    moored = model.assign(general_head=adrift.general_head.where(~is_lake, 25.0))
    cases = {"adrift": (adrift, 12.0), "moored": (moored, 25.0)}
    loads = {name: stored(connected, tmp_path, it, name)[0] for name, (it, _) in cases.items()}
    for first, tonight in [("adrift", "moored"), ("moored", "adrift"), ("adrift", "adrift"), ("moored", "moored")]:
        night = layered.night(f"{tmp_path.name}-{first}", tmp_path / f"{tonight}.zarr", connected, start=loads[first])
        np.testing.assert_allclose(night.window(x=(x[21], x[-1])), cases[tonight][1], atol=1e-3)
        assert_alike(connected, night, loads[tonight], atol=1e-3)


def test_steps_of_any_length_and_with_any_boundaries_share_one_model(connected, tmp_path):
    model = polder(4, rows=40, columns=50, dated=True)
    model["river_stage"] = model.river_stage.where((model.time != model.time[1]) | (model.top > 10))
    model["fixed_head"] = xr.where((model.x == model.x[-1]) & (model.time > model.time[1]), 4.0, np.nan)
    before = len(connected.models())
    states = stored(connected, tmp_path, model)
    assert len(connected.models()) == before + 1
    # Each step that a client sends is assembled as a model of its own.
    sent = layered.solve(model, cluster=connected)
    for step, state in enumerate(states):
        np.testing.assert_allclose(state.window(), sent["head"][step], atol=1e-5)
        np.testing.assert_allclose(
            state.budget.inflow, sent.inflow[step].sel(boundary=state.budget.boundary), atol=0.02
        )
        assert connected._run("verify", state.job.id)["verified"]


def bytes_of_a_kept_step(folder, family, cells):
    """For each active cell, in all copies: what five more months take, whose stages, beds and recharge all change."""
    active = regions.store.write(regions.FAMILIES[family].of_size(cells, 1), folder / "region.zarr", 7, processes=1)
    model = xr.open_zarr(folder / "region.zarr", consolidated=False).load().drop_encoding()
    model = model.assign_coords(time=np.cumsum([31.0, 28, 31, 30, 31, 30, 31]))
    rise = 0.3 * np.sin(model.time / 58 + model.x / model.x.max())
    model = model.assign({name: model[name] + rise for name in ("river_stage", "river_bottom")})
    with LocalCluster(folder, "--sites", 1, "--workers", 2) as cluster:

        def size():
            files = [it.stat() for it in cluster.folder.rglob("*") if "blobs" in it.parts and it.is_file()]
            return sum({it.st_ino: it.st_size for it in files}.values())

        sizes = []
        for steps in (2, 7):
            store = write(model.isel(time=slice(steps)), folder / "months.zarr", seal=True)
            assert [it["certified"] for it in cluster.run("simulate", store).lines] == [True] * steps
            sizes.append(size())
    return (sizes[1] - sizes[0]) / 5 / active


def test_a_kept_step_with_other_stages_takes_few_bytes(tmp_path):
    assert 4 < bytes_of_a_kept_step(tmp_path, "deep", 60_000) < 30
