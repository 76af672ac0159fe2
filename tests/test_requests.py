"""A request is answered as it was meant, or refused with the reason."""

import csv
import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import freewheel as package
from freewheel import BadInput, layered, modflow, series
from local_cluster import LocalCluster
from support import BAD_INPUT, freewheel
from valley import SIDE, STRESSES, WELL, head_of, refusal, through, true_head, true_heads, valley, write

HOLE = {"row": 2, "column": 9, "layer": 0}
PUMP = WELL | {"add": -100}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        cluster.run("load", write(valley(), cluster.home / "valley.zarr")).json()
        cluster.python = package.connect(cluster.apis, cluster.authority.parent)
        yield cluster


@pytest.fixture
def saved(tmp_path):
    def save(content, encoding="utf-8", **options):
        (file := tmp_path / f"{len(list(tmp_path.iterdir()))}.json").write_text(
            json.dumps(content, **options), encoding
        )
        return file

    return save


def holed():
    """The sea, at a true head of 0, is in the west."""
    model = valley()
    is_hole = (model.y == model.y[HOLE["row"]]) & (model.x == model.x[HOLE["column"]])
    return model.assign(active=xr.where(is_hole, 0, 1), fixed_head=0 * model.fixed_head)


@pytest.fixture(scope="module")
def state(cluster):
    return layered.simulate(write(holed(), cluster.home / "holed.zarr", seal=True), cluster.python)[0]


def refused_by_api(cluster, path, body):
    status, answer = cluster.persist("POST", path, body)
    assert status == 400, answer
    return refusal(json.loads(answer))


def test_a_transient_model_takes_no_job_that_would_answer_for_one_step_alone(cluster, saved, tmp_path):
    model = through([1, 3, 4], valley())
    steps = cluster.run("simulate", write(model, tmp_path / "days.zarr")).lines
    np.save(tmp_path / "b.npy", np.ones(SIDE**2))
    before = cluster.ask("GET", "/v1/jobs"), cluster.ask("GET", "/v1/models")
    for name in ("days", steps[1]["model"]):
        for words in [
            ["submit"],
            ["submit", "--edits", saved([PUMP])],
            ["submit", "--rhs", tmp_path / "b.npy"],
            ["submit", "--stresses", write(valley()[STRESSES], tmp_path / "night.zarr")],
            ["series", saved({"scenarios": [{"edits": [PUMP]}]}), "--from-job", "last"],
            ["series", saved({"steps": [{"duration": 1}], "storage": [{"capacity": 1}]})],
        ]:
            assert "has times" in refusal(cluster.run(words[0], name, *words[1:]).json(BAD_INPUT)), words
    edited = {"each": {"model": "days"}, "members": [{"edits": [PUMP]}]}
    assert "has times" in refused_by_api(cluster, "/v1/batches", edited)
    assert "no time steps" in refused_by_api(cluster, "/v1/jobs", {"model": "valley", "time_step": 0})
    with pytest.raises(BadInput, match="has times"):
        series.batch("days", {"well": {"edits": [PUMP]}}, observe=[WELL], cluster=cluster.python)
    assert (cluster.ask("GET", "/v1/jobs"), cluster.ask("GET", "/v1/models")) == before

    first = cluster.run("watch", cluster.ask("POST", "/v1/jobs", {"model": "days", "time_step": 0})["id"]).json()
    assert head_of(cluster, first) == pytest.approx(true_heads(model)[0])


def test_what_a_series_would_ignore_is_refused(cluster, saved):
    for plan, reason in [
        ({"scenarios": [{}], "storage": [{"capacity": 1}]}, "`storage` is for `steps`"),
        ({"scenarios": [{"conductivity": [{"layer": 0, "factor": None}]}]}, "factor: a number is null"),
        ({"scenarios": [{"conductivity": [{"layer": 0}]}]}, "needs a `factor`"),
        ({"steps": [{"duration": 1}], "storage": [{"rows": 1, "capacity": 1}]}, "rows"),
    ]:
        assert reason in refusal(cluster.run("series", "valley", saved(plan)).json(BAD_INPUT))
    assert "a zone has one row" in cluster.run("fetch", 1, "--zone", "row=1,row=2").stderr


