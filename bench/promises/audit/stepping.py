"""The judge's checks of the errands in steppers.py, and the forgeries that show that each can fail."""

import itertools
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import numpy as np

from .equations import make
from .forgeries import Forger, a_wrong_request_is_granted, forgery
from .judge import Judge, holds
from .march import Heads, march
from .newer import is_near

LARGEST_ERROR = 1e-5
"""In metres, or in metres a day."""


def _statistics(recipe: dict[str, Any], spans: list[tuple[int, int]]) -> list[dict[str, Heads]]:
    """For each first and last step, what docs/transient.md says that the last one holds."""
    model, heads = make(recipe), np.array(march(recipe))
    layered = heads.reshape(-1, *model.shape)
    is_wet = model.active & ~(model.convertible & (layered <= model.bottom))
    lowest = model.shape[2] - 1 - model.active[..., ::-1].argmax(2)
    layer = np.where(is_wet.any(3), is_wet.argmax(3), lowest)
    depths = np.where(model.active.any(2), model.top - np.take_along_axis(layered, layer[..., None], 3)[..., 0], np.nan)
    heads, found = np.where(model.active.ravel(), heads, np.nan), []
    for first, last in spans:
        steps, mine = slice(first, last + 1), {"head": heads[last]}
        lengths, ends = np.array(model.durations)[steps], np.cumsum(model.durations)[steps]
        lateness = ends - np.average(ends, 0, lengths)
        for name, values in ("head", heads[steps]), ("depth", depths[steps].reshape(len(ends), -1)):
            mean = np.average(values, 0, lengths)
            trend = (lengths * lateness) @ (values - mean) / (lengths @ lateness**2 or np.nan)
            mine |= {f"{name}_mean": mean, f"{name}_min": values.min(0), f"{name}_max": values.max(0)}
            mine[f"{name}_trend"] = trend
        found.append(mine)
    return found


@holds("GS9", "GS10")
def statistics_count_each_step_once(j: Judge) -> None:
    names = sorted({it["simulation"] for it in j.h.of("statistics")})
    entries = [[it for it in j.h.of("statistics") if it["simulation"] == name] for name in names]
    recipes, spans = [j.h.recipes[it] for it in names], [[(it["first"], it["step"]) for it in its] for its in entries]

    def compute() -> list[list[dict[str, Heads]]]:
        # The recorder's threads may still run, so a fork could inherit a lock.
        with ProcessPoolExecutor(min(8, len(os.sched_getaffinity(0))), multiprocessing.get_context("spawn")) as pool:
            return list(pool.map(_statistics, recipes, spans))

    found = j.remembered(["statistics", recipes, spans], compute) if names else []
    for entry, mine in zip(itertools.chain(*entries), itertools.chain(*found), strict=True):
        name, arrays = entry["simulation"], entry["arrays"]
        for variable, values in mine.items():
            is_right = variable in arrays and is_near(j.vectors[arrays[variable]], values, LARGEST_ERROR)
            promises = "GS9" + " GS10" * ("periods" in j.h.recipes[name])
            j.check(promises, is_right, f"the {variable} of step {entry['step']} of {name} is wrong, or missing")
        j.totals["statistics recomputed"] += 1


@forgery("GS9")
def a_mean_lacks_a_step(f: Forger) -> None:
    arrays = f.find("statistics")["arrays"]
    arrays["head_mean"] = f.nudged(arrays["head_mean"], 10 * LARGEST_ERROR)


@forgery("GS9")
def an_interval_begins_a_step_early(f: Forger) -> None:
    f.find("statistics", lambda it: it["first"] > 0)["first"] -= 1


@forgery("GS10")
def a_period_lasts_a_step_too_long(f: Forger) -> None:
    names = {it["simulation"] for it in f.h.of("statistics")}
    periods = f.find("recipe", lambda it: it["model"] in names and "periods" in it["recipe"])["recipe"]["periods"]
    at = next(at for at, it in enumerate(periods) if it != periods[0])
    periods[at] = periods[0]


forgery("GS10")(a_wrong_request_is_granted)


@holds("GS10")
def faulty_periods_store_nothing(j: Judge) -> None:
    stored = {it["name"] for it in j.h.census("last", "models") or []}
    for entry in j.h.of("faulty-periods"):
        j.check("GS10", entry["name"] not in stored, f"{entry['name']} was stored, though its periods are faulty")


