"""Heads that the workers write as Zarr, and stores at an object store. xarray reads what was written."""

import os
import shutil
import subprocess

import numpy as np
import pytest
import xarray as xr
from scipy import sparse

from freewheel import BadInput, connect, layered
from lab import Cluster, CommandFailed, Fleet, Lab, s3
from lab.build import program
from lab.waiting import wait_until
from local_cluster import LocalCluster
from support import BAD_INPUT
from test_nights import write_stresses
from test_zarr import archipelago, imbalance, plain, write


def transient(model, times):
    return model.assign_coords(time=times).assign(specific_storage=1e-4, initial_head=25.0)


def opened(path):
    layered.seal(path, check=True)
    return xr.open_zarr(path, chunks=None).load()


def chunks_in(store):
    return {file.relative_to(store) for file in store.glob("head/c/*/*/*")}


@pytest.mark.filterwarnings("error::RuntimeWarning:xarray")
def test_xarray_opens_the_heads_with_their_coordinates_and_their_certificate(connected, tmp_path):
    model = archipelago(60)
    (state,) = layered.simulate(write(model, tmp_path / "islands.zarr"), connected)
    state.to_zarr(out := tmp_path / "heads.zarr", chunk=7)
    found = opened(out)
    xr.testing.assert_equal(found["head"].reset_coords(drop=True), state.window())
    assert (found["head"].isnull() != model.active).all() and list(found.data_vars) == ["head"]
    assert (found.dx == model.dx).all() and found.layer.dtype == model.layer.dtype
    certificate = (state.job.id, state.certificate.vector_hash, state.certificate.relative_residual, 1)
    assert (found.job, found.vector_hash, found.relative_residual, found.certified) == certificate
    assert {file.name for file in out.iterdir() if file.is_file()} == {"zarr.json"}

    for taken in (out, tmp_path / "islands.zarr"):
        with pytest.raises(BadInput, match="exists, and nothing is ever written over"):
            state.to_zarr(taken)


def test_the_axes_that_were_guessed_for_a_matrix_are_neither_written_nor_drawn(tmp_path):
    line = sparse.diags([-1.0, 2.1, -1.0], [-1, 0, 1], (10, 10))
    sheet = sparse.kronsum(line, line)
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        client = connect(cluster.apis, cluster.authority.parent)
        flat, cube = (
            client.watch(client.submit(client.load(name, a, np.ones(a.shape[0])))).id
            for name, a in {"flat": sheet, "cube": sparse.kronsum(sheet, line)}.items()
        )
        refusal = cluster.run("fetch", cube, "--out", tmp_path / "heads.zarr").json(BAD_INPUT)["error"]["message"]
        assert "as a .npy" in refusal and not (tmp_path / "heads.zarr").exists()
        status, answer = cluster.persist("GET", f"/v1/jobs/{cube}/map?layer=0")
        assert status == 400 and b"this model is a matrix" in answer
        assert len(cluster.ask("GET", f"/v1/jobs/{flat}/map")["values"]) == 100


def test_a_grid_that_is_not_from_zarr_has_its_cells_counted(connected, tmp_path):
    connected._run("load", "basin:side=40", name="counted", blocks=5)
    job = connected.watch(connected.submit("counted"))
    for out in ("heads.zarr", "heads.npy"):
        connected._run("fetch", job.id, out=tmp_path / out)
    heads = opened(tmp_path / "heads.zarr")["head"].transpose("y", "x", "layer")
    assert np.array_equal(heads.values.ravel(), np.load(tmp_path / "heads.npy")) and list(heads.x) == list(range(40))


