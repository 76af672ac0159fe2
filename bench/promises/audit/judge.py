"""Judges a record against LIST.md. It reads nothing but the record, and recomputes every answer with equations.py."""

import bisect
import itertools
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import numpy as np

from .equations import Aquifer, Maze, Wetland, make
from .history import History, things_in, vector_of
from .march import march

ENDED = ("converged", "not-certified", "cancelled")
REFUSALS = ("invalid", "not-found", "conflict", "too-large", "unauthorized", "failed", "forbidden", "stale", "defect")
STATUSES = {"invalid": 400, "unauthorized": 401, "not-found": 404, "conflict": 409, "upload-expired": 410}
STATUSES |= {"unavailable": 503, "storage": 507, "too-large": 413, "forbidden": 403, "stale": 428, "defect": 500}
MUST_BE_REFUSED = ("DL4", "DL5", "QA1", "QA3", "FI1", "FI2", "US11", "RB13", "RB14", "GS10")
LARGEST_EXACT = 100_000
CHECKS = []
Function = TypeVar("Function", bound=Callable[..., object])


def holds(*promises: str) -> Callable[[Function], Function]:
    """Marks a method of the judge as the check of these promises."""
    return lambda check: CHECKS.append((promises, check)) or check


def norm(vector, kind="two"):
    return float(abs(vector).max() if kind == "max" else np.sqrt((vector * vector).sum()))


def norms(vector):
    return {kind: norm(vector, kind) for kind in ("two", "max")}


def has_another_matrix(ask):
    """Such a job neither uses its model's amplification nor gives one: G48. Its bound is judged under G2."""
    return "conductivity" in ask or "changes" in ask or "boundaries" in ask


def brief(entry):
    said = json.dumps(entry["answer"][-1:] if "exit" in entry else entry["answer"])
    return f"at {entry['t0']:.1f} s `{entry['request']}` was {entry['outcome']}: {said[:350]}"


class Vectors(dict):
    def __init__(self, folder):
        self.folder = folder

    def __missing__(self, digest):
        return np.load(self.folder / f"{digest}.npy")


def promises():
    """Of each promise in LIST.md that this can check, the IDs under which it is judged."""
    rows = re.findall(
        r"^\| ((?!W\d|CD)[A-Z]{1,2}\d+) \|.*\| (check[^|]*) \|$", Path(__file__).with_name("LIST.md").read_text(), re.M
    )
    same_as = lambda held_by: re.search(r"=(\w+(?:, \w+)*)", held_by)  # noqa: E731
    return {id: same_as(held_by)[1].split(", ") if same_as(held_by) else [id] for id, held_by in rows}


def read(folder):
    with (folder / "record.jsonl").open() as file:
        return [json.loads(line) for line in file], Vectors(folder / "vectors")


