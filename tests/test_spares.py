"""A certified result gets a third copy and one at another site, and can be read when its own site is destroyed."""

import os
import shutil
import uuid
from collections import defaultdict

import numpy as np
import pytest
import xarray as xr

import freewheel
from lab import wait_until
from operated_cluster import OperatedCluster
from support import aquifer, save_system
from support import freewheel as run_plainly
from test_zarr import archipelago, write

ROW_LISTS = 1 << 30
MANIFEST = (1 << 32) - 1


class Sites(OperatedCluster):
    def site_of(self, name):
        return self.plan["workers"][self.workers.index(name)]["site"]

    def at(self, site):
        return [name for name in self.workers if self.site_of(name) == site]

    def restart(self, options):
        self.stop(*self.workers)
        for name in self.workers:
            self.start(name, **options(name))
        wait_until(lambda: all("is ready at" in self.log(name) for name in self.workers), "the workers to start")
        self.up().json()

    def destroy(self, names):
        self.stop(*names)
        for name in names:
            shutil.rmtree(self.data(name))

    def stop_without_spares(self, site, model):
        """Stops a site, and takes away what the others have of its blocks. Every dataset must be cut as this model is."""
        layout = self.ask("GET", f"/v1/models/{model}/layout")
        its = {at for at, block in enumerate(layout["blocks"]) if layout["sites"][block["site"]] == f"site{site}"}
        others = [name for name in self.workers if self.site_of(name) != site]
        self.stop(*self.at(site))
        if os.environ.get("FREEWHEEL_OFF_SITE_MBIT") == "0":
            return
        self.stop(*others)
        for name in others:
            for path in self.data(name).glob("blobs/*-*-*"):
                if int(path.name.split("-")[1]) % ROW_LISTS in its:
                    path.unlink()
        for name in others:
            self.start(name)
        wait_until(lambda: all("is ready at" in self.log(name) for name in others), "the other sites to start")
        wait_until(lambda: any(it["absent"] for it in self.run("workers").json()["sites"]), "them to miss it")

    def holders(self, dataset):
        """Of each block, by what is on the disks."""
        found = defaultdict(set)
        for name in self.workers:
            for path in self.data(name).glob(f"blobs/{dataset}-*"):
                found[int(path.name.split("-")[1])].add(name)
        return [names for block, names in found.items() if block < ROW_LISTS]

    def survives(self, job):
        return self.run("status", job["id"], "--live").json().get("survives", {})

    def await_spares(self, jobs, of="site_with_equations"):
        for job in jobs:
            wait_until(lambda job=job: self.survives(job).get(of), f"job {job['id']} to outlast a site", 90)

    def fetched(self, job, *options):
        self.run("fetch", job["id"], "--out", self.home / "x.npy", *options).json()
        return np.load(self.home / "x.npy").tobytes()

    def readings(self, job):
        """Of a layered model's heads, in every way that needs none of its equations."""
        store, by_site = self.home / f"{uuid.uuid4()}.zarr", ["--by-site"] * (len([*self.home.glob("*-*.zarr")]) % 2)
        self.run("fetch", job["id"], "--out", store, "--chunk", 20, *by_site).json()
        api = next(api for api, name in zip(self.apis, self.workers, strict=True) if self.is_running(name))
        return [
            self.fetched(job),
            self.fetched(job, "--range", "1000:9000"),
            xr.open_zarr(store)["head"].values.tobytes(),
            self.ask("GET", f"/v1/jobs/{job['id']}/map?layer=1", api=api),
            self.persist("POST", f"/v1/jobs/{job['id']}/values", [{"layer": 2}], api=api),
        ]

    def doctor_on_results(self):
        return next(it for it in self.run("doctor").lines[-1] if it["subject"] == "results")["summary"]