def test_kept_steps_share_a_store_which_opens_only_once_the_last_is_in_it(connected, tmp_path):
    store, out = write(transient(plain(40), [5, 15, 25, 35]), tmp_path / "steps.zarr"), tmp_path / "heads.zarr"
    states = layered.simulate(store, connected, keep=[0, 2])
    expected = xr.concat([state.window().assign_coords(time=state.time) for state in states], "time")

    def obstruct(line):
        """The last time's folder cannot be made, as on a disk that has filled up."""
        (out / "head/c/2").touch()

    # The export's own first step makes the store, so the obstacle can only be put there while it runs.
    with pytest.raises(BadInput, match="head/c/2"):
        connected._run("simulate", store, keep=[0, 2], atol=0.0, out=out, chunk=2, hear=obstruct)
    with pytest.raises(FileNotFoundError):
        xr.open_zarr(out, chunks=None)

    # Taken up again, it needs no step that it has written, and which --discard would have deleted.
    (out / "head/c/2").unlink()
    connected._run("delete", job=states[0].job.id)
    layered.simulate(store, connected, keep=[0, 2], out=out, chunk=2)
    found = opened(out)
    assert list(found.time) == [5, 25, 35] and found.job == [state.job.id for state in states]
    xr.testing.assert_equal(found["head"].reset_coords(drop=True), expected)


def test_each_site_reads_and_writes_at_its_own_object_store_while_a_worker_dies(tmp_path, monkeypatch):
    model, folders = plain(120), [tmp_path / f"site{site}" for site in range(3)]
    wetter = model.assign(recharge=2 * model.recharge)
    for folder in folders:
        write(model, folder / "models/deep/plain.zarr", encoding={"k": {"chunks": (3, 20, 20), "shards": (3, 60, 60)}})
        write_stresses(wetter, folder / "models/night.zarr")
    for name, value in s3.CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with Lab(Fleet.ideal(9)) as lab:
        servers = [s3.start_server(lab, site, folder) for site, folder in enumerate(folders)]
        cluster = Cluster(lab, s3_endpoints=[s3.url(server.address) for server in servers])
        # From here on only the workers have credentials.
        monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
        client, store = cluster.client, "s3://models/deep/plain.zarr"

        def seal(server, *arguments, **changes):
            environment = os.environ | s3.CREDENTIALS | {"AWS_ENDPOINT_URL": s3.url(server.address)} | changes
            command = [program("freewheel"), "seal", *arguments]
            with server.spawn(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
                return process.stdout.read().decode()

        with pytest.raises(CommandFailed, match="NoSuchBucket"):
            client("load", "s3://absent/plain.zarr")
        shard = folders[1] / "models/deep/plain.zarr/k/c/0/1/1"
        shard.rename(tmp_path / "shard")
        shutil.copy(shard.with_name("0"), shard)
        with pytest.raises(CommandFailed, match="at site1 differs in k "):
            client("load", store, "--blocks", 18)
        (tmp_path / "shard").replace(shard)
        client("load", store, "--blocks", 18)
        assert "SignatureDoesNotMatch" in seal(servers[0], store, AWS_SECRET_ACCESS_KEY="wrong")
        assert all("is sealed" in seal(server, "s3://models/night.zarr") for server in servers)
        job = client("submit", "plain", "--stresses", "s3://models/night.zarr", "--wait")["id"]

        # With chunks small enough that every site has some to write.
        with pytest.raises(CommandFailed, match="is not the store that another worker has begun"):
            client("fetch", job, "--out", "s3://results/shared.zarr", "--chunk", 10)
        parts = [folder / "results/heads.zarr" for folder in folders]
        with client.spawn("fetch", job, "--out", "s3://results/heads.zarr", "--by-site", "--chunk", 3) as fetch:
            wait_until(lambda: (parts[2] / "head").exists(), "the first chunk", pause=0.005)
            next(it for it in cluster.workers if it.site == 2).kill()
            assert not (parts[2] / "zarr.json").exists()
        assert fetch.returncode == 0
        assert "has lost its file" in seal(servers[0], "s3://results/heads.zarr", "--check")
        logs = "".join(worker.log.read_text() for worker in cluster.workers) + str(client("status", job))
        assert not any(secret in logs for secret in s3.CREDENTIALS.values())

    assert all(map(chunks_in, parts)) and sum(len(chunks_in(part)) for part in parts) == 40 * 40
    for part in parts:
        shutil.copytree(part, tmp_path / "whole.zarr", dirs_exist_ok=True)
    assert imbalance(wetter, opened(tmp_path / "whole.zarr")["head"]) <= 1.001e-8
