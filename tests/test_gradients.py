"""Gradients by the adjoint method: against central differences and closed forms, and on a cluster."""

import json
import signal

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from freewheel import BadInput, NotCertified, layered, sensitivity
from lab import Cluster, Fleet, Lab
from lab.waiting import wait_until
from random_gradients import KINDS, draw, objective, trial
from support import BAD_INPUT, freewheel

pytestmark = pytest.mark.filterwarnings(
    "ignore:nothing holds the level", "ignore:Consolidated", "ignore:The data type", "ignore:.* ran dry"
)


def strip(columns=12, **variables):
    model = xr.Dataset(coords={"layer": [1], "y": [50.0], "x": 50.0 + 100 * np.arange(columns), "dy": ("y", [100.0])})
    return model.assign(
        {"top": 30.0, "bottom": 0.0, "k": 5.0, "fixed_head": xr.where(model.x == 50, 10.0, np.nan)} | variables
    )


def head_at(x):
    return {"x": x, "y": 50, "layer": 1}


def stored(model, path):
    model.to_zarr(path, mode="w", write_empty_chunks=True)
    return path


def assert_same(found, expected):
    assert "k" in found and set(found) - {"objective", "simulated"} == set(expected) - {"objective", "simulated"}
    for name in found:
        np.testing.assert_allclose(found[name], expected[name], atol=1e-5 * float(abs(expected[name]).max()))


@pytest.mark.parametrize("seed", [0, 9, 20, 21, 22], ids=lambda seed: KINDS[seed % len(KINDS)])
def test_every_derivative_matches_central_differences(seed):
    errors = trial(seed).errors
    assert {"k", "recharge", "pumping", "general_head_conductance"} <= set(errors) and max(errors.values()) < 1e-4, (
        errors
    )


def test_capture_between_two_fixed_heads_falls_in_a_straight_line():
    model = strip(11, fixed_head=("x", [10, *[np.nan] * 9, 12]))
    found = sensitivity.gradient(model, flows={"boundary": "fixed heads", "x": (0, 200)}, by="pumping")
    assert set(found) == {"pumping", "objective", "simulated"} and found["objective"] == pytest.approx(-30)
    np.testing.assert_allclose(found["pumping"].squeeze(), [0, *np.linspace(0.9, 0.1, 9), 0], atol=1e-7)


def test_a_gentle_water_table_keeps_multigrid_on_the_grid_and_all_its_capture_sums_to_one(tmp_path):
    centres, dice = 50.0 + 100 * np.arange(96), np.random.default_rng(0)
    model = xr.Dataset(coords={"layer": [1, 2], "y": centres, "x": centres})
    model = model.assign(top=60.0, bottom=("layer", [0.0, -20]), convertible=("layer", [1, 0]), recharge=3e-4)
    model["k"] = ("y", "x"), dice.lognormal(2, 1, (96, 96))
    model = model.assign(general_head=xr.where(model.x == 50, 20.0, np.nan), general_head_conductance=100.0)
    flags = "--flow", "general heads", "--blocks", 9, "--out", tmp_path / "capture.zarr", "--json"
    job = freewheel("gradient", stored(model, tmp_path / "plain.zarr"), *flags).json()
    assert job["method"] == "grid-tiers"
    np.testing.assert_allclose(xr.open_zarr(tmp_path / "capture.zarr", chunks=None)["pumping"], 1, atol=1e-5)


def test_water_that_nothing_holds_has_no_derivatives_and_its_head_no_gradient():
    # Rain on three cells, a dry ridge, a pond behind that, and beyond a gap an island.
    model = strip(convertible=1, initial_head=5.0, bottom=("x", [0, 0, 0, 0, 20, 20, 0, 0, 0, 0, 0, 0.0]))
    model = model.assign(recharge=1e-3 * (model.x < 400), active=model.x != 950)
    found = sensitivity.gradient(model, heads=head_at(350)).squeeze()
    assert (found["recharge"][1:4] > 0).all() and np.isnan(found["k"][9])
    np.testing.assert_allclose(found[["k", "pumping"]].isel(x=[4, 5, 6, 7, 8, 10, 11]).to_array(), 0, atol=1e-9)
    np.testing.assert_allclose(found["recharge"][[4, 5, 6, 7, 8, 10, 11]], [np.nan] * 5 + [0] * 2, atol=1e-9)
    for x in 50, 550:
        assert abs(sensitivity.gradient(model, heads=head_at(x))["k"]).max() < 1e-9
    with pytest.raises(BadInput, match=r"x 1050\.0 has no gradient, since nothing holds"):
        sensitivity.gradient(model, heads=head_at(1050))
    with pytest.raises(NotCertified), pytest.warns(RuntimeWarning, match="in a hollow"):
        sensitivity.gradient(model, heads=head_at(750))


