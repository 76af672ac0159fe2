"""Members with other properties and boundaries, and what they observe. Each is held to a store that was changed in the same way."""

import inspect
import re
import shutil
import subprocess

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, Cluster, layered, series
from freewheel.command import _program
from freewheel.options import JobOptions
from polder import polder
from test_replaced_stresses import assert_alike, stored
from valley import WELL, through, valley, write


def solved(connected, name, **options):
    job = connected.watch(connected.submit(name, **options))
    return layered.State(None, job.certified(), job, connected)


def test_changes_give_the_heads_of_a_store_that_has_them(connected, tmp_path):
    model = polder(5, rows=40, columns=44).drop_vars("k_vertical")
    (first,) = stored(connected, tmp_path, model)
    draw = np.exp(np.sin(model.x / 900) * np.cos(model.y / 700))
    lakes = model.general_head.shift(x=1)
    changes = [
        {"variable": "k_vertical", "layer": (1, 3), "scale": 0.01},
        {"variable": "k", "scale": write(draw.to_dataset(name="multiplier"), tmp_path / "draw.zarr")},
        {"variable": "k_y", "row": (5, 30), "set": 3},
        {"variable": "river_conductance", "system": "IJssel é", "layer": 0, "scale": 4},
        {"variable": "drain_elevation", "column": (20, 44), "set": 3.5},
        {"variable": "general_head", "set": write(lakes.to_dataset(), tmp_path / "lakes.zarr")},
        {"variable": "bottom", "layer": 2, "add": -15},
        {"variable": "recharge", "row": 7, "scale": 3},
        {"variable": "well_rate", "well": "north", "set": -2500},
    ]
    rows, columns = (xr.DataArray(np.arange(model.sizes[it]), dims=it) for it in "yx")
    changed = model.assign(
        k=model.k * draw,
        k_vertical=model.k * draw * xr.where(model.layer > 1, 0.01, 1),
        k_y=model.k_y.where((rows < 5) | (rows >= 30), 3),
        river_conductance=model.river_conductance
        * xr.where((model.river_system == "IJssel é") & (model.layer == 1), 4, 1),
        drain_elevation=model.drain_elevation.where((columns < 20) | model.drain_elevation.isnull(), 3.5),
        general_head=lakes,
        bottom=model.bottom - 15 * (model.layer == 3),
        recharge=model.recharge * xr.where(rows == 7, 3, 1),
        well_rate=model.well_rate.where(model.well != "north", -2500),
    )
    (loaded,) = stored(connected, tmp_path, changed, "changed")
    member = solved(connected, f"{tmp_path.name}-first", changes=changes, x0=first.job)
    assert_alike(connected, member, loaded)
    assert member.job.json["model"] == first.job.json["model"]
    assert [it["variable"] for it in member.job.json["changes"]["changes"]] == [it["variable"] for it in changes]


def test_changes_that_do_not_fit_are_refused_by_name(connected, tmp_path):
    stored(connected, tmp_path, model := polder(6))
    holed = write(xr.Dataset({"multiplier": xr.ones_like(model.top).where(model.top > 10)}), tmp_path / "holed.zarr")
    for change, why in [
        ({"variable": "kk", "scale": 2}, '"kk" cannot be changed; choose one of top, bottom, k,'),
        ({"variable": "barrier_x", "set": 2}, "the model has no barrier_x"),
        ({"variable": "k", "scale": 2, "add": 1}, "exactly one of"),
        ({"variable": "k", "scale": 0}, "must have a positive conductivity"),
        ({"variable": "k", "scale": [2]}, "take a number, or the path"),
        ({"variable": "k", "step": 0, "scale": 2}, "takes no `step`"),
        ({"variable": "k", "system": "main", "scale": 2}, "takes no `system`"),
        ({"variable": "k", "set": holed}, "needs a variable k"),
        ({"variable": "recharge", "layer": 0, "scale": 2}, "takes no `layer`"),
        ({"variable": "recharge", "row": 14, "scale": 2}, "there is no row 14"),
        ({"variable": "recharge", "scale": holed}, "recharge"),
        ({"variable": "river_stage", "scale": holed}, "wrong values for its rivers"),
        ({"variable": "river_stage", "system": "Rhine", "add": 1}, 'no river_system "Rhine"'),
        ({"variable": "well_rate", "well": "east", "scale": 2}, 'no well "east"'),
    ]:
        with pytest.raises(BadInput, match=why):
            connected.submit(f"{tmp_path.name}-first", changes=[change])


