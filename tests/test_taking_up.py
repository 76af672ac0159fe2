"""A store that is taken up again has the very steps that its command names."""

from local_cluster import LocalCluster
from object_store import ObjectStore
from test_exports import opened, transient
from test_zarr import plain, write


def test_a_simulation_that_begins_anew_does_not_leave_a_step_of_the_last_run_in_its_store(tmp_path, monkeypatch):
    store = write(transient(plain(24), [5, 15]), tmp_path / "model.zarr")
    simulate = ["simulate", store, "--out", "s3://results/heads.zarr", "--chunk", 8]
    with ObjectStore(tmp_path / "server") as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        with LocalCluster(tmp_path / "first", "--sites=1", "--workers=2") as cluster:
            server.fault = lambda it: it.key.endswith("head/c/1/0/2/2") and (403, b"<Code>AccessDenied</Code>")
            assert "AccessDenied" in cluster.run(*simulate).stdout
        server.fault = lambda request: None
        # The model is cut anew, as after the loss of a site.
        with LocalCluster(tmp_path / "second", "--sites=1", "--workers=3") as cluster:
            (outcome := cluster.run(*simulate)).json()
    assert opened(server.folder / "results/heads.zarr").vector_hash == [it["vector_hash"] for it in outcome.lines]


def test_a_simulation_does_not_finish_a_store_in_which_another_run_has_taken_over_a_step(tmp_path, monkeypatch):
    store = write(transient(plain(24), [5, 15, 30]), tmp_path / "model.zarr")
    simulate = ["simulate", store, "--out", "s3://results/heads.zarr", "--chunk", 8, "--discard"]

    def run_until(file, *options):
        server.fault = lambda it: it.key.endswith(file) and (403, b"<Code>AccessDenied</Code>")
        assert "AccessDenied" in cluster.run(*simulate, *options).stdout
        server.fault = lambda request: None

    with ObjectStore(tmp_path / "server") as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        with LocalCluster(tmp_path / "home", "--sites=1", "--workers=2") as cluster:
            run_until("head/c/2/0/2/2")
            # It writes the first step again, and cannot open the second.
            run_until("-1.json", "--here")
            assert "state 0 is from another run" in (outcome := cluster.run(*simulate)).stdout and outcome.status
    assert not (server.folder / "results/heads.zarr/zarr.json").exists()