@pytest.mark.parametrize("x", [450, 750])
def test_more_rain_on_still_ground_is_not_said_to_do_nothing(x):
    model = strip(9, convertible=1, initial_head=5.0, bottom=("x", [0, 0, 0, 0, 20, 20, 0, 0, 0.0]))
    dry, wet = (
        sensitivity.gradient(model.assign(recharge=1e-3 * (model.x < 400) + more * (model.x == x)), heads=head_at(350))
        for more in (0, 1e-5)
    )
    assert wet["objective"] - dry["objective"] > 1e-3
    assert dry["recharge"].sel(x=x).isnull().all()


RIDGE = [0, 0, 0, 0, 20, 20, 0, 0, 0.0]


def with_wells(model, rates):
    return model.assign(well_x=("well", list(rates)), well_y=50.0, well_layer=1, well_rate=("well", [*rates.values()]))


@pytest.mark.parametrize("upstream", [False, True])
@pytest.mark.parametrize(
    "terms",
    [
        lambda model: with_wells(model, {450.0: -0.1}),
        lambda model: with_wells(model, {550.0: -100.0}),
        lambda model: with_wells(model, {750.0: -0.1}),
        lambda model: with_wells(model, {650.0: 1.0, 850.0: -1.0}),
        lambda model: model.assign(drain_elevation=xr.where(model.x == 450, 20.0, np.nan), drain_conductance=10.0),
    ],
    ids=["a dry well", "a dry well over the pond", "a hollow that is pumped dry", "wells that balance", "a dry drain"],
)
def test_rain_on_a_dry_ridge_or_behind_it_has_no_derivative_whatever_terms_they_have(terms, upstream):
    model = strip(9, convertible=1, initial_head=5.0, bottom=("x", RIDGE), upstream_weighting=upstream)
    model = terms(model.assign(recharge=1e-3 * (model.x < 400)))
    found = sensitivity.gradient(model, heads=head_at(350))["recharge"].squeeze()
    assert (found[1:4] > 0).all() and found[4:].isnull().all(), found.values


def test_a_table_for_pest_does_not_sum_a_missing_derivative_as_0():
    model = strip(9, convertible=1, initial_head=5.0, bottom=("x", RIDGE))
    model = with_wells(model.assign(recharge=2.0**-10 * ((model.x < 400) | (model.x == 650))), {850.0: -1e4 / 2**10})
    table = sensitivity.for_pest(sensitivity.jacobian(model, heads=head_at(350)), model, {"recharge": model.x // 600})
    assert table["recharge_0"].item() > 0 and np.isnan(table["recharge_1"].item())


def test_rain_on_a_still_island_is_not_said_to_miss_its_idle_drain():
    model = strip(9, convertible=1, initial_head=5.0, bottom=0.0, drain_conductance=100.0)
    model = model.assign(active=model.x != 450, drain_elevation=xr.where(model.x == 650, 8.0, np.nan))
    dry, wet = (
        sensitivity.gradient(
            model.assign(recharge=1e-3 * (model.x < 400) + more * (model.x == 850)), flows={"boundary": "drains"}
        )
        for more in (0, 1e-5)
    )
    assert abs(wet["objective"] - dry["objective"]) == pytest.approx(0.1, rel=1e-3)
    assert dry["recharge"].sel(x=850).isnull().all()


@pytest.mark.parametrize("blocks", [1, 6])
@pytest.mark.parametrize("upstream", [False, True])
@pytest.mark.parametrize("start", [5.0, 25.0])
def test_a_pond_is_told_from_held_water_at_rest_across_blocks(tmp_path, start, upstream, blocks):
    bottom = np.repeat([0, 20, 0.0], [22, 2, 24])
    model = strip(48, convertible=1, initial_head=start, bottom=("x", bottom), upstream_weighting=upstream)
    store = stored(model.assign(recharge=1e-3 * (model.x < 400)), tmp_path / "m.zarr")
    freewheel(
        "gradient", store, "--head", "350,50,1", "--blocks", blocks, "--out", tmp_path / "g.zarr", "--json"
    ).json()
    found = xr.open_zarr(tmp_path / "g.zarr", chunks=None)["recharge"].values.ravel()
    assert (found[1:22] > 0).all() and np.isnan(found[24:]).all()


def test_a_jacobians_rows_make_up_the_gradient_of_a_misfit_and_pests_table_foretells_a_change():
    model = draw(18)
    of = objective(model, 18)
    heads, flow = pd.DataFrame(of["heads"][:3]).assign(name=["a", "b", 7]), of["flows"][-1]
    whole, rows = (find(model, heads=heads, flows=flow) for find in (sensitivity.gradient, sensitivity.jacobian))
    assert rows["observation"].values.tolist() == ["a", "b", "7", "flow_0"]
    assert rows["river_conductance"].dims == ("observation", "river_system", "layer", "y", "x")
    weights, observed = (np.array([*heads[it], flow[it]]) for it in ("weight", "observed"))
    assert whole["objective"] == pytest.approx(float(((weights * (rows["simulated"] - observed)) ** 2).sum()))
    slopes = 2 * weights**2 * (rows["simulated"] - observed)
    assert_same((rows.drop_vars("simulated") * slopes).sum("observation", skipna=False), whole)

    table = sensitivity.for_pest(rows, model, {"k": xr.where(model.x > 900, 2, np.nan), "recharge": None})
    assert list(table)[:2] == ["k_2", "recharge_0_0"] and len(table.T) == 1 + rows["recharge"][0].count()
    changed = sensitivity.gradient(model.assign(k=model["k"] * 10 ** (1e-4 * (model.x > 900))), heads=heads, flows=flow)
    np.testing.assert_allclose((changed["simulated"] - rows["simulated"]) / 1e-4, table["k_2"], rtol=0.01, atol=1e-3)


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ({}, "at least one head or flow"),
        ({"heads": head_at(5000)}, "outside"),
        ({"heads": head_at(1150) | {"name": "B7"}}, '"B7" .* is in no active cell'),
        ({"heads": {"x": 350, "y": 50}}, "needs a layer"),
        ({"heads": head_at(350) | {"observd": 3}}, "observd"),
        ({"heads": head_at(350) | {"observed": np.nan}}, "observed is missing"),
        ({"heads": head_at(350) | {"observed": 0, "weight": 1e200}}, "overflows"),
        ({"heads": head_at(350), "by": "k_y"}, "has no k_y"),
        ({"flows": {"boundary": "rivers"}}, "exchanges water with rivers"),
        ({"flows": {"boundary": "wells"}}, "not of wells"),
        ({"flows": {"boundary": "drains", "system": "tiles"}}, 'no system "tiles"'),
    ],
)
def test_a_wrong_objective_is_refused_by_name(options, complaint):
    with pytest.raises(BadInput, match=complaint):
        sensitivity.gradient(strip(active=("x", [1] * 11 + [0])), **options)