@forgery("GS10")
def a_refused_model_is_stored(f: Forger) -> None:
    models = f.census("last")["models"]
    models.append(models[0] | {"name": f.find("faulty-periods", outcome="invalid")["name"]})


@holds("CO1", "CO3")
def coupled_steps_are_right(j: Judge) -> None:
    closures = {it["coupling"]: it["closure"] for it in j.h.of("coupling")}
    accepted: dict[str, Any] = {}
    trials: dict[tuple[str, int], str] = {}
    for entry in j.h.of("coupled"):
        name, ask, job = entry["coupling"], entry["ask"], entry["solve"]
        step, sizes = ask["time_step"], j.sizes(ask, entry["heads"])
        residual, scale, start, doubt = (sizes[it]["two"] for it in ("residual", "scale", "start", "doubt"))
        limit, what = max(1e-8 * scale, min(job["atol"], 1e-8 * start)), f"step {step} of {name} (job {job['id']})"
        j.check("CO1", residual <= limit + doubt, f"{what} has a residual of {residual:.3e}, over {limit:.3e}")
        j.check("CO1", not step or job["past_hash"] == accepted[name]["vector_hash"], f"{what} has another past_hash")
        j.totals["results recomputed"] += 1
        if entry.get("is_accepted"):
            accepted[name] = job
            j.check("CO1", entry["time"] == sum(j.model(name).durations[: step + 1]), f"{what} ends at {entry['time']}")
        else:
            before, trials[name, step] = trials.get((name, step)), entry["heads"]
            moved = abs(j.vectors[entry["heads"]] - j.vectors[before]).max() if before else np.inf
            text = f"{what} moved by {moved:.1e}, and solve was {entry['is_closed']}"
            j.check("CO3", entry["is_closed"] == (moved <= closures[name]), text)


@forgery("CO1")
def a_coupled_head_is_wrong(f: Forger) -> None:
    entry = f.find("coupled", is_accepted=True)
    entry["heads"] = f.nudged(entry["heads"], 10 * LARGEST_ERROR)


@forgery("CO1")
def what_was_set_is_forgotten(f: Forger) -> None:
    f.find("coupled", lambda it: it["ask"]["given"])["ask"]["given"] = {}


@forgery("CO1")
def a_step_goes_on_from_a_trial(f: Forger) -> None:
    f.find("coupled", lambda it: it["ask"]["time_step"])["solve"]["past_hash"] = "another"


@forgery("CO3")
def a_solve_is_true_too_soon(f: Forger) -> None:
    f.find("coupled", is_closed=False)["is_closed"] = True


@holds("CO2", "CO4", "CO5")
def couplings_end_tidily(j: Judge) -> None:
    for it in j.h.of("impossible"):
        j.check("CO2", it["has_raised"] and it["before"] == it["after"], f"a step with no solution: {it}")
    jobs, models = j.h.census("last", "jobs"), j.h.census("last", "models")
    ends = {it["coupling"]: it for it in j.h.of("uncoupled")}
    lasts = {it["coupling"]: it["solve"] for it in j.h.of("coupled")}
    for name, is_named in ((it["coupling"], it["is_named"]) for it in j.h.of("coupling")):
        end = ends.get(name, {"error": "no end"})
        j.check("CO4", not end["error"], f"{name} met {end['error']}")
        if not end["error"] and jobs is not None and models is not None:
            last = lasts[name]
            j.check("CO5", last["id"] in end["jobs"] and len(end["jobs"]) <= 2, f"{name} kept the jobs {end['jobs']}")
            left = [it["id"] for it in jobs if it["model"] == last["model"]]
            left += [it["id"] for it in models if it["id"] == last["model"]]
            j.check("CO5", left == [last["id"], last["model"]] * is_named, f"{name} left the jobs and models {left}")


@forgery("CO2")
def a_failed_step_moves_the_time_on(f: Forger) -> None:
    f.find("impossible")["after"]["time"] += 10


@forgery("CO4")
def a_lost_worker_ends_a_coupling(f: Forger) -> None:
    f.find("uncoupled", error=None)["error"] = "Unavailable()"


@forgery("CO5")
def an_earlier_solve_outstays(f: Forger) -> None:
    name = f.find("uncoupled", error=None)["coupling"]
    f.census("last")["jobs"].append(f.find("coupled", coupling=name)["solve"])
