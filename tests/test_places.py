"""The workers use stores for a named user only where the operator has allowed it."""

import json
import os
import shutil
import time

import numpy as np
import pytest
import xarray as xr

from operated_cluster import OperatedCluster
from test_simulations import transient
from test_tokens import User
from test_zarr import plain, write

SCREEN = ["--well", "900,800,5,-20"]
STRESSES = ["recharge", "well_x", "well_y", "well_layer", "well_rate"]


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    data = tmp_path_factory.mktemp("data")
    for store in ("models/open", "private/valley", "private/secret", "users/ada/hers", "users/bob/his"):
        write(plain(24), data / f"{store}.zarr")
    for folder in ("private", "users/bob"):
        plain(24, seed=2)[STRESSES].to_zarr(data / folder / "night.zarr", write_empty_chunks=True)
        for name in ("multiplier", "zone"):
            field = (1 + 0 * plain(24).k).to_dataset(name=name)
            field.to_zarr(data / folder / f"{name}.zarr", write_empty_chunks=True)
    return data


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, data):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("FREEWHEEL_USERS_READ", str(data / "models"))
        patch.setenv("FREEWHEEL_USERS_WRITE", str(data / "users/{user}"))
        with OperatedCluster(tmp_path_factory.mktemp("home"), "--sites=2", "--workers=4") as cluster:
            cluster.valley = cluster.run("load", data / "private/valley.zarr", "--blocks", 4).json()["id"]
            cluster.job = cluster.run("submit", "valley", "--wait").json()["id"]
            yield cluster


@pytest.fixture(scope="module")
def bob(cluster):
    return User(cluster, "bob", "submitter")


@pytest.fixture(scope="module")
def reader(cluster):
    return User(cluster, "rita", "reader")


def refusal(outcome):
    return outcome.json(2)["error"]["message"]


def test_a_submitter_reads_the_common_place_and_his_own_and_no_other(bob, data):
    for store in ("models/open", "users/bob/his"):
        bob.run("load", data / f"{store}.zarr").json()
    (data / "users/bob/link.zarr").symlink_to(data / "private/secret.zarr")
    for store in ("users/ada/hers", "private/secret", "users/bob/link", "users/bob/../ada/hers", "private/absent"):
        status, answer = bob.cluster.persist("POST", "/v1/stores", {"path": f"{data}/{store}.zarr"}, token=bob.token)
        assert status == 400 and b"may not read there" in answer, store
    assert "may not read there" in refusal(bob.run("load", data / "users/ada/hers.zarr"))


def test_a_submitter_writes_only_in_his_own_place(cluster, bob, data):
    bob.run("fetch", cluster.job, "--out", data / "users/bob/new/heads.zarr").json()
    assert np.array_equal(xr.open_zarr(data / "users/bob/new/heads.zarr", consolidated=False).x, plain(24).x)
    (data / "users/ada/empty.zarr").mkdir()
    (data / "users/bob/out.zarr").symlink_to(data / "users/ada/empty.zarr")
    before = set(data.rglob("*"))
    for store in ("users/ada/new", "models/new", "users/bobby/new", "users/bob/out"):
        assert "may not" in refusal(bob.run("fetch", cluster.job, "--out", data / f"{store}.zarr")), store
    assert set(data.rglob("*")) == before


def test_a_link_in_the_place_of_a_users_folder_is_not_followed(cluster, data):
    (data / "users/eve").symlink_to(data / "private")
    assert "may not read" in refusal(User(cluster, "eve", "submitter").run("load", data / "users/eve/secret.zarr"))


def test_no_link_leads_an_export_into_another_store(cluster, bob, data):
    (inner := write(plain(24), data / "users/bob/outer.zarr") / "notes.zarr").mkdir()
    (link := data / "users/bob/notes.zarr").symlink_to(inner)
    assert "lies within" in refusal(bob.run("fetch", cluster.job, "--out", link))
    assert not os.listdir(inner)


@pytest.mark.parametrize("folder", ["users/bob", "private"])
def test_the_stores_of_a_job_and_of_a_batchs_members_are_held_to_the_same_places(bob, data, tmp_path, folder):
    night, field = (str(data / folder / f"{name}.zarr") for name in ("night", "multiplier"))
    members = [
        {"stresses": night},
        {"changes": [{"variable": "k", "scale": field}]},
        {"conductivity": [{"field": field}]},
    ]
    is_his = folder == "users/bob"
    for member in members:
        status, answer = bob.cluster.persist("POST", "/v1/jobs", {"model": "valley"} | member, token=bob.token)
        assert status == 200 if is_his else b"may not read there" in answer, answer
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": members}))
    outcome = bob.run("series", "valley", plan)
    assert sum(bool(line.get("certified")) for line in outcome.lines) == 3 * is_his, outcome
    assert ("may not read there" in outcome.stdout) != is_his


