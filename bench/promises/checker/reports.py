"""Promise 4: reports carry rising snapshot numbers, each of one consistent vector, and status is linearizable."""

from itertools import pairwise

from .vectors import agree, distinct_residuals

REPORT = "absolute_residual relative_residual rhs_norm rounding_bound worst_row vector_hash sweeps called_s".split()


def versions_rise_in_a_stream(history):
    for call in history.calls:
        versions = [value["version"] for _, value in call.answers if "version" in value]
        if any(later <= earlier for earlier, later in pairwise(versions)):
            yield f"{call} gave the versions {versions}"


def a_version_is_one_record(history):
    for job, sights in history.sights.items():
        first = {}
        for sight in sights:
            if (other := first.setdefault(sight.job["version"], sight)).job != sight.job:
                yield f"{other.call} and {sight.call} differ about version {sight.job['version']} of job {job}"
                break


def snapshot_numbers_rise(history):
    for job, sights in history.sights.items():
        states = sorted((sight.job for sight in sights), key=lambda state: state["version"])
        for earlier, later in pairwise(states):
            numbers = earlier.get("snapshot", -1), later.get("snapshot", -1)
            changed = any(earlier.get(name) != later.get(name) for name in REPORT)
            if numbers[1] < numbers[0] or (changed and numbers[1] == numbers[0]):
                yield f"job {job}: version {later['version']} has another report, and snapshots went {numbers}"
        residuals = history.reported(job)
        for state in states:
            numbers = [report["snapshot"] for report in state["history"]]
            rewritten = any(
                residuals[r["snapshot"]] != r["relative_residual"]
                for r in [*state["history"], state]
                if "snapshot" in r
            )
            if rewritten or numbers != sorted(set(numbers)):
                yield f"job {job}: the history in version {state['version']} is out of order, or was later rewritten"
                break


def status_is_linearizable(history):
    for job, sights in history.sights.items():
        newest = {}
        for sight in sights:
            newest.setdefault(sight.job["version"], sight)
        for sight in (sight for sight in sights if sight.linearizable):
            for version, other in newest.items():
                if other.at < sight.call.sent and version > sight.job["version"]:
                    yield f"{sight.call} shows version {sight.job['version']} of job {job}; {other.call} had {version}"
                    break


def reported_residuals_are_those_of_their_snapshots(history):
    for call, job, residual in distinct_residuals(history, of_results=False):
        snapshot = call.about["snapshot"]
        reported = history.reported(job)
        if snapshot in reported and not agree(residual, reported[snapshot]):
            yield f"job {job} reported {reported[snapshot]} for snapshot {snapshot}, but {call} has {residual}"


CHECKS = [
    versions_rise_in_a_stream,
    a_version_is_one_record,
    snapshot_numbers_rise,
    status_is_linearizable,
    reported_residuals_are_those_of_their_snapshots,
]
