"""A store that is taken up again has the very steps that its command names."""

from local_cluster import LocalCluster
from object_store import ObjectStore
from test_exports import opened, transient
from test_zarr import plain, write


# Not strict: a step that is solved again may come out the same to the last digit.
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
