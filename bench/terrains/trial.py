"""Solves one model in several ways, checks each answer's water balance, and compares the heads."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import numpy as np

from .balance import Aquifer
from .families import Array, draw

Record = dict[str, Any]


def run(*words: object) -> list[Record]:
    command = [os.environ["FREEWHEEL_PROGRAMS"] + "/freewheel", *map(str, words), "--json"]
    done = subprocess.run(command, capture_output=True, text=True)
    jobs = [line.get("job", line) for line in map(json.loads, done.stdout.splitlines())]
    is_explained = not done.returncode or (jobs and not jobs[-1]["certified"])
    return jobs if is_explained else [*jobs, {"certified": False, "events": [], "message": done.stderr}]


def judge(job: Record, aquifer: Aquifer, heads: Array | None, past: Array | None = None) -> Record:
    events = [it["text"] for it in job["events"]]
    changes = [it for it in events if any(word in it for word in ("method", "stepped down"))]
    record = {"verdict": "aided" if changes else "unaided", "sweeps": round(job.get("sweeps") or 0), "events": changes}
    if heads is None:
        return record | {"verdict": "uncertified", "why": job["message"], "best": job.get("best_relative_residual")}
    gains, outer = aquifer.balance(heads, past)
    residual, flows = float(np.linalg.norm(gains)), float(np.linalg.norm(outer))
    if job["max_error"]:
        record["error"] = aquifer.error(heads)
    if not (record["error"] <= job["error_bound"] if job["max_error"] else residual <= max(1e-8 * flows, job["atol"])):
        record["verdict"] = "wrong"
    return record | {"residual": residual / (flows or 1), "seconds": job["elapsed_s"], "bound": job["error_bound"]}


def attempt(seed: int, cells: float, ways: list[str], time_limit: float, folder: Path) -> Record:
    model, dice, store = draw(seed, cells), np.random.default_rng(seed), folder / "steady.zarr"
    chunks: Record = {"mode": "w", "write_empty_chunks": True}
    model.to_zarr(store, **chunks)
    aquifer, first, outcomes = Aquifer(model), None, {}
    np.save(folder / "guess.npy", aquifer["initial_head"].astype(float).ravel())
    options: dict[str, list[object]] = {
        "cold": ["--blocks", dice.integers(1, 5)],
        "cut": ["--blocks", dice.integers(5, 17)],
        "guessed": ["--x0", folder / "guess.npy"],
        "newton": ["--method", "tiers"],
        "bounded": ["--max-error", 1e-3],
    }
    for way in (it for it in ways if it in options):
        out = folder / f"{way}.npy"
        job = run("solve", store, "--out", out, "--workers", 2, "--time-limit", time_limit, *options[way])[-1]
        heads = np.load(out).reshape(aquifer.bottom.shape) if job["certified"] else None
        outcomes[way] = judge(job, aquifer, heads)
        if heads is not None:
            first = heads if first is None else first
            outcomes[way]["differs"] = float(abs(heads - first)[aquifer.is_active].max())
    if "steps" in ways:
        model, store, past = draw(seed, cells, steps=3), folder / "steps.zarr", None
        model.to_zarr(store, **chunks)
        jobs = run("simulate", store, "--here", "--no-budget", "--out", folder / "steps", "--time-limit", time_limit)
        for step, job in enumerate(jobs):
            heads = np.load(folder / "steps" / f"{step}.npy") if job["certified"] else None
            outcomes[f"step {step}"], past = judge(job, Aquifer(model, step), heads, past), heads
    return {"seed": seed, "about": model.about, "upstream": bool(model.upstream_weighting), "outcomes": outcomes}
