"""Named tokens: what each role may call, whose work a submitter may change, revocation, and the log."""

import json
import os
import re
import ssl
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
import xarray

from lab import wait_until
from lab.build import ROOT
from operated_cluster import OperatedCluster, contents
from support import aquifer, relative_residual, save_system
from test_simulations import transient
from test_zarr import plain, write

DESCRIPTION = json.loads((ROOT / "docs/openapi.json").read_text())
ROLES = ["reader", "submitter", "operator"]
WELL = {"row": 3, "column": 3, "layer": 1}
SCENARIOS = {"each": {"model": "shared"}, "members": [{"edits": [WELL | {"add": -5}]}, {"night": 2}]}
ENDLESS = {"model": "shared", "rtol": 1e-13, "method": "gauss-seidel"}


class User:
    def __init__(self, cluster, name, role, *options):
        self.cluster, self.name = cluster, name
        self.folder = cluster.home / f"{name}-{time.monotonic_ns()}"
        cluster.run("token", "add", name, "--role", role, "--out", self.folder, *options).json()
        self.token = (self.folder / "token").read_text().strip()

    def run(self, *arguments):
        return self.cluster.run(*arguments, "--credentials", self.folder)

    def ask(self, *request):
        return self.cluster.ask(*request, token=self.token)

    def status(self, *request, **options):
        return self.cluster.persist(*request, token=self.token, **options)[0]

    def is_forbidden(self, *arguments):
        return self.run(*arguments).json(1)["error"]["kind"] == "forbidden"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    places = mock.patch.dict(os.environ, FREEWHEEL_USERS_WRITE=str(tmp_path_factory.getbasetemp()))
    with places, OperatedCluster(tmp_path_factory.mktemp("home"), "--sites=2", "--workers=4") as cluster:
        cluster.run("load", "basin:side=24", "--name", "shared", "--blocks", 4).json()
        yield cluster


@pytest.fixture(scope="module")
def ada(cluster):
    return User(cluster, "ada", "submitter")


@pytest.fixture(scope="module")
def bob(cluster):
    return User(cluster, "bob", "submitter")


@pytest.fixture(scope="module")
def reader(cluster):
    return User(cluster, "rita", "reader")


@pytest.fixture(scope="module")
def operator(cluster):
    return User(cluster, "otto", "operator")


def test_every_route_is_open_to_its_role_and_those_above_and_to_nobody_else(cluster, reader, ada, operator):
    tokens = {"stranger": "guess", "forger": "fw.otto." + "a" * 64}
    tokens |= {"reader": reader.token, "submitter": ada.token, "operator": operator.token, "cluster": cluster.token}
    needed = {}
    for path, operations in DESCRIPTION["paths"].items():
        for method, operation in operations.items():
            (security,) = operation["security"]
            (needed[method.upper(), path],) = security["token"] if security else ["stranger"]

    def knock(route):
        """Nothing is there by these names, and no body is whole, so whoever is let in changes nothing."""
        (method, path), least = route, needed[route]
        url = re.sub(r"\{site}", "site0", path) + ("?worker=nobody" if path == "/v1/drain" else "")
        url = re.sub(r"\{\w+}", "nothing", url)
        relayed = "/v1/relay?" + urllib.parse.urlencode({"to": cluster.apis[3], "path": url, "most_relays": 0})
        for rank, (who, token) in enumerate(tokens.items()):
            refusal = None if rank >= list(tokens).index(least) else 403 if who in ROLES else 401
            for way in [url, relayed] if least != "stranger" else [url]:
                status = cluster.call(method, way, None if method == "GET" else b"[", token=token)[0]
                assert status == refusal if refusal else status not in (401, 403, 405), (who, method, way, status)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(knock, needed))
    assert [route for route, least in needed.items() if least == "stranger"] == [("GET", "/v1/health")]
    changing = "cancel|discard|collected|finish|jobs|models|loads|batches|simulations|uploads|makings|exports|layouts"
    for (method, path), least in needed.items():
        if re.search("tokens|drain|unclaimed|checkup|workers/", path):
            assert least == "operator", path
        elif method in ("PUT", "DELETE") or (method == "POST" and re.search(f"/({changing})$", path)):
            assert least == "submitter", path


