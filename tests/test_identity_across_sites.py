"""The sequences of `random_changes`, at two sites whose copies of each store may differ.

An answer is of the copy at the site that was asked, or is refused with the name of what differs.
"""

import os
import shutil
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

from lab import wait_until
from operated_cluster import OperatedCluster
from random_changes import Sequence
from seeds import seeds
from support import freewheel
from test_zarr import plain
from valley import STRESSES, head_of, refusal, through, true_head, valley
from valley import write as write_whole


def write(dataset, path, seal=False, mode="w", **options):
    """As by default in xarray, a chunk that is set to the fill value is deleted. Only a new store with no seal has all."""
    return write_whole(dataset, path, seal, mode, write_empty_chunks=mode == "w" and not seal, **options)


class TwoSites(OperatedCluster):
    """Each process finds its own site's files under /proc/self/cwd. This one is at the site that it asks."""

    def __enter__(self):
        super().__enter__()
        self.restart_all()
        return self

    def copies(self, site):
        return self.home / f"site{site}"

    def spawn(self, name, command):
        (folder := self.copies(self.plan["workers"][self.workers.index(name)]["site"])).mkdir(exist_ok=True)
        return super().spawn(name, ["env", "-C", folder, *command])

    def go_to(self, site):
        os.chdir(self.copies(site))
        self.apis = [f"https://{it['api']}" for it in self.plan["workers"] if it["site"] == site]

    def load_at_both(self, *load):
        """A new model gets no blocks at a site that is short of a machine at that moment, as on a busy machine."""

        def is_spread():
            model = self.run(*load).json()
            if len(set(self.ask("GET", f"/v1/models/{model['id']}/layout")["sites"])) == 2:
                return model
            self.ask("DELETE", f"/v1/models/{model['id']}")

        return wait_until(is_spread, "a model with blocks at both sites")

    def run(self, *arguments):
        if arguments[0] == "cluster":
            return super().run(*arguments)
        where = {"FREEWHEEL_API": ",".join(self.apis), "FREEWHEEL_CREDENTIALS": str(self.authority.parent)}
        return freewheel(*arguments, "--json", FREEWHEEL_HOME=str(self.home), **where)


class SequenceAtTwoSites(Sequence):
    """`stores` are the copies at the site that is asked, and `far` those at the other."""

    def __init__(self, cluster, seed):
        super().__init__(cluster, None, seed)
        self.site, self.far, self.needed = seed % 2, {}, []
        cluster.go_to(self.site)

    def path(self, kind):
        return f"/proc/self/cwd/{self.names['days']}-{kind}.zarr"

    def copy_across(self, kind):
        there = self.cluster.copies(1 - self.site) / os.path.basename(self.path(kind))
        shutil.rmtree(there, ignore_errors=True)
        shutil.copytree(self.path(kind), there)
        self.far[kind] = self.stores[kind]

    def differs(self, kind):
        return self.far[kind] is not self.stores[kind]

    def write(self, kind):
        super().write(kind)
        if kind not in self.far:
            self.copy_across(kind)

    def rewrite(self):
        super().rewrite()
        for kind in filter(self.differs, self.stores):
            if self.dice.random() < 0.5:
                self.copy_across(kind)
        if self.dice.random() < 0.3:
            self.site, self.stores, self.far = 1 - self.site, self.far, self.stores
            self.cluster.go_to(self.site)

    def reload(self):
        self.delete("valley")
        if self.stores["valley"].seal == "broken":
            self.write("valley")
        load = ["load", self.path("valley"), "--name", self.names["valley"], "--blocks", 4]
        if (outcome := self.cluster.run(*load)).status:
            self.judge(outcome.lines[-1], None, None, self.excuses("valley"))
            self.copy_across("valley")
            self.cluster.run(*load).json()
        self.loaded["valley"] = self.stores["valley"]

    def excuses(self, *kinds):
        """The far copy may be refused as it differs from the near one, from its own seal, or from what was loaded."""
        variables = {"valley": ["recharge", "k"], "days": ["recharge", "k"], "night": ["recharge"]}
        names = [name for kind in kinds if self.differs(kind) for name in variables.get(kind, ["multiplier"])]
        # Of a sealed copy and an unsealed one, the first variable is named.
        names += ["bottom" for kind in kinds if (self.far[kind].seal == "none") != (self.stores[kind].seal == "none")]
        phrases = ["differs in {} ", "{} has ", "the {} of ", "the store's {} is not"]
        return [phrase.format(name) for name in names for phrase in phrases]

    def member(self, kind):
        asked, head, excuses = super().member(kind)
        read = {"night": ["night"], "field": ["field", "valley"], "factor": ["valley"], "edits": []}[kind]
        return asked, head, excuses + self.excuses(*read)

    def simulate(self):
        self.needed = self.excuses("days")
        super().simulate()
        self.needed = []
        if self.names["days"] not in {model["name"] for model in self.cluster.ask("GET", "/v1/models")}:
            self.loaded.pop("days", None)

    def judge(self, line, found, head, excuses):
        super().judge(line, found, head, excuses + self.needed)
        self.tally["of which for a copy"] += "differs in" in refusal(line)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with TwoSites(tmp_path_factory.mktemp("home"), "--sites=2", "--workers=4") as cluster:
        yield cluster


