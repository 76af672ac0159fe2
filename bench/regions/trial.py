"""One random regional model, solved with the default settings and then checked."""

import json
import subprocess
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from lab.build import program

from .balance import relative_residual
from .region import Array, Region
from .store import write

RTOL = 1e-8
STARTS = ("cold", "warm", "steps")
STEPS = 3
ROUNDINGS = 32
"""Of every head, each in the worst direction, that a job which settles for its rounding may be off by."""


@dataclass
class Check:
    """Both are parts of the outer flows, and owe nothing to what the job reports."""

    residual: float
    rounding: float


@dataclass
class Outcome:
    verdict: str
    """`unaided`, `aided` by a restart or another method, `uncertified`, beyond `rounding`, or `wrong`."""
    sweeps: float
    seconds: float
    remarks: str


def is_beyond_float64(job: dict[str, Any]) -> bool:
    """Whether it came to where its rounding alone exceeds the tolerance. That of heads which have run away does not count."""
    return bool(job.get("outer_flows")) and RTOL < job["rounding_bound"] / job["outer_flows"] < 1e-3


def check(region: Region, heads: Array, step: int | None = None, before: Array | None = None) -> Check:
    """Rounding is measured by moving neighbours apart, a hundred times too far so that the residual is lost in it."""
    signs = (-1) ** np.indices(heads.reshape(region.side, region.side, -1).shape).sum(axis=0).reshape(heads.shape)
    moved = heads * (1 + 100 * ROUNDINGS * np.finfo(float).eps * signs)
    residual, rough = (relative_residual(region, it, step, before, processes=1) for it in (heads, moved))
    return Check(residual, rough / 100)


def is_allowed(job: dict[str, Any], found: Check) -> bool:
    """By docs/accuracy.md, a certified job's tolerance may give way to rounding: that which it claims, if it is there."""
    return found.residual <= max(RTOL, min(2 * float(job["rounding_bound"] / job["outer_flows"]), found.rounding, 1e-4))


def judge(jobs: list[dict[str, Any]], residuals: list[Check]) -> Outcome:
    """By the worst of the jobs. Each that was certified has its checked residual."""
    events = [event["text"] for job in jobs for event in job["events"]]
    # Other events tell of a busy machine.
    changes = [it for it in events if any(word in it for word in ("method", "stepped down", "went back"))]
    checked = [job for job in jobs if job["certified"]]
    why = str(jobs[-1].get("message") or jobs[-1]["state"])
    if not all(map(is_allowed, checked, residuals)):
        verdict, changes = "wrong", [f"residuals of {residuals}"]
    elif any(is_beyond_float64(job) for job in jobs):
        verdict, changes = "rounding", changes if jobs[-1]["certified"] else [*changes, why]
    elif not jobs[-1]["certified"]:
        verdict, changes = "uncertified", [*changes, why]
    else:
        verdict = "aided" if changes else "unaided"
    sweeps, seconds = (max(job.get(name) or 0 for job in jobs) for name in ("sweeps", "elapsed_s"))
    return Outcome(verdict, sweeps, seconds, "; ".join([jobs[-1]["method"], *changes]))


def attempt(region: Region, start: str, blocks: int, workers: int, time_limit: float) -> Outcome:
    """A warm start is the next night, from the first one's heads. Time steps are cut as `simulate` chooses."""

    def run(*words: object) -> list[dict[str, Any]]:
        command = [program("freewheel"), *map(str, words), "--json", "--time-limit", str(time_limit)]
        done = subprocess.run(command, capture_output=True, text=True)
        if not done.stdout:
            raise RuntimeError(f"{region}: {done.stderr}")
        return [line.get("job", line) for line in map(json.loads, done.stdout.splitlines())]

    with tempfile.TemporaryDirectory() as name:
        folder, residuals = Path(name), []
        if start == "steps":
            write(region, folder / "model.zarr", STEPS, processes=1)
            jobs, before = run("simulate", folder / "model.zarr", "--here", "--no-budget", "--out", folder / "x"), None
            for step in range(sum(job["certified"] for job in jobs)):
                heads = np.load(folder / "x" / f"{step}.npy")
                residuals.append(check(region, heads, step, before))
                before = heads
            return judge(jobs, residuals)
        options: list[object] = ["--blocks", blocks, "--workers", workers]
        for night in range(2 if start == "warm" else 1):
            region, store, out = replace(region, night=night), folder / f"{night}.zarr", folder / f"{night}.npy"
            write(region, store, processes=1)
            jobs = run("solve", store, "--out", out, *options)
            residuals = [check(region, np.load(out))] if jobs[-1]["certified"] else []
            if not (residuals and is_allowed(jobs[-1], residuals[0])):
                break
            options += ["--x0", out]
        return judge(jobs, residuals)