def test_a_job_and_its_key_are_its_owners_alone(cluster, ada, bob, operator):
    job = ada.ask("POST", "/v1/jobs", ENDLESS | {"key": "mine"})
    assert job["user"] == "ada"
    url = f"/v1/jobs/{job['id']}"
    assert bob.status("POST", f"{url}/cancel") == bob.status("DELETE", url) == 403
    for key in ("mine", "mine~ada"):
        his = bob.ask("POST", "/v1/jobs", ENDLESS | {"key": key})
        assert his["id"] != job["id"] and (his["user"], his["key"]) == ("bob", key)
        bob.ask("POST", f"/v1/jobs/{his['id']}/cancel")
    assert bob.ask("GET", url)["state"] != "cancelled"
    ada.ask("POST", f"{url}/cancel")
    assert bob.is_forbidden("delete", "--job", job["id"])
    operator.ask("DELETE", url)

    nobodys = cluster.run("submit", "shared", "--wait").json()
    assert "user" not in nobodys and ada.status("DELETE", f"/v1/jobs/{nobodys['id']}") == 403


@pytest.mark.parametrize("key", ["2027-01-09", "k" * 200], ids=["date", "longest"])
def test_each_user_has_keys_of_their_own(cluster, ada, bob, operator, reader, key):
    def nights():
        command = "submit", "shared", "--from-job", "last", "--key", key, "--wait", "--night"
        return [user.run(*command, night).json()["id"] for night, user in enumerate(users, 1)]

    def found_by(user):
        return [job["id"] for job in user.ask("GET", f"/v1/jobs?key={key}")]

    users = bob, cluster, ada, operator
    jobs = nights()
    assert len(set(jobs)) == 4 and nights() == jobs == found_by(reader)
    assert [found_by(user) for user in users] == [[job] for job in jobs]

    gone = {"model": "shared", "key": key[1:]}
    bob.run("delete", "--job", bob.run("watch", bob.ask("POST", "/v1/jobs", gone)["id"]).json()["id"]).json()
    assert (ada.status("POST", "/v1/jobs", gone), bob.status("POST", "/v1/jobs", gone)) == (200, 409)


def test_a_key_that_was_recorded_without_its_user_is_still_that_users(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", "basin:side=8").json()
        ada, bob = (User(cluster, name, "submitter") for name in ("ada", "bob"))
        submit = "submit", "basin", "--key", "old", "--wait"
        job = ada.run(*submit).json()["id"]
        cluster.stop(*cluster.workers)
        cluster.put(
            entry := f"catalog/job/{job:020}", json.dumps(json.loads(cluster.records()[entry]) | {"key": "old"})
        )
        cluster.up().json()
        assert bob.run(*submit).json()["id"] != job == ada.run(*submit).json()["id"]
        ada.ask("DELETE", f"/v1/jobs/{job}")
        assert ada.status("POST", "/v1/jobs", {"model": "basin", "key": "old"}) == 409


def test_a_header_cannot_make_a_submitter_somebody_else(cluster, ada, bob):
    job = ada.run("submit", "shared", "--wait").json()["id"]
    headers = {"freewheel-worker": "1", "freewheel-caller": '{"user": null, "from": null}'}
    with pytest.raises(urllib.error.HTTPError, match="403"):
        open_url(cluster, bob.token, "DELETE", f"/v1/jobs/{job}", headers)


def open_url(cluster, token, method, path, headers=None):
    tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=cluster.authority))
    headers = {"Authorization": f"Bearer {token}"} | (headers or {})
    request = urllib.request.Request(cluster.apis[0] + path, None, headers, method=method)
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request, timeout=60)


