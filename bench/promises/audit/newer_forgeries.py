"""The forgeries for the newer promises. See forgeries.py."""

import copy

import numpy as np

from .forgeries import a_wrong_request_is_granted, an_errand_fails, forgery
from .history import things_in
from .judge import Judge

forgery("US1", "US3")(a_wrong_request_is_granted)
forgery("RL1", "RL3", "CP6", "CP12", "CP13")(an_errand_fails)


@forgery("EN1", "EN2", "EN3", "NI1", "GS6", "RL3", "RL6")
def a_newer_result_is_slightly_wrong(f):
    judge = Judge([], {})
    judge.h = f.h

    def suits(job, ask, options):
        """Under a loose tolerance the result would still be right. So it would in a basin, whose right-hand side is large."""
        if f.h.recipes[ask["model"]].get("name") == "basin":
            return False
        is_tight = not {"max_error", "reduction", "atol"} & set(options) and options.get("rtol", 0) <= 1e-8
        return is_tight and judge.ask_of(job["id"]) and judge.newer_kinds(job["id"], ask)[f.promise]

    f.nudge_result(f.job(suits), 1e-4)


@forgery("EN1", "NI1")
def a_part_of_the_request_is_ignored(f):
    field = {"EN1": "changes", "NI1": "boundaries"}[f.promise]
    job = f.job(lambda job, ask, options: field in ask and "max_error" not in options)
    more = [{"variable": "k_vertical", "layer": 1, "scale": 1.001}] if field == "changes" else 1
    f.find("ask", key=job["key"])["ask"][field] += more


CHANGED_ARRAYS = {
    "SE1": ("derivatives", "k", lambda it: it * 1.001),
    "SE3": ("derivatives", "recharge", lambda it: it * 1.001),
    "SE4": ("derivatives", "k", np.nan_to_num),
    "SE6": ("derivatives", "pumping", lambda it: it + 1e-30),
    "FL1": ("flows", "fixed_head_flow", lambda it: it * 1.000001),
    "FL2": ("flows", "flow_y", lambda it: -it),
    "FL3": ("flows", "flow_by_well", lambda it: it[::-1]),
}


@forgery(*CHANGED_ARRAYS)
def an_array_is_changed(f):
    op, name, change = CHANGED_ARRAYS[f.promise]
    arrays = f.find(op)["arrays"]
    f.vectors["forged"], arrays[name] = change(f.vectors[arrays[name]]), "forged"


@forgery("SE7")
def a_gradient_goes_by_the_overwritten_store(f):
    arrays = f.find("derivatives", may_be_refused=True)["arrays"]
    f.vectors["forged"], arrays["k"] = f.vectors[arrays["k"]] / 1.01, "forged"


@forgery("FL4")
def flows_need_the_nights_store(f):
    f.find("store", lambda it: "night_at" in f.h.asks[it["job"]][0], by="export-flows")["is_done"] = False


@forgery("EN4")
def changes_to_an_overwritten_store_are_taken(f):
    keys = {it["key"] for it in f.h.of("ask") if "changes" in it["ask"] and it["ask"]["model"].startswith("valley")}
    f.find("submit", lambda it: it.get("key") in keys, outcome="invalid")["outcome"] = "ok"


@forgery("SE2")
def an_objective_is_wrong(f):
    f.find("derivatives")["attributes"]["objective"] *= 1.00001


@forgery("SE5")
def an_adjoint_outstays(f):
    f.census("last")["jobs"].append(f.find("gradient", discards=True)["answer"][-1])


@forgery("FL5")
def two_zones_change_places(f):
    one, other, *_ = f.find("zone-budget")["answer"][-1]
    one["zone"], other["zone"] = other["zone"], one["zone"]


def ensemble(f, test):
    """A command that collected such an ensemble."""
    names = {it["series"] for it in f.h.of("ensemble-plan") if test(it)}
    return f.find("ensemble", lambda it: it["series"] in names & {it["series"] for it in f.h.of("ensemble-files")})


@forgery("EN6", "EN7")
def an_observation_is_wrong(f):
    things_in(ensemble(f, lambda plan: bool(plan["steps"]) == (f.promise == "EN7")), "observed")[-1]["observed"][0] += (
        1e-4
    )


@forgery("EN1")
def a_members_file_is_wrong(f):
    files = f.find("ensemble-files", lambda it: it["files"])["files"]
    files[min(files)] = f.nudged(files[min(files)], 1e-4)


@forgery("T11")
def a_discarded_member_outstays(f):
    f.census("last")["jobs"].append(ensemble(f, lambda plan: plan["how"] == "discarded")["answer"][0])


@forgery("T16")
def a_discarded_member_is_not_told_again(f):
    ensemble(f, lambda plan: plan["how"] == "discarded")["answer"].pop()


@forgery("EN5", "NI3", "US4", "A11")
def a_record_says_something_else(f):
    field, changes = {
        "EN5": ("changes", {"changes": None}),
        "NI3": ("stresses", {"stresses_hash": None}),
        "US4": ("user", {"user": "eve"}),
        "A11": ("model", {"key": "another"}),
    }[f.promise]
    job = f.job(lambda job, ask, options: field in ask and job["id"] in f.h.asked)
    f.sight(job, version=job["version"] + 1, **changes)


