"""Fields, nights, starts and gradients together. What a store says of itself is obeyed, or it is refused."""

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, layered, sensitivity, series
from polder import polder
from test_replaced_stresses import RIVERS, stored
from valley import write

OBSERVE = [{"table": "observations"}, {"flow": "rivers"}]


def members(connected, tmp_path, changes, **options):
    asked = {name: {"changes": [change]} for name, change in changes.items()}
    return series.batch(f"{tmp_path.name}-first", asked, observe=OBSERVE, cluster=connected, **options)


def test_a_field_changes_only_what_its_labels_say(connected, tmp_path):
    model = polder(dated=True, degrees=True)
    model = model.assign_coords(well_name=("well", model.well.values)).drop_vars("well")
    stored(connected, tmp_path, model)
    systems, wells, times, columns = (
        xr.full_like(model[it], 2, float).drop_attrs(deep=False) for it in ("river_system", "well_name", "time", "x")
    )
    fields = {
        "a system": ("river_conductance", systems[0]),
        "a well": ("well_rate", wells[0]),
        "a date": ("recharge", times[0]),
        "a meridian": ("recharge", columns.rename(x="lon")[0]),
        "other dates": ("recharge", times.assign_coords(time=model.time.values + np.timedelta64(366, "D"))),
        "another order": ("well_rate", wells[::-1]),
        "dates": ("recharge", times),
        "columns": ("recharge", columns),
        "wells": ("well_rate", wells),
    }
    changes = {
        name: {"variable": variable, "scale": write(field.to_dataset(name="multiplier"), tmp_path / f"{name}.zarr")}
        for name, (variable, field) in fields.items()
    }
    changes["limited"] = changes["a system"] | {"system": "main"}
    changes["by number"] = changes["limited"] | {"scale": 2}
    found = members(connected, tmp_path, changes)
    refusals = {
        "a system": "says that it is of river_system main",
        "a well": "says that it is of well north",
        "a date": "says that it is of time 2020-01-31",
        "a meridian": "says that it is of x 5.004",
        "other dates": "another coordinate time",
        "another order": "another coordinate well_name",
    }
    for name, why in refusals.items():
        assert why in found.message.sel(member=name)[0].item()
    assert found.certified.drop_sel(member=list(refusals)).all(), found.message.values
    for one, other in ("limited", "by number"), ("dates", "columns"):
        np.testing.assert_allclose(found.observed.sel(member=one), found.observed.sel(member=other), rtol=1e-5)


def test_a_night_that_was_cut_is_refused(connected, tmp_path):
    whole = polder().isel(general_head_system=0, drop=True)
    lakes = whole[["general_head", "general_head_conductance"]]
    stored(connected, tmp_path, whole.drop_vars(lakes.data_vars))
    for night, why in [
        (lakes.sel(layer=1), "general_head is of one layer"),
        (lakes.isel(layer=[0, 1, 2, 0]).drop_vars("layer"), "other coordinates y, x or layer"),
        (whole[RIVERS].sel(river_system="ditches", drop=True), "other systems of rivers"),
    ]:
        with pytest.raises(BadInput, match=why):
            layered.night(f"{tmp_path.name}-first", write(night, tmp_path / "night.zarr", seal=True), connected)


def test_transient_cannot_be_changed(connected, tmp_path):
    stored(connected, tmp_path, polder(dated=True).assign(transient=("time", [True] * 3)))
    with pytest.raises(BadInput, match='"transient" cannot be changed'):
        members(connected, tmp_path, {"steady": {"variable": "transient", "set": 0}})


def test_other_units_are_refused(connected, tmp_path):
    model = polder(dated=True)
    with pytest.raises(BadInput, match='k_y is in "m/s"'):
        layered.solve(model.assign(k_y=model.k_y.assign_attrs(units="m/s")))
    heads = xr.full_like(model.bottom, 16).assign_attrs(units="ft").to_dataset(name="head")
    with pytest.raises(BadInput, match='head is in "ft"'):
        stored(connected, tmp_path, model, start=write(heads, tmp_path / "heads.zarr"))


def test_a_gradient_shares_no_screen_by_a_later_k(connected, tmp_path):
    (state,) = stored(connected, tmp_path, model := polder())
    screen = {"x": float(model.x[9]), "y": float(model.y[3]), "screen_top": 0, "screen_bottom": -50}
    write(model.assign(k=model.k * model.layer**3), tmp_path / "first.zarr", seal=True)
    with pytest.raises(BadInput, match="the k of .* has changed"):
        sensitivity.gradient(state, heads=screen, by="pumping")


def test_a_gradient_needs_no_exact_fixed_heads(connected, tmp_path):
    model = polder()[["top", "bottom", "k", "recharge", "convertible"]]
    model["fixed_head"] = xr.full_like(model.top, 7.7978304566852).where((model.x > model.x[3]) & (model.layer == 1))
    (first,) = stored(connected, tmp_path, model)
    head = {"x": float(model.x[1]), "y": float(model.y[3]), "layer": 2}
    for rise in 0.1, 0.37, 0.73:
        changes = [{"variable": "fixed_head", "add": rise}]
        job = connected.watch(connected.submit(f"{tmp_path.name}-first", changes=changes, x0=first.job))
        found = sensitivity.gradient(layered.State(None, job.certified(), job, connected), heads=head, by="k").k
        loaded = sensitivity.gradient(model.assign(fixed_head=model.fixed_head + rise), heads=head, by="k").k
        np.testing.assert_allclose(found, loaded, atol=1e-4 * float(abs(loaded).max()))


def test_an_atol_of_nothing_is_no_other_simulation(connected, tmp_path):
    first = stored(connected, tmp_path, polder(dated=True), atol=0.0)
    again = layered.simulate(tmp_path / "first.zarr", connected, name=f"{tmp_path.name}-first")
    assert [it.job.id for it in again] == [it.job.id for it in first]


def test_members_start_from_no_job_on_other_coordinates(connected, tmp_path):
    steady, model = (polder(dated=it).drop_vars("active") for it in (False, True))
    (mirrored,) = stored(connected, tmp_path, steady.sortby("y"), "mirrored")
    stored(connected, tmp_path, model)
    with pytest.raises(BadInput, match="other coordinates y, x or layer"):
        members(connected, tmp_path, {"wet": {"variable": "recharge", "scale": 2}}, start=mirrored.job)


def test_members_take_the_steps_that_a_simulation_has_grown_by(connected, tmp_path):
    model = polder(dated=True)
    for steps in 2, 3:
        stored(connected, tmp_path, model.isel(time=slice(steps)))
    found = members(connected, tmp_path, {"loose": {"variable": "k", "scale": 2}})
    assert found.certified.all(), found.message.values
    loaded = layered.solve(model.assign(k=(2 * model.k).assign_attrs(model.k.attrs)))
    np.testing.assert_allclose(found.observed[0, :, :2], loaded.observation_head, atol=1e-5)


def test_a_step_with_no_drains_has_their_systems_too():
    model = polder(dated=True)
    model["drain_elevation"] = model.drain_elevation.where(model.time.dt.month != 2)
    result = layered.solve(model, zones=(model.top > 10).astype(int))
    for outflow in result.drain_outflow, result.zone_drain_outflow.sum("zone"):
        assert (outflow > 0).values.tolist() == [[True, True], [False, False], [True, True]]


def test_a_well_that_was_cut_out_has_its_flow():
    assert layered.solve(polder().sel(well="north"), flows=True).flow_by_well.item() == pytest.approx(-900)