@pytest.mark.parametrize("keeps_only", [False, True])
def test_a_series_observes_no_head_in_a_cell_that_does_not_exist(cluster, state, saved, tmp_path, keeps_only):
    head = state.window().values[0, WELL["row"], WELL["column"]]
    plan = saved({"scenarios": [{}], "observe": [HOLE, WELL, WELL | {"column": 0}], "keep_only_observed": keeps_only})
    stored = ["holed", plan, "--discard"]
    # The second run is told from notes or from an extract.
    for words in (stored, stored, ["--here", cluster.home / "holed.zarr", plan]):
        line = cluster.run("series", *words, "--table", tmp_path / "table.csv").json()
        assert line["observed"] == [None, pytest.approx(head), pytest.approx(0)]
        (row,) = csv.DictReader((tmp_path / "table.csv").read_text().splitlines())
        assert row["value_0"] == "NaN" and float(row["value_1"]) == pytest.approx(head)


def test_a_cell_that_does_not_exist_is_nan_at_every_door(cluster, state):
    job, zones, here = state.job.id, [HOLE, WELL], cluster.python
    options = {"observe": zones, "cluster": here}
    for found in [
        series.batch("holed", {"a": {}}, **options).observed.values[0],
        series.scenarios("holed", {"a": []}, **options)["a"].observed,
        series.steps("holed", 1.0, [1.0], **options)[0].observed,
        here.fetch_zones(job, zones),
        np.frombuffer(cluster.persist("POST", f"/v1/jobs/{job}/values", zones)[1]),
        cluster.run("fetch", job, "--zone", "row=2,column=9", "--zone", "row=6,column=8").json()["values"],
    ]:
        np.testing.assert_allclose(np.array(found, float), [np.nan, state.window().values[0, 6, 8]], rtol=1e-6)


@pytest.mark.parametrize("limit", ["row", "column", "layer", "unknown"])
def test_null_is_never_all(cluster, state, saved, limit):
    blank, values = {limit: None}, f"/v1/jobs/{state.job.id}/values"
    plans = [
        {"scenarios": [{"edits": [blank | {"add": -1}]}]},
        {"scenarios": [{}], "observe": [blank]},
        {"steps": [{"duration": 1}], "storage": [blank | {"capacity": 1}]},
        *[{"scenarios": [{"conductivity": [blank | {"factor": 2}]}]}] * (limit != "unknown"),
    ]
    messages = [refusal(cluster.run("series", "valley", saved(plan)).json(BAD_INPUT)) for plan in plans]
    assert f"scenarios[0].edits[0].{limit}" in messages[0]
    messages += [
        refusal(cluster.run("submit", "valley", "--edits", saved([blank | {"add": -1}])).json(BAD_INPUT)),
        refused_by_api(cluster, "/v1/jobs", {"model": "valley", "edits": [blank | {"add": -1}]}),
        refused_by_api(cluster, "/v1/batches", {"each": {"model": "valley"}, "members": [{}], "keep_only": [blank]}),
        refused_by_api(cluster, values, [blank]),
        refused_by_api(cluster, f"/v1/jobs/{state.job.id}/heads", {"layer": None}),
    ]
    assert all("cannot be null" in message for message in messages), messages
    for span in ([0, None], [None, 1], 0.5, -1, [0, 1, 1], "0"):
        assert "an index from 0" in refused_by_api(cluster, values, [{limit: span}])