def test_a_sealed_copy_that_was_changed_at_the_site_which_is_asked_is_not_passed_over(cluster, monkeypatch):
    monkeypatch.chdir(cluster.home)
    for site in (0, 1):
        cluster.go_to(site)
        store = write(valley(), f"/proc/self/cwd/changed{site}.zarr", seal=True)
        shutil.copytree(store, cluster.copies(1 - site) / os.path.basename(store))
        write(valley(rain=2e-3)[["recharge"]], store, mode="r+")
        line = cluster.run("simulate", store).lines[-1]
        assert "recharge has got other contents" in refusal(line)


def test_nor_is_one_in_which_the_change_has_deleted_a_chunk(cluster, monkeypatch):
    """Zarr does that to a chunk which is set to the fill value."""
    monkeypatch.chdir(cluster.home)
    for site in (0, 1):
        cluster.go_to(site)
        encoding = {"recharge": {"fill_value": 0.0}}
        store = write(valley(), f"/proc/self/cwd/dry{site}.zarr", seal=True, encoding=encoding)
        shutil.copytree(store, cluster.copies(1 - site) / os.path.basename(store))
        write(valley(rain=0.0)[["recharge"]], store, mode="r+")
        line = cluster.run("simulate", store).lines[-1]
        assert "recharge has lost its file" in refusal(line), line


