"""Whichever write a store's growth is stopped at, it goes on once the simulation has grown again."""

import itertools

import pytest

from local_cluster import LocalCluster
from object_store import ObjectStore
from test_growing_stores import WHOLE, assert_has
from valley import write


@pytest.fixture
def store(tmp_path, monkeypatch):
    (tmp_path / "objects/results").mkdir(parents=True)
    with ObjectStore(tmp_path / "objects") as store:
        for name, value in store.environment.items():
            monkeypatch.setenv(name, value)
        yield store


class Outage:
    """Refuses every change from one of a claim's own files on."""

    def __init__(self, after):
        self.left = after

    def __call__(self, request):
        if request.verb in ("PUT", "DELETE", "POST"):
            self.left -= request.verb == "POST" or "freewheel-unfinished" in request.key
            return self.left < 0 and (403, b"<Error><Code>AccessDenied</Code></Error>")
        return None


@pytest.mark.parametrize("is_new", [False, True], ids=["a finished store", "a new one"])
def test_a_store_grows_on_after_an_outage_at_any_write(store, tmp_path, is_new):
    with LocalCluster(tmp_path / "home", "--sites=1", "--workers=2") as cluster:

        def daily(name, steps):
            model = write(WHOLE.isel(time=slice(steps)), tmp_path / f"{name}.zarr")
            return cluster.run("simulate", model, "--out", f"s3://results/{name}.zarr", "--keep-every", 2, "--discard")

        for after in itertools.count():
            name = f"heads{after}"
            if not is_new:
                daily(name, 3).json()
            store.fault = outage = Outage(after)
            status = daily(name, 5).status
            store.fault = lambda request: None
            if outage.left >= 0:
                assert status == 0 and after > 10
                break
            daily(name, 7).json()
            assert_has(out := store.folder / f"results/{name}.zarr", [1, 3, 5, 6])
            assert not list(out.glob("freewheel-unfinished*"))