def test_a_model_and_its_name_and_its_blocks_are_its_owners_alone(cluster, ada, bob, reader, tmp_path):
    a, b = aquifer(12)
    system = save_system(tmp_path / "system", a, b)
    model = ada.run("load", system, "--name", "hers", "--blocks", 4).json()
    assert model["user"] == "ada"
    assert bob.is_forbidden("load", system, "--name", "hers", "--blocks", 4)
    assert bob.status("DELETE", "/v1/models/hers") == bob.status("DELETE", f"/v1/models/{model['id']}") == 403
    layout = bob.ask("GET", f"/v1/models/{model['id']}/layout")
    assert bob.status("POST", "/v1/loads", {"name": "hers", "layout": layout, "twin_of": model["id"]}) == 403

    np.save(tmp_path / "b.npy", 2 * b)
    his = bob.run("submit", "hers", "--rhs", tmp_path / "b.npy", "--wait").json()["id"]
    reader.run("fetch", his, "--out", tmp_path / "x.npy").json()
    assert relative_residual(a, 2 * b, np.load(tmp_path / "x.npy")) <= 1e-8
    assert reader.run("verify", his).json()["verified"] and reader.is_forbidden("submit", "hers")

    loading = ada.ask("POST", "/v1/loads", {"name": "unfinished", "layout": layout})
    assert bob.status("POST", "/v1/loads", {"name": "unfinished", "layout": layout}) == 403
    assert bob.status("POST", f"/v1/loads/{loading['model']}/finish", {}) == 403
    upload = ada.ask("POST", "/v1/uploads", {"model": "hers", "key": "unsent"})
    rows = upload["rows"]
    query = f"extent=own&rows={rows['dataset']}&rows_hash={rows['blocks'][0]}"
    values = bytes(8 * layout["blocks"][0]["rows"])
    for dataset in (upload["x0"], loading["rhs"], rows["dataset"]):
        assert bob.status("PUT", f"/v1/datasets/{dataset}/blocks/0/values?{query}", values) == 403
    assert bob.status("PUT", f"/v1/datasets/{upload['x0'] + 1}/blocks/0/values?{query}", values) in (403, 410)
    assert bob.ask("POST", "/v1/uploads", {"model": "hers", "key": "unsent"})["x0"] != upload["x0"]
    assert ada.status("PUT", f"/v1/datasets/{upload['x0']}/blocks/0/values?{query}", values) == 200


def test_what_an_operator_makes_is_not_his_who_began_the_same_and_stopped(cluster, bob):
    layout = bob.ask("GET", f"/v1/models/{bob.ask('GET', '/v1/models/shared')['id']}/layout")
    load = "POST", "/v1/loads", {"name": "begun", "layout": layout}
    for request in (load, ("POST", "/v1/uploads", {"model": "shared", "key": "begun"})):
        his, ours, again = bob.ask(*request), cluster.ask(*request), cluster.ask(*request)
        assert his["rhs"] != ours["rhs"] == again["rhs"]
        assert bob.status(*request) == 403 if request is load else bob.ask(*request) == his


def test_two_users_never_share_a_batch_or_a_model_that_was_made_for_a_job(cluster, ada, bob):
    hers, his = (user.ask("POST", "/v1/batches", SCENARIOS)["id"] for user in (ada, bob))
    assert hers != his and ada.run("batches", hers).status == bob.run("batches", his).status == 0
    batch = bob.ask("GET", f"/v1/batches/{hers}")
    member = bob.ask("GET", f"/v1/jobs/{batch['members'][0]['job']}")
    assert batch["user"] == member["user"] == "ada"
    for request in [
        ("POST", f"/v1/batches/{hers}/cancel"),
        ("DELETE", f"/v1/batches/{hers}"),
        ("DELETE", f"/v1/jobs/{member['id']}"),
        ("POST", f"/v1/series/{hers}/members/0/discard", {"job": member["id"]}),
        ("POST", f"/v1/series/{hers}/collected", {"attempt": 0, "discards": True}),
        ("POST", "/v1/jobs", {"model": "shared", "key": f"series-{hers}-1-member-0"}),
        ("POST", "/v1/jobs", {"model": "shared", "key": f"series-{'0' * 32}~ada"}),
    ]:
        assert bob.status(*request) == 403, request
    bob.ask("DELETE", f"/v1/batches/{his}")
    assert ada.ask("GET", f"/v1/batches/{hers}") == batch
    ada.ask("DELETE", f"/v1/batches/{hers}")

    edited = {"model": "shared", "edits": [WELL | {"scale_couplings": 2}]}
    hers, his = (user.ask("POST", "/v1/jobs", edited | {"key": f"edit of {user.name}"})["model"] for user in (ada, bob))
    assert hers != his
    name, layout = ada.ask("GET", f"/v1/models/{hers}")["name"], ada.ask("GET", f"/v1/models/{hers}/layout")
    for future in (name.removesuffix("~ada"), name.replace("~ada", "~eve")):
        assert bob.status("POST", "/v1/loads", {"name": future, "layout": layout}) == 403