class Judge:
    def __init__(self, entries, vectors, memory=None):
        self.h, self.vectors, self._memory = History(entries), vectors, {} if memory is None else memory
        self.counts, self.breaches, self.remarks, self.totals = Counter(), defaultdict(list), [], Counter()
        self.excused = {promise for it in self.h.of("excused") for promise in it["promises"]}
        """A run that goes beyond the faults under which a promise holds says so."""

    def judge(self, only=None):
        for promises, check in CHECKS:
            if only is None or only in promises:
                check(self)
        return self

    def check(self, promises, is_kept, text):
        for promise in set(promises.split()) - self.excused:
            self.counts[promise] += 1
            if not is_kept:
                text = text() if callable(text) else text
                self.breaches[promise] += [text] * (text not in self.breaches[promise])

    # Recomputing

    def remembered(self, key, compute):
        if (key := json.dumps(key, sort_keys=True)) not in self._memory:
            self._memory[key] = compute()
        return self._memory[key]

    def ask_of(self, id):
        """With the digest of the vector that it goes on from. None if the job, or that vector, is unknown."""
        ask = {name: value for name, value in self.h.asks.get(id, [{}])[0].items() if name != "from_job"}
        if ask.get("time_step") or "duration" in ask:
            ask["past"] = self.h.results.get(self.h.before.get(id))
        return ask if ask and ask.get("past", True) else None

    def model(self, name):
        return make(self.h.recipes[name])

    def system(self, ask):
        return self.model(ask["model"]).asked(ask, self.vectors)

    def sizes(self, ask, digest):
        def compute():
            system, x = self.system(ask), self.vectors[digest]
            if len(x) != system.n:
                return defaultdict(lambda: {"two": math.nan, "max": math.nan})
            start = self.vectors[ask["x0"]] if "x0" in ask else np.zeros(system.n)
            parts = {"residual": system.residual(x), "scale": system.scale(x), "doubt": system.doubt(x)}
            found = {name: norms(part) for name, part in parts.items()}
            return found | {"start": self.remembered(["start", ask], lambda: norms(system.residual(start)))}

        return self.remembered(["sizes", ask, digest], compute)

    def error(self, ask, digest, near):
        """The least that the largest error can be."""
        exact, doubt = self.remembered(["exact", ask], lambda: self.system(ask).exact(self.vectors[near])[:2])
        return float(abs(self.vectors[digest] - exact).max()) - doubt

    def limit(self, id, job, options, scale, start):
        is_default = not {"rtol", "reduction", "max_error"} & set(options)
        limit = max(
            options.get("rtol", 1e-8 * is_default) * scale, options.get("atol", 0), options.get("reduction", 0) * start
        )
        may_settle = is_default and isinstance(self.model(self.h.asks[id][0]["model"]), (Aquifer, Wetland))
        return max(limit, min(job["atol"], 1e-8 * start)) if may_settle else limit

    # Answers

    @holds("G1", "G27", "T1", "T3", "T10", "Y2", "Y8", "K7", "K8", "EN1", "EN2", "EN3", "NI1", "GS6", "RL3", "RL6")
    def results_meet_their_tolerances(self):
        results = [
            ("", id, ask, self.h.asks[id][1], digest)
            for id, digest in self.h.results.items()
            if (ask := self.ask_of(id)) and id in self.h.last
        ]
        results += [
            (f"{it['what']}: ", it["job"], it["ask"], it["options"], it["vector"]) for it in self.h.of("answer")
        ]
        for what, id, ask, options, digest in results:
            sizes, model = self.sizes(ask, digest), self.model(ask["model"])
            residual, scale, start, doubt = (
                sizes[it][options.get("norm", "two")] for it in ("residual", "scale", "start", "doubt")
            )
            kinds = {"T1": "edits" in ask, "T3": "duration" in ask, "G27": "time_step" in ask, "Y8": "stresses" in ask}
            kinds |= {"T10": "conductivity" in ask, "Y2": isinstance(model, Aquifer), "K7": isinstance(model, Maze)}
            kinds |= {"K8": self.h.recipes[ask["model"]]["kind"] == "net", "G1": True}
            kinds |= self.newer_kinds(id, ask)
            self.totals["results recomputed"] += 1
            if (limit := self.limit(id, self.h.last[id], options, scale, start)) != 0:
                text = f"{what}job {id} ({ask}, {options}) has a residual of {residual:.3e}, over {limit:.3e}"
                self.check(" ".join(it for it in kinds if kinds[it]), residual <= limit + doubt, text)

    def newer_kinds(self, id, ask):
        h, changes = self.h, ask.get("changes", [])
        origin = h.last.get(h.last[id]["from_job"])
        return {
            "EN1": changes,
            "EN2": any(it["variable"] in ("k_y", "top", "bottom") for it in changes),
            "EN3": any("set" in it and it["variable"] in Aquifer.LEVELS for it in changes),
            "NI1": "boundaries" in ask,
            "GS6": "start" in ask,
            "RL3": len({job["model"] for _, job in h.jobs[id]}) > 1,
            "RL6": ask["model"].startswith("nightly") and origin and origin["model"] != h.last[id]["model"],
        }

    @holds("G2", "G18")
    def reports_are_of_their_vectors(self):
        fetched = {(it["job"], it["snapshot"]): vector_of(it) for it in self.h.of("fetch") if it["outcome"] == "ok"}
        for (id, snapshot), digest in fetched.items():
            if not (ask := self.ask_of(id)) or id not in self.h.last:
                continue
            job, options = self.h.last[id], self.h.asks[id][1]
            reports = {it["snapshot"]: it for _, seen in self.h.jobs[id] for it in seen["history"]}
            reports |= {seen["snapshot"]: seen for _, seen in self.h.jobs[id] if "snapshot" in seen}
            if not (report := reports.get(snapshot or job.get("snapshot"))):
                continue
            sizes, what = self.sizes(ask, digest), f"job {id}, snapshot {report['snapshot']}"
            mine, told, bound = sizes["residual"]["two"], report["absolute_residual"], report.get("error_bound")
            slack = report["rounding_bound"] + sizes["doubt"]["two"] + 1e-12 * mine
            self.check("G18", abs(mine - told) <= slack, f"{what} was reported at {told:.6e}, and is at {mine:.6e}")
            self.totals["audited snapshots recomputed"] += bool(snapshot)
            if "max_error" in options and not snapshot:
                self.check("G2", bound is not None and bound <= options["max_error"], f"{what} has the bound {bound}")
            if bound is not None and self.model(ask["model"]).n <= LARGEST_EXACT:
                error = self.error(ask, digest, self.h.results.get(id, digest))
                self.check("G2", error <= bound, f"{what} is {error:.3e} off, over its bound of {bound:.3e}")
                self.totals["error bounds checked"] += 1

    @holds("G27")
    def steps_go_on_from_the_one_before(self):
        for id, (name, at) in self.h.members.items():
            job, before = self.h.last.get(id), self.h.last.get(self.h.before.get(id))
            if name not in self.h.simulation_plans or not (job and job["certified"]):
                continue
            if before and before["certified"]:
                self.check(
                    "G27", job["past_hash"] == before["vector_hash"], f"step {at} of {name} has another past_hash"
                )
            if id in self.h.results and not self.ask_of(id) and self.model(name).n <= LARGEST_EXACT:
                # The step before is gone, so we take all the steps ourselves.
                error = float(abs(self.vectors[self.h.results[id]] - self.exact_step(name, at)).max())
                allowed = 1e-4 + (at + 1) * self.h.asks[id][1].get("max_error", 0)
                self.check("G27", error <= allowed, f"step {at} of {name} is {error:.2e} from the exact heads")
                self.totals["results recomputed"] += 1

    def exact_step(self, name, at):
        recipe, start = self.h.recipes[name], self.h.simulation_plans[name].get("start")
        return self.remembered(["steps", recipe, start], lambda: march(recipe, self.vectors[start] if start else None))[
            at
        ]

    @holds("T7")
    def extracts_are_right(self):
        for entry in self.h.of("extract"):
            plan, extract = self.h.batch_plans.get(entry["batch"]), entry["answer"]
            if entry.get("is_last"):
                self.check("T7", entry["outcome"] == "ok", lambda: brief(entry))
            if not plan or entry["outcome"] != "ok" or not (extract["job"] or {}).get("certified") or not plan["zones"]:
                continue
            ask, job = {"model": plan["model"]} | plan["asks"][entry["member"]], extract["job"]

            def compute():
                system = self.system(ask)
                cells = np.concatenate([system.cells(zone) for zone in plan["zones"]])
                start = system.initial * system.active.ravel() if isinstance(system, Aquifer) else np.zeros(system.n)
                exact, doubt, factors = system.exact(start)
                gains = [norm(factors.solve(1.0 * (np.arange(system.n) == cell), "T")) for cell in cells]
                return exact[cells].astype(float), np.array(gains), doubt, norm(system.scale(exact))

            exact, gains, doubt, scale = self.remembered(["extract", ask, plan["zones"]], compute)
            limit = plan["options"].get("rtol", 1e-8) * scale
            allowed = plan["options"].get("max_error") or 2 * gains * max(limit, job["atol"])
            values = np.nan_to_num(np.array(extract["values"] or [], float))
            is_right = values.shape == exact.shape and (abs(values - exact) <= allowed + doubt).all()
            self.check("T7", is_right, f"member {entry['member']} of {entry['batch']} has {values}, not {exact}")
            self.totals["extracts recomputed"] += not entry.get("is_last")

    @holds("Y4")
    def budgets_are_right(self):
        for entry in self.h.of("budget"):
            if entry["outcome"] != "ok" or entry["job"] not in self.h.results or not (ask := self.ask_of(entry["job"])):
                continue
            gains = self.system(ask).flows(self.vectors[self.h.results[entry["job"]]])[0]
            slack, wrong = 1e-9 * sum(float(abs(it).sum()) for it in gains.values()), []
            for name in {*gains, *entry["answer"]}:
                gain, told = gains.get(name, np.zeros(1)), entry["answer"].get(name, {"inflow": 0, "outflow": 0})
                gaps = float(gain[gain > 0].sum()) - told["inflow"], float(-gain[gain < 0].sum()) - told["outflow"]
                # Several of these may meet in one cell, so only their net is certain.
                gap = abs(gaps[0] - gaps[1]) if name in ("fixed heads", "edits") else max(map(abs, gaps))
                wrong += [(name, gap)] * (not gap <= slack)
            self.check("Y4", not wrong, f"the budget of job {entry['job']} ({ask}) is off by {wrong}")
            self.totals["budgets recomputed"] += 1

    @holds("G31", "G29", "A6", "A7", "Y13", "A5")
    def reads_agree(self):
        first = {}
        for entry in self.h.of("fetch"):
            id, is_ok = entry["job"], entry["outcome"] == "ok"
            if "exit" in entry and entry["outcome"] != "killed":
                self.check("A6", ("vector" in entry) == is_ok and entry.get("vector") != "torn", lambda: brief(entry))
            if is_ok:
                is_same = first.setdefault((id, entry["snapshot"]), vector_of(entry)) == vector_of(entry)
                self.check("G31", is_same, f"two fetches of job {id}, snapshot {entry['snapshot']}, differ")
            if not entry["snapshot"] and id in self.h.last:
                later = [job for seen, job in self.h.jobs[id] if seen["t0"] > entry["t1"] and seen["op"] != "event"]
                is_early = any(not job["certified"] for job in later) or self.h.last[id]["state"] in ENDED[1:]
                self.check("G29", not (is_ok and is_early), f"job {id} gave a vector before it was certified")
        for entry in self.h.of("part", "heads"):
            if entry["outcome"] != "ok" or entry["job"] not in self.h.results:
                continue
            x, model = self.vectors[self.h.results[entry["job"]]], self.model(self.h.asks[entry["job"]][0]["model"])
            if entry["op"] == "heads":
                told, at = entry["answer"][0], model.coordinates()
                rows, columns = (300 <= at["y"]) & (at["y"] <= 1500), (2000 <= at["x"]) & (at["x"] <= 6900)
                mine = np.where(model.active, x.reshape(model.shape), np.nan)[rows][:, columns].ravel()
                is_same = np.array_equal(np.array(told["head"], float), mine, equal_nan=True)
                is_placed = told["y"] == list(at["y"][rows]) and told["x"] == list(at["x"][columns])
                self.check("Y13", is_same and is_placed, f"`{entry['request']}` differs from the result")
            else:
                cells = (
                    slice(*entry["range"])
                    if "range" in entry
                    else np.concatenate([model.cells(it) for it in entry["zones"]])
                )
                if "zones" in entry and isinstance(model, Aquifer):
                    x = np.where(model.active.ravel(), x, np.nan)
                is_same = np.array_equal(self.vectors[entry["answer"]], x[cells], equal_nan=True)
                self.check("A7", is_same, f"`{entry['request']}` differs")
        for entry in self.h.of("verify"):
            if entry["outcome"] == "ok":
                self.check("A5", entry["answer"]["verified"], lambda: brief(entry))

    @holds("Z1", "Z2", "Z3", "Z4")
    def stores_are_finished_when_they_open(self):
        writers = defaultdict(set)
        for entry in (it for it in self.h.of("export") if it["outcome"] == "ok" and "store" in it):
            writers[entry["store"]].add(entry["job"])
        for store, jobs in writers.items():
            self.check("Z4", len(jobs) == 1, f"the exports of the jobs {sorted(jobs)} to {store} all succeeded")
        for entry in self.h.of("written"):
            self.check("Z3", entry["is_done"], f"{entry['store']} was never finished, though its command was repeated")
        for entry in self.h.of("sealed"):
            self.check("Z1", entry["is_whole"], f"{entry['store']} fails `seal --check`")
        for entry in self.h.of("opened"):
            self.check("Z2", "unreadable" not in entry, f"{entry['store']} opened, and then: {entry.get('unreadable')}")
            if "unreadable" in entry:
                continue
            ids, name = [entry.get("job")], entry.get("simulation")
            if name:
                certified = max((it["certified"] for _, it in self.h.simulations[name]), key=len, default=[])
                ids = [certified[at] for at in self.h.simulation_plans[name]["keep"] if at < len(certified)]
            if not ids or not all(id in self.h.results for id in ids):
                continue
            model, told = self.model(name or self.h.asks[ids[0]][0]["model"]), entry["attributes"]
            is_named = (
                list(np.ravel(told["job"])) == ids and len(entry["heads"]) == len(ids) and np.all(told["certified"])
            )
            is_named = is_named and list(np.ravel(told["vector_hash"])) == [
                self.h.last[id]["vector_hash"] for id in ids
            ]
            is_placed = all(entry["at"][axis] == list(values) for axis, values in model.coordinates().items())
            self.check(
                "Z1", is_named and is_placed, f"{entry['store']} has the wrong attributes or coordinates for {ids}"
            )
            for id, heads in zip(ids, entry["heads"]):
                mine = np.where(model.active.ravel(), self.vectors[self.h.results[id]], np.nan)
                is_same = np.array_equal(self.vectors[heads], mine, equal_nan=True)
                self.check("Z2", is_same, f"{entry['store']} did not have job {id}'s heads when it opened")
                self.totals["exported heads compared"] += 1

    # Records

    @holds("G6", "G7", "G11", "G17", "G19", "G22", "G41", "K6")
    def records_are_coherent(self):
        for id, seen in self.h.jobs.items():
            versions, options = {}, self.h.asks.get(id, (None, {}))[1]
            # Of a member that is deleted, `series` gives the record without its history and events.
            for job in (job for entry, job in seen if entry["op"] != "ensemble" or job["history"]):
                other = versions.setdefault(job["version"], job)
                differing = lambda: [name for name in {*job, *other} if job.get(name) != other.get(name)]  # noqa: E731
                self.check("G19", job == other, lambda: f"version {job['version']} of job {id} has two {differing()}")
            jobs, reports = [versions[it] for it in sorted(versions)] or [seen[0][1]], {}
            for job, later in itertools.pairwise(jobs):
                self.check("G7", job["state"] not in ENDED, f"job {id} changed after it was {job['state']}")
                self.check(
                    "G17", job.get("snapshot", 0) <= later.get("snapshot", 0), f"job {id}: a snapshot number fell"
                )
            for job in jobs:
                self.check("G6", job["certified"] == (job["state"] == "converged"), f"job {id} is {job['state']}")
                numbers = [it["snapshot"] for it in job["history"]]
                self.check("G17", numbers == sorted(set(numbers)), f"job {id}: its history's snapshots do not rise")
                for report in job["history"] + [job] * ("snapshot" in job):
                    is_same = (
                        reports.setdefault(report["snapshot"], report["absolute_residual"])
                        == report["absolute_residual"]
                    )
                    self.check("G17", is_same, f"job {id}: snapshot {report['snapshot']} has two residuals")
                if job["state"] == "paused":
                    self.check("G11", job["missing_blocks"], f"job {id} is paused and names no block: {job['message']}")
                if "method" in options:
                    self.check("K6", job["method"] == options["method"], f"job {id} took {job['method']}")
            self.totals["reports"] += len(reports)
            if options.get("audit") and jobs[-1]["state"] in ENDED:
                lacking = set(sorted(reports)[-256:]) - {
                    *jobs[-1]["audited"],
                    jobs[-1]["certified"] and jobs[-1]["snapshot"],
                }
                self.check("G22", not lacking or len(jobs[-1]["audited"]) >= 256, f"job {id} has not stored {lacking}")
            if jobs[-1]["state"] == "not-certified":
                self.check("G41", jobs[-1]["message"], f"job {id} does not say why it was not certified")

    @holds("G20", "G21", "A2")
    def reads_are_fresh(self):
        def none_is_stale(promise, what, seen, progress, reads):
            seen = sorted(seen, key=lambda it: it[0]["t1"])
            times, most = (
                [it["t1"] for it, _ in seen],
                list(itertools.accumulate((progress(it) for _, it in seen), max)),
            )
            for entry, thing in seen:
                if entry["op"] in reads and (earlier := bisect.bisect_left(times, entry["t0"])):
                    text = f"at {entry['t0']:.1f} s {what} was at {progress(thing)}, after {most[earlier - 1]} had been read"
                    self.check(promise, progress(thing) >= most[earlier - 1], text)

        for id, seen in self.h.jobs.items():
            none_is_stale("G20", f"job {id}", seen, lambda job: job["version"], ("status", "list", "unended"))
            streams = defaultdict(list)
            for entry, job in seen:
                if entry["op"] in ("event", "follow"):
                    streams[entry.get("stream", entry["t0"])].append(job["version"])
            for versions in streams.values():
                self.check(
                    "G21", versions == sorted(set(versions)), f"a stream of job {id} had the versions {versions}"
                )
        is_read = lambda entry: entry["op"] in ("status", "list", "unended")  # noqa: E731
        unended_at = {
            id: max((it["t0"] for it, job in seen if job["state"] not in ENDED and is_read(it)), default=-1)
            for id, seen in self.h.jobs.items()
        }
        for entry in (it for it in self.h.of("unended") if it["outcome"] == "ok"):
            owed = {id for id, time in unended_at.items() if self.h.known_at[id] < entry["t0"] and entry["t1"] < time}
            lacking = owed - {job["id"] for job in entry["answer"]}
            self.check("G20", not lacking, f"at {entry['t0']:.1f} s the list of unended jobs lacked {lacking}")
        for name, seen in self.h.batches.items():
            answered = lambda batch: sum(bool(it) and it["outcome"] == "converged" for it in batch["members"])  # noqa: E731
            none_is_stale("A2", name, seen, answered, ("batch", "batches"))
        for name, seen in self.h.simulations.items():
            none_is_stale("A2", name, seen, lambda it: len(it["certified"]), ("simulation", "simulations"))

    @holds("G26")
    def an_amplification_is_proved_once(self):
        proved_at = defaultdict(lambda: math.inf)
        for id, (ask, options) in self.h.asks.items():
            model = self.model(ask["model"])
            if "max_error" in options and (model.is_linear or model.is_contraction) and not has_another_matrix(ask):
                for entry, job in (it for it in self.h.jobs.get(id, []) if it[1]["certified"]):
                    proved_at[job["model"]] = min(proved_at[job["model"]], entry["t1"])
        for id, asked in self.h.asked.items():
            if asked["t0"] > proved_at[self.h.last[id]["model"]] and not has_another_matrix(asked["ask"]):
                is_bounded = all(job.get("error_bound") is not None for _, job in self.h.jobs[id] if "snapshot" in job)
                sought = [it["text"] for it in self.h.last[id]["events"] if "witness" in it["text"]]
                self.check("G26", is_bounded and not sought, f"job {id} lacked a bound, or sought one again: {sought}")

    # What stays and what goes

    def promise_to_keep(self, id):
        name = self.h.members.get(id, [None])[0]
        return (
            "T6"
            if name in self.h.batch_plans
            else "Y6"
            if name
            else "S11"
            if "keep_last" in self.h.asks[id][1]
            else "G8"
        )

    @holds("G8", "G38", "S11", "T6", "Y6")
    def jobs_and_models_stay(self):
        h = self.h
        for entry in (it for it in h.of("list") if it["outcome"] == "ok"):
            listed = {job["id"] for job in entry["answer"]}
            owed = [id for id in h.asks if h.known_at.get(id, math.inf) < entry["t0"] and entry["t1"] < h.may_go[id]]
            # A page may be short, but only the last is empty.
            for id in (it for it in owed if min(listed, default=0) <= it < entry.get("before", math.inf)):
                self.check(self.promise_to_keep(id), id in listed, f"job {id} ({h.asks[id]}) is no longer listed")
        for entry in (it for it in h.of("status") if it["outcome"] == "not-found" and it["job"] in h.asks):
            if h.known_at.get(id := entry["job"], math.inf) < entry["t0"] and entry["t1"] < h.may_go[id]:
                self.check(self.promise_to_keep(id), False, f"job {id} ({h.asks[id]}) was not found")
        loads = [(it, h.when("delete-model", model=it["model"])) for it in h.of("load") if it["outcome"] == "ok"]
        for entry in (it for it in h.of("models") if it["outcome"] == "ok"):
            listed = {(model["name"], model["id"]) for model in entry["answer"]}
            for load in (it for it, deleted_at in loads if it["t1"] < entry["t0"] and entry["t1"] < deleted_at):
                # By its number too: a model that is loaded again without a site has the name of the first.
                model = load.get("called", load["model"]), load["answer"][-1]["id"]
                # But `--keep-last` frees the earlier twins that it has emptied.
                has_a_twin = any(name == model[0] and id > model[1] for name, id in listed)
                is_freed = has_a_twin and any(name == load["model"] for name, *_ in h.expendable)
                self.check("G8 G38", model in listed or is_freed, f"the model {model} is no longer listed")
        for entry in (it for it in h.of("delete") if it["outcome"] == "ok"):
            is_back = any(seen["t0"] > entry["t1"] for seen, _ in h.jobs[entry["job"]])
            self.check("G38", not is_back, f"job {entry['job']} came back after it was deleted")
        for id in (id for id in h.asked if h.last[id]["state"] == "cancelled"):
            self.check("G38", h.when("cancel", job=id) < math.inf, f"nobody cancelled job {id}")

    @holds("S11", "S13", "T7", "T9", "Y6")
    def what_is_not_kept_goes(self):
        h, jobs, models = self.h, self.h.census("last", "jobs"), self.h.census("last", "models")
        if jobs is None or models is None:
            return
        listed = {job["id"] for job in jobs}
        for (model, kept, _), ids in h.expendable.items():
            # A site's loss makes another model.
            loaded_at = max(it["t1"] for it in h.of("load", "rebalance") if it["model"] == model)
            results = [id for id in ids if h.last[id]["certified"] and h.asked[id]["t0"] > loaded_at]
            # One that was lost with its site has replaced nothing.
            results = [id for id in results if h.when("delete", job=id, is_lost=True) == math.inf]
            on_each = [
                [id for id in results if h.last[id]["model"] == it] for it in {h.last[id]["model"] for id in results}
            ]
            for promise, group in [("S13", results), *(("S11", it) for it in on_each)]:
                old = sorted(listed & set(group[:-kept]))
                text = f"with --keep-last {kept}, {model} still has {len(old)} older results: {old[:9]}"
                self.check(promise, not old, text)
        finished = {
            h.batch_names.get(it["id"]) for it in h.census("calm", "batches") or [] if it["state"] == "finished"
        }
        finished |= {it["name"] for it in h.census("calm", "simulations") or [] if it["state"] == "finished"}
        deleted = {it["batch"] for it in h.of("delete-batch") if it["outcome"] in ("ok", "not-found")}
        for id, (name, at) in h.members.items():
            batch, simulation, what = (
                h.batch_plans.get(name),
                h.simulation_plans.get(name),
                f"job {id}, number {at} of {name},",
            )
            if name in deleted:
                self.check("T9", id not in listed, f"{what} outlived its batch")
                if "conductivity" in batch["asks"][at] and id in h.last:
                    made = {it["id"] for it in models if it["name"] != batch["model"]}
                    self.check("T9", h.last[id]["model"] not in made, f"{what} left its model behind")
            elif name in finished and id in h.last and h.last[id]["certified"]:
                if batch and batch["zones"]:
                    self.check("T7", id not in listed, f"{what} was to leave only its extract")
                if simulation and at not in h.kept_steps(name):
                    # If the later steps were lost with their site, nothing has replaced the newest that is left: DL6.
                    later = [it for it, place in h.members.items() if place[0] == name and place[1] > at]
                    is_last_left = listed.isdisjoint(later) and any(
                        h.when("delete", job=it, is_lost=True) < math.inf for it in later
                    )
                    self.check("Y6", id not in listed or is_last_left, f"{what} was not to be kept")

    @holds("G9", "G10", "G33", "G36", "O6")
    def results_survive(self):
        h = self.h
        last = {(it["op"], it["job"]): it for it in h.of("fetch", "verify") if it.get("is_last")}
        drained_at = max((it["t1"] for it in h.of("drained") if it["is_released"]), default=-1)
        for (_, id), entry in last.items():
            if entry["outcome"] != "not-found" or entry["t1"] < h.may_go[id]:
                also = " G33" * (h.when("fault", kind="rot") < math.inf) + " G36" * (h.known_at[id] < drained_at)
                self.check(
                    "G9" + also, entry["outcome"] == "ok", lambda: f"job {id} ({h.asks.get(id)}): {brief(entry)}"
                )
        for entry in h.of("repair"):
            text = f"at {entry['t1']:.0f} s copies were still short, or workers missing, after {entry.get('seconds', 90)} s of peace"
            self.check("G10", entry["is_repaired"], text)
        destroyed_at, whole_at = h.when("fault", kind="a site's disks are destroyed"), h.when("whole-again")
        for entry in h.of("losses"):
            if entry["outcome"] == "ok" and not (destroyed_at < entry["t1"] and entry["t0"] < whole_at + 10):
                lost = [it for it in entry["answer"] if it["for_good"] or it.get("without_their_disks")]
                lost = [(it["job"], it["model"], it["blocks"]) for it in lost]
                self.check("O6", not lost, f"these were called lost for good (job, model, blocks): {lost[:4]}")

    # Requests

    @holds("G23", "G24", "G25", "G37", "A1", "A4", "A8", "S10", "X1", "Z4", "US1", "US3", *MUST_BE_REFUSED)
    def requests_are_answered_as_described(self):
        h, ids = self.h, defaultdict(set)
        for id in h.asked:
            ids[h.last[id]["key"], h.asked[id]["ask"].get("user")].add(id)
        for key, jobs in ids.items():
            self.check(
                "G23", sum(h.may_go[id] > h.known_at[max(jobs)] for id in jobs) <= 1, f"the key {key} names {jobs}"
            )
        for entry in (it for it in h.entries if "request" in it):
            outcome, is_command = entry["outcome"], "exit" in entry
            if is_command:
                self.check("A4", outcome not in ("hung", "crashed"), lambda: brief(entry) + entry["errors"])
            elif outcome not in ("ok", "silent"):
                self.check(
                    "A1", STATUSES.get(outcome) == entry["status"], lambda: f"status {entry['status']}: {brief(entry)}"
                )
            if entry["op"] == "meddle" and "job" in entry and entry["t1"] >= h.may_go[entry["job"]]:
                continue  # Anybody may delete what is gone.
            if promise := entry.get("must_refuse"):
                is_explained = any(word in json.dumps(entry["answer"]) for word in entry.get("must_mention", [""]))
                self.check(
                    promise, outcome != "ok" and is_explained, lambda: f"it was to be refused, and why: {brief(entry)}"
                )
            elif entry["op"] != "doctor" and (entry.get("job") is None or entry["t1"] < h.may_go[entry["job"]]):
                self.check("G25", outcome not in REFUSALS or outcome in entry.get("may", []), lambda: brief(entry))
            if entry["op"] == "follow" and outcome in ("ok", "uncertified"):
                job = things_in(entry, "state")[-1]
                self.check("A4", job["state"] in ENDED and job["certified"] == (outcome == "ok"), lambda: brief(entry))
            if entry["op"] == "columns" and outcome == "ok":
                keys = [f"{entry['key']}-{at}" for at in range(entry["columns"])]
                self.check("S10", [job["key"] for job in entry["answer"]] == keys, lambda: brief(entry))

    @holds("G30", "S1", "S2", "S9")
    def jobs_start_in_order(self):
        h = self.h
        once_paused = {id for id, seen in h.jobs.items() if any(job["state"] == "paused" for _, job in seen)}
        in_turn = any("--one-job-at-a-time" in it["cluster"]["options"] for it in h.of("run"))
        for entry in (it for it in h.of("list", "unended") if it["outcome"] == "ok"):
            at, running = f"at {entry['t0']:.1f} s", [job for job in entry["answer"] if job["state"] == "running"]
            counted = [job for job in running if job["id"] not in once_paused]  # Others start while those are paused.
            most = max(Counter((job["model"], job["priority"]) for job in counted).values(), default=0)
            self.check(
                "S1",
                len(running) <= 16 and most <= 6,
                f"{at} {len(running)} jobs ran, {most} on one model and priority",
            )
            if in_turn:
                self.check("S9", len(running) <= 1, f"{at} these ran at once: {[job['id'] for job in running]}")
            ours = [job for job in entry["answer"] if job["id"] in h.asked]
            waiting = [
                it
                for it in ours
                if it["state"] == "queued" and not (it["events"] or it["elapsed_s"] or it["missing_blocks"])
            ]
            for job, other in itertools.product(waiting, ours):
                rank = ["low", "normal", "high"].index
                if h.known_at[job["id"]] < h.asked[other["id"]]["t0"] and (in_turn or job["model"] == other["model"]):
                    lead = 0 if in_turn else rank(job["priority"]) - rank(other["priority"])
                    promise, has_started = (
                        "S9" if in_turn else "S2" if lead else "G30",
                        other["state"] in ("running", "converged"),
                    )
                    if lead >= 0:
                        self.check(promise, not has_started, f"job {other['id']} started before job {job['id']}")

    # Series

    @holds("T3", "T5", "T6", "T8", "G28", "Y5", "Y7")
    def series_come_to_their_ends(self):
        h, answers = self.h, defaultdict(set)
        for id, place in h.members.items():
            answers[place] |= {id} if id in h.last and h.last[id]["certified"] else set()
        for name, seen in h.batches.items():
            self.check("T8", len({batch["id"] for _, batch in seen}) == 1, f"the plan of {name} made two batches")
            for _, batch in seen:
                for at, member in enumerate(batch["members"]):
                    answers[name, at] |= {member["job"]} if member and member["outcome"] == "converged" else set()
        for name, seen in h.simulations.items():
            for _, simulation in seen:
                for at, id in enumerate(simulation["certified"]):
                    answers[name, at].add(id)
        for (name, at), ids in answers.items():
            self.check(
                "T6" if name in h.batch_plans else "G28", len(ids) <= 1, f"number {at} of {name} was certified as {ids}"
            )
        for plan in h.of("steps-plan"):
            runs = [things_in(it, "version") for it in h.of("steps") if it["series"] == plan["series"]]
            ids = {(at, job["id"]) for run in runs for at, job in enumerate(run)}
            self.check("T3", len(ids) == len(dict(ids)), f"{plan['series']} did not find its jobs again: {sorted(ids)}")

        def is_called_off(op, **name):
            """A cancel that timed out may take effect at any time."""
            return any(it["outcome"] != "ok" and name.items() <= it.items() for it in h.of(op))

        if None in (h.census("calm", "batches"), h.census("calm", "simulations")):
            return
        batches = {h.batch_names.get(it["id"]): it for it in h.census("calm", "batches")}
        for name in (it for it in h.batches if h.when("delete-batch", batch=it) == math.inf):
            batch = batches.get(name, {"state": "gone", "members": []})
            if batch["state"] != "cancelled" or not is_called_off("cancel-batch", batch=name):
                # A member that was not certified is judged as any job that gave up.
                is_whole = all(it and it["outcome"] in ("converged", "not-certified") for it in batch["members"])
                self.check(
                    "T5", batch["state"] == "finished" and is_whole, f"{name} ended as {json.dumps(batch)[:700]}"
                )
        simulations = {
            it["name"]: it | {"plan": None}
            for it in sorted(h.census("calm", "simulations"), key=lambda it: it["model"])
        }
        for name in (
            it for it, seen in h.simulations.items() if any(entry["t0"] < h.when("census") for entry, _ in seen)
        ):
            simulation = simulations.get(name, {"state": "gone"})
            if h.when("doomed", simulation=name) < math.inf:
                continue  # Its store was spoilt. A probe says whether it stopped.
            if simulation["state"] != "cancelled" or not is_called_off("cancel-simulation", simulation=name):
                promises = "Y5" + " Y7" * (h.when("cancel-simulation", simulation=name) < math.inf)
                self.check(promises, simulation["state"] == "finished", f"{name} ended as {simulation}")

    # Getting on

    @holds("G14", "G15", "G16")
    def faults_only_delay(self):
        h = self.h
        for job in h.census("calm", "jobs") or []:
            text = f"job {job['id']} ({h.asks.get(job['id'])}) is still {job['state']}: {job['message']}; {job['events'][-3:]}"
            self.check("G14" + " G12" * (job["state"] == "paused"), job["state"] in ENDED, text)
        for census in h.of("census"):
            silent = [op for op, answer in census["found"].items() if answer is None]
            self.check("G14", not silent, f"in peace, the cluster would not list its {silent} for a minute")
        late = [it for it in h.entries if "request" in it and h.when("calm") + 100 < it["t0"] < h.when("census")]
        for entry in {it["request"]: it for it in late if it["outcome"] in ("unavailable", "storage")}.values():
            self.check("G14", False, f"100 s after the last fault: {brief(entry)}")

        in_peace = defaultdict(list)
        for control in h.of("control"):
            ids = [id for id, job in h.last.items() if control["name"] in (job["key"], h.members.get(id, [None])[0])]
            in_peace[h.kind_of_setback(control["of"])] += ids
        for id, job in h.last.items():
            if job["state"] not in ENDED or id in h.doomed or h.known_at[id] > h.when("census"):
                continue
            setback, controls = h.setback(id), in_peace[h.kind_of_setback(id)]
            peace = [(h.setback(it), h.last[it].get("error_bound")) for it in controls]
            events = [f"{it['elapsed_s']:.1f} s: {it['text']}" for it in job["events"]]
            text = f"job {id} ({h.asks.get(id)}) {setback}: {job['message']}; in peace (setback, bound): {peace}; events {events}"
            # A bound that peace only just proves is a matter of rounding.
            is_marginal = (
                setback == "gave up"
                and job["max_error"]
                and peace
                and all(3 * (it or 0) > job["max_error"] for _, it in peace)
            )
            # A limit on memory that workers have learnt from their deaths lasts into the peace, so that proves nothing.
            is_starved = "memory" in (job["message"] or "")
            if setback and not is_starved and (setback in dict(peace) or is_marginal):
                self.remarks.append(text)
            else:
                self.check("G15", setback != "gave up", text), self.check("G16", setback != "stepped down", text)

    @holds(
        *"G9 G11 G12 G13 G25 G32 G34 G39 G41 O4 O5 O7 O8 O10 O11 S3 S4 S6 S12 Y7 RL1 RL3 CP6 CP12 CP13 CP17 RB12".split()
    )
    def staged_things_happen(self):
        h = self.h
        for it in h.of("probe"):
            self.check(
                it["promise"], it["succeeded"], f"{it['what']}: no success in {it['seconds']} s, from {it['t0']:.0f} s"
            )
        for it in h.of("progress"):
            for who, gain in it["gains"].items():
                self.check(it["promise"], gain >= it["least"], f"{it['what']}: {who} gained {gain}")
        for it in (it for it in h.of("without-blocks") if it["state"] not in ("converged", "queued")):
            promise = "G11 O5" if "away" in it["what"] else "G11"
            self.check(promise, it["state"] == "paused", f"{it['what']}, and job {it['job']} is {it['state']}")
        for it in (it for it in h.of("waiting") if it["state"] != "converged"):
            self.check("O10 G37", it["state"] not in ENDED and it["message"], f"with full disks, {it}")
        for it in h.of("no-kills"):
            kills = [k for k in h.of("fault") if k["kind"] == "out of memory" and it["t0"] < k["t0"] < it["t1"]]
            self.check(
                it["promise"],
                not kills,
                f"{it['case']}: {len(kills)} workers went over the memory that they were told of",
            )
        for it in h.of("doctor"):
            seconds = it["t1"] - it["t0"]
            self.check("O11", seconds <= 13, f"doctor took {seconds:.0f} s, at {it['t0']:.0f} s")
            if it["trouble"] and it["outcome"] != "killed":
                self.check("O11", it["exit"] == 1, f"doctor exited with {it['exit']} though {it['trouble']}")
        for it in h.of("crash"):
            self.check(
                "G32", False, f"{it['machine']} ended by itself with {it['exit']}, before {it['t0']:.0f} s: {it['log']}"
            )
        for it in h.of("log"):
            self.check("G32", not it["panics"], f"{it['machine']}: {it['panics']}")

    def verdict(self):
        """Everything that it found, as JSON."""
        h = self.h
        faults = Counter(it["kind"] for it in h.of("fault") if it["kind"] != "mended")
        totals = self.totals + Counter({"faults": faults.total(), "jobs": len(h.last), "batches": len(h.batches)})
        totals += {"setbacks that came in peace too": len(self.remarks)}
        totals += {"simulations": len(h.simulations), "requests": sum("request" in it for it in h.entries)}
        failures = [it["text"] for it in h.of("harness")] + ["the run did not reach its end"] * (not h.of("end"))
        found = {"counts": self.counts, "breaches": {id: texts for id, texts in self.breaches.items() if texts}}
        return found | {"remarks": self.remarks, "totals": totals, "faults": faults, "harness": failures}