@forgery("GS1")
def an_old_step_is_solved_again(f):
    f.find("grown", lambda it: it["steps"] > 2)["jobs"][0] = 2**50


@forgery("GS4")
def a_grown_store_repeats_a_step(f):
    heads = f.find("grown", lambda it: it["steps"] > 2)["heads"]
    heads[-1] = heads[-2]


@forgery("GS2")
def a_changed_past_is_taken(f):
    f.find("changed-past", outcome="conflict")["outcome"] = "ok"


@forgery("US4", "RL4")
def the_newest_night_of_an_owner_is_deleted(f):
    has_twins = lambda ids: len({f.h.last[id]["model"] for id in ids}) > 1  # noqa: E731
    jobs, groups = f.census("last")["jobs"], f.h.expendable.values()
    ids = {max(it) for it in groups if has_twins(it) == (f.promise == "RL4")}
    jobs.remove(next(job for job in jobs if job["id"] in ids and job["certified"] and job.get("user")))


@forgery("CP1", "CP2", "CP3", "CP4")
def a_result_that_was_said_to_survive_is_lost(f):
    loss = {"CP1": "rack", "CP2": "machines"}.get(f.promise, "site")
    safe = {
        (ruin["number"], it["job"])
        for ruin in f.h.of("destruction")
        for it in ruin["results"]
        if ruin["loss"] == loss and (it[loss] is True or it["machines"] >= ruin["machines"])
    }
    op = "verify" if f.promise == "CP4" else "fetch"
    f.find(op, lambda it: (it.get("after"), it["job"]) in safe)["outcome"] = "storage"


def _lose_for_good(f, evidence):
    ruin, final = f.find("destruction", loss="site"), f.find("losses", is_final=True)
    had_crossed = lambda it: it["site_with_equations" if evidence else "site"]  # noqa: E731
    job = next(it["job"] for it in ruin["results"] if had_crossed(it) and f.h.may_go[it["job"]] == np.inf)
    final["answer"].append({"job": job, "for_good": True, "evidence": evidence})


@forgery("CP13")
def heads_that_had_crossed_do_not_come_back(f):
    _lose_for_good(f, evidence=False)


@forgery("CP13")
def equations_that_had_crossed_do_not_come_back(f):
    _lose_for_good(f, evidence=True)


@forgery("B15")
def no_night_is_left(f):
    nights = {id for ids in f.h.expendable.values() for id in ids}
    had_one = lambda ruin: any(it["site"] and it["job"] in nights for it in ruin["results"])  # noqa: E731
    number = f.find("destruction", had_one, loss="site")["number"]
    f.entries = [
        it | {"outcome": "storage"} if it["op"] == "fetch" and it["t0"] > f.h.when("destruction", number=number) else it
        for it in f.entries
    ]


@forgery("RB2", "RB7")
def a_restore_forgets_a_job(f):
    loss, jobs = f.find("fault", kind="etcd is rolled back"), f.census("last")["jobs"]
    jobs.remove(next(it for it in jobs if f.h.known_at[it["id"]] < loss["t0"] and f.h.may_go[it["id"]] == np.inf))


@forgery("RB2")
def a_restore_brings_a_deleted_job_back(f):
    restored = max((it["t1"] for it in f.h.of("fault") if it.get("is_etcd_lost")), default=0)
    f.sight(f.h.last[f.find("delete", lambda it: it["t1"] < restored)["job"]])


@forgery("RB6")
def a_restored_cluster_is_silent(f):
    f.find("restored")["answers"] = False


@forgery("RL5")
def a_site_gets_no_share(f):
    entry = copy.deepcopy(f.find("rebalance")) | {"t0": 1e9, "t1": 1e9}
    entry["answer"][-1]["blocks"]["site1"] = 0
    f.entries.append(entry)


@forgery("US5")
def a_user_gets_the_batch_of_another(f):
    f.find("ensemble", user="ada")["answer"][0]["user"] = "bob"


@forgery("US3")
def a_key_gives_the_job_of_another(f):
    f.find("submit", lambda it: "exit" not in it, user="bob")["answer"]["user"] = "ada"


@forgery("US2")
def a_reader_gets_another_status(f):
    f.find("meddle", outcome="forbidden", must_refuse="US1")["status"] = 404


@forgery("US7")
def a_revoked_token_is_taken(f):
    f.entries.append(f.find("visit", outcome="unauthorized") | {"t0": 1e9, "outcome": "ok"})


@forgery("US10")
def a_deletion_is_logged_under_another_name(f):
    f.find("delete", user="ada")["user"] = "rita"


@forgery("GU1")
def a_guest_leads(f):
    view = f.find("cluster", lambda it: it["answer"].get("guests"))["answer"]
    view["sites"][0]["lead"] = view["guests"][0]["id"]
