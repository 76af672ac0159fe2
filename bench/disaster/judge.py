"""Holds a record against the promises of docs/guarantees.md. It knows nothing of what befell the cluster."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

TOLERANCE = 1e-8
LARGEST_ERROR = 1e-6
"""Of an answer that is compared with SciPy's, relative to that."""

Lines = dict[str, list[dict[str, Any]]]
"""A record's lines, by their kind."""


@dataclass
class Verdict:
    breaches: list[str]
    figures: list[str]

    def __str__(self) -> str:
        return "\n  ".join([("BROKEN: " if self.breaches else "kept: ") + "; ".join(self.figures), *self.breaches])


def judge(record: list[dict[str, Any]]) -> Verdict:
    lines: Lines = defaultdict(list)
    for line in record:
        lines[line["kind"]].append(line)
    checks = (_the_scenario, _nothing_is_forgotten, _results, _series, _tokens, _numbers, _files)
    figures = [f"{len({it['id'] for it in lines[kind]})} {kind}" for kind in ("verified", "deleted")]
    figures += [f"{len(lines[kind])} {kind}" for kind in ("compared", "tried") if lines[kind]]
    figures += [f"{it['what']} in {it['took']:.1f} s" for it in lines["timed"]]
    return Verdict([breach for check in checks for breach in check(lines)], figures)


def _the_scenario(lines: Lines) -> Iterator[str]:
    yield from (it["what"] for it in lines["breach"])
    yield from (f"{it['what']} only after {it['took']:.0f} s" for it in lines["timed"] if it["took"] > it["limit"])
    if not lines["verified"]:
        yield "no result was verified"


def _nothing_is_forgotten(lines: Lines) -> Iterator[str]:
    for audit in lines["audit"]:
        told = {kind: {it["id"] for it in lines[kind] if it["at"] < audit["at"]} for kind in _TOLD}
        verified = {it["id"] for it in lines["verified"] if it["at"] > audit["at"]}
        yield from (f"job {job} was acknowledged, and is gone" for job in told["job"] - told["deleting"] - verified)
        yield from (f"job {job} was deleted, and has come back" for job in told["deleted"] & set(audit["jobs"]))
        yield from (f"model {model} was stored, and is gone" for model in told["model"] - set(audit["models"]))


_TOLD = ("job", "deleting", "deleted", "model")


def _results(lines: Lines) -> Iterator[str]:
    ends: dict[int, int] = {}
    for job in lines["job"]:
        if job["id"] in ends and (job["state"], job["snapshot"]) != ("converged", ends[job["id"]]):
            yield f"job {job['id']} had converged, and is now {job['state']} with snapshot {job['snapshot']}"
        elif job["state"] == "converged":
            ends[job["id"]] = job["snapshot"]
    digests: dict[int, str] = {}
    for fetched in lines["fetched"]:
        if digests.setdefault(fetched["id"], fetched["digest"]) != fetched["digest"]:
            yield f"the result of job {fetched['id']} has changed"
        if not fetched["residual"] <= TOLERANCE:
            yield f"the result of job {fetched['id']} has a residual of {fetched['residual']:.2e}"


def _series(lines: Lines) -> Iterator[str]:
    yield from (
        f"{it['what']} is out by {it['error']:.1e}" for it in lines["compared"] if not it["error"] <= LARGEST_ERROR
    )
    jobs: dict[int, int] = {}
    for step in lines["step"]:
        if jobs.setdefault(step["number"], step["id"]) != step["id"]:
            yield f"step {step['number']} was solved again, as job {step['id']}"


def _tokens(lines: Lines) -> Iterator[str]:
    yield from (f"{it['what']} got {it['status']}" for it in lines["tried"] if it["status"] not in it["fair"])


def _numbers(lines: Lines) -> Iterator[str]:
    meanings = defaultdict(set)
    for job in lines["job"]:
        meanings[job["id"]].add(job["key"])
        meanings[job["snapshot"]].add(f"a snapshot of {job['key']}")
    for model in lines["model"]:
        meanings[model["id"]].add(model["name"])
    yield from (f"{number} has meant {sorted(all)}" for number, all in meanings.items() if number and len(all) > 1)


def _files(lines: Lines) -> Iterator[str]:
    deleted = {it["id"] for it in lines["deleting"]}
    kept = {job["snapshot"] for job in lines["job"] if job["state"] == "converged" and job["id"] not in deleted}
    # A model's rows and right-hand side have the next two numbers.
    kept |= {model["id"] + step for model in lines["model"] for step in (1, 2)}
    for before, after in pairwise(lines["files"]):
        lost = set(before["names"]) - set(after["names"])
        yield from (f"the file {name} is on no disk" for name in sorted(lost) if int(name.split("-")[0]) in kept)
