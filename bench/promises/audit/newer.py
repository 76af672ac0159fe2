"""The judge's checks of the newer promises. Each takes the judge, and reads only its record."""

import math
from collections import defaultdict

import numpy as np

from .history import things_in, vector_of
from .judge import brief, holds, norm

FLOWS = {"river_flow": "rivers", "drain_flow": "drains", "general_head_flow": "general heads"}
FLOWS |= {"recharge_flow": "recharge", "well_flow": "wells"}


def granted(j, *ops):
    return [it for it in j.h.of(*ops) if it["outcome"] == "ok"]


def solved(j, id):
    """A job's equations and its result, if the record has both."""
    ask = id in j.h.results and j.ask_of(id)
    return (j.system(ask), j.vectors[j.h.results[id]]) if ask else (None, None)


def is_near(told, mine, slack):
    return np.shape(told) == np.shape(mine) and np.allclose(told, mine, rtol=0, atol=slack, equal_nan=True)


# Answers


@holds("SE1", "SE2", "SE3", "SE4", "SE6", "SE7")
def gradients_are_right(j):
    for entry in j.h.of("derivatives"):
        (system, x), what = solved(j, entry["job"]), f"the gradient of job {entry['job']} ({j.ask_of(entry['job'])})"
        if not system:
            continue
        objective, mine = j.remembered(["gradient", entry["job"], entry["of"]], lambda: system.gradient(x, entry["of"]))
        told, said = {name: j.vectors[it] for name, it in entry["arrays"].items()}, entry["attributes"]
        j.check("SE2", math.isclose(said["objective"], objective, rel_tol=1e-9), f"{what}: {said}, not {objective}")
        j.check("SE3", said["vector_hash"] == j.h.last[entry["job"]]["vector_hash"], f"{what} is of other heads")
        for name, values in told.items():
            miss = np.nanmax(abs(values - mine[name])) / (np.nanmax(abs(mine[name])) or 1)
            j.check(
                "SE1 SE3" + " SE7" * ("may_be_refused" in entry),
                miss < 1e-4,
                f"{what} by {name} is off by {miss:.1e} of its largest",
            )
            j.check("SE4", (np.isnan(values) == np.isnan(mine[name])).all(), f"{what} by {name} has NaN elsewhere")
        j.check("SE6", not told["pumping"][~np.isnan(system.fixed.ravel())].any(), f"{what} is not 0 at fixed heads")
        j.totals["gradients recomputed"] += 1


@holds("SE5", "SE7", "FL4", "Z3")
def stores_are_taken_up(j):
    for entry in j.h.of("store"):
        if "may_be_refused" in entry:
            j.check("SE7", entry["is_done"] or "'invalid'" in str(entry["said"]), f"neither done nor refused: {entry}")
        else:
            promises = "SE5" if entry["by"] == "gradient" else "Z3" + " FL4" * ("night_at" in j.h.asks[entry["job"]][0])
            j.check(promises, entry["is_done"], f"a store was never finished: {entry}")
    jobs, models = ({it["id"] for it in j.h.census("last", op) or []} for op in ("jobs", "models"))
    needed = {it["model"] for it in j.h.census("last", "jobs") or []}
    for entry in granted(j, "gradient") if jobs else []:
        job = entry["answer"][-1]
        is_kept = job["id"] in jobs or entry["discards"] and job["model"] in models - needed
        j.check("SE5", is_kept != entry["discards"], f"`{entry['request']}`: job {job['id']} is kept: {is_kept}")


