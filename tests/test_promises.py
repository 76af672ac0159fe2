"""A slice of the fault runs is clean, and the checker that says so finds each breach that we forge into a record."""

import copy
import subprocess
import sys

import numpy as np
import pytest
from scipy import sparse
from scipy.sparse.linalg import spsolve

from lab.build import ROOT
from promises import checker
from promises.history import History
from promises.systems import least_error_bound, residual, save_pipe_network
from province import Province
from province_store import write_sealed as write_province
from support import freewheel

JUNCTIONS = 200


def test_the_promises_hold_through_random_faults_and_a_restart_of_everything(tmp_path):
    command = [sys.executable, ROOT / "bench/faults", "--seed", "1", "--seconds", "6", "--side", "60"]
    done = subprocess.run([*command, "--out", tmp_path], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


class Story:
    """A short, honest record, told one call after another. Job 1 converges, and job 2 is cancelled and deleted."""

    def __init__(self, folder):
        self.folder, self.lines = folder, []
        save_pipe_network(folder / "pipes", JUNCTIONS, seed=1)
        self.exact = spsolve(sparse.load_npz(folder / "pipes/A.npz"), np.load(folder / "pipes/b.npy"))
        self.model = {"name": "pipes", "input": "pipes", "unknowns": JUNCTIONS, "blocks": 4}
        self.note("model", model=self.model)
        self.call("load", {"name": "pipes"}, model="pipes")
        for key in ("job-1", "job-2"):
            self.note("request", request={"key": key, "model": "pipes", "rtol": 1e-8, "audit": True})

        self.started, self.queued = self.job(1, 1, "running"), self.job(2, 1, "queued")
        self.halfway = self.job(1, 2, "running") | self.report(5, 0.999 * self.exact)
        self.converged = self.job(1, 3, "converged") | self.report(7, (1 + 1e-9) * self.exact)
        self.cancelled = self.job(2, 2, "cancelled")
        self.call("submit", self.started, key="job-1")
        self.call("submit", self.queued, key="job-2")
        self.call("jobs", [self.started, self.queued])
        self.stall(sweeps=(10, 20, 30, 40))
        self.call("cancel", self.cancelled, job=2)
        self.call("watch", self.started, self.halfway, self.converged, job=1)
        self.call("delete", self.cancelled, job=2)
        self.note("settled", seconds=60)
        self.fetch(0.999 * self.exact, snapshot=5)
        self.fetch((1 + 1e-9) * self.exact)
        self.call("models", [{"name": "pipes"}])
        self.note("closed")

    def note(self, kind, **fields):
        self.lines.append({"at": 3.0 * len(self.lines), "kind": kind, **fields})

    def call(self, verb, *answers, status=0, hung=False, **about):
        self.note("call", call=(call := str(len(self.lines))), verb=verb, about=about)
        for answer in answers:
            self.note("answer", call=call, value=answer)
        self.note("end", call=call, status=status, hung=hung, stderr="")

    def refuse(self, verb, kind, status=2, **about):
        self.call(verb, {"error": {"kind": kind}}, status=status, **about)

    def fetch(self, values, job=1, snapshot=None, rows=None):
        np.save(self.folder / (file := f"{len(self.lines)}.npy"), values)
        self.call("fetch", {}, job=job, snapshot=snapshot, rows=rows, file=file)

    def job(self, id, version, state):
        job = {"id": id, "key": f"job-{id}", "version": version, "state": state, "certified": state == "converged"}
        return job | dict(model=1, method="tiers", message=None, missing_blocks=[], history=[], events=[], audited=[])

    def report(self, snapshot, x):
        true = residual(self.folder, self.model, {}, x)
        norms = {"absolute_residual": true.norm, "relative_residual": true.norm / true.rhs_norm}
        norms |= {"worst_residual": true.largest, "largest_rhs": true.largest_rhs, "error_bound": 100 * true.largest}
        return {"snapshot": snapshot, "rhs_norm": true.rhs_norm, **norms}

    def stall(self, sweeps):
        self.note("stalled", machines=["a"])
        for count in sweeps:
            worker = {"site": "north", "alive": True, "blocks": [0]}
            workers = [worker | {"id": name, "machine": name, "sweeps": n} for name, n in (("a", 1), ("b", count))]
            sites = [{"name": "north", "reachable": True, "lead": "b"}]
            self.call("workers", {"workers": workers, "sites": sites, "estimate": {"job": 1}})
        self.note("resuming")

    def ask(self, **options):
        """Job 1 turns out to have asked for these."""
        next(line for line in self.lines if line["kind"] == "request")["request"].update(options)

    def another_job(self, state="running", **changes):
        self.note("request", request={"key": "job-3", "model": "pipes", "rtol": 1e-8, "audit": False})
        self.call("submit", job := self.job(3, 1, state) | changes, key="job-3")
        return job

    def lose_every_copy(self):
        job = self.another_job()
        self.note("taken", job=3)
        self.call("jobs", [self.converged, job])
        self.note("returning")

    def breaches(self):
        return {breach.check for breach in checker.breaches(History(self.folder, copy.deepcopy(self.lines)))}


def unfetchable(story):
    story.refuse("fetch", "unavailable", status=1, job=1, snapshot=None, rows=None, file="none", due=True)


def unfetchable_after_a_loss(story):
    """Job 1 was seen to be running after every copy of a site's blocks had gone, so its result is younger."""
    story.lines.insert(
        0, {"at": next(it["at"] for it in story.lines if it.get("verb") == "jobs") - 1, "kind": "destroyed"}
    )
    unfetchable(story)


def overtaken(story):
    job = story.another_job("queued")
    story.note("request", request={"key": "job-4", "model": "pipes", "rtol": 1e-8, "audit": False})
    story.call("submit", story.job(4, 1, "running"), key="job-4")
    story.call("status", job, job=3)


def after_a_bound(story, **changes):
    story.ask(max_error=1)
    story.another_job(**changes)


def idle_during_the_stall(story):
    for line in story.lines:
        if line["kind"] == "answer" and "workers" in line["value"]:
            line["value"]["workers"][1]["blocks"] = []


def resubmit(story, before=None, after=None, kind="not-found"):
    """Is refused, between requests to delete these models."""
    if before:
        story.call("delete", {}, model=before)
    story.refuse("submit", kind, key="job-2")
    if after:
        story.call("delete", {}, model=after)


def repeat_late(story, why="a late repeat", is_deleted=False, key="job-3"):
    """Is refused, after a request to delete job 3 that has or has not been answered."""
    story.another_job()
    story.call("cancel", job := story.job(3, 2, "cancelled"), job=3)
    story.call("delete", *[job] * is_deleted, job=3, status=0 if is_deleted else 1)
    story.call("submit", {"error": {"kind": "conflict", "message": why}}, status=2, key=key)


def simulate(story, fetched=(0, 1, 2), stored=(11, 12, 13), **last):
    """Three months of a province, all to be kept. `fetched` says whose heads come back for each."""
    province = {"side": 24, "seed": 3, "physics": "table"}
    write_province(Province(**province), store := story.folder / "months.zarr", months=3)
    assert (
        freewheel("simulate", store, "--here", "--no-budget", "--rtol", 1e-8, "--out", story.folder / "heads").status
        == 0
    )
    story.note("simulation", simulation={"name": "year", "province": province, "rtol": 1e-8, "keep": [0, 1, 2]})
    seen = {"name": "year", "model": 9, "state": "running", "certified": [11]}
    story.call("simulate", seen, simulation="year")
    story.call("simulations", [seen | {"state": "finished", "certified": [11, 12, 13]} | last], simulation=None)
    for month, heads in enumerate(fetched):
        story.call("fetch", {}, simulation="year", month=month, file=f"heads/{heads}.npy")
    steps = [story.job(id, 3, "converged") | {"key": f"step-{id}", "model": 9} for id in stored]
    story.call("jobs", [story.converged, *steps])


FORGERIES = [
    ("results_meet_the_tolerance_asked_for", lambda s: s.fetch((1 + 1.1e-8) * s.exact)),
    ("results_meet_the_tolerance_asked_for", lambda s: s.fetch(np.full(JUNCTIONS, np.nan))),
    ("results_meet_the_tolerance_asked_for", lambda s: s.fetch(s.exact[1:])),
    ("results_meet_the_tolerance_asked_for", lambda s: s.fetch(s.exact)),  # Better, but not the one certified.
    ("results_meet_the_tolerance_asked_for", lambda s: s.ask(edits=[{"unknown": [3, 4], "add": 1e-6}])),
    ("results_meet_the_tolerance_asked_for", lambda s: s.ask(edits=[{"unknown": [3, 4], "add_diagonal": 1e-4}])),
    ("results_meet_the_tolerance_asked_for", lambda s: s.ask(edits=[{"unknown": [0, 99], "scale_couplings": 1.001}])),
    ("results_meet_the_tolerance_asked_for", lambda s: s.ask(norm="max", rtol=0.9e-9)),
    ("results_meet_the_tolerance_asked_for", lambda s: s.ask(reduction=0.9e-9, rtol=0, max_error=1)),
    ("error_bounds_hold", lambda s: s.converged.update(error_bound=0.99e-9 * abs(s.exact).max())),
    ("error_bounds_hold", lambda s: s.halfway.update(error_bound=0.99e-3 * abs(s.exact).max())),
    ("an_amplification_is_proved_once", lambda s: after_a_bound(s, events=[{"text": "began to solve for a witness"}])),
    ("an_amplification_is_proved_once", lambda s: after_a_bound(s, snapshot=9, relative_residual=0.5)),
    ("converged_means_certified", lambda s: s.ask(max_error=0.9 * s.converged["error_bound"])),
    ("converged_means_certified", lambda s: (s.ask(max_error=1), s.converged.update(error_bound=None))),
    ("converged_means_certified", lambda s: s.converged.update(absolute_residual=1.0)),
    ("converged_means_certified", lambda s: s.halfway.update(certified=True)),
    ("only_converged_jobs_have_results", lambda s: s.fetch(s.exact, job=2)),
    ("a_result_never_changes", lambda s: s.fetch(s.exact[3:9], rows=[3, 9])),
    ("a_job_ends_once", lambda s: s.call("status", s.job(1, 4, "running"), job=1)),
    ("a_job_ends_once", lambda s: s.call("status", s.converged | {"version": 4, "snapshot": 8}, job=1)),
    ("acknowledged_jobs_stay", lambda s: s.call("jobs", [])),
    ("acknowledged_jobs_stay", lambda s: s.refuse("status", "not-found", job=1)),
    ("loaded_models_stay", lambda s: s.call("models", [])),
    ("stored_vectors_can_be_fetched", unfetchable),
    ("stored_vectors_can_be_fetched", unfetchable_after_a_loss),
    ("paused_jobs_name_their_blocks", lambda s: s.another_job("paused", message="something is missing")),
    ("a_job_without_a_block_pauses", Story.lose_every_copy),
    ("lost_copies_are_made_again", lambda s: s.note("unrepaired", seconds=60, cluster=[])),
    ("others_iterate_during_a_stall", lambda s: s.stall(sweeps=(30, 30))),
    ("a_stall_is_seen_with_a_job_under_way", idle_during_the_stall),
    ("every_job_ends_once_faults_heal", lambda s: (s.another_job(), s.note("settled", seconds=60))),
    ("no_job_gives_up", lambda s: s.another_job("not-certified")),
    ("no_job_gives_up", lambda s: s.another_job("cancelled")),
    ("no_job_steps_down", lambda s: s.converged.update(method="plain")),
    ("no_process_ends_by_itself", lambda s: s.note("crash", machine="a", status=101, log="")),
    ("versions_rise_in_a_stream", lambda s: s.call("watch", s.halfway, s.halfway, job=1)),
    ("a_version_is_one_record", lambda s: s.call("watch", s.halfway | {"message": "another"}, job=1)),
    ("snapshot_numbers_rise", lambda s: s.converged.update(snapshot=4)),
    ("snapshot_numbers_rise", lambda s: s.converged.update(snapshot=5)),
    ("snapshot_numbers_rise", lambda s: s.converged.update(history=[{"snapshot": 5, "relative_residual": 0.5}])),
    ("status_is_linearizable", lambda s: s.call("status", s.halfway, job=1)),
    ("reported_residuals_are_those_of_their_snapshots", lambda s: s.fetch(0.99900001 * s.exact, snapshot=5)),
    ("a_key_names_one_job", lambda s: s.call("submit", s.started | {"id": 9}, key="job-1")),
    ("a_key_names_one_job", lambda s: s.call("submit", s.cancelled, s.queued | {"id": 9}, key="job-2")),
    ("a_key_with_other_options_is_refused", lambda s: s.call("submit", s.converged, key="job-1", misuse=True)),
    ("jobs_on_one_model_start_in_order", overtaken),
    ("cancelled_and_deleted_jobs_stay_so", lambda s: s.call("status", s.cancelled, job=2)),
    ("sound_requests_are_not_called_wrong", lambda s: s.refuse("submit", "invalid", key="job-1")),
    ("sound_requests_are_not_called_wrong", resubmit),
    ("sound_requests_are_not_called_wrong", lambda s: resubmit(s, before="another")),
    ("sound_requests_are_not_called_wrong", lambda s: resubmit(s, after="pipes")),
    ("sound_requests_are_not_called_wrong", lambda s: resubmit(s, before="pipes", kind="conflict")),
    ("sound_requests_are_not_called_wrong", lambda s: repeat_late(s, is_deleted=True)),
    ("sound_requests_are_not_called_wrong", lambda s: repeat_late(s, why="the key is taken")),
    ("sound_requests_are_not_called_wrong", lambda s: repeat_late(s, key="job-1")),
    ("commands_neither_hang_nor_crash", lambda s: s.call("jobs", status=101)),
    ("commands_neither_hang_nor_crash", lambda s: s.call("jobs", status=None, hung=True)),
    ("the_record_is_complete", lambda s: s.lines.pop()),
    ("each_step_balances_against_the_one_before", lambda s: simulate(s, fetched=(0, 2, 2))),
    ("certified_steps_stay", lambda s: simulate(s, certified=[14, 12, 13], stored=(14, 12, 13))),
    ("a_simulation_finishes_unless_it_is_cancelled", lambda s: simulate(s, state="running")),
    ("a_simulation_finishes_unless_it_is_cancelled", lambda s: simulate(s, state="cancelled")),
    ("the_kept_steps_and_no_others_stay", lambda s: simulate(s, fetched=(0, 1))),
    ("the_kept_steps_and_no_others_stay", lambda s: simulate(s, stored=(11, 12, 13, 14))),
]


def test_an_honest_record_passes(tmp_path):
    assert Story(tmp_path).breaches() == set()


def test_so_does_an_honest_simulation(tmp_path):
    simulate(story := Story(tmp_path))
    assert story.breaches() == set()


def test_a_model_that_was_deleted_may_be_called_missing(tmp_path):
    resubmit(story := Story(tmp_path), before="pipes")
    assert story.breaches() == set()


def test_a_submission_that_a_deletion_overtakes_may_be_refused(tmp_path):
    repeat_late(story := Story(tmp_path))
    assert story.breaches() == set()


@pytest.mark.parametrize("check, forge", FORGERIES, ids=[check for check, _ in FORGERIES])
def test_a_forged_breach_is_found(tmp_path, check, forge):
    forge(story := Story(tmp_path))
    assert check in story.breaches()


def test_the_checker_measures_how_far_one_head_of_a_wetland_was_moved(tmp_path):
    freewheel("gallery", "wetland:side=12", "--out", tmp_path / "wetland", "--json").json()
    freewheel("solve", tmp_path / "wetland", "--max-error", 1e-5, "--out", tmp_path / "x.npy", "--json").json()
    heads, model = np.load(tmp_path / "x.npy"), {"nonlinear": "wetland", "input": "wetland"}
    heads[500] += 1e-3
    assert least_error_bound(tmp_path, model, {}, heads) == pytest.approx(1e-3, abs=1e-5)


def test_every_check_has_a_forgery_and_is_listed_with_its_promise():
    checks = {check.__name__ for checks in checker.CHECKS.values() for check in checks}
    assert checks == {check for check, _ in FORGERIES}
    listed = (ROOT / "docs/promises.md").read_text()
    assert [check for check in checks if f"`{check}`" not in listed] == []