def test_a_simulation_and_its_export_are_their_owners_alone(ada, bob, reader, tmp_path):
    store = write(transient([5, 10]).isel(x=slice(9), y=slice(-8, None), well=[0]), tmp_path / "months.zarr")
    ada.run("simulate", store, "--out", out := tmp_path / "heads.zarr").json()
    simulation, written = ada.ask("GET", "/v1/simulations/months"), contents(out)
    step = simulation["certified"][-1]
    assert bob.status("POST", "/v1/simulations", {"each": {"model": "months", "rtol": 1e-3}}) == 403
    assert bob.status("POST", "/v1/simulations/months/cancel") == bob.status("DELETE", f"/v1/jobs/{step}") == 403
    assert bob.is_forbidden("simulate", store)
    assert "lies within" in bob.run("fetch", step, "--out", out / "head/more.zarr").json(2)["error"]["message"]
    assert ada.ask("GET", "/v1/simulations/months") == simulation and contents(out) == written

    fetch = "fetch", step, "--out", tmp_path / "step.zarr"
    assert reader.is_forbidden(*fetch)
    assert [user.run(*fetch).status for user in (ada, bob)] == [0, 2]


def test_a_submitter_has_all_of_a_layered_model_and_a_reader_all_of_its_results(ada, bob, reader, tmp_path):
    ada.run("load", store := write(plain(24), tmp_path / "plain.zarr"), "--blocks", 4).json()
    job = ada.run("submit", "plain", "--stresses", store, "--wait").json()
    assert job["certified"] and job["user"] == "ada"
    for within in ("k/sub.zarr", "sub.zarr"):
        assert bob.run("fetch", job["id"], "--out", f"{store}/{within}").status == 2
    assert bob.run("fetch", job["id"], "--out", tmp_path / "none/../plain.zarr/k/sub.zarr").status == 2
    assert not list(tmp_path.rglob("sub.zarr"))
    reader.run("fetch", job["id"], "--flows", "--out", tmp_path / "flows.nc").json()
    assert np.isfinite(xarray.load_dataset(tmp_path / "flows.nc")["head"]).any()
    for command in ("budget", "shortfall", "status", "verify"):
        reader.run(command, job["id"]).json()


def test_keeping_the_last_deletes_only_ones_own_even_from_the_archive_and_after_a_restart(cluster, ada, bob):
    night = "submit", "shared", "--wait", "--keep-last", 1
    hers = ada.run(*night).json()["id"]
    bob.run("batches", bob.ask("POST", "/v1/batches", SCENARIOS | {"members": [{}] * 12})["id"]).json()
    wait_until(lambda: f"catalog/archive/job/{hers:020}" in cluster.records(), "her job to be archived")
    cluster.restart_all()
    first, _ = (bob.run(*night).json()["id"] for _ in range(2))
    wait_until(lambda: bob.status("GET", f"/v1/jobs/{first}") == 404, "his own to be replaced")
    assert bob.status("DELETE", f"/v1/jobs/{hers}") == 403 and ada.ask("GET", f"/v1/jobs/{hers}")["certified"]
    ada.run(*night).json()
    wait_until(lambda: ada.status("GET", f"/v1/jobs/{hers}") == 404, "her own to be replaced")


def test_a_revoked_token_fails_at_every_worker_and_no_late_request_brings_it_back(cluster):
    eve = User(cluster, "eve", "submitter")
    late = cluster.following("POST", "/v1/tokens", {"token": eve.token, "role": "submitter"})
    job = eve.run("submit", "shared", "--wait").json()["id"]
    assert [eve.status("GET", "/v1/jobs", api=api) for api in cluster.apis] == [200] * 4
    assert cluster.run("token", "add", "eve", "--role", "reader").json(2)["error"]["kind"] == "conflict"
    cluster.run("token", "revoke", "eve").json()
    revoked = time.monotonic()
    for api in cluster.apis:
        while (asked := time.monotonic()) and eve.status("GET", "/v1/jobs", api=api) != 401:
            assert asked < revoked + 10
            time.sleep(0.2)
    assert cluster.persist(*late)[0] == 428
    assert "eve" not in [token["name"] for token in cluster.run("token", "list").json()]
    User(cluster, "eve", "submitter").ask("DELETE", f"/v1/jobs/{job}")