@pytest.mark.parametrize("blank", [None, np.nan, np.float32("nan"), pd.NA, np.ma.masked], ids=repr)
def test_a_blank_from_a_table_is_refused_by_name_in_python(cluster, state, blank):
    for call in [
        lambda: series.scenarios("valley", {"a": [PUMP | {"layer": blank}]}, cluster=cluster.python),
        lambda: cluster.python.submit("valley", edits=[PUMP | {"layer": (0, blank)}]),
        lambda: cluster.python.fetch_zones(state.job, [{"layer": blank}]),
        lambda: state.window(layer=blank),
        lambda: state.at_wells(x=50, y=50, layer=[1, blank]),
    ]:
        with pytest.raises(BadInput, match="layer"):
            call()


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_json_is_read_as_windows_and_tables_write_it(cluster, saved, encoding):
    (pump,) = (row.to_dict() for _, row in pd.DataFrame([WELL | {"add": -100.0}]).iterrows())
    assert "6.0" in json.dumps(pump)
    plan = {"scenarios": [{"name": "Étang", "edits": [pump]}], "observe": [WELL | {"row": [6.0, 7.0]}]}
    head = pytest.approx(true_head(valley(), added=-100))
    line = cluster.run("series", "valley", saved(plan, encoding, ensure_ascii=False)).json()
    assert (line["name"], line["observed"]) == ("Étang", [head])
    assert (
        head_of(cluster, cluster.run("submit", "valley", "--wait", "--edits", saved([pump], encoding)).json()) == head
    )
    assert cluster.python.fetch_zones(line["id"], [WELL | {"row": np.float64(6)}]).item() == head
    body = json.dumps(plan["observe"]).encode("utf-8-sig")
    assert np.frombuffer(cluster.persist("POST", f"/v1/jobs/{line['id']}/values", body)[1]).item() == head
    assert "UTF-8" in refusal(
        cluster.run("series", "valley", saved(plan, "cp1252", ensure_ascii=False)).json(BAD_INPUT)
    )


@pytest.mark.parametrize("extension", ["nc", "TIF", "npy.gz"])
def test_a_name_that_promises_another_format_is_refused_and_nothing_is_written(
    cluster, state, saved, tmp_path, extension
):
    plan, out = saved({"scenarios": [{}]}), tmp_path / f"heads.{extension}"
    maps = [["fetch", state.job.id], ["solve", "basin:side=8"], ["simulate", cluster.home / "valley.zarr"]]
    magic = {"nc": b"CDF", "TIF": b"II*"}.get(extension)
    for words in maps if magic else ():
        cluster.run(*words, "--out", out).json()
        assert out.read_bytes().startswith(magic)
        out.unlink()
    for words in [
        *([*words, "--out"] for words in maps if not magic),
        ["fetch", state.job.id, "--zone", "row=1", "--out"],
        ["gallery", "basin:side=8", "--out"],
        ["series", "valley", plan, "--out"],
        ["series", "valley", plan, "--table"],
        ["import", tmp_path],
    ]:
        assert f"cannot write {out} as" in refusal(cluster.run(*words, out).json(BAD_INPUT)), words
    with pytest.raises(BadInput, match=f"cannot write {out} as"):
        modflow.solve(tmp_path, hds=out)
    assert "as .zarr" in refusal(
        cluster.run("series", "valley", plan, "--out", f"{tmp_path}/heads.zarr/").json(BAD_INPUT)
    )
    assert list(tmp_path.iterdir()) == [plan]


def test_a_dot_that_names_no_format_is_no_extension(tmp_path):
    for name in ("heads.2027-01-04", "HEADS.NPY"):
        assert freewheel("solve", "basin:side=8", "--out", tmp_path / name).status == 0
        assert np.load(tmp_path / name).size == 512
    for name in ("run-0.5", "run.old/"):
        assert freewheel("gallery", "basin:side=8", "--out", f"{tmp_path}/{name}").status == 0
        assert np.load(tmp_path / name / "b.npy").size == 512