@holds("FL1", "FL2", "FL3", "FL5")
def flows_are_right(j):
    for entry in j.h.of("flows"):
        (system, x), what = solved(j, entry["job"]), f"of job {entry['job']} ({j.ask_of(entry['job'])})"
        if not system:
            continue
        told, gains = {name: j.vectors[it] for name, it in entry["arrays"].items()}, system.flows(x)[0]
        faces = dict(zip(("flow_y", "flow_x", "flow_down"), system.face_flows(x)))
        for name, mine in (faces | {name: gains[line].astype(float) for name, line in FLOWS.items()}).items():
            j.check("FL2", is_near(told.get(name, 0 * x), mine, 1e-5), f"the {name} {what} is wrong")
        sums = sum(it for name, it in told.items() if name.endswith("_flow")).reshape(system.shape)
        for axis, name in enumerate(faces):
            sums = sums + np.roll(flow := told[name].reshape(system.shape), 1, axis) - flow
        job = j.h.last[entry["job"]]
        miss = abs(norm(sums) - job["absolute_residual"])
        j.check("FL1", miss <= job["rounding_bound"], f"the flows {what} miss its residual by {miss:.1e}")
        heads = x.reshape(system.shape)
        is_wet = system.active & ~(system.convertible & (heads <= system.bottom))
        table = np.where(is_wet.any(2), np.take_along_axis(heads, is_wet.argmax(2)[..., None], 2)[..., 0], np.nan)
        wells = gains["wells"].reshape(system.shape)[system.wells[:3]].astype(float)
        is_right = is_near(told["water_table"], table.ravel(), 0) and is_near(told["flow_by_well"], wells, 1e-8)
        j.check("FL3", is_right, f"the water table or the wells {what} are wrong")
        j.totals["flows recomputed"] += 1
    for entry in granted(j, "zone-budget"):
        (system, x), zones = solved(j, entry["job"]), j.vectors[entry["zones"]]
        if not system:
            continue
        gains, net = system.flows(x)[0], lambda it: it["inflow"] - it["outflow"] if it else 0
        for zone in entry["answer"][-1]:
            inside, lines = zones == zone["zone"], zone["boundaries"]
            gaps = [net(lines.get(line)) - float(gains[line][inside].sum()) for line in FLOWS.values()]
            balance = sum(map(net, [*lines.values(), *zone["zones"].values()]))
            j.check(
                "FL5", max(map(abs, gaps)) < 1e-6 and abs(balance) < 1, lambda: f"{gaps}, {balance}: {brief(entry)}"
            )


@holds("EN1", "EN6", "EN7", "T11", "T16")
def ensembles_are_right(j):
    listed = {it["id"] for it in j.h.census("last", "jobs") or []}
    for plan in j.h.of("ensemble-plan"):
        name, model, answers = plan["series"], j.model(plan["model"]), defaultdict(set)

        def exact(member, step):
            def compute():
                past = exact(member, step - 1)[1] if step else model.initial * model.active.ravel()
                timed = {"time_step": step, "past": 0} if plan["steps"] else {}
                system = model.asked(plan["asks"][member] | timed, [past])
                return system, system.exact(past)[0].astype(float)

            return j.remembered(["member", name, member, step], compute)

        def place(label):
            member, _, step = label.removeprefix(name + "-").partition("@")
            return int(member), int(step or 0)

        runs = [it for it in j.h.of("ensemble") if it["series"] == name]
        for line in (line for it in runs for line in things_in(it, "version") if line["certified"]):
            member, step = place(line["name"])
            (system, x), told = exact(member, step), np.array(line.get("observed") or [], float)
            mine = np.r_[x[plan["cells"]], [float(system.flows(x)[0][it].sum()) for it in plan["lines"]]]
            is_right = told.shape == mine.shape and is_near(told[:3], mine[:3], 1e-5) and is_near(told, mine, 1e-2)
            text = f"{line['name']} ({plan['asks'][member]}) has {told}, not {mine}"
            j.check("EN6" + " EN7" * bool(plan["steps"]), is_right, text)
            answers[member, step].add(line["id"])
        j.totals["members of ensembles recomputed"] += len(answers)
        count = len(plan["asks"]) * max(1, plan["steps"])
        for entry in (it for it in runs if it["outcome"] == "ok"):
            j.check("T16", len({it["name"] for it in things_in(entry, "version")}) == count, lambda: brief(entry))
        for entry in (it for it in j.h.of("ensemble-files") if it["series"] == name):
            j.check("T16", len(entry["files"]) == count * (plan["how"] != "observed"), f"{name} lacks files")
            for label, digest in entry["files"].items():
                error = abs(j.vectors[digest] - exact(*place(label))[1]).max()
                j.check("EN1", error < 1e-5, f"the file of {label} ({plan['asks']}) is {error:.1e} off")
            for ids in answers.values() if listed else []:
                if plan["how"] == "kept":
                    is_kept = all(it in listed or j.h.when("delete", job=it) < math.inf for it in ids)
                    j.check("T16", len(ids) == 1 and is_kept, f"{name}: the jobs {ids} are not one that stays")
                else:
                    j.check("T11", not ids & listed, f"{name} was {plan['how']}, and {ids & listed} is still there")


