"""The promises, as they bear on a simulation: it goes on by itself, and each step is certified once, from the one before."""

import math

import numpy as np

from province import Province


def sights(history, name):
    """Each answer about it, with its call, in the order in which they came."""
    calls = [call for call in history.calls if "simulation" in call.about and call.verb != "fetch" and call.succeeded]
    answers = ((call, it) for call in calls for it in (call.value if isinstance(call.value, list) else [call.value]))
    return sorted(((call, it) for call, it in answers if it["name"] == name), key=lambda sight: sight[0].ended)


def balances(history):
    """The name, month and recomputed relative residual of each step that was fetched with the one before it."""
    for name, simulation in history.simulations.items():
        fetches = (call.about for call in history.calls_of("fetch", simulation=name) if call.succeeded)
        heads = {about["month"]: np.load(history.folder / about["file"]) for about in fetches}
        province = Province(**simulation["province"])
        for month in (month for month in heads if month == 0 or month - 1 in heads):
            yield name, month, province.relative_residual(heads[month], month, heads.get(month - 1))


def each_step_balances_against_the_one_before(history):
    for name, month, residual in balances(history):
        if not residual <= history.simulations[name]["rtol"]:
            yield f"month {month} of {name} has a relative residual of {residual}"


def certified_steps_stay(history):
    for name in (name for name in history.simulations if not history.has_lost_heads(name)):
        seen = sights(history, name)
        for call, now in seen:
            known = max((it["certified"] for earlier, it in seen if earlier.ended < call.sent), key=len, default=[])
            if now["certified"][: len(known)] != known:
                yield f"{name} had certified {known}, and {call} says {now['certified']}"
                break


def a_simulation_finishes_unless_it_is_cancelled(history):
    for name in (name for name in history.simulations if history.notes["closed"] and not history.has_lost_heads(name)):
        starts = [call for call in history.calls_of("simulate", simulation=name) if call.succeeded]
        cancelled = max((call.sent for call in history.calls_of("simulations", simulation=name)), default=-math.inf)
        if starts and (last := sights(history, name)[-1][1])["state"] != "finished":
            if last["state"] != "cancelled" or cancelled < starts[-1].sent:
                yield f"{name} was undertaken, and is {last['state']}: {last}"


def the_kept_steps_and_no_others_stay(history):
    jobs = next((call.value for call in reversed(history.calls_of("jobs")) if call.succeeded), [])
    for name, simulation in history.simulations.items():
        last = next((it for _, it in reversed(sights(history, name))), {})
        if last.get("state") == "finished" and history.notes["closed"] and not history.has_lost_heads(name):
            fetched = {call.about["month"] for call in history.calls_of("fetch", simulation=name) if call.succeeded}
            stored = {job["id"] for job in jobs if job["model"] == last["model"] and job["certified"]}
            if fetched != set(simulation["keep"]) or stored != {last["certified"][month] for month in fetched}:
                yield f"{name} was to keep {simulation['keep']}; {fetched} could be fetched, and {stored} are stored"


CHECKS = [
    each_step_balances_against_the_one_before,
    certified_steps_stay,
    a_simulation_finishes_unless_it_is_cancelled,
    the_kept_steps_and_no_others_stay,
]