def test_results_outlast_one_site_after_another_and_deletion_reaches_every_copy(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=9") as cluster:
        cluster.run("load", write(archipelago(96), tmp_path / "isles.zarr"), "--blocks", 9).json()
        system = save_system(tmp_path / "aquifer", *aquifer())
        cluster.run("load", system, "--blocks", 6).json()
        cluster.run("load", system, "--blocks", 1, "--name", "pond").json()
        # The first three are archived by the last.
        jobs = [cluster.run("submit", name, "--wait").json() for name in ["pond", "aquifer", *5 * ["isles"]]]

        def blobs_at(site):
            folders = [cluster.data(name) / "blobs" for name in cluster.at(site)]
            return {it.name for job in jobs for folder in folders for it in folder.glob(f"{job['snapshot']}-?-*")}

        def all_readings():
            assert all(cluster.run("verify", job["id"]).json()["verified"] for job in [*jobs[:3], jobs[-1]])
            layered = [(cluster.readings(job), cluster.run("budget", job["id"]).json()) for job in (jobs[2], jobs[-1])]
            return [cluster.fetched(job) for job in jobs], layered

        cluster.await_spares(jobs)
        for job in jobs:
            assert all(len({*map(cluster.site_of, names)}) == 2 for names in cluster.holders(job["snapshot"]))
        wait_until(lambda: cluster.survives(jobs[1])["machines"] == 3, "the third copies")
        assert all(len(names) >= 4 for names in cluster.holders(jobs[1]["snapshot"]))
        assert "any 3 machines, any rack or any site" in cluster.doctor_on_results()
        assert freewheel.connect(cluster.apis, cluster.authority.parent).status(jobs[1]["id"], live=True).survives.site
        before = all_readings()

        layout = cluster.ask("GET", f"/v1/models/{jobs[0]['model']}/layout")
        first = int(layout["sites"][layout["blocks"][0]["site"]].removeprefix("site"))
        held = blobs_at(first)
        cluster.destroy(cluster.at(first))
        assert all_readings() == before
        wait_until(lambda: cluster.survives(jobs[2]).get("readable"), "the copies to be counted")
        assert "loss" not in cluster.run("status", jobs[2]["id"], "--live").json()

        # It is built again with empty disks, and gets back what it had.
        cluster.up().json()
        wait_until(lambda: blobs_at(first) >= held, "the blocks to come home")
        cluster.await_spares(jobs)
        cluster.destroy(cluster.at((first + 1) % 3))
        assert all_readings() == before

        for job in jobs:
            cluster.run("delete", "--job", job["id"]).json()
        for name in ("pond", "aquifer", "isles"):
            cluster.run("delete", "--model", name).json()
        wait_until(lambda: not [*cluster.folder.glob("*/data/blobs/*")], "every copy to be deleted")


def test_on_a_narrow_link_a_night_goes_first_and_can_be_read_before_its_equations_have_crossed(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        cluster.restart(lambda _: {"off-site-mbit": 0.2})
        cluster.run("load", write(archipelago(128), tmp_path / "isles.zarr"), "--blocks", 9).json()
        night = cluster.run("submit", "isles", "--wait").json()
        assert not cluster.survives(night)["site"]
        cluster.await_spares([night], of="site")
        assert not cluster.survives(night)["site_with_equations"]
        assert "for 1 night and then 0 other results" in cluster.doctor_on_results()
        told = run_plainly("status", night["id"], FREEWHEEL_HOME=str(tmp_path)).stdout
        assert "any site (to be read, but not verified" in told and "The backlog between sites is about" in told

        # The model's rows fill the links by now, and must make way.
        later = cluster.run("submit", "isles", "--wait", "--rtol", 1e-9).json()
        cluster.await_spares([later], of="site")
        assert not cluster.survives(later)["site_with_equations"]

        # No more rows may cross while it is read. Those of a site with a small share may all have crossed already.
        cluster.restart(lambda _: {"off-site-mbit": 0.001})
        before = [cluster.readings(job) for job in (night, later)]
        [site] = min(({*map(cluster.site_of, names)} for names in cluster.holders(night["model"] + 1)), key=len)
        cluster.destroy(cluster.at(site))
        cluster.run("forget", f"site{site}").json()
        assert [cluster.readings(job) for job in (night, later)] == before
        assert "is lost" in cluster.run("verify", later["id"]).json(1)["error"]["message"]


def test_a_result_that_had_not_crossed_is_called_lost_with_its_site(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        cluster.restart(lambda _: {"off-site-mbit": 0.001})
        cluster.run("load", "basin:side=100", "--blocks", 6).json()
        job = cluster.run("submit", "basin", "--wait").json()
        cluster.destroy(cluster.at(2))
        wait_until(lambda: cluster.run("forget", "site2").status == 0, "the site to be forgotten", pause=0.5)
        wait_until(
            lambda: cluster.run("status", job["id"], "--live").json().get("loss", {}).get("for_good"), "the loss"
        )
        assert not cluster.survives(job)["readable"]
        assert "is lost" in cluster.run("fetch", job["id"], "--out", tmp_path / "x.npy").json(1)["error"]["message"]


@pytest.mark.parametrize("is_archived", [False, True], ids=["before-archiving", "on-a-disk-that-returns"])
def test_a_result_outlasts_its_manifest_however_many_blocks_had_other_versions(tmp_path, is_archived):
    with Sites(tmp_path, "--sites=1", "--workers=3") as cluster:

        def files(job, block="*"):
            return [*cluster.folder.glob(f"*/data/blobs/{job['snapshot']}-{block}-*")]

        def solve(nights):
            return [cluster.run("submit", "basin", "--night", night, "--wait").json() for night in nights]

        cluster.run("load", "basin:side=60", "--blocks", 24).json()
        job, other, *_ = solve(range(8 if is_archived else 2))
        wait_until(lambda: not is_archived or files(other, MANIFEST), "the first jobs to be archived")
        before = cluster.fetched(job)
        cluster.stop(*cluster.workers)
        strays = {path: path.with_name(f"{job['snapshot']}-{path.name.split('-', 1)[1]}") for path in files(other)}
        strays = [shutil.copy(path, stray) for path, stray in strays.items() if f"-{MANIFEST}-" not in path.name]
        cluster.up().json()
        solve(range(8, 8 if is_archived else 14))
        wait_until(lambda: not any(path.exists() for path in strays), "the other versions to go")
        cluster.stop(*cluster.workers)
        for path in files(job, MANIFEST):
            path.unlink()
        cluster.up().json()
        assert cluster.fetched(job) == before


def test_another_version_of_a_block_does_not_hide_its_loss(tmp_path):
    with Sites(tmp_path, "--sites=2", "--workers=6") as cluster:
        cluster.run("load", "basin:side=30", "--blocks", 1).json()
        job = cluster.run("submit", "basin", "--wait").json()
        before = cluster.fetched(job)
        other, *_ = [cluster.run("submit", "basin", "--night", night, "--wait").json() for night in range(1, 8)]
        cluster.await_spares([job])

        def files(job):
            return [*cluster.folder.glob(f"*/data/blobs/{job['snapshot']}-0-*")]

        wait_until(lambda: len(files(job)) == 4, "three copies at its site and one at the other")
        cluster.stop(*cluster.workers)
        by_site = [[path for path in files(job) if path.parents[2].name in cluster.at(site)] for site in (0, 1)]
        rival = files(other)[0]
        for path in max(by_site, key=len):
            path.unlink()
            shutil.copy(rival, path.with_name(f"{job['snapshot']}-{rival.name.split('-', 1)[1]}"))
        cluster.up().json()
        wait_until(lambda: [it.name for it in files(job)].count(path.name) == 4, "the true block to come home")
        assert cluster.fetched(job) == before


def test_a_result_is_in_two_racks_when_it_is_certified(tmp_path):
    with Sites(tmp_path, "--sites=1", "--workers=6") as cluster:
        racks = {name: at // 3 for at, name in enumerate(cluster.workers)}
        cluster.restart(lambda name: {"rack": racks[name]})
        cluster.run("load", "basin:side=100", "--blocks", 36).json()
        job = cluster.run("submit", "basin", "--wait").json()
        assert all({racks[name] for name in names} == {0, 1} for names in cluster.holders(job["snapshot"]))
        cluster.await_spares([job], of="rack")
        assert not cluster.survives(job)["site"]
        before = cluster.fetched(job)
        cluster.destroy(cluster.workers[3:])
        assert cluster.fetched(job) == before and cluster.run("verify", job["id"]).json()["verified"]


def test_a_lost_manifest_is_found_again_among_other_versions_of_its_blocks(tmp_path):
    with Sites(tmp_path, "--sites=2", "--workers=6") as cluster:
        cluster.run("load", "basin:side=30", "--blocks", 1).json()
        job = cluster.run("submit", "basin", "--wait").json()
        cluster.await_spares([job])
        before = cluster.fetched(job)
        others = [cluster.run("submit", "basin", "--night", night, "--wait").json() for night in range(1, 8)]

        def files(job, block):
            return [*cluster.folder.glob(f"*/data/blobs/{job['snapshot']}-{block}-*")]

        wait_until(lambda: files(others[1], MANIFEST), "the first jobs to be archived")
        cluster.stop(*cluster.workers)
        for path in files(job, MANIFEST):
            path.unlink()
        for path in (path for other in others for path in files(other, 0)):
            shutil.copy(path, path.with_name(f"{job['snapshot']}-{path.name.split('-', 1)[1]}"))
        cluster.up().json()
        assert cluster.fetched(job) == before


@pytest.mark.parametrize(("sites", "machines"), [(1, 2), (2, 3)])
def test_a_result_on_a_model_that_workers_made_survives_as_many_machines_as_any(tmp_path, sites, machines):
    with Sites(tmp_path, f"--sites={sites}", f"--workers={3 * sites}") as cluster:
        cluster.run("load", "basin:side=40", "--blocks", 6).json()
        cluster.run("load", write(archipelago(96), tmp_path / "isles.zarr"), "--blocks", 6).json()
        jobs = [cluster.run("submit", name, "--wait").json() for name in ("basin", "isles")]
        before = [cluster.fetched(job) for job in jobs]
        wait_until(lambda: all(cluster.survives(job).get("machines") == machines for job in jobs), "the spares")
        cluster.destroy(victims := sorted(cluster.holders(jobs[1]["model"] + 1)[0])[:machines])
        for name in victims:  # which may have been most of the voters
            wait_until(lambda name=name: cluster.run("forget", name).status == 0, "it to be forgotten")
        assert [cluster.fetched(job) for job in jobs] == before


@pytest.mark.parametrize("is_read", [True, False])
def test_a_block_with_two_versions_crosses_though_its_manifest_was_lost(tmp_path, is_read):
    def files(job, block):
        return [*cluster.folder.glob(f"*/data/blobs/{job['snapshot']}-{block}-*")]

    def is_in_etcd():
        return any("manifest" in key and key.endswith(str(job["snapshot"])) for key in cluster.records())

    with Sites(tmp_path, "--sites=2", "--workers=6") as cluster:
        cluster.restart(lambda _: {"off-site-mbit": 0})
        cluster.run("load", "basin:side=30", "--blocks", 1).json()
        job, other, *_ = [cluster.run("submit", "basin", "--night", night, "--wait").json() for night in range(8)]
        wait_until(lambda: not is_in_etcd(), "its manifest to be filed")
        before = cluster.fetched(job)
        cluster.stop(*cluster.workers)
        rival = files(other, 0)[0]
        shutil.copy(rival, rival.with_name(f"{job['snapshot']}-{rival.name.split('-', 1)[1]}"))
        for path in files(job, MANIFEST):
            path.unlink()
        cluster.up().json()
        cluster.await_spares([other])
        assert not is_read or cluster.fetched(job) == before
        wait_until(lambda: cluster.survives(job).get("site"), "it to cross", 90)
        wait_until(lambda: len({path.name for path in files(job, 0)}) == 1, "the other version to be deleted")
        assert files(job, MANIFEST) and cluster.fetched(job) == before


def test_no_other_version_crosses_while_the_right_one_is_on_a_silent_disk(tmp_path):
    def files(job, block, name="*"):
        return [*cluster.folder.glob(f"{name}/data/blobs/{job['snapshot']}-{block}-*")]

    def is_in_etcd():
        return any("manifest" in key and key.endswith(str(job["snapshot"])) for key in cluster.records())

    with Sites(tmp_path, "--sites=2", "--workers=6") as cluster:
        cluster.restart(lambda _: {"off-site-mbit": 0})
        cluster.run("load", "basin:side=30", "--blocks", 1).json()
        other, job, *_ = [cluster.run("submit", "basin", "--night", night, "--wait").json() for night in range(9)]
        wait_until(lambda: not is_in_etcd(), "its manifest to be filed")
        before = cluster.fetched(job)
        cluster.stop(*cluster.workers)
        silent, misled, *_ = sorted(cluster.holders(job["snapshot"])[0])
        for path in {*files(job, MANIFEST), *files(job, 0)} - {*files(job, 0, silent)}:
            path.unlink()
        rival = files(other, 0)[0]
        shutil.copy(rival, cluster.data(misled) / "blobs" / f"{job['snapshot']}-{rival.name.split('-', 1)[1]}")
        for name in set(cluster.workers) - {silent}:
            cluster.start(name)
        cluster.await_spares([other])
        assert not cluster.survives(job).get("site")
        cluster.up().json()
        cluster.await_spares([job])
        cluster.destroy(cluster.at(lost := cluster.site_of(silent)))
        wait_until(lambda: cluster.run("forget", f"site{lost}").status == 0, "it and its votes to be forgotten")
        assert cluster.fetched(job) == before