def test_a_perfect_fit_has_a_gradient_of_nothing():
    found = sensitivity.gradient(strip(recharge=1e-3), heads=head_at(350) | {"weight": 0})
    assert found["objective"] == 0 and not found["k"].any()


def test_on_a_cluster_the_adjoint_is_a_job_of_that_nights_equations_which_is_verified_reused_and_discarded(
    connected, tmp_path
):
    model = draw(20, side=40)
    of, night = objective(model, 20), model.assign(well_rate=0.5 * model["well_rate"], recharge=1.3 * model["recharge"])
    layered.simulate(stored(model, tmp_path / "steps.zarr"), connected)
    state = layered.night("steps", stored(night, tmp_path / "night.zarr"), connected)
    before = len(connected.jobs()), len(connected.models())

    found = sensitivity.gradient(state, out=tmp_path / "first.zarr", chunk=7, **of)
    assert_same(found, sensitivity.gradient(night, **of))
    layered.seal(tmp_path / "first.zarr", check=True)
    assert connected._run("verify", found.attrs["adjoint_job"])["verified"]
    assert connected.status(found.attrs["adjoint_job"]).certified().vector_hash == found.attrs["adjoint_hash"]
    with pytest.raises(BadInput, match="not loaded from Zarr"):
        connected._run("gradient", found.attrs["adjoint_job"], flow="rivers", out=tmp_path / "none.zarr")
    again = sensitivity.gradient(state, out=tmp_path / "again.zarr", discard=True, **of)
    assert again.attrs["adjoint_job"] == found.attrs["adjoint_job"]
    assert (len(connected.jobs()), len(connected.models())) == before

    stored(model.assign(k=model["k"].where(model["fixed_head"].isnull(), 1.0)), tmp_path / "steps.zarr")
    with pytest.raises(BadInput, match="is not as it was for this job"):
        sensitivity.gradient(state, out=tmp_path / "stale.zarr", discard=True, flows=of["flows"])
    with pytest.raises(BadInput, match="the k of .* has changed"):
        sensitivity.gradient(state, out=tmp_path / "stale.zarr", discard=True, **of)
    assert (len(connected.jobs()), len(connected.models())) == before


