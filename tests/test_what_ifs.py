"""A what-if has its own wells, its own matrix and its own past, and all that is said of it comes from those."""

import json

import numpy as np
import pytest
import xarray as xr

from operated_cluster import OperatedCluster
from support import BAD_INPUT
from test_tidying import name  # noqa: F401
from valley import WELL, refusal, true_head, valley, write

# ruff: noqa: F811 (the fixture)

SCREEN, FAR_AWAY = {"row": 7, "column": 7}, {"row": 0, "column": 14, "layer": 1, "add": 1e-9}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with OperatedCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        yield cluster


def lakeside(side=15, **variables):
    centres = 100 * (np.arange(side) + 0.5)
    usual = {"top": 40.0, "bottom": ("layer", [20.0, 0.0]), "k": 0.5, "general_head_conductance": 100.0}
    model = xr.Dataset(usual | variables, {"layer": [1, 2], "y": centres, "x": centres})
    return model.assign(general_head=xr.where(model.x == 50, 25.0, np.nan))


def town(**variables):
    """Its well is screened in both layers."""
    well = {"well_y": 750, "well_x": 750, "well_screen_top": 40.0, "well_screen_bottom": 0.0}
    return lakeside(recharge=1e-4, **variables).assign(
        **well, well=np.array(["town"], object), well_rate=("well", [-300.0])
    )


def load(cluster, name, model, *options):
    return cluster.run("load", write(model, cluster.home / f"{name}.zarr"), "--name", name, *options).json()["name"]


def solved(cluster, model, **submission):
    job = cluster.ask("POST", "/v1/jobs", {"model": model} | submission)["id"]
    assert cluster.run("watch", job).json()["certified"]
    return job


def heads(cluster, job, **zone):
    return np.frombuffer(cluster.persist("POST", f"/v1/jobs/{job}/values", [zone])[1])


@pytest.mark.parametrize("convertible", [False, True])
def test_the_gradient_of_an_edited_job_shares_its_screens_anew(cluster, name, tmp_path, convertible):
    def with_k(factor):
        model = town(k=("layer", [20 * factor, 10.0]), k_vertical=1e-3, convertible=convertible)
        return load(cluster, f"{name}-{factor}", model)

    less, model, more = map(with_k, [0.999, 1, 1.001])
    what_ifs = [
        {"edits": [FAR_AWAY]},
        {"edits": [{"layer": 0, "add": 0.5}]},
        {"edits": [SCREEN | {"scale": 1.2}]},
        {"edits": [SCREEN | {"layer": 0, "scale": -0.5}]},
        {"edits": [SCREEN | {"layer": 0, "set": -20}]},
        {"edits": [SCREEN | {"scale": 0}], "changes": [{"variable": "recharge", "scale": 2}]},
    ]
    for at, what_if in enumerate(what_ifs):
        low, job, high = (solved(cluster, it, rtol=1e-10, **what_if) for it in (less, model, more))
        low, high = (heads(cluster, it, row=7, column=9, layer=0).item() for it in (low, high))
        cluster.run("gradient", job, "--head", "950,750,1", "--by", "k", "--out", tmp_path / f"{at}.nc").json()
        found = 20 * xr.load_dataset(tmp_path / f"{at}.nc").k.sel(layer=1).sum().item()
        assert found == pytest.approx((high - low) / 0.002, rel=1e-3), what_if


@pytest.mark.parametrize(
    ("edit", "asked"),
    [(FAR_AWAY, 300), (SCREEN | {"scale": 1.1}, 330), (SCREEN | {"layer": 1, "add": 50}, 250)],
    ids=["elsewhere", "scaled", "lessened"],
)
def test_a_well_that_falls_short_in_an_edited_job_is_named_and_whole(cluster, name, edit, asked):
    job = solved(cluster, load(cluster, name, town(convertible=True)), edits=[edit])
    [well], budget = cluster.run("shortfall", job).json()["wells"], cluster.run("budget", job).json()
    assert (well["well"], well["name"], well["asked"]) == (0, "town", pytest.approx(asked))
    assert well["got"] == pytest.approx(budget["wells"]["outflow"] - edit.get("add", 0))


@pytest.mark.parametrize("factor", [1e-12, 1e-15, 1e-20])
def test_a_tight_wall_makes_no_water(cluster, name, factor):
    model = load(cluster, name, lakeside(20, k=7.3, top=39.1))
    job = solved(cluster, model, edits=[{"row": [5, 15], "column": [5, 15], "scale_couplings": factor}], max_error=1e-3)
    assert heads(cluster, job, layer=[0, 2]) == pytest.approx(25, abs=1e-3)


def test_the_same_lens_in_another_block_gets_a_set_up_of_its_own(cluster, name):
    """With that of the first lens its method would diverge, and it would step down."""
    model = lakeside(192, k=10.0, recharge=1e-5)
    alone, after = (load(cluster, name + it, model, "--blocks", 16) for it in "ab")

    def lens(model, at):
        changes = [{"variable": "k", "row": [at, at + 20], "column": [at, at + 20], "scale": 1e4}]
        return cluster.run("status", solved(cluster, model, changes=changes)).json()["method"]

    lens(after, 60)
    assert lens(after, 108) == lens(alone, 108)


def test_steps_do_not_start_from_a_mirrored_aquifer(cluster, name, tmp_path):
    own = solved(cluster, load(cluster, name, valley()))
    alike = solved(cluster, load(cluster, name + "-alike", valley()))
    mirrored = solved(cluster, load(cluster, name + "-mirrored", valley().isel(y=slice(None, None, -1))))
    plan = {"storage": [{"capacity": 2000}], "steps": [{"duration": 0.1}], "observe": [WELL]}
    (file := tmp_path / "steps.json").write_text(json.dumps(plan))
    for start in own, alike:
        [step] = cluster.run("series", name, file, "--from-job", start).lines
        assert step["observed"] == pytest.approx([true_head(valley())])
    assert "other coordinates" in refusal(cluster.run("series", name, file, "--from-job", mirrored).json(BAD_INPUT))
    step = {"model": name, "from_job": mirrored, "step": {"duration": 0.1, "storage": plan["storage"]}}
    status, answer = cluster.persist("POST", "/v1/jobs", step)
    assert status == 400 and b"other coordinates" in answer