@holds("EN4")
def changes_to_an_overwritten_store_are_refused(j):
    for asked in (it for it in j.h.of("ask") if "changes" in it["ask"]):
        if j.h.when("overwritten", model=asked["ask"]["model"]) < asked["t0"]:
            is_taken = any(it.get("key") == asked["key"] for it in granted(j, "submit"))
            j.check("EN4", not is_taken, f"{asked['ask']} was taken, though its store had been overwritten")


@holds("EN5", "NI3")
def records_say_what_was_changed(j):
    hashes = defaultdict(set)
    for id, asked in j.h.asked.items():
        ask, job = asked["ask"], j.h.last[id]
        if "changes" in ask:
            told = [it["variable"] for it in (job.get("changes") or {}).get("changes", [])]
            mine = [it["variable"] for it in ask["changes"]]
            j.check("EN5", told[: len(mine)] == mine, f"job {id} lists changes of {told}, not {mine}")
        if "stresses" in ask or "boundaries" in ask:
            j.check("NI3", job["stresses"] and job["stresses_hash"], f"job {id} does not record its stresses")
            hashes[ask["model"], job["stresses_hash"]].add((ask.get("stresses"), ask.get("boundaries")))
    for (model, _), nights in hashes.items():
        j.check("NI3", len(nights) == 1, f"the nights {nights} of {model} have one hash")


@holds("GS1", "GS2", "GS4")
def simulations_grow(j):
    before = {}
    for entry in j.h.of("grown"):
        name, ids = entry["simulation"], entry["jobs"]
        earlier, before[name] = before.get(name, []), ids
        is_longer = len(ids) == entry["steps"] and ids[: len(earlier)] == earlier
        j.check("GS1", is_longer, f"{name} had {earlier}, and with {entry['steps']} times has {ids}")
        model, heads = j.model(name), entry.get("heads", [])
        times = list(np.cumsum(model.durations[: entry["steps"]]))
        is_whole = heads and entry["at"]["time"] == times and list(entry["attributes"]["job"]) == ids
        j.check("GS4", is_whole, f"the store of {name} is not that of {ids}: {entry.get('attributes')}")
        for step, (id, digest) in enumerate(zip(ids, heads)):
            x, slack = (j.vectors[j.h.results[id]], 0) if id in j.h.results else (j.exact_step(name, step), 1e-5)
            is_right = is_near(j.vectors[digest], np.where(model.active.ravel(), x, np.nan), slack)
            j.check("GS4", is_right, f"the store of {name} lacks the heads of job {id}")
    for entry in (it for it in j.h.of("changed-past") if it["outcome"] in ("ok", "invalid", "conflict")):
        j.check("GS2", entry["outcome"] != "ok" and "recharge" in str(entry["answer"][-1]), lambda: brief(entry))


# What stays