def test_a_reader_gets_a_models_coordinates_and_names_no_path(cluster, reader, data, tmp_path):
    reader.run("fetch", cluster.job, "--out", tmp_path / "heads.nc").json()
    assert np.array_equal(xr.load_dataset(tmp_path / "heads.nc").x, plain(24).x)
    layout = reader.ask("GET", f"/v1/models/{cluster.valley}/layout")
    for store, status in {"private/valley": 200, "private/secret": 400}.items():
        origin = layout["origin"] | {"store": f"{data}/{store}.zarr"}
        window = {"origin": origin, "window": layout["blocks"][0]["tile"], "is_last": False}
        assert reader.status("POST", "/v1/geometries", window) == status
    (1 + 0 * plain(24).k).to_dataset(name="zone").to_zarr(data / "models/zone.zarr", write_empty_chunks=True)
    by_zone = [{"flow": "wells", "zones": f"{data}/models/zone.zarr", "zone": 1}]
    assert cluster.ask("POST", f"/v1/jobs/{cluster.job}/observations", by_zone) == pytest.approx([-250])
    status, answer = cluster.persist("POST", f"/v1/jobs/{cluster.job}/observations", by_zone, token=reader.token)
    assert status == 400 and b"may not read there" in answer


def test_a_model_that_was_sent_opens_no_store_that_its_owner_may_not_read(bob, data):
    store = write(transient([5, 10]).isel(x=slice(9), y=slice(-8, None), well=[0]), data / "private/sent.zarr")
    assert "may not read there" in refusal(bob.run("simulate", store))
    assert bob.run("simulate", store, "--send").json()["certified"]
    assert bob.status("POST", "/v1/stores", {"path": str(store)}) == 400


def test_a_worker_that_is_given_no_places_has_none(tmp_path, monkeypatch):
    monkeypatch.delenv("FREEWHEEL_USERS_WRITE", raising=False)
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        ada, store = User(cluster, "ada", "submitter"), write(plain(24), tmp_path / "plain.zarr")
        # `cluster up` allows its own home.
        ada.run("load", store).json()
        cluster.restart_all()
        assert "may not read there" in refusal(ada.run("load", store))
        cluster.run("load", store).json()


@pytest.mark.parametrize("swapped", ["first/it.zarr", "second"])
def test_a_link_in_the_place_of_a_loaded_store_opens_no_other(cluster, bob, data, swapped):
    name = swapped.partition("/")[0]
    his, _ = (write(plain(24), data / f"users/{user}/{name}/it.zarr") for user in ("bob", "ada"))
    cluster.run("load", his, "--name", name).json()
    shutil.rmtree(data / "users/bob" / swapped)
    (data / "users/bob" / swapped).symlink_to(data / "users/ada" / swapped)
    assert "may not read there" in refusal(bob.run("load", his, "--name", f"hers-{name}"))


@pytest.mark.parametrize(("link", "store"), [("models/now", "../private/v2"), ("users/bob/now", "v2")])
def test_a_store_that_was_loaded_by_its_owners_link_is_open_to_all(cluster, bob, reader, data, link, store):
    link, owner = data / f"{link}.zarr", bob if "bob" in link else cluster
    link.symlink_to(f"{store}.zarr")
    write(plain(24), link.resolve())
    owner.run("load", link, "--name", link.parent.name).json()
    job = owner.run("submit", link.parent.name, "--wait").json()["id"]
    assert reader.run("heads", job, *SCREEN).json() == owner.run("heads", job, *SCREEN).json()


@pytest.mark.parametrize("way", ["changes", "conductivity"])
def test_a_reader_gets_the_screened_wells_of_a_job_with_a_field(bob, reader, data, way):
    field = str(data / f"users/bob/{way}.zarr")
    (2 + 0 * plain(24).k).to_dataset(name="multiplier").to_zarr(field, write_empty_chunks=True)
    change = {"variable": "k", "scale": field} if way == "changes" else {"field": field}
    job = bob.ask("POST", "/v1/jobs", {"model": "valley", way: [change]})["id"]
    bob.run("watch", job).json()
    assert reader.run("heads", job, *SCREEN).json() == bob.run("heads", job, *SCREEN).json()


def test_a_field_stays_open_when_another_user_has_used_it_too(cluster, bob, reader, data):
    ada, field = User(cluster, "alma", "submitter"), str(data / "users/bob/shared.zarr")
    (3 + 0 * plain(24).k).to_dataset(name="multiplier").to_zarr(field, write_empty_chunks=True)
    submission = {"model": "valley", "changes": [{"variable": "k", "scale": field}]}
    jobs = [user.run("watch", user.ask("POST", "/v1/jobs", submission)["id"]).json()["id"] for user in (bob, ada)]
    time.sleep(6)  # Workers remember a store's owners for five seconds.
    for job in jobs:
        reader.run("heads", job, *SCREEN).json()
    ada.ask("POST", "/v1/jobs", submission)
