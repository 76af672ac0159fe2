"""`bench/audit` finds a fresh record clean, and faults each forgery of it."""

import subprocess
import sys

from lab.build import ROOT
from promises import checker
from promises.audit import trials
from promises.audit.forgeries import FORGERIES, forge_all
from promises.audit.judge import CHECKS, promises, read
from promises.history import History
from test_promises import Story

JUDGED = {promise for promises, _ in CHECKS for promise in promises}


def test_every_listed_promise_has_a_check_and_every_check_a_forgery():
    listed = {promise for judged_as in promises().values() for promise in judged_as}
    assert listed == JUDGED == {promise for promise, _ in FORGERIES}


def test_each_check_of_a_trial_counts_under_a_promise(tmp_path):
    assert set(trials.PROMISES) == {check.__name__ for checks in checker.CHECKS.values() for check in checks}
    assert set(trials.PROMISES.values()) <= JUDGED | {None}
    story = Story(tmp_path)
    assert not trials.verdict(History(tmp_path, story.lines))["breaches"]
    story.call("status", story.started, job=1)
    assert "G20" in trials.verdict(History(tmp_path, story.lines))["breaches"]


def test_a_fresh_record_is_clean_and_its_forgeries_are_not(tmp_path):
    command = [sys.executable, ROOT / "bench/audit", "sampler", "--seed", "1", "--keep", "--out", tmp_path]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    caught, missed, _ = forge_all([read(tmp_path / "sampler-1")])
    assert not missed
    assert set(caught) >= set("G1 G8 G9 G20 S11 EN1 SE1 FL1 US3 DL2 DL3 DL4 DL5 QA1 QA3 QA4 FI1 FI2 US11".split())
    assert set(caught) >= set("GS9 GS10 CO1 CO2 CO3 CO4 CO5".split())