class Paved:
    """A model with blocks at both sites, and a night for it, whose `recharge` has 6 by 6 chunks. Site 0 is asked."""

    def __init__(self, cluster, name, seal):
        cluster.go_to(0)
        self.cluster, self.model = cluster, plain(48)
        self.loss = "recharge has lost its file" if seal else "recharge lacks its chunk"
        self.store, self.night = (f"/proc/self/cwd/{name}-{seal}{end}.zarr" for end in ("", "-night"))
        for data, store in ((self.model, self.store), (self.model[STRESSES], self.night)):
            write(data, store, seal, encoding={"recharge": {"fill_value": 0.0, "chunks": (8, 8)}})
            shutil.copytree(store, cluster.copies(1) / os.path.basename(store))
        # Each site gets one. More would be shared by the speeds that were measured, and might leave no chunk away.
        self.load = ["load", self.store, "--blocks", 2, "--overlap", 2]
        loaded = cluster.load_at_both(*self.load)
        self.submit = ["submit", loaded["name"], "--stresses", self.night, "--wait"]
        layout = cluster.ask("GET", f"/v1/models/{loaded['id']}/layout")
        tiles = [block["tile"] for block in layout["blocks"] if layout["sites"][block["site"]] == "site0"]
        is_near = np.zeros((6, 6), bool)
        for sides in ((tile["rows"], tile["columns"]) for tile in tiles):
            is_near[tuple(slice(max(it["start"] - 3, 0) // 8, (it["end"] + 2) // 8 + 1) for it in sides)] = True
        assert tiles and not is_near.all()
        self.away = np.argwhere(~is_near)

    def pave(self, chunks):
        """As a user would, in the copies at the site that is asked."""
        recharge = self.model.recharge.transpose("y", "x").copy()
        for row, column in 8 * chunks:
            recharge[row : row + 8, column : column + 8] = 0
        for store in (self.store, self.night):
            write(recharge.to_dataset(), store, mode="r+")

    def leave_out(self, chunks):
        for store in (self.store, self.night):
            for row, column in chunks:
                Path(store, f"recharge/c/{column}/{row}").unlink()
        assert all(self.loss in it for it in self.refusals())
        for store in (self.store, self.night):
            assert self.cluster.run("seal", store, "--partial").json() == {"left_out": len(chunks)}

    def refusals(self):
        return [refusal(self.cluster.run(*words).lines[-1]) for words in (self.load, self.submit)]


@pytest.mark.parametrize("seal", [True, False])
def test_nor_if_the_site_has_blocks_and_the_deleted_chunk_lies_away_from_them(cluster, monkeypatch, seal):
    monkeypatch.chdir(cluster.home)
    paved = Paved(cluster, "paved", seal)
    for chunks in (paved.away[:1], paved.away[-1:], paved.away[: len(paved.away) // 2]):
        paved.pave(chunks)
        assert all(paved.loss in it for it in paved.refusals())


@pytest.mark.parametrize("seal", [True, False])
def test_a_copy_may_still_leave_out_all_that_its_site_does_not_read(cluster, monkeypatch, seal):
    monkeypatch.chdir(cluster.home)
    paved = Paved(cluster, "partial", seal)
    whole = cluster.run(*paved.submit).json()["rhs_hash"]
    paved.leave_out(paved.away)
    cluster.run(*paved.load).json()
    assert cluster.run(*paved.submit).json()["rhs_hash"] == whole


def test_a_change_that_deletes_all_that_the_site_does_not_read_and_nothing_else_is_refused(cluster, monkeypatch):
    monkeypatch.chdir(cluster.home)
    paved = Paved(cluster, "all-paved", seal=True)
    paved.pave(paved.away)
    assert all(paved.loss in it for it in paved.refusals())


def test_a_copy_may_leave_out_a_single_chunk_that_its_site_does_not_read(cluster, monkeypatch):
    monkeypatch.chdir(cluster.home)
    paved = Paved(cluster, "one-short", seal=True)
    paved.leave_out(paved.away[:1])
    assert paved.refusals() == ["", ""]


@pytest.mark.parametrize("seal", [True, False])
def test_a_declaration_excuses_no_later_change(cluster, monkeypatch, seal):
    monkeypatch.chdir(cluster.home)
    paved = Paved(cluster, "declared", seal)
    paved.leave_out(paved.away[1:])
    with pytest.raises(FileNotFoundError):
        paved.pave(paved.away[:1])
    # The copy is made whole again, and a change then deletes a chunk that it once left out.
    for store in (paved.store, paved.night):
        shutil.copytree(cluster.copies(1) / os.path.basename(store), store, dirs_exist_ok=True)
    assert paved.refusals() == ["", ""]
    paved.pave(paved.away[1:2])
    assert all(paved.loss in it for it in paved.refusals())


def test_emptying_a_chunk_that_the_copy_leaves_out_is_noticed(cluster, monkeypatch):
    monkeypatch.chdir(cluster.home)
    paved = Paved(cluster, "emptied", seal=True)
    paved.leave_out(paved.away)
    with pytest.raises(FileNotFoundError):
        paved.pave(paved.away)
    # This makes the missing descriptions anew, so it does not fail.
    for store in paved.store, paved.night:
        write(0 * paved.model[["recharge"]], store, mode="a", encoding={"recharge": {"fill_value": 0.0}})
    assert all("another program has written to it" in it for it in paved.refusals())


@pytest.mark.parametrize("seal", [True, False])
def test_a_site_that_gets_no_blocks_may_have_a_partial_copy_if_it_says_so(cluster, monkeypatch, seal):
    monkeypatch.chdir(cluster.home)
    cluster.go_to(0)
    model, night = (f"/proc/self/cwd/aside-{seal}{end}.zarr" for end in ("", "-night"))
    for data, store in ((valley(), model), (valley(rain=2e-3)[STRESSES], night)):
        shutil.copytree(write(data, store, seal), cluster.copies(1) / os.path.basename(store))
    loaded = cluster.run("load", model, "--blocks", 1).json()
    layout = cluster.ask("GET", f"/v1/models/{loaded['id']}/layout")
    cluster.go_to(int(layout["sites"][layout["blocks"][0]["site"]] == "site0"))
    Path(night, "recharge/c/0/0").unlink()
    submit = ["submit", loaded["name"], "--stresses", night, "--wait"]
    assert f"recharge {'has lost its file' if seal else 'lacks its chunk'}" in refusal(cluster.run(*submit).lines[-1])
    cluster.run("seal", night, "--partial").json()
    assert head_of(cluster, cluster.run(*submit).json()) == pytest.approx(true_head(valley(rain=2e-3)))


def test_a_copy_may_be_cut_down_in_its_recharge_alone_though_most_of_that_is_empty(cluster, monkeypatch):
    monkeypatch.chdir(cluster.home)
    away, model = Paved(cluster, "wet", seal=True).away, plain(48)
    chunk = np.arange(48) // 8
    model["recharge"] = model.recharge.where((chunk[:, None] + chunk) % 3 == 0, 0)
    encoding = {"recharge": {"fill_value": 0.0, "chunks": (8, 8)}, "k": {"chunks": (3, 8, 8)}}
    store = write(model, "/proc/self/cwd/arid.zarr", seal=True, encoding=encoding)
    shutil.copytree(store, cluster.copies(1) / "arid.zarr")
    load = ["load", store, "--blocks", 2, "--overlap", 2]
    whole = cluster.load_at_both(*load)
    unread = [file for row, column in away if (file := Path(store, f"recharge/c/{column}/{row}")).exists()]
    assert 1 < len(unread) < len(away) / 2
    for file in unread:
        file.unlink()
    cluster.run("seal", store, "--partial").json()
    assert cluster.run(*load).json()["id"] == whole["id"]


def test_a_stray_file_in_a_sealed_store_stops_no_night_and_no_repeat(cluster, monkeypatch):
    monkeypatch.chdir(cluster.home)
    paved = Paved(cluster, "stray", seal=True)
    days = write(through([10, 20], valley()), "/proc/self/cwd/stray-days.zarr")
    Path(days, "recharge/.DS_Store").write_bytes(b"this one was sealed with the rest")
    cluster.run("seal", days).json()
    shutil.copytree(days, cluster.copies(1) / "stray-days.zarr")
    for stray in ("k/.DS_Store", "recharge/Thumbs.db"):
        Path(days, stray).write_bytes(b"junk")
    for store in (paved.store, paved.night, days):
        Path(store, "recharge/.DS_Store").write_bytes(b"junk")
    assert paved.refusals() == ["", ""]
    first, again = (cluster.run("simulate", days) for _ in range(2))
    assert first.status == again.status == 0 and first.lines[-1]["id"] == again.lines[-1]["id"]


@pytest.mark.parametrize("seed", seeds(range(2)))
def test_every_answer_is_of_the_copy_that_was_meant_whatever_the_other_site_has(cluster, monkeypatch, seed):
    monkeypatch.chdir(cluster.home)
    tally = SequenceAtTwoSites(cluster, seed).run()
    print(dict(tally))
    assert tally["right"] >= 3


@pytest.mark.parametrize("damaged", ["0", "0.bak"])
def test_a_fault_of_every_copy_does_not_hide_a_change_to_the_one_that_is_asked(cluster, monkeypatch, damaged):
    monkeypatch.chdir(cluster.home)
    model = through([10, 20, 30], valley()).transpose("time", ...)
    for site in (0, 1):
        cluster.go_to(site)
        chunks = {"recharge": {"chunks": (1, 12, 12)}}
        store = write(model, f"/proc/self/cwd/hidden{site}-{damaged}.zarr", seal=True, encoding=chunks)
        Path(store, "recharge/c/2/0", damaged).write_bytes(b"junk")
        shutil.copytree(store, cluster.copies(1 - site) / os.path.basename(store))
        write(valley(rate=-2400.0)[["well_rate"]], store, mode="r+")
        outcome = cluster.run("simulate", store)
        assert outcome.status == 2 and not any(line.get("certified") for line in outcome.lines)
        assert "well_rate" in refusal(outcome.lines[-1])


@pytest.mark.parametrize("seal", [True, False])
def test_whether_the_top_layer_seals_does_not_depend_on_whose_partial_copy_is_asked(cluster, monkeypatch, seal):
    """Dry gravel lies on the confined rock everywhere but in the west."""
    monkeypatch.chdir(cluster.home)
    model = xr.Dataset(coords={"layer": [1, 2], "y": 50.0 * np.arange(6), "x": 50.0 * np.arange(96)})
    model = model.assign(top=150.0, bottom=("layer", [100.0, 0]), recharge=2e-6, convertible=model.layer == 1)
    model["k"] = xr.where((model.x >= 50 * 32) & (model.layer == 1), 1000, 1e-4)
    model["fixed_head"] = xr.where((model.x % 1000 == 0) & (model.layer == 2), 40.0, np.nan)
    cluster.go_to(0)
    store = write(model, f"/proc/self/cwd/gravel-{seal}.zarr", seal, encoding={"k": {"chunks": (8, 2)}})
    shutil.copytree(store, cluster.copies(1) / os.path.basename(store))

    def load(site, name):
        cluster.go_to(site)
        return cluster.load_at_both("load", store, "--name", f"{name}-{seal}", "--blocks", 2, "--overlap", 2)

    whole = load(0, "whole")
    layout = cluster.ask("GET", f"/v1/models/{whole['id']}/layout")
    for block in layout["blocks"]:
        cluster.go_to(int(layout["sites"][block["site"]].removeprefix("site")))
        columns = block["tile"]["columns"]
        for chunk in set(range(12)) - set(range((columns["start"] - 3) // 8, (columns["end"] + 2) // 8 + 1)):
            Path(store, f"k/c/{chunk}/0").unlink()
        cluster.run("seal", store, "--partial").json()
    for site in (0, 1):
        assert load(site, "whole")["matrix_hash"] == whole["matrix_hash"]


def test_a_chunk_that_every_unsealed_copy_declares_left_out_is_not_taken_for_empty(cluster, monkeypatch):
    monkeypatch.chdir(cluster.home)
    away, model = Paved(cluster, "cut", seal=False).away, plain(48)
    model["fixed_head"] = xr.where(model.x == model.x[20], 3.0, np.nan)
    encoding = {"recharge": {"fill_value": 0.0, "chunks": (8, 8)}, "fixed_head": {"chunks": 48}}
    store = write(model, "/proc/self/cwd/canal.zarr", encoding=encoding)
    Path(store, "fixed_head/c/0").unlink()
    shutil.copytree(store, cluster.copies(1) / "canal.zarr")
    # Each also leaves out a corner that the other has.
    corner = next(chunk for chunk in away if set(chunk) <= {0, 5})
    for site, (row, column) in enumerate((corner, 5 - corner)):
        cluster.go_to(site)
        Path(store, f"recharge/c/{column}/{row}").unlink()
        cluster.run("seal", store, "--partial").json()
    line = cluster.run("load", store, "--blocks", 2, "--overlap", 2).lines[-1]
    assert "leaves out the file fixed_head/c/0, which is needed" in refusal(line)