def test_a_member_with_other_conductivities_has_their_gradient_and_a_time_step_has_none(connected, tmp_path):
    model = strip(convertible=1, recharge=1e-3)
    layered.simulate(stored(model, tmp_path / "strip.zarr"), connected)
    changes = [{"variable": "k", "column": [3, 5], "scale": 0.5}, {"variable": "k_y", "scale": 3}]
    plan = {"scenarios": [{"name": "tight", "changes": changes, "conductivity": [{"column": [5, 8], "factor": 0.5}]}]}
    (tmp_path / "plan.json").write_text(json.dumps(plan))
    member = connected._run("series", "strip", tmp_path / "plan.json")
    connected._run("gradient", member["id"], head="950,50,1", out=tmp_path / "member.zarr")
    scaled = model.assign(k=xr.where((model.x > 300) & (model.x < 800), 2.5, 5), k_y=15.0)
    assert_same(xr.open_zarr(tmp_path / "member.zarr", chunks=None), sensitivity.gradient(scaled, heads=head_at(950)))

    transient = model.assign_coords(time=[1.0]).assign(specific_storage=1e-4, specific_yield=0.1, initial_head=12.0)
    (step,) = layered.simulate(stored(transient, tmp_path / "day.zarr"), connected)
    with pytest.raises(BadInput, match="only a steady state has a gradient"):
        sensitivity.gradient(step, heads=head_at(950), out=tmp_path / "step.zarr")
    assert (
        freewheel("gradient", tmp_path / "day.zarr", "--head", "950,50,1", "--out", tmp_path / "x.zarr").status
        == BAD_INPUT
    )


@pytest.mark.parametrize("has_spares", [False, True])
def test_only_borders_cross_between_sites_and_a_death_or_a_deletion_spoils_no_gradient(tmp_path, request, has_spares):
    if not has_spares:
        request.getfixturevalue("without_spares")
    centres, dice = 50.0 + 100 * np.arange(2500), np.random.default_rng(1)
    model = xr.Dataset(coords={"layer": [1, 2], "y": centres[:48], "x": centres})
    model = model.assign(top=60.0, bottom=("layer", [0.0, -20]), convertible=("layer", [1, 0]), recharge=3e-4)
    model = model.assign(k=(("y", "x"), dice.lognormal(2, 1, (48, 2500))), drain_conductance=100.0)
    model["drain_elevation"] = xr.where((model.x % 3000 == 50) & (model.layer == 1), 30.0, np.nan)
    store, of = stored(model, tmp_path / "long.zarr"), {"flows": [{"boundary": "drains", "y": [0, 2400]}]}
    (tmp_path / "of.json").write_text(json.dumps(of))
    with Lab(Fleet(9, slow_quarter=False)) as lab:
        cluster = Cluster(lab)
        client = cluster.client
        client("load", store, "--blocks", 9)
        job = client("submit", "long", "--wait")["id"]
        command = "gradient", job, "--of", tmp_path / "of.json", "--chunk", 48, "--discard", "--out"

        before = lab.traffic()
        client(*command, tmp_path / "calm.zarr")
        if lab.can_partition and not has_spares:
            crossed = sum(link["bytes"] for link in lab.traffic().since(before).values())
            # The adjoint's rows have over 20 MB, and the gradient 6.7.
            assert 0 < crossed < 5e6

        with client.spawn(*command, tmp_path / "upset.zarr") as upset:
            wait_until(lambda: len(client("models")) == 2, "the adjoint's model", pause=0.005)
            cluster.coordinator().kill()
            assert not (tmp_path / "upset.zarr/zarr.json").exists()
        assert upset.returncode == 0

        with client.spawn(*command, tmp_path / "orphan.zarr") as orphan:
            wait_until(lambda: len(client("models")) == 2, "the adjoint's model", pause=0.005)
            orphan.send_signal(signal.SIGSTOP)
            try:
                client("delete", "--job", job)
            finally:
                orphan.send_signal(signal.SIGCONT)
        assert orphan.returncode != 0 and not (tmp_path / "orphan.zarr/zarr.json").exists()
        assert (len(client("models")), client("jobs")) == (1, [])
        cluster.check_for_crashes()
    expected = sensitivity.gradient(model, **of)
    for name in "calm.zarr", "upset.zarr":
        assert_same(xr.open_zarr(tmp_path / name, chunks=None), expected)


def test_a_table_for_pest_keeps_the_recharge_of_dry_columns():
    model = strip(convertible=True, initial_head=10.0)
    model = model.assign(bottom=25.0 * (model.x > 900), recharge=1e-5 * (model.x < 800), active=model.x < 1100)
    rows = sensitivity.jacobian(model, heads=[dict(x=550, y=50, layer=1)])
    table = sensitivity.for_pest(rows, model, {"recharge": None})
    assert table.shape == (1, 11) and table.iloc[0, -1] == 0 and table.iloc[0, 5] > 0
