"""The HTTP API, used with nothing but the standard library and its own description."""

import json
import re

import jsonschema
import numpy as np
import pytest

from basin import Basin
from lab import wait_until
from lab.build import ROOT
from local_cluster import LocalCluster
from test_zarr import plain, write

SIDE = 40
DESCRIPTION = json.loads((ROOT / "docs/openapi.json").read_text())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites", 2, "--workers", 4) as cluster:
        cluster.ask("POST", "/v1/models", {"name": "basin", "gallery": f"basin:side={SIDE}", "blocks": 4})
        yield cluster


def events(stream):
    return [(name, json.loads(data)) for name, data in re.findall(r"^event: (.*)\ndata: (.*)$", stream.decode(), re.M)]


@pytest.fixture(scope="module")
def job(cluster):
    key = {"model": "basin", "night": 2, "key": "second night"}
    cluster.ask("POST", "/v1/jobs", key)
    name, job = events(cluster.call("POST", "/v1/jobs?watch=true", key)[1])[-1]
    assert name == "job" and job["certified"]
    return job


def test_any_worker_gives_the_certified_values(cluster, job):
    for api in cluster.apis:
        heads = np.frombuffer(cluster.call("GET", f"/v1/jobs/{job['id']}/values", api=api)[1], "<f8")
        assert Basin(SIDE, night=2).relative_residual(heads) <= 1e-8
    assert cluster.call("GET", f"/v1/jobs/{job['id']}/values?start=5&end=9000")[1] == heads[5:9000].tobytes()


def test_answers_have_the_shapes_that_the_description_gives(cluster, job, tmp_path):
    years = plain(24).assign_coords(time=[1.0]).assign(initial_head=25.0, specific_storage=1e-4)
    assert cluster.run("simulate", write(years, tmp_path / "years.zarr")).status == 0
    assert cluster.ask("GET", "/v1/openapi.json") == DESCRIPTION
    plan = {"each": {"model": str(job["model"])}, "members": [{"night": 1}], "keep_only": [{"unknown": 0}]}
    batch = cluster.ask("POST", "/v1/batches", plan)["id"]
    assert cluster.run("batches", batch).status == 0
    checked = []
    for path, operations in DESCRIPTION["paths"].items():
        model = "years" if path.startswith("/v1/simulations") else str(job["model"])
        url = path.replace("{job}", str(job["id"])).replace("{model}", model)
        url = url.replace("{dataset}", str(job["snapshot"])).replace("{site}", "site1")
        url = url.replace("{batch}", str(batch)).replace("{series}", str(batch)).replace("{member}", "0")
        method = "post" if path.endswith(("verify", "cancel")) else "get"
        content = operations.get(method, {}).get("responses", {}).get("200", {}).get("content", {})
        if "application/json" in content:
            schema = content["application/json"]["schema"] | {"components": DESCRIPTION["components"]}
            jsonschema.validate(cluster.ask(method.upper(), url), schema)
            checked.append(path)
    assert len(checked) >= 14, checked


def test_every_route_but_health_needs_the_token(cluster):
    for path, operations in DESCRIPTION["paths"].items():
        for method in operations:
            status, _ = cluster.call(method.upper(), re.sub(r"{\w+}", "1", path), token=cluster.token[:-1])
            assert status == (200 if path == "/v1/health" else 401), (method, path)


@pytest.mark.parametrize(
    "method, path, body, status, mention",
    [
        ("POST", "/v1/jobs", b"{", 400, "EOF"),
        ("POST", "/v1/jobs", {"model": "basin", "rtoll": 1e-3}, 400, "rtoll"),
        ("POST", "/v1/jobs", {"model": "basin", "rtol": 2}, 400, "tolerance"),
        ("POST", "/v1/jobs", {"model": "basin", "time_limit_s": -1}, 400, "time limit"),
        ("POST", "/v1/jobs", {"model": "basin", "gallery": "basin:side=41"}, 400, "matrix"),
        ("POST", "/v1/jobs", {"model": "valley"}, 404, "valley"),
        ("POST", "/v1/models", {"name": "huge", "gallery": "basin:side=9999999"}, 400, "side"),
        ("POST", "/v1/models", {"name": "12", "gallery": "basin:side=9"}, 400, "name"),
        ("POST", "/v1/layouts", {"unknowns": 5}, 400, "nonzeros"),
        ("POST", "/v1/checks", b"\xff" * 999, 400, ""),
        ("GET", "/v1/jobs/first", None, 400, "first"),
        ("GET", "/v1/jobs?kye=tonight&limit=1", None, 400, "kye"),
        ("GET", "/v1/jobs/1/values?strat=5&end=8", None, 400, "strat"),
        ("GET", "/v2/jobs", None, 404, "openapi.json"),
    ],
)
def test_a_bad_request_is_refused_in_json_with_the_reason(cluster, method, path, body, status, mention):
    got, answer = cluster.call(method, path, body)
    assert got == status and mention in json.loads(answer)["error"]["message"]