@holds("US4", "RL4")
def keep_last_counts_only_its_own(j):
    h, listed = j.h, {it["id"] for it in j.h.census("last", "jobs") or []}
    for (model, kept, user), ids in h.expendable.items() if listed else []:
        # A job whose end we did not see may have been certified.
        results = [id for id in ids if h.last[id]["state"] not in ("cancelled", "not-certified")]
        twins, has_rivals = {h.last[id]["model"] for id in results}, sum(it[0] == model for it in h.expendable) > 1
        for id in (it for it in results if h.last[it]["certified"] and h.when("delete", job=it) == math.inf):
            newer = [it for it in results if it > id]
            if len(newer) < kept:
                text = f"{user}'s job {id} on {model} is gone, with --keep-last {kept} and only {newer} newer"
                j.check("US4 " * has_rivals + "RL4" * (len(twins) > 1), id in listed, text)


@holds("CP1", "CP2", "CP3", "CP4", "CP13", "B15")
def what_is_said_to_survive_does(j):
    h = j.h

    def is_deleted(entry):
        return entry["outcome"] in ("not-found", "invalid") and h.may_go[entry["job"]] <= entry["t1"]

    for ruin in h.of("destruction"):
        reads = {(it["op"], it["job"]): it for it in h.of("fetch", "verify") if it.get("after") == ruin["number"]}
        promise = {"rack": "CP1", "machines": "CP2", "site": "CP3"}[ruin["loss"]]
        final = next((it for it in granted(j, "losses") if it.get("is_final") and it["t0"] > ruin["t0"]), None)
        for result in ruin["results"]:
            fetch, verify = (reads.get((op, result["job"])) for op in ("fetch", "verify"))
            if (result.get(ruin["loss"]) is True or result["machines"] >= ruin["machines"]) and not is_deleted(fetch):
                is_same = fetch["outcome"] == "ok" and vector_of(fetch) == h.results[result["job"]]
                j.check(promise, is_same, lambda: f"{result}, and then {brief(fetch)}")
                if final and ruin["loss"] == "site":
                    lost = [it for it in final["answer"] if it["job"] == result["job"]]
                    lost = [it for it in lost if it["for_good"] or it.get("without_their_disks")]
                    # Its right-hand side is owed only if that was said to have crossed too.
                    lost = [it for it in lost if result["site_with_equations"] or not it["evidence"]]
                    j.check("CP13", not lost, f"{result}, and once the site was back: {lost}")
            if verify and not is_deleted(verify):
                j.check(
                    "CP4",
                    verify["outcome"] == "ok" and verify["answer"]["verified"],
                    lambda: f"{result}, and then {brief(verify)}",
                )
        for entry in (it for it in h.of("heads", "export", "budget", "shortfall") if it.get("after") == ruin["number"]):
            if entry["t1"] < h.may_go[entry["job"]]:
                j.check("CP3" if "exit" in entry else "CP4", entry["outcome"] == "ok", lambda: brief(entry))
        # The cluster must not delete the only night that would have survived.
        shown = [it for seen in granted(j, "survival") if seen["t1"] <= ruin["t0"] for it in seen["answer"]["results"]]
        safe = {it["job"] for it in shown if it["site"]}
        for nights, ids in h.expendable.items() if ruin["loss"] == "site" else []:
            outcomes = {id: reads["fetch", id]["outcome"] for id in ids if ("fetch", id) in reads}
            if safe & set(ids) and "not-found" not in outcomes.values():
                is_read = any(it["job"] in outcomes and it["t0"] > ruin["t0"] for it in granted(j, "fetch"))
                text = f"of the nights {nights}, {max(safe & set(ids))} was safe and was deleted; then {outcomes}"
                j.check("B15", is_read, text)


