"""A command, or a Python object, acts on the cluster that was meant and on no other."""

import dataclasses

import pytest

import freewheel as package
from freewheel import layered
from local_cluster import LocalCluster
from support import BAD_INPUT, aquifer, freewheel, relative_residual
from valley import valley, write


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    with (
        LocalCluster(tmp_path_factory.mktemp("production"), "--sites", 1) as production,
        LocalCluster(tmp_path_factory.mktemp("trial"), "--sites", 1) as trial,
    ):
        for name, cluster in ("production", production), ("trial", trial):
            cluster.run("load", "basin:side=16", "--name", name).json()
        yield production, trial


def file_of(cluster):
    port = int(cluster.apis[0].rsplit(":", 1)[1]) - 1
    (file := cluster.home / "cluster.toml").write_text(
        f'credentials = "{cluster.authority.parent}"\ndata = "data"\nport = {port}\n'
        '[sites.site0]\netcd = "127.0.0.1"\nmachines = { worker0 = "127.0.0.1" }\n'
    )
    return str(file)


def variables_of(cluster):
    return {"FREEWHEEL_API": ",".join(cluster.apis), "FREEWHEEL_CREDENTIALS": str(cluster.authority.parent)}


def flags_of(cluster):
    return "--api", cluster.apis[1], "--credentials", cluster.authority.parent


def test_a_flag_outranks_every_variable(clusters):
    production, trial = clusters
    for flags, variables in [
        (["--cluster", file_of(trial)], variables_of(production)),
        (flags_of(trial), {"FREEWHEEL_CLUSTER": file_of(production)}),
        (["--cluster", file_of(trial), *flags_of(trial)], {}),
        ([], variables_of(trial) | {"FREEWHEEL_CLUSTER": file_of(trial), "FREEWHEEL_HOME": str(production.home)}),
    ]:
        assert freewheel("models", "--json", *flags, **variables).json()[0]["name"] == "trial"


def test_two_clusters_that_are_named_at_one_rank_are_refused(clusters):
    production, trial = clusters
    for flags, variables in [
        (["--cluster", file_of(trial), *flags_of(production)], {}),
        ([], variables_of(production) | {"FREEWHEEL_CLUSTER": file_of(trial)}),
    ]:
        outcome = freewheel("delete", "--model", "production", *flags, **variables)
        assert outcome.status == BAD_INPUT and "two clusters are named" in outcome.stderr


def test_pythons_cluster_stays_the_one_that_it_reached(clusters, monkeypatch):
    (production, trial), (a, b) = clusters, aquifer(10)
    monkeypatch.setenv("FREEWHEEL_HOME", str(production.home))
    cluster = package.connect()
    job = cluster.watch(cluster.submit(cluster.load("square", a, b)))
    monkeypatch.setenv("FREEWHEEL_HOME", str(trial.home))
    assert cluster.models()[0].name == "production"
    assert relative_residual(a, b, cluster.fetch(job)) <= 1e-8


def test_a_job_or_a_model_of_another_cluster_is_not_taken_for_the_one_with_its_number(clusters):
    production, trial = (package.connect(it.apis, it.authority.parent) for it in clusters)
    models = [cluster.models()[0] for cluster in (production, trial)]
    own, foreign = (
        it.watch(it.submit(model, key="tonight", night=at))
        for at, (it, model) in enumerate(zip((production, trial), models))
    )
    for call in production.fetch, production.delete, production.status, production.watch:
        with pytest.raises(package.BadInput, match="from another cluster"):
            call(dataclasses.replace(foreign, id=own.id))
    for call in production.submit, production.delete:
        with pytest.raises(package.BadInput, match="from another cluster"):
            call(dataclasses.replace(models[1], id=models[0].id))
    assert production.fetch(own).size == models[0].unknowns


def test_nor_does_a_state_read_the_heads_of_the_job_that_has_its_number(clusters, tmp_path):
    production, trial = (package.connect(it.apis, it.authority.parent) for it in clusters)
    (own,) = layered.simulate(write(valley(), tmp_path / "dry.zarr"), production)
    (foreign,) = layered.simulate(write(valley(rain=2e-3), tmp_path / "wet.zarr"), trial)
    stale = dataclasses.replace(foreign, cluster=production, job=dataclasses.replace(foreign.job, id=own.job.id))
    for call in stale.window, lambda: stale.at_wells(x=250, y=50, layer=1), lambda: stale.to_zarr(tmp_path / "h.zarr"):
        with pytest.raises(package.BadInput, match="from another cluster"):
            call()
