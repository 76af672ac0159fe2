"""A record, indexed: what was seen of each job, batch and simulation, and what each job had been asked to solve."""

import math
import re
from collections import defaultdict

NOT_OF_THE_RECORD = {"name", "observed", "out", "wall_s", "time", "budget", "warning", "column", "shortfall", "refusal"}
NOT_OF_THE_RECORD |= {"objective", "values", "forward", "survives", "step", "scenario"}
"""What commands add to a job's record when they print it."""
MEMBER = re.compile(r"series-(\d+)-\d+-member-(\d+)")
"""The keys of a series' jobs. Only used to recognise the jobs that their batch or simulation never named."""


def things_in(entry, *fields):
    """The dicts in an answer that have these fields."""
    answer = entry.get("answer")
    things = answer if isinstance(answer, list) else [answer]
    return [it for it in things if isinstance(it, dict) and all(field in it for field in fields)]


class History:
    def __init__(self, entries):
        self.entries, self._by_op = list(entries), defaultdict(list)
        self.jobs, self.batches, self.simulations = defaultdict(list), defaultdict(list), defaultdict(list)
        """Each sighting, as a pair of the entry and the record: jobs by number, and the others by our names for them."""
        self.batch_names, self.results, batch_models = {}, {}, {}
        for entry in self.entries:
            self._by_op[entry["op"]].append(entry)
            for job in things_in(entry, "version", "key", "state"):
                is_bare = NOT_OF_THE_RECORD.isdisjoint(job)
                job = job if is_bare else {name: it for name, it in job.items() if name not in NOT_OF_THE_RECORD}
                self.jobs[job["id"]].append((entry, job))
            if entry["op"] == "batch":
                # A model that is loaded again without a site is another model, and the same plan on it another batch.
                for batch in things_in(entry, "members"):
                    if batch_models.setdefault(entry["batch"], batch["model"]) == batch["model"]:
                        self.batch_names[batch["id"]] = entry["batch"]
            if entry["op"] == "fetch" and entry["outcome"] == "ok" and not entry["snapshot"]:
                self.results.setdefault(entry["job"], vector_of(entry))
        for entry in self.of("batch", "batches", "cancel-batch"):
            for batch in things_in(entry, "members"):
                if batch["id"] in self.batch_names:
                    self.batches[self.batch_names[batch["id"]]].append((entry, batch))
        for entry in self.of("simulate", "simulation", "simulations", "cancel-simulation"):
            for simulation in things_in(entry, "steps", "plan"):
                self.simulations[simulation["name"]].append((entry, simulation))
        for seen in self.simulations.values():
            newest = max(simulation["model"] for _, simulation in seen)
            seen[:] = [it for it in seen if it[1]["model"] == newest]
        self.last = {id: max((job for _, job in seen), key=lambda it: it["version"]) for id, seen in self.jobs.items()}
        self.known_at = {id: min(entry["t1"] for entry, _ in seen) for id, seen in self.jobs.items()}
        self.recipes = {it["model"]: it["recipe"] for it in self.of("recipe")}
        self.batch_plans = {it["batch"]: it for it in self.of("batch-plan")}
        self.simulation_plans = {it["simulation"]: it for it in self.of("simulation-plan")}
        doomed = {it.get("key") for it in self.of("doomed")}
        self.doomed = {id for id, job in self.last.items() if job["key"] in doomed}
        self._find_asks()
        self._find_deletions()

    def of(self, *ops):
        return [entry for op in ops for entry in self._by_op[op]]

    def when(self, op, **fields):
        """When such an entry was first begun, or never."""
        return min((it["t0"] for it in self.of(op) if fields.items() <= it.items()), default=math.inf)

    def _find_asks(self):
        # A job is of the first ask with its key, whoever it is shown to belong to, unless that user asked with it too.
        by_key = {it["key"]: it for it in reversed(self.of("ask"))}
        by_user = {(it["key"], it["ask"].get("user")): it for it in self.of("ask")}
        self.asked = {
            id: by_user.get((job["key"], job.get("user")), by_key[job["key"]])
            for id, job in self.last.items()
            if job["key"] in by_key
        }
        self.asks = {id: (it["ask"], it["options"]) for id, it in self.asked.items()}
        self.members, self.before = {}, {}
        """Of a job in a series: the series' name and its place there; the job that it goes on from."""
        names = dict(self.batch_names)
        for name, seen in self.batches.items():
            for _, batch in seen:
                self.members |= {
                    it["job"]: (name, at) for at, it in enumerate(batch["members"]) if it and it.get("job")
                }
        for name, seen in self.simulations.items():
            for _, simulation in seen:
                ids = simulation["certified"]
                self.members |= {id: (name, at) for at, id in enumerate([*ids, simulation["failed_job"]]) if id}
                self.before |= dict(zip(ids[1:], ids))
                names |= {
                    int(m[1]): name for id in ids if id in self.last and (m := MEMBER.match(self.last[id]["key"]))
                }
        for id, job in self.last.items():
            if (match := MEMBER.match(job["key"])) and int(match[1]) in names:
                self.members.setdefault(id, (names[int(match[1])], int(match[2])))
        for id, (name, at) in self.members.items():
            if plan := self.batch_plans.get(name):
                self.asks[id] = {"model": plan["model"]} | plan["asks"][at], plan["options"]
            elif plan := self.simulation_plans.get(name):
                start = {"start": plan["start"]} if at == 0 and plan.get("start") else {}
                self.asks[id] = {"model": name, "time_step": at} | start, plan["options"]
        for plan in self.of("steps-plan"):
            for entry in (it for it in self.of("steps") if it["series"] == plan["series"]):
                ids = [line["id"] for line in things_in(entry, "version")]
                for id, before, step in zip(ids, [plan["origin"], *ids], plan["steps"]):
                    self.asks[id], self.before[id] = (
                        ({"model": plan["model"], "capacity": plan["capacity"]} | step, {}),
                        before,
                    )

    def _find_deletions(self):
        """`may_go[id]` is the time from which a job may be gone."""
        self.may_go = defaultdict(lambda: -math.inf, dict.fromkeys(self.asks, math.inf))
        self.expendable = defaultdict(list)
        for id, (ask, options) in sorted(self.asks.items()):
            if "keep_last" in options:
                self.expendable[ask["model"], options["keep_last"], ask.get("user")].append(id)
        for (_, kept, _), ids in self.expendable.items():
            for id in ids:
                newer = [it for it in ids if it > id and self.last[it]["certified"]]
                self.may_go[id] = self.asked[newer[kept - 1]]["t0"] if len(newer) >= kept else math.inf
        for id, (name, at) in self.members.items():
            batch, simulation = self.batch_plans.get(name), self.simulation_plans.get(name)
            is_kept = not batch["zones"] if batch else simulation and at in simulation["keep"]
            is_kept = is_kept and id in self.last and self.last[id]["certified"]
            self.may_go[id] = self.when("delete-batch", batch=name) if is_kept else -math.inf
        for entry in self.of("delete"):
            if "must_refuse" not in entry:
                self.may_go[entry["job"]] = min(self.may_go[entry["job"]], entry["t0"])

    def kept_steps(self, name):
        """By its last plan. If all commands for that were killed, no step has been saved since the plan before."""
        plan = self.simulation_plans[name]
        tries = [it for it in self.of("grow") if it["simulation"] == name]
        if not tries or any(it["t0"] >= plan["t0"] and it["outcome"] in ("ok", "invalid") for it in tries):
            return plan["keep"]
        saved = max((it["steps"] for it in self.of("grown") if it["simulation"] == name), default=1)
        return [*plan["keep"], *range(saved - 1, max(plan["keep"]))]

    def census(self, stage, op):
        """All the "jobs", "batches", "simulations" or "models" at the stage "calm" or "last". None if not answered."""
        return next((it["found"][op] for it in self.of("census") if it["stage"] == stage), None)

    def setback(self, id):
        job = self.last[id]
        events = {event["text"] for _, seen in self.jobs[id] for event in seen["events"]}
        if job["state"] == "not-certified":
            return "gave up"
        return "stepped down" if any("stepped down" in text for text in events) else None

    def kind_of_setback(self, id):
        """Jobs that are alike in this are alike enough for one of them to be repeated in peace."""
        ask, options = self.asks.get(id, ({"model": None}, {}))
        return self.setback(id), str(self.recipes.get(ask["model"])), options.get("max_error"), options.get("method")


def vector_of(entry):
    return entry.get("vector") if "exit" in entry else entry["answer"]