def test_a_national_network_of_wells_is_observed(cluster, state):
    x, y = np.random.default_rng(1).uniform(0, 100 * SIDE, (2, 160_000))
    rows, columns = (y // 100).astype(int), (x // 100).astype(int)
    heads = state.window().values[0, rows, columns]
    np.testing.assert_array_equal(state.at_wells(x=x, y=y, layer=1), heads)
    zones = [{"row": row, "column": column} for row, column in zip(rows.tolist(), columns.tolist(), strict=True)]
    np.testing.assert_array_equal(cluster.python.fetch_zones(state.job, zones), heads)


def test_a_batch_whose_file_is_just_within_the_limit_is_taken(cluster, saved):
    members = [{"edits": [{"row": at % 10, "column": 5, "add": -1 - at}]} for at in range(16_900)]
    file = saved({"scenarios": members}, separators=",:")
    assert 750_000 < file.stat().st_size < 768_000
    batch = cluster.run("series", "valley", file, "--detach").json()["id"]
    cluster.run("batches", batch, "--cancel").json()
    assert cluster.ask("GET", f"/v1/batches/{batch}/plan")["members"][-1]["edits"] == members[-1]["edits"]


def test_an_inactive_cell_of_an_aquifer_from_tables_is_observed_as_nan(tmp_path):
    cells = [[cell != 2, 1, 0, 100, 1, 1, 1, 0, np.nan if cell else 5, 5] for cell in range(3)]
    np.savez(tmp_path / "aquifer.npz", cells=cells, faces=[[0, 1, 0, 10, 5, 5, 0]], wells=[[1, 1.0]])
    found = series.scenarios(tmp_path, {"a": []}, observe=[{"unknown": (0, 3)}])["a"].observed
    assert found[:2] == pytest.approx([5, 6])
    assert np.isnan(found[2])


@pytest.mark.parametrize("level", [0.0, 5.0])
def test_and_so_it_is_at_every_door_and_in_a_time_step_whose_parent_is_deleted(cluster, tmp_path, level):
    """A square of cells is fixed along one side. Those have the row of an inactive cell, but for `b` or for a factor."""
    numbers, hole, name = np.arange(400).reshape(20, 20), 233, f"tables{level}"
    cells = [[cell != hole, 1, 0, 100, 1, 1, 1, 0, np.nan if cell % 20 else level, level] for cell in numbers.flat]
    faces = [[cell, cell + 1, 0, 10, 5, 5, 0] for cell in numbers[:, :-1].flat]
    faces += [[cell, cell + 20, 1, 10, 5, 5, 0] for cell in numbers[:-1].flat]
    np.savez(tmp_path / "aquifer.npz", cells=cells, faces=faces)
    model = cluster.run("load", tmp_path, "--name", name, "--blocks", 4).json()["id"]
    job, zones = cluster.run("submit", name, "--wait").json()["id"], [{"unknown": (0, 400)}]
    options, heads = {"observe": zones, "cluster": cluster.python}, np.where(numbers.ravel() == hole, np.nan, level)
    step = series.steps(name, 1.0, [1.0, 2.0], **options)[1]
    for found in [
        series.batch(name, {"a": {}}, **options).observed.values[0],
        step.observed,
        np.frombuffer(cluster.persist("POST", f"/v1/jobs/{job}/values", zones)[1]),
        cluster.run("fetch", job, "--zone", "unknown=0:400").json()["values"],
    ]:
        np.testing.assert_allclose(np.array(found, float), heads, atol=1e-5)
    # Those steps are a batch, which would keep its model from being deleted.
    alone = {"model": name, "from_job": job, "step": {"duration": 1, "storage": [{"capacity": 1}]}}
    alone = cluster.run("watch", cluster.ask("POST", "/v1/jobs", alone)["id"]).json()["id"]
    for kind in ("batches", "jobs"):
        for it in cluster.ask("GET", f"/v1/{kind}"):
            if it["model"] == model:
                cluster.ask("DELETE", f"/v1/{kind}/{it['id']}")
    cluster.ask("DELETE", f"/v1/models/{model}")
    np.testing.assert_allclose(cluster.python.fetch_zones(alone, zones), heads, atol=1e-5)


@pytest.mark.parametrize("more", [{}, {"drains": [[3, 9.0, 1.0]]}])
def test_a_free_cell_whose_only_neighbour_is_fixed_at_zero_is_not_taken_for_inactive(tmp_path, more):
    cells = [[cell != 2, 1, 0, 100, 1, 1, 1, 0, np.nan if cell else 0, 0] for cell in range(4)]
    faces = [[0, cell, 0, 10, 5, 5, 0] for cell in (1, 3)]
    np.savez(tmp_path / "aquifer.npz", cells=cells, faces=faces, wells=[[3, 1.0]], **more)
    found = series.scenarios(tmp_path, {"a": []}, observe=[{"unknown": (0, 4)}])["a"].observed
    np.testing.assert_allclose(found, [0, 0, np.nan, 1], atol=1e-6)


@pytest.mark.filterwarnings("ignore:.*ran dry")
def test_an_edits_well_in_a_cell_that_does_not_exist_is_listed_as_getting_nothing(cluster, state, saved, tmp_path):
    here, lost = cluster.python, HOLE | {"add": -100}
    well = HOLE | {"unknown": 2 * SIDE + 9, "boundary": "edits", "asked": 100, "got": 0}
    well |= {"well": None, "name": None, "place": "layer 1, y 250.0, x 950.0"}
    listed, wall = {"count": 1, "total": 100, "wells": [well]}, {"column": (5, 7), "scale_couplings": 0.5}
    for edits in [lost], [PUMP, {"unknown": well["unknown"], "set": 50}, {"scale": 2}], [wall, lost]:
        run = cluster.run("submit", "holed", "--edits", saved(edits), "--wait")
        job = run.json()
        assert job["shortfall"] == listed and "layer 1, y 250.0, x 950.0 got 0.0 of 100.0" in run.stderr
        assert cluster.run("shortfall", job["id"]).json() == listed
        assert cluster.ask("POST", f"/v1/jobs/{job['id']}/shortfall") == listed
    steps = series.steps("holed", 1.0, [1.0, 1.0], [[lost], [PUMP]], cluster=here)
    assert [step.shortfall.total for step in steps] == [100, 0]
    members = {
        "alone": {"edits": [lost]},
        "by night": {"edits": [lost], "stresses": write(valley()[STRESSES], tmp_path / "night.zarr")},
        "in gravel": {"edits": [lost], "conductivity": [{"factor": 2}]},
        "an area": {"edits": [lost | {"row": (2, 4)}]},
        "turned off": {"edits": [lost, {"column": 9, "set": 0}]},
    }
    found = series.batch("holed", members, observe=[WELL], cluster=here)
    assert found.shortfall.values.tolist() == [100, 100, 100, 0, 0]
    assert found.observed.values[:2, 0] == pytest.approx(state.window().values[0, 6, 8])


def test_a_key_is_refused_with_another_well_in_a_cell_that_does_not_exist(cluster, state, saved):
    def submit(rate):
        return cluster.run("submit", "holed", "--edits", saved([HOLE | {"add": rate}]), "--key", "lost", "--wait")

    assert submit(-100).json()["id"] == submit(-100).json()["id"]
    assert "asks for something else" in submit(-900).json(2)["error"]["message"]


def test_so_is_one_that_lies_in_no_block_beside_one_that_runs_dry(tmp_path):
    store = write(
        valley(rate=0.0).assign(active=valley().x < 900, convertible=True), tmp_path / "coast.zarr", seal=True
    )
    edits = [{"row": 5, "column": 11, "add": -100}, {"row": 2, "column": 3, "add": -1e5}]
    with pytest.warns(RuntimeWarning, match="2 wells"):
        dry, at_sea = series.scenarios(store, {"a": edits})["a"].shortfall.wells
    assert 0 < dry.got < dry.asked and (at_sea.row, at_sea.column, at_sea.asked, at_sea.got) == (5, 11, 100, 0)