def test_a_member_observes_heads_by_coordinates_and_flows_by_zone_and_system(connected, tmp_path):
    model = polder(7, rows=40, columns=44)
    stored(connected, tmp_path, model)
    zones = (1 + (model.x > model.x[9]) + 2 * (model.top > 10)).rename("zone")
    x, y = model.x.values[30] + 60, model.y.values[4] - 70
    observe = [
        {"flow": "rivers", "system": "ditches"},
        {"x": x, "y": y, "layer": 2},
        {"table": "observations"},
        {"row": 39, "column": 0, "layer": (0, 2)},
        {"flow": "drains", "row": (3, 33), "column": (10, 40), "layer": 0},
        {"flow": "rivers", "system": "main", "zones": write(zones.to_dataset(), tmp_path / "z.zarr"), "zone": (1, 6)},
        {"flow": "wells"},
    ]
    members = {"loose": {"changes": [{"variable": "k", "layer": 1, "scale": 30}]}, "same": {}}
    found = series.batch(f"{tmp_path.name}-first", members, observe=observe, cluster=connected)
    kept = series.scenarios(f"{tmp_path.name}-first", members, observe=observe, cluster=connected)
    here = series.batch(str(tmp_path / "first.zarr"), members, observe=observe)
    for name, factor in [("loose", xr.where(model.layer == 2, 30, 1)), ("same", 1)]:
        true = layered.solve(model.assign(k=model.k * factor), flows=True)
        expected = [
            true.river_flow.sel(river_system="ditches").sum(),
            true["head"][1, 4, 30],
            *true.observation_head,
            *true["head"][:2, 39, 0],
            true.drain_flow.isel(layer=0, y=slice(3, 33), x=slice(10, 40)).sum(),
            *(true.river_flow.sel(river_system="main").where(zones == it).sum() for it in range(1, 6)),
            -2000,
        ]
        for observed in (found.observed.sel(member=name), here.observed.sel(member=name), kept[name].observed):
            np.testing.assert_allclose(observed, np.array(expected, float), rtol=1e-5, atol=1e-5)

    for wrong, why in [
        ({"x": 0, "y": y, "layer": 1}, "outside the grid"),
        ({"x": x, "y": y}, "layer"),
        ({"flow": "river"}, "expected one of"),
        ({"flow": "rivers", "system": "Rhine"}, 'no system of rivers "Rhine"'),
        ({"flow": "rivers", "zone": 1}, "both `zones` and `zone`"),
    ]:
        with pytest.raises(BadInput, match=why):
            series.batch(f"{tmp_path.name}-first", members, observe=[wrong], cluster=connected)


def test_a_hundred_thousand_observations_are_kept_for_whoever_collects_them(connected, tmp_path):
    model, name = polder(8, rows=40, columns=44), f"{tmp_path.name}-first"
    stored(connected, tmp_path, model)
    cells = {it: np.random.default_rng(len(it) + ord(it[0])).choice(model[it], 100_000) for it in ("x", "y", "layer")}
    observe = [
        dict(zip(cells, cell, strict=True)) for cell in zip(*(it.tolist() for it in cells.values()), strict=True)
    ]
    members = {"wet": {"changes": [{"variable": "recharge", "scale": 2}]}}
    batch = series.start_batch(name, members, observe=observe, cluster=connected, start="last")
    found = series.collect(batch, connected)
    heads = solved(connected, name, **members["wet"]).window()
    np.testing.assert_allclose(found.observed[0], heads.sel({it: xr.DataArray(cells[it]) for it in cells}), atol=1e-5)
    xr.testing.assert_equal(series.collect(batch, connected), found)
    assert found.job.item() not in [job.id for job in connected.jobs()]
    connected.delete_batch(batch)
    with pytest.raises(BadInput, match="at most 100000 values"):
        series.batch(name, members, observe=[{}] * 19, cluster=connected)