@holds("RB2", "RB6", "RB7")
def a_restore_loses_nothing(j):
    h = j.h
    for loss, restored in zip([it for it in h.of("fault") if it.get("is_etcd_lost")], h.of("restored")):
        promises, at = "RB2" + " RB7" * (loss["kind"] != "etcd is emptied"), restored["t1"]
        j.check("RB6", restored["answers"], f"{loss['kind']}, and the cluster did not come back: {restored['said']}")
        listed = {it["id"]: it for it in h.census("last", "jobs") or []}
        for id, seen in h.jobs.items() if listed else []:
            told = [job for entry, job in seen if entry["t1"] < loss["t0"]]
            later = [job for entry, job in seen if entry["t0"] > at and entry["op"] in ("status", "list")]
            if told:
                last, is_deleted = (
                    max(told, key=lambda it: it["version"]),
                    any(it["job"] == id and it["t1"] < at for it in granted(j, "delete")),
                )
                is_same = all(job == last if last["certified"] else job["key"] == last["key"] for job in later)
                j.check(
                    promises, is_same and not (is_deleted and later), f"{loss['kind']}, and job {id} is not as it was"
                )
                if h.may_go[id] == math.inf:
                    j.check(promises, id in listed, f"{loss['kind']}, and job {id} is gone")


@holds("A11")
def numbers_rise(j):
    for id, asked in j.h.asked.items():
        highest = max((it for it, time in j.h.known_at.items() if time < asked["t0"]), default=0)
        j.check("A11", highest < id < 2**53, f"job {id} was asked for after job {highest} was known")
    for id, seen in j.h.jobs.items():
        j.check("A11", len({job["key"] for _, job in seen}) == 1, f"the number {id} was given twice")


@holds("RL5")
def a_rebalance_gives_every_site_a_share(j):
    for entry in (it for it in granted(j, "rebalance") if it["model"] != "small"):
        if not any(entry["t0"] - 5 < it["t0"] < entry["t1"] for it in j.h.of("fault")):
            j.check("RL5", sum(map(bool, entry["answer"][-1]["blocks"].values())) == 3, lambda: brief(entry))


# Users and guests


@holds("US2", "US4", "US5", "US7", "US10")
def users_keep_to_their_own(j):
    h = j.h
    for entry in (it for it in h.of("meddle") if it["must_refuse"] == "US1"):
        j.check("US2", entry["status"] in (403, 503, None), lambda: brief(entry))
    for id, asked in (it for it in h.asked.items() if "user" in it[1]["ask"]):
        owners = {job.get("user") for _, job in h.jobs[id]}
        j.check("US4", owners == {asked["ask"]["user"]}, f"job {id} of {asked['ask']['user']} was shown as {owners}'s")
    loaders = {it["model"]: it["user"] for it in granted(j, "load") if "user" in it}
    for model in (it for entry in granted(j, "models") for it in entry["answer"] if it["name"] in loaders):
        j.check("US4", model.get("user") == loaders[model["name"]], f"model {model['id']} is {model.get('user')}'s")
    for entry in granted(j, "ensemble", "gradient", "grow"):
        j.check("US5", all(it.get("user") == entry["user"] for it in things_in(entry, "version")), lambda: brief(entry))
    revoked = {it["name"]: it["t1"] for it in granted(j, "revoke")}
    for entry in (it for it in h.of("visit") if it["t0"] > revoked.get(it["user"], math.inf) + 10):
        j.check("US7", entry["outcome"] != "ok", lambda: f"{entry['user']} was revoked, and {brief(entry)}")
    logged = {(int(id), user) for it in h.of("log") for id, user in it.get("deletions", [])}
    for entry in (it for it in granted(j, "delete") if "user" in it and h.of("end")):
        j.check(
            "US10", (entry["job"], entry["user"] or "(cluster-token)") in logged, lambda: f"not logged: {brief(entry)}"
        )


@holds("US3")
def a_key_reaches_no_job_of_another(j):
    for entry in (it for it in granted(j, "submit") if "user" in it):
        j.check("US3", all(it.get("user") == entry["user"] for it in things_in(entry, "version")), lambda: brief(entry))


@holds("GU1")
def guests_hold_no_office(j):
    for view in (it["answer"] for it in granted(j, "cluster") if it["answer"].get("guests")):
        officers = {view["coordinator"], *(it["lead"] for it in view["sites"])}
        j.check("GU1", officers.isdisjoint(it["id"] for it in view["guests"]), f"a guest is among {officers}")