def test_every_change_is_logged_with_who_made_it_and_no_token_is_kept(cluster, ada, bob):
    model = ada.run("load", "basin:side=8", "--name", "logged").json()["id"]
    job = ada.ask("POST", "/v1/jobs", {"model": "logged", "key": "k", "edits": [WELL | {"add": -1}]})["id"]
    ada.run("watch", job).json()
    assert bob.status("DELETE", f"/v1/jobs/{job}") == 403
    ada.ask("DELETE", f"/v1/jobs/{job}")
    cluster.ask("DELETE", f"/v1/models/{model}")
    log = "".join(map(cluster.log, cluster.workers))
    for deed, user in {
        f'did begin loading "logged": model {model}': "ada",
        f'did submit "k" on model {model}: job {job}': "ada",
        f"asks to delete job {job}": "bob",
        f"did delete job {job}": "ada",
        f"did delete model {model}": "(cluster-token)",
    }.items():
        assert f"{deed} user={user} from=127.0.0.1" in log
    secret = ada.token.rpartition(".")[2]
    assert secret not in log and not any(secret.encode() in value for value in cluster.records().values())


@pytest.mark.parametrize("name", ["", "Ada", "a.b", "a" * 33, "a b", "ä"])
def test_a_name_that_could_be_mistaken_is_refused(cluster, name, tmp_path):
    refusal = cluster.run("token", "add", name, "--role", "reader", "--out", tmp_path / "it").json(2)
    assert "a-z" in refusal["error"]["message"] and not (tmp_path / "it").exists()


def test_nobody_writes_the_request_that_the_cluster_repeats_when_a_site_is_lost(cluster, bob, tmp_path):
    forged = {"original": json.dumps({"model": "shared", "key": "the cluster's", "keep_last": 1})}
    job = {"model": "shared", "key": "carrier", "edits": [WELL | {"add": -1}]} | forged
    relayed = "/v1/relay?" + urllib.parse.urlencode({"to": cluster.apis[3], "path": "/v1/jobs", "most_relays": 0})
    assert bob.status("POST", "/v1/jobs", job) == bob.status("POST", relayed, job) == 400
    assert bob.status("POST", "/v1/batches", SCENARIOS | {"each": {"model": "shared"} | forged}) == 400

    store = write(transient([5]).isel(x=slice(9), y=slice(-8, None), well=[0]), tmp_path / "carrier.zarr")
    bob.run("simulate", store).json()
    assert bob.status(*cluster.following("POST", "/v1/simulations", {"each": {"model": "carrier"} | forged})) == 400


def test_a_job_that_hides_its_own_matrix_proves_nothing_of_the_models(cluster, ada, bob, tmp_path):
    leaky = plain(24).assign(general_head=lambda it: 0 * it["k"] + 25, general_head_conductance=0.05)
    model = ada.run("load", write(leaky, tmp_path / "leaky.zarr"), "--blocks", 1).json()["id"]
    job = {"model": "leaky", "key": "hidden"}
    departure = {"changes": [{"variable": "general_head_conductance", "scale": 1e6}], "replaced": [], "multipliers": []}
    recipe = {"forced": [{"model": model, "departure": departure, "marks": []}, []]}
    made = bob.ask("POST", "/v1/makings", {"product": {"rhs": job | {"model": model}}, "recipe": recipe})
    assert made["marks_of_matrices"]
    job |= {"rhs": {"dataset": made["datasets"][0], "blocks": made["hashes"]["0"]}, "max_error": 1e-3}
    url = f"/v1/jobs/{bob.ask('POST', '/v1/jobs', job)['id']}"
    wait_until(lambda: bob.ask("GET", url)["state"] == "not-certified", "it to end by itself")
    assert "changes the model's matrix" in bob.ask("GET", url)["message"]

    assert ada.run("submit", "leaky", "--max-error", 1e-3, "--wait").json()["certified"]
    assert ada.ask("GET", "/v1/models/leaky")["amplification"]["factor"] > 1e4