def test_a_member_that_starts_from_a_job_cannot_change_the_initial_heads(connected, tmp_path):
    model = write(through([10, 20], valley()), tmp_path / "restarted.zarr")
    job = layered.simulate(model, connected)[-1].job.id
    wetter, fuller = ({it: {"changes": [{"variable": it, "scale": 1.1}]}} for it in ("recharge", "initial_head"))
    assert series.batch("restarted", wetter, observe=[WELL], cluster=connected, start=job).certified.all()
    with pytest.raises(BadInput, match="do not read initial_head"):
        series.batch("restarted", wetter | fuller, observe=[WELL], cluster=connected, start=job)


def test_members_of_a_model_with_times_take_every_step(connected, tmp_path):
    model = polder(9, dated=True)
    stored(connected, tmp_path, model, keep=[])
    wetter = model.recharge * xr.where(model.time == model.time[1], 4, 1)
    cases = {
        "porous": ({"variable": "specific_yield", "scale": 2}, {"specific_yield": 0.3}),
        "full": ({"variable": "initial_head", "add": 2}, {"initial_head": 7.0}),
        "storm": ({"variable": "recharge", "step": 1, "scale": 4}, {"recharge": wetter}),
        "tight": ({"variable": "k_vertical", "scale": 0.1}, {"k_vertical": model.k_vertical / 10}),
    }
    members = {name: {"changes": [change]} for name, (change, _) in cases.items()}
    members["broken"] = {"changes": [{"variable": "river_conductance", "step": 1, "set": -1}]}
    observe = [{"table": "observations"}, {"flow": "storage"}]
    found = series.batch(f"{tmp_path.name}-first", members, observe=observe, cluster=connected)
    assert found.certified.sel(member="broken").values.tolist() == [True, False, False]
    base = series.batch(f"{tmp_path.name}-first", {"base": {}}, observe=observe, cluster=connected)
    np.testing.assert_allclose(base.observed[0, :, :2], layered.solve(model).observation_head, atol=1e-5)
    for name, (_, variables) in cases.items():
        true, observed = layered.solve(model.assign(variables)), found.observed.sel(member=name)
        np.testing.assert_allclose(observed[:, :2], true.observation_head, atol=1e-5)
        np.testing.assert_allclose(observed[:, 2], (true.inflow - true.outflow).sel(boundary="storage"), atol=0.01)


@pytest.mark.parametrize(
    "command, functions, otherwise",
    [
        ("submit", [Cluster.submit], "rhs from_job wait live"),
        ("series", [], "here rhs fixed_point pagerank damping heading from_job detach x0 out"),
        (
            "simulate",
            [layered.simulate, layered.State.zone_budget],
            "here keep_last no_budget x0 also from_job from_heads",
        ),
    ],
)
def test_python_has_every_option_of_the_command(command, functions, otherwise):
    """`otherwise` are those that it has under another name or as another call, or that the command refuses."""
    manual = subprocess.run([_program(), command, "--help"], capture_output=True, text=True, check=True).stdout
    flags = {it.replace("-", "_") for it in re.findall(r"^ {2,6}--([a-z0-9-]+)", manual, re.M)}
    taken = {name for function in functions for name in inspect.signature(function).parameters}
    taken |= {"series": series.Options.__optional_keys__, "simulate": JobOptions.__optional_keys__}.get(command, set())
    of_the_connection = {"json", "cluster", "near", "api", "credentials", "patience"}
    assert len(flags) > 15
    assert flags - {it.removesuffix("_s") for it in taken} - of_the_connection <= set(otherwise.split())


def test_a_batch_is_observed_anew_once_the_table_of_observations_has_changed(connected, tmp_path):
    def observed():
        observe = [{"table": "observations"}]
        return series.batch(tmp_path.name, {"base": {}}, observe=observe, cluster=connected).observed.values.ravel()

    places = {"observation_x": [250.0, 850], "observation_y": [350.0, 650], "observation_layer": [1, 1]}
    model = valley().drop_dims("observation", errors="ignore")
    model = model.assign({name: ("observation", values) for name, values in places.items()})
    connected.load(tmp_path.name, store := write(model, tmp_path / "valley.zarr"))
    before = observed()
    shutil.rmtree(store), write(model.isel(observation=[1, 0]), store)
    assert abs(before[0] - before[1]) > 1e-3
    np.testing.assert_allclose(observed(), before[::-1], atol=1e-5)