def test_a_block_that_does_not_fit_is_not_stored(cluster, job):
    upload = cluster.ask("POST", "/v1/uploads", {"model": "basin", "key": "hostile"})
    rows, rows_hash = upload["rows"]["dataset"], upload["rows"]["blocks"][0]
    home = cluster.ask("GET", f"/v1/datasets/{upload['x0']}/sites/site0")[0]["home"]
    ids = cluster.call("GET", f"/v1/datasets/{rows}/blocks/0/ids?extent=own&hash={rows_hash}", api=home)[1]
    put = f"/v1/datasets/{upload['x0']}/blocks/0/values?extent=own&rows={rows}&rows_hash={rows_hash}"
    good = np.zeros(len(ids) // 8)
    for bad in [good[1:], np.append(good, 0), np.append(good[1:], np.nan)]:
        assert cluster.call("PUT", put, bad.tobytes(), api=home)[0] == 400
    assert cluster.call("PUT", put, good.tobytes(), api=home)[0] == 200

    layout = cluster.ask("POST", "/v1/layouts", cluster.ask("GET", f"/v1/models/{job['model']}/layout"), api=home)
    holder = cluster.ask("GET", f"/v1/datasets/{rows}/sites/site0")[0]["copies"][0]["api"]
    patch = cluster.call("GET", f"/v1/datasets/{rows}/blocks/0?hash={rows_hash}", api=holder)[1]
    for block, bad in [(0, patch[:-8]), (0, patch[:64] + b"\xff" * (len(patch) - 64)), (1, patch)]:
        put = f"/v1/datasets/{upload['rhs']}/blocks/{block}/rows?layout={layout['hash']}"
        assert cluster.call("PUT", put, bad, api=home)[0] == 400


def test_a_worker_stores_no_block_of_another_site(cluster, job):
    """Its address may have been that block's home. Such a block would keep it from ever being drained."""
    upload = cluster.ask("POST", "/v1/uploads", {"model": "basin", "key": "astray"})
    rows, rows_hash = upload["rows"]["dataset"], upload["rows"]["blocks"][0]
    here, there = (cluster.ask("GET", f"/v1/datasets/{rows}/sites/site{site}")[0]["copies"][0]["api"] for site in "01")
    patch = cluster.call("GET", f"/v1/datasets/{rows}/blocks/0?hash={rows_hash}", api=here)[1]
    layout = cluster.ask("GET", f"/v1/models/{job['model']}/layout")
    for api, status in [(there, 503), (here, 200)]:
        offered = cluster.ask("POST", "/v1/layouts", layout, api=api)["hash"]
        put = f"/v1/datasets/{upload['x0']}/blocks/0/rows?layout={offered}"
        assert cluster.call("PUT", put, patch, api=api)[0] == status

    vector = {"model": job["model"], "key": "astray"}
    making = {"product": {"rhs": vector}, "recipe": {"rhs": {"model": job["model"], "edits": []}}, "blocks": [0]}
    (made,) = cluster.ask("POST", "/v1/makings", making, api=there)["hashes"]["0"]
    held = f"/v1/datasets/{upload['rhs']}/blocks/0?hash={made}"
    copies = wait_until(lambda: cluster.ask("GET", f"/v1/datasets/{upload['rhs']}/sites/site0")[0]["copies"], "a copy")
    assert cluster.call("GET", held, api=copies[0]["api"])[0] == 200 != cluster.call("GET", held, api=there)[0]
