"""The runs of `bench/faults` as scenarios, with each of its checks counted under the promises that it holds."""

import functools
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from .. import checker, power_cuts, trial
from ..history import History
from ..recorder import WORKLOADS

SIDE, SECONDS = 120, 14
PROMISES = {
    "results_meet_the_tolerance_asked_for": "G1",
    "converged_means_certified": "G6",
    "error_bounds_hold": "G2",
    "an_amplification_is_proved_once": "G26",
    "only_converged_jobs_have_results": "G29",
    "a_result_never_changes": "G31",
    "a_job_ends_once": "G7",
    "acknowledged_jobs_stay": "G8",
    "loaded_models_stay": "G8",
    "stored_vectors_can_be_fetched": "G9",
    "paused_jobs_name_their_blocks": "G11",
    "a_job_without_a_block_pauses": "G11",
    "lost_copies_are_made_again": "G10",
    "others_iterate_during_a_stall": "G13",
    "a_stall_is_seen_with_a_job_under_way": None,
    "every_job_ends_once_faults_heal": "G14",
    "no_job_gives_up": "G15",
    "no_job_steps_down": "G16",
    "no_process_ends_by_itself": "G32",
    "versions_rise_in_a_stream": "G21",
    "a_version_is_one_record": "G19",
    "snapshot_numbers_rise": "G17",
    "status_is_linearizable": "G20",
    "reported_residuals_are_those_of_their_snapshots": "G18",
    "a_key_names_one_job": "G23",
    "a_key_with_other_options_is_refused": "G24",
    "jobs_on_one_model_start_in_order": "G30",
    "cancelled_and_deleted_jobs_stay_so": "G38",
    "sound_requests_are_not_called_wrong": "G25",
    "commands_neither_hang_nor_crash": "A4",
    "the_record_is_complete": None,
    "each_step_balances_against_the_one_before": "G27",
    "certified_steps_stay": "G28",
    "a_simulation_finishes_unless_it_is_cancelled": "Y5",
    "the_kept_steps_and_no_others_stay": "Y6",
}
"""One with no promise checks the run itself."""


def _storm(workload: str, folder: Path, seed: int, seconds: int) -> None:
    trial.run(folder, seed, seconds or SECONDS, SIDE, workload)


TRIALS: dict[str, Callable[[Path, int, int], None]] = {
    **{f"trial-{workload}": functools.partial(_storm, workload) for workload in WORKLOADS},
    "power-cuts": lambda folder, seed, _: power_cuts.run(folder, seed, SIDE, "plain"),
}


def verdict(history: History) -> dict[str, object]:
    """In the form of the judge's. These checks do not say how much they had to judge, so none counts as exercised."""
    breaches: dict[str | None, list[str]] = defaultdict(list)
    for breach in checker.breaches(history):
        breaches[PROMISES[breach.check]].append(str(breach))
    failures, covered = breaches.pop(None, []), checker.coverage(history)
    totals = {it: covered[it] for it in ("faults", "results recomputed")} | {"jobs": len(history.sights)}
    return {"counts": Counter(), "breaches": breaches, "totals": totals, "harness": failures}
