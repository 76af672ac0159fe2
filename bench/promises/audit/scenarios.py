"""The runs. Each keeps a cluster busy under some faults, and ends in the same way: see `Run.finish`."""

import errno
import functools
import random
import re
import shutil
import threading
import time
from collections.abc import Callable
from contextlib import contextmanager

import numpy as np

from .equations import coast, make
from .faults import DISKS, Faults
from .history import History
from .modellers import OWNERS, Modellers
from .recorder import ENDED, Recorder
from .users import seal

SCENARIOS = {}
PATIENCE = 120
"""With no fault left, work is stuck if nothing ends for so many seconds."""
PROBE_LIMIT = 60
"""An errand takes a few seconds. One that takes so long beside a sick machine is waiting for it."""


def scenario(work=None, **cluster: object) -> Callable[[Callable[["Run"], None]], None]:
    if work is None:
        return functools.partial(scenario, **cluster)
    SCENARIOS[work.__name__.replace("_", "-")] = work, cluster


class Run:
    last_patience = 30
    """For how long the last reads are repeated."""

    def __init__(self, name, seed, out, seconds):
        self.work, cluster = SCENARIOS[name]
        self.seed, self.seconds, self.dice = seed, seconds, random.Random(seed)
        cluster = {"delay_ms": (40, 10, 40, 2)[seed % 4], "slow_quarter": seed % 3 == 0} | cluster
        cluster["options"] = ["--checkpoint-interval", "1", *cluster.get("options", [])]
        if seed % 5 in (1, 3) and name != "memory":  # Each thread needs 128 MiB, which those workers lack.
            cluster["options"] += ["--threads", "3"]
        self.rec = Recorder(out, **cluster)
        self.rec.note("run", scenario=name, seed=seed, cluster=cluster)
        self.users, self.faults, self.nightly = Modellers(self.rec), Faults(self.rec), {}

    def go(self):
        try:
            self.work(self)
            self.finish()
        finally:
            self.rec.close()

    def crowd(self, solvers=3):
        """Sets a user to each kind of work."""
        users = self.users
        users.stock(self.dice)
        for physics in ("confined", "table"):
            users.load(model := f"nightly-{physics}", users.recipes[physics], 12)
            self.nightly[model] = self.dice.randint(1, 3)

        def nights(dice):
            model = dice.choice(list(self.nightly))
            users.night(dice, model, self.nightly[model] if dice.random() < 0.85 else None)

        def odd_jobs(dice):
            dice.choice([users.many_jobs, users.passing_model, users.steps])(dice)

        others = [nights, users.batch, users.simulation, odd_jobs, users.look, users.look]
        users.busy(self.seed, [users.one_job] * solvers + others)

    def probe(self, promise, what, errand, limit=PROBE_LIMIT):
        """Starts an errand that must succeed within the limit. Returns a function that waits for that long, and notes it."""
        t0, ended = self.rec.now(), []
        thread = self.rec.thread(lambda: ended.append((errand(), self.rec.now())))

        def wait():
            thread.join(max(0, t0 + limit - self.rec.now()))
            succeeded, t1 = ended[0] if ended else (False, self.rec.now())
            self.rec.note("probe", t0, promise=promise, what=what, succeeded=bool(succeeded), seconds=round(t1 - t0, 1))
            return succeeded

        return wait

    def doctor(self, trouble):
        self.rec.cli("doctor", "doctor", trouble=trouble, kill_after=30, patience=60)

    def census(self, stage):
        found = {op: self.rec.get(op, f"/v1/{op}", 60) for op in ("batches", "simulations", "models", "losses")}
        found["jobs"], before = [], 2**53
        while page := self.rec.get(
            "list", f"/v1/jobs?limit=1000&before={before}", 60, limit=1000, before=before, timeout=40
        ):
            found["jobs"], before = page + found["jobs"], page[0]["id"]
        found["jobs"] = None if page is None else found["jobs"]
        self.rec.note("census", stage=stage, found=found)
        return {op: answer or [] for op, answer in found.items()}

    def wait_for_the_work(self):
        """Until no job, batch or simulation is unended and every user is done, or until nothing changes any more."""
        rec, last, since = self.rec, None, self.rec.now()
        while rec.now() < since + PATIENCE:
            jobs = rec.get("unended", "/v1/jobs?unended=true", 5)
            series = [rec.get(op, f"/v1/{op}", 5) for op in ("batches", "simulations")]
            if None not in (jobs, *series):
                busy = sum(thread.is_alive() for thread in rec.threads)
                state = {job["id"] for job in jobs}, sum(it["state"] == "running" for it in sum(series, [])), busy
                if not any(state):
                    return
                last, since = state, since if state == last else rec.now()
            time.sleep(1)

    def finish(self):
        """Heals, lets all work end, repeats in peace what went badly, loses one more machine at each site, and reads all."""
        rec, users, faults = self.rec, self.users, self.faults
        rec.stopping.set(), faults.heal(), rec.note("calm")
        self.wait_for_the_work()
        found = self.census("calm")
        rec.abandoned.set()
        for thread in list(rec.threads):
            thread.join(40)
        rec.abandoned.clear()
        for batch in (it for it in found["batches"] if it["state"] == "running"):
            users.post("cancel-batch", f"/v1/batches/{batch['id']}/cancel", seconds=20)
        for simulation in (it for it in found["simulations"] if it["state"] == "running"):
            users.post("cancel-simulation", f"/v1/simulations/{simulation['model']}/cancel", seconds=20)
        for job in (it for it in found["jobs"] if it["state"] not in ENDED):
            users.post("cancel", f"/v1/jobs/{job['id']}/cancel", job=job["id"], seconds=20, may=["not-found"])
        self.controls()
        nights = [functools.partial(users.night, self.dice, *it) for it in self.nightly.items()]
        nights += [functools.partial(users.own_night, self.dice, it, user) for it in users.kept for user in OWNERS]
        [wait() for wait in [self.probe("S12", "a last night, in peace", night) for night in nights]]
        rec.note("repair", is_repaired=faults.is_repaired(range(3), 3 * self.last_patience))
        self.wait_for_replacements()
        self.doctor(trouble=None)

        for workers in (faults.machine(self.dice.choice(faults.site(site))) for site in range(3)):
            faults.note("destroyed for good", *workers)
            [worker.wipe() for worker in workers]
        time.sleep(3)
        self.doctor(trouble="three machines are dead")
        found, history = self.census("last"), History(rec.entries)
        results = [job for job in found["jobs"] if job["certified"]]
        rec.side_by_side(lambda job: users.fetch(job["id"], seconds=self.last_patience, is_last=True), results)
        for batch in found["batches"]:
            kept = batch | {"members": [it if it and it["has_extract"] else None for it in batch["members"]]}
            users.collect(history.batch_names.get(batch["id"]), kept, seconds=self.last_patience, is_last=True)
        sample = list({job["model"]: job["id"] for job in results}.values())
        sample = self.dice.sample(sample, min(24, len(sample)))
        rec.side_by_side(
            lambda id: users.post("verify", f"/v1/jobs/{id}/verify", job=id, seconds=self.last_patience, is_last=True),
            sample,
        )
        for machine in (it for it in rec.workers + rec.etcd if it.crashed):
            faults.revive(machine)
        for machine in rec.workers:
            panics = [line for line in machine.log.read_text(errors="replace").splitlines() if "panicked" in line]
            asked = re.findall(r"asks to delete job (\d+) user=(\S+)", machine.log.read_text(errors="replace"))
            rec.note("log", machine=machine.name, panics=panics[:5], deletions=asked)
        rec.note("end")

    def wait_for_replacements(self):
        """A result stays until the one that replaces it has crossed to another site. The judge faults any that outstays this."""
        end = self.rec.now() + 30
        while self.rec.now() < end:
            seen = self.rec.get("survival", "/v1/survival", 5)
            if seen and not any(it.get("awaits_replacement") for it in seen["results"]):
                return
            time.sleep(0.5)

    def controls(self):
        """A job that gave up or stepped down is asked for again in peace, three times, one after the other."""
        history, users = History(self.rec.entries), self.users
        ids = [id for id in history.jobs if history.setback(id) and id in history.asks and id not in history.doomed]
        for id in list(
            {history.kind_of_setback(id): id for id in ids if "duration" not in history.asks[id][0]}.values()
        )[:5]:
            ask, options = history.asks[id]
            ask = {name: value for name, value in ask.items() if name != "from_job"}
            options = {name: value for name, value in options.items() if name != "keep_last"}
            for _ in range(1 if "time_step" in ask else 3):
                name = users.name("control")
                self.rec.note("control", of=id, name=name)
                if "time_step" in ask:
                    errand = functools.partial(users.simulation, self.dice, users.recipes[ask["model"]], options, name)
                else:
                    errand = functools.partial(users.solve, ask, options, key=name, may=["not-found"])
                self.rec.thread(errand).join(90)


@scenario
def calm(run):
    """No faults: what fails here fails anyway."""
    run.crowd()
    time.sleep(run.seconds or 40)


@scenario
def storm(run):
    """Up to three faults at a time, and halfway the power is lost everywhere or a machine is added."""
    faults = run.faults
    run.crowd()
    strikes = [[faults.on_worker], [faults.on_worker, faults.on_links, faults.on_etcd], [faults.lose_data]]
    faults.storm(f"{run.seed} first", (run.seconds or 70) / 2, strikes)
    if run.seed % 2:
        faults.restart_all(run.dice)
    else:
        faults.add_machine(run.dice)
    faults.storm(f"{run.seed} second", (run.seconds or 70) / 2, strikes)


@scenario
def drizzle(run):
    """One fault at a time, so that more work gets through between them."""
    faults = run.faults
    run.crowd()
    kinds = [faults.on_worker] * 4 + [faults.lose_data] * 2 + [faults.on_links, faults.on_etcd, faults.restart_all]
    faults.storm(run.seed, run.seconds or 80, [kinds], pause=1.5)


@scenario
def losses(run):
    """Disks are lost and workers drained at all sites, as fast as the sites make good."""
    run.crowd(solvers=2)
    run.faults.storm(run.seed, run.seconds or 80, [[run.faults.lose_data]] * 3, pause=0.5)


@scenario(workers=18, per_machine=2, slow_quarter=False)
def machines(run):
    """Each machine has two workers, which fail, lose their disks and drain together."""
    run.crowd(solvers=2)
    run.faults.storm(run.seed, run.seconds or 70, [[run.faults.on_machine]] * 2, pause=1.5)


@scenario(slow_quarter=False)
def relocation(run):
    """Under load a site goes away, and the models are loaded again, which moves its share. Later it returns."""
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    run.crowd(), time.sleep(12)
    users.load("wide", {"kind": "aquifer", "seed": run.seed, "side": 200, "physics": "table"}, 24)
    job, lost = users.submit({"model": "wide"}, {"priority": "high"}), faults.site(dice.randrange(3))
    faults.note("a site is away", *lost), faults.cut_power(lost), time.sleep(13)
    rec.side_by_side(lambda model: users.load(model, seconds=60), ["wide", *users.zoo, *run.nightly], lanes=3)
    run.probe("O5", "a job whose model was loaded again", lambda: rec.watch(job["id"])["certified"])()
    time.sleep(15), faults.heal(), faults.note("mended", *lost), time.sleep(10)


@scenario
def coordinators(run):
    """The coordinator is killed, paused or cut off, again and again."""
    run.crowd()
    run.faults.victim = lambda dice: run.faults.roles()[0]
    run.faults.storm(run.seed, run.seconds or 80, [[run.faults.on_worker]], pause=2.5)


@scenario(options=["--one-job-at-a-time"], delay_ms=5)
def in_turn(run):
    faults = run.faults
    run.crowd(solvers=2)
    faults.storm(run.seed, run.seconds or 50, [[faults.on_worker, faults.on_worker, faults.on_etcd, faults.lose_data]])


@scenario
def bounds(run):
    """Jobs with `max_error`, mostly on water tables, that lose a worker or their coordinator on the way."""
    users, faults = run.users, run.faults
    users.stock(run.dice)

    def bounded(dice):
        model = dice.choice(["wetland"] * 5 + ["table", "newton", "drains", "confined", "grid", "maze"])
        change = users.change(dice, model, dice.choice(["nothing", "edits", "stresses", "coefficients"]))
        users.solve(
            {"model": model} | change, {"max_error": dice.choice([1e-3, 1e-4] if model == "wetland" else [1e-3, 1e-7])}
        )

    users.busy(run.seed, [bounded] * 4 + [users.look])
    faults.storm(run.seed, run.seconds or 80, [[faults.on_worker, faults.on_worker, faults.lose_data]], pause=1.5)


@scenario
def basins(run):
    """Many small jobs side by side, at all priorities, each of which keeps its first method in peace."""
    users, faults = run.users, run.faults
    users.stock(run.dice)
    for model in ("basin2", "basin3"):
        recipe = {
            "kind": "gallery",
            "name": "basin",
            "seed": run.dice.randrange(10**6),
            "side": run.dice.randint(60, 120),
        }
        users.load(model, recipe, run.dice.randint(9, 18))

    def plain(dice):
        model = dice.choice(["basin", "basin2", "basin3"] * 2 + ["wetland", "table", "grid", "flow"])
        options = {
            "priority": dice.choice(["low", "normal", "normal", "high"]),
            "status_share": dice.choice([0.0125, 0.3]),
        }
        users.solve({"model": model} | users.change(dice, model, "edits"), options)

    users.busy(run.seed, [plain] * 10 + [users.look])
    faults.storm(run.seed, run.seconds or 70, [[faults.on_worker], [faults.on_worker, faults.on_links]], pause=3)


@scenario(workers=9, slow_quarter=False)
def sick(run):
    """One machine of three is sick until every kind of errand has succeeded beside it. It sickens just as they are submitted.

    In the last round there is one such machine at each site.
    """
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    users.stock(dice)
    old = users.solve({"model": "table"}, {})
    kinds = [*DISKS, "crawl", "pair cut", "no route out", "pause", "silent death", "cannot hear", "sites cut apart"]
    for round, kind in enumerate(kinds[(run.seed * 5 + at) % len(kinds)] for at in range(6)):
        worker, own = faults.victim(dice), lambda: random.Random(dice.random())
        others = [dice.choice(faults.site(site)) for site in range(3) if site != worker.site]
        victims = [worker] + others * (round == 5 and kind != "sites cut apart")
        job = lambda model, how: {"model": model} | users.change(dice, model, how)  # noqa: E731
        errands = {
            "a stored right-hand side": functools.partial(users.solve, job("drains", "nothing"), {}),
            "an upload": functools.partial(users.solve, job("grid", "rhs"), {}),
            "edits": functools.partial(users.solve, job("grid", "coefficients"), {}),
            "a night": functools.partial(users.solve, job("table", "stresses"), {}),
            "a load": functools.partial(users.passing_model, own()),
            "a batch": functools.partial(users.batch, own(), members=3),
            "a simulation": functools.partial(users.simulation, own(), users.transient[dice.randrange(2)], {}),
            "a fetch": functools.partial(users.fetch, old["id"], by_command=True),
            "an export": functools.partial(users.export, own(), old["id"]),
        }
        rec.avoided.update(victims)
        if kind == "sites cut apart":  # A worker that reads for a client must reach each site, as any client must.
            rec.avoided.update(faults.site(worker.site) + faults.site((worker.site + 1) % 3))
        waits = [run.probe("G34", f"{what}, while {victims}: {kind}", errand) for what, errand in errands.items()]
        time.sleep(dice.choice([0, 0.1, 0.3, 0.6]))
        faults.note(kind, *victims)
        [faults.afflict(dice, kind, victim) for victim in victims]
        time.sleep(3)
        is_mild = kind in ("syncs take 2 s", "crawl", "no route out", "sites cut apart")
        run.doctor(trouble=None if is_mild else f"{victims}: {kind}")
        [wait() for wait in waits]
        faults.heal(), faults.note("mended", *victims)
        run.wait_for_the_work()
        faults.is_repaired(range(3), 30)
        end = rec.now() + 45  # Until nobody is set aside, so that only one machine is sick in the next round.
        while rec.now() < end and any(it["set_aside"] for it in (faults.view() or {"workers": []})["workers"]):
            time.sleep(1)


@scenario(slow_quarter=False)
def stall(run):
    """Jobs that would take hours go on while a worker, a site or etcd is paused. Then a worker is drained in peace."""
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    users.load("slow", {"kind": "grid", "seed": run.seed, "side": 300, "leaky": 0.00002}, 36)

    def sweeps():
        workers = (faults.view(15) or {"workers": []})["workers"]
        return {it["machine"]: it["sweeps"] for it in workers if it["alive"] and it["blocks"]}

    def blocks():
        """Empty once the coordinator has given up its office, some seconds after etcd. Then the clocks must do."""
        workers = (faults.view(0) or {"workers": []})["workers"]
        return {f"block {it['block']}": (host["machine"], it["sweeps"]) for host in workers for it in host["progress"]}

    def cpu():
        return {str(it): it.cpu_seconds() for it in rec.workers}

    def pausing(promise, what, victims, method):
        faults.note("pause", *victims)
        [victim.pause() for victim in victims]
        time.sleep(4 if what == "a site" else 1)  # Others take a worker's blocks over, but not a site's.
        note = functools.partial(rec.note, "progress", promise=promise, what=f"{method}, while {what} is paused")
        if promise == "G13":
            before, _, after = sweeps(), time.sleep(3), sweeps()
            others = [name for name in before if name in after and name not in map(str, victims)]
            note(gains={name: after[name] - before[name] for name in others}, least=1)
        else:
            # Blocks move even without etcd, and then count from 0. The worker that they left is rightly idle.
            before, spent, _, after = blocks(), cpu(), time.sleep(3), blocks()
            used = {name: seconds - spent[name] for name, seconds in cpu().items()}
            hosts = {host for host, _ in (after or before).values()} or set(used)
            note(gains={name: used[name] for name in hosts}, least=0.1)
            if not all(after.get(block, (None, 0))[1] for block in before):
                _, after = time.sleep(2), blocks() or after  # A block that has just moved must start too.
            gains = {}
            for block, (first, had) in before.items() if after else ():
                host, count = after.get(block, (None, 0))
                gains[block] = count - (had if host == first else 0)
            note(gains=gains, least=1)
        faults.heal(), faults.note("mended", *victims), faults.is_repaired(range(3), 20)

    # Krylov would soon be done with the first model, so it gets a larger one, and a new job for each pause.
    users.load("slower", {"kind": "grid", "seed": run.seed, "side": 900, "leaky": 0.00002}, 36)
    pauses = ["a worker", "a lead", "the coordinator", "a site", "etcd"]
    for model, method, whats in [("slow", "gauss-seidel", pauses), *(("slower", "krylov", [it]) for it in pauses)]:
        job = users.submit({"model": model}, {"method": method, "rtol": 1e-12, "status_share": 0.0})
        rec.watch(job["id"], 30, until=["running"]), time.sleep(3)
        rec.http("delete", "DELETE", f"/v1/jobs/{job['id']}", job=job["id"], must_refuse="A8")
        for what in whats:
            coordinator, leads = faults.roles()
            lead = dice.choice([it for it in leads if it is not coordinator] or leads)
            plain = dice.choice([it for it in rec.workers if it not in leads])
            victims = {"a worker": [plain], "a lead": [lead], "the coordinator": [coordinator]}
            victims |= {"a site": faults.site(lead.site), "etcd": dice.sample(rec.etcd, 2)}
            pausing("G39" if what == "etcd" else "G13", what, victims[what], method)
            seen = rec.get("status", f"/v1/jobs/{job['id']}", 30, job=job["id"]) or job
            assert seen["state"] not in ENDED, (
                f"the {method} job ended while {what} was paused: it needs a larger model"
            )
        users.post("cancel", f"/v1/jobs/{job['id']}/cancel", job=job["id"])

    low = users.submit({"model": "slow"}, {"method": "gauss-seidel", "rtol": 1e-12, "priority": "low"})
    high = users.submit({"model": "slow"}, {"method": "gauss-seidel", "rtol": 1e-12, "priority": "high"})
    done = lambda: {str(it["job"]): it["sweeps"] for it in faults.view(15)["estimates"]}  # noqa: E731
    _, before, _, after = time.sleep(8), done(), time.sleep(8), done()
    gains = {id: after.get(id, 0) - before.get(id, 0) for id in (str(low["id"]), str(high["id"]))}
    rec.note("progress", promise="S3", what="a low priority beside a high one", gains=gains, least=1e-9)
    (
        users.load("small", {"kind": "grid", "seed": run.seed, "side": 60}, 12),
        users.solve({"model": "small"}, {"priority": "high"}),
    )
    leaver, mate = dice.sample(faults.site(dice.randrange(3)), 2)

    def drain():
        faults.note("drain", leaver, mate)
        is_done = (
            rec.cli("drain", "drain", leaver.name, patience=60)["outcome"] == "ok" and leaver.process.wait(20) == 0
        )
        rec.note("drained", machine=leaver.name, is_released=is_done)
        if is_done:
            leaver.wipe(), mate.wipe()
        return is_done

    run.probe("O4", "a drain, in peace", drain)()
    for job in (low, high):
        users.post("cancel", f"/v1/jobs/{job['id']}/cancel", job=job["id"])


@scenario(slow_quarter=False, delay_ms=40)
def blackout(run):
    """Every copy of some blocks is destroyed, and loaded again. Then, under load, a whole site is away for a while."""
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    users.load("wide", {"kind": "aquifer", "seed": run.seed, "side": 200, "physics": "table"}, 24)
    users.load("near", {"kind": "grid", "seed": run.seed, "side": 40})
    near = faults.roles()[0].site  # A small model lies at the coordinator's site.
    lost = faults.site(dice.choice([site for site in range(3) if site != near]))

    def without_blocks(what, strike):
        job = users.submit({"model": "wide"} | users.change(dice, "wide", "nothing"), {})
        faults.note(what, *lost)
        strike()
        t0, seen = rec.now(), rec.watch(job["id"], 45, until=["paused"])
        rec.note("without-blocks", t0, job=job["id"], what=what, state=seen and seen["state"])
        run.probe("S6", "a job beside a paused one", lambda: users.solve({"model": "near"}, {}))()
        run.doctor(trouble="a job is paused")
        return job["id"]

    def destroy():
        [worker.wipe() for worker in lost], [worker.start() for worker in lost]

    id = without_blocks("a site's disks are destroyed", destroy)
    run.probe("G12", "the data is loaded again", lambda: users.load("wide") and rec.watch(id)["certified"])()
    rec.note("whole-again"), faults.is_repaired(range(3), 30)

    run.crowd(solvers=2), time.sleep(10)
    id = without_blocks("a site is away", lambda: faults.cut_power(lost))
    faults.heal(), faults.note("mended", *lost)
    run.probe("G12", "the site returns", lambda: rec.watch(id)["certified"], limit=2 * PATIENCE)()


@scenario(options=["--scrub-interval", "8"], slow_quarter=False)
def rot(run):
    """One machine's copies rot at each site, and nobody reads them. After two rounds of scrubbing another is wiped."""
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    users.stock(dice)
    rec.side_by_side(lambda model: users.solve({"model": model}, {}), users.zoo * 2)
    for _ in range(2):
        faults.is_repaired(range(3), 30)
        pairs = [dice.sample(faults.site(site), 2) for site in range(3)]
        for rotting, _ in pairs:
            faults.note("rot", rotting)
            [faults.damage(dice, path) for path in list((rotting.data / "blobs").iterdir())]
        time.sleep(2 * 8 + 8)
        for _, wiped in pairs:
            faults.note("wipe", wiped), wiped.wipe(), wiped.start()
        time.sleep(5)


@scenario(options=["--relocate-after", "300"], slow_quarter=False)
def full(run):
    """Every disk of a site is full for a while: first with one job running, and then under load. No model moves away."""
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    users.load("wide", {"kind": "aquifer", "seed": run.seed, "side": 200, "physics": "table"}, 24)
    site, job = faults.site(dice.randrange(3)), users.submit({"model": "wide"}, {})

    def fill():
        faults.note("every disk is full", *site)
        [rec.set_disk(worker, create_errno=errno.ENOSPC) for worker in site]

    fill(), rec.watch(job["id"], 25)
    seen = rec.get("status", f"/v1/jobs/{job['id']}", 30, job=job["id"])
    rec.note("waiting", job=job["id"], state=seen["state"], message=seen["message"])
    ask = {"model": "wide"} | users.change(dice, "wide", "edits")
    users.submit(ask, {}, by_command=True, seconds=0, must_refuse="G37", must_mention=["full", "disk", "space"])
    faults.heal(), rec.watch(job["id"], PATIENCE)
    run.crowd(solvers=2), time.sleep(8), fill(), time.sleep(20)


@scenario(workers=9, slow_quarter=False, delay_ms=10)
def memory(run):
    """This script plays the kernel and systemd: a worker over its memory is killed, and started again after a second."""
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    for model in ("big", "other"):
        users.load(model, {"kind": "grid", "seed": dice.randrange(10**6), "side": 640}, 36)
    users.load("small", {"kind": "grid", "seed": run.seed, "side": 30})
    kernel, commands, over = {"limit": np.inf, "peak": 0}, {it: it.command for it in rec.workers}, threading.Event()

    def police():
        down = {}
        while not over.wait(0.03):
            for worker in rec.workers:
                kernel["peak"] = max(kernel["peak"], used := worker.resident_bytes("RssAnon"))
                if used > kernel["limit"]:
                    faults.note("out of memory", worker, megabytes=used >> 20)
                    worker.kill()
                    down[worker] = rec.now() + 1
                elif rec.now() > down.get(worker, np.inf) and down.pop(worker) and kernel["limit"] < np.inf:
                    worker.alive or worker.start()

    def afresh(case, limit=np.inf, is_told=True):
        kernel["limit"] = np.inf
        time.sleep(0.2), [worker.kill() for worker in rec.workers]
        for worker, command in commands.items():
            worker.start(command + (["--memory-mb", int(limit / 1e6)] if is_told and limit < np.inf else []))
        faults.is_repaired(range(3), 60), time.sleep(2)
        rec.note("memory", case=case, limit=limit if limit < np.inf else None, is_told=is_told)
        kernel.update(limit=limit * (1.1 if is_told else 1), peak=0)  # A tenth of grace, since these workers are tiny.

    afresh("in plenty")
    watcher = threading.Thread(target=police, daemon=True)
    watcher.start(), time.sleep(1)
    idle, _ = kernel["peak"], users.solve({"model": "big"}, {})
    need = kernel["peak"]
    rec.note("need", idle=idle, need=need)

    def queue_up(case, promise, strike):
        afresh(case, need * dice.uniform(1.2, 2.4))
        models = [dice.choice(["big", "other"]) for _ in range(6)]
        asks = [
            ({"model": it} | users.change(dice, it, "edits"), {"priority": dice.choice(["low", "normal", "high"])})
            for it in models
        ]
        t0, waits = rec.now(), [run.probe(promise, case, functools.partial(users.solve, *it), 150) for it in asks]
        strike(), [wait() for wait in waits]
        rec.note("no-kills", t0, promise=promise, case=case)

    def lose_a_worker():
        time.sleep(dice.uniform(0.5, 2))
        faults.note("kill", worker := dice.choice(rec.workers)), worker.kill(), time.sleep(5), faults.revive(worker)

    queue_up("six jobs, with room for one or two", "S4", lambda: None)
    queue_up("the same, and a worker is lost", "O7", lose_a_worker)

    def ends(ask):
        rec.note("doomed", key=(key := users.name("job")))
        job = users.submit(ask, {}, key, seconds=20, may=["too-large"])
        return job is None or rec.watch(job["id"], PATIENCE + 5)["state"] in ENDED

    share = (0.2, 0.5)[run.seed % 2]
    for promise, is_told in (("O7", True), ("O8", False)):
        case = (
            f"a job with {share} of the memory that it needs, {'as the workers know' if is_told else 'unknown to them'}"
        )
        afresh(case, idle + share * (need - idle), is_told)
        run.probe(promise, case + ", is refused or ends", lambda: ends({"model": "big"}), PATIENCE)()
        for job in rec.get("unended", "/v1/jobs?unended=true", 30) or []:
            users.post("cancel", f"/v1/jobs/{job['id']}/cancel", job=job["id"], seconds=30)
        run.probe(promise, case + ": the next job", lambda: users.solve({"model": "small"}, {}))()
    afresh("in plenty again")
    over.set(), watcher.join()


@scenario(workers=9, slow_quarter=False, delay_ms=10)
def reuse(run):
    """Names and paths come to mean other data, while workers fail. An answer must be of the data that it was asked of.

    The first request of each pair must succeed. The second may be refused.
    """
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    refusals = ["invalid", "conflict"]

    def aquifer(physics, side):
        recipe = {"kind": "aquifer", "seed": dice.randrange(10**6), "side": side, "physics": physics}
        users.describe(model := users.name("valley"), recipe)
        return model

    def put(store, path):
        shutil.rmtree(path, ignore_errors=True), shutil.copytree(store, path)

    def load(model, store, called, **about):
        words = ["load", store, "--name", called, "--blocks", 9]
        return rec.insist(rec.cli, "load", *words, model=model, called=called, **about)["outcome"] == "ok"

    def stores_are_written_anew(model, as_batch):
        night, field = rec.fresh(".zarr"), rec.fresh(".zarr")
        for number in range(2):
            put(users.saved(model, "night", number + 1), night), put(users.saved(model, "field", number), field)
            what = f"{'a batch' if as_batch else 'a job'} whose store was written {'anew' if number else 'once'}"
            for ask, fields in [
                ({"stresses": number + 1}, {"stresses": str(night)}),
                ({"conductivity": [{"field": number}]}, {"conductivity": [{"field": str(field)}]}),
            ]:
                job = users.answer(what, {"model": model} | ask, {"model": model} | fields, as_batch, refusals * number)
                if not job and not number:
                    return False
        return True

    def a_name_is_used_again(old, new, changes, as_batch):
        if not load(old, users.saved(old), old):
            return False
        jobs = [users.answer("a first model", {"model": old} | it, {"model": old} | it, False) for it in changes]
        for job in filter(None, jobs):
            users.delete("delete", f"/v1/jobs/{job}", job=job)
        users.delete("delete-model", f"/v1/models/{old}", model=old, may=["conflict"])
        if load(new, users.saved(new), old, may=refusals):
            for it in changes:
                users.answer("a name that was used again", {"model": new} | it, {"model": old} | it, as_batch, refusals)
        return all(jobs)

    def an_unsealed_store_changes(model, other, changes):
        users.system(model).save(store := rec.fresh(".zarr"), lambda path: None)
        if not load(model, store, model):
            return False
        shutil.rmtree(store), users.system(other).save(store, lambda path: None)
        for it in changes:
            users.answer(
                "a store that changed after the load", {"model": model} | it, {"model": model} | it, True, refusals
            )
        return True

    def exports_meet(model):
        jobs = [users.solve({"model": model, "stresses": night}, {}) for night in (1, 2)]
        for _ in range(12 if all(jobs) else 0):
            users.rival_exports([job["id"] for job in jobs])
        return all(jobs)

    errands = {}
    for physics, as_batch in zip(dice.sample(["confined", "drains", "table", "newton"], 2), (False, True)):
        side = dice.randint(50, 70)
        model, old, new, unsealed = (aquifer(physics, side) for _ in range(4))
        zone = users.zone(dice, users.system(model), 30)
        changes = [{}, users.change(dice, model, "edits"), {"conductivity": [zone | {"factor": dice.uniform(1.5, 3)}]}]
        users.load(model, blocks=9), users.saved(old), users.saved(new)
        errands[f"stores at one path, on {model}"] = functools.partial(stores_are_written_anew, model, as_batch)
        errands[f"the name {old}"] = functools.partial(a_name_is_used_again, old, new, changes, as_batch)
        errands[f"the store of {unsealed}"] = functools.partial(an_unsealed_store_changes, unsealed, new, changes)
        errands[f"exports of {model}"] = functools.partial(exports_meet, model)
    waits = [run.probe("G25", what, errand, 2 * PATIENCE) for what, errand in errands.items()]
    faults.storm(run.seed, run.seconds or 25, [[faults.on_worker]])
    [wait() for wait in waits]


@contextmanager
def beside_sound_work(run):
    """This script plays systemd, and starts again any worker that ends by itself."""
    users, over = run.users, threading.Event()

    def supervise():
        while not over.wait(1):
            [run.faults.revive(worker) for worker in run.rec.workers]

    users.stock(run.dice), users.busy(run.seed, [users.one_job] * 2 + [users.batch, users.look])
    watcher = threading.Thread(target=supervise, daemon=True)
    watcher.start(), time.sleep(5)
    try:
        yield
        run.faults.note("mended", "the input"), time.sleep(10)
    finally:
        over.set(), watcher.join()


@scenario(workers=9, slow_quarter=False, delay_ms=10)
def islands(run):
    """A job on an awkward model is submitted beside sound work: a coast, with islands of one cell."""
    rec, users, key = run.rec, run.users, run.users.name("job")
    coast(store := rec.fresh(".zarr"))

    def ends():
        words = ["load", store, "--name", "coast", "--blocks", 9]
        entry = rec.insist(rec.cli, "load", *words, model="coast", may=["invalid"])
        if entry["outcome"] == "ok":
            entry = users.post("submit", "/v1/jobs", {"model": "coast", "key": key}, seconds=40, may=["invalid"])
        if entry["outcome"] != "ok":
            return entry["outcome"] == "invalid"
        return (rec.watch(entry["answer"]["id"], 40) or {}).get("state") in ENDED

    with beside_sound_work(run):
        rec.note("doomed", key=key), run.faults.note("a model with islands of one cell")
        run.probe("G41", "a job on islands of one cell ends or is refused", ends, 45)()
        for job in (it for it in rec.get("unended", "/v1/jobs?unended=true", PATIENCE) or [] if it["key"] == key):
            users.post("cancel", f"/v1/jobs/{job['id']}/cancel", job=job["id"], seconds=PATIENCE)


@scenario(workers=9, slow_quarter=False, delay_ms=10)
def swap(run):
    """Beside sound work, the store of a running simulation is replaced by one with fewer times."""
    rec, users, path = run.rec, run.users, "/v1/simulations/spoilt"
    years = {"kind": "aquifer", "seed": run.seed, "side": 24, "physics": "confined", "durations": [30] * 600}
    store, other = rec.fresh(".zarr"), rec.fresh(".zarr")
    make(years).save(store, seal), make(years | {"durations": [30] * 2}).save(other, seal)

    def exchange():
        store.rename(aside := rec.fresh(".zarr")), other.rename(store), aside.rename(other)

    def stops_or_passes(step, seconds):
        end = rec.now() + seconds
        while rec.now() < end and not rec.abandoned.wait(0.1):
            seen = rec.get("simulation", path, 0, simulation="spoilt")
            if seen and (seen["state"] != "running" or len(seen["certified"]) > step):
                return seen

    with beside_sound_work(run):
        rec.note("doomed", simulation="spoilt")
        words = ["simulate", store, "--name", "spoilt", "--keep-last", "--detach"]
        rec.insist(rec.cli, "simulate", *words, simulation="spoilt")
        seen = stops_or_passes(5, PATIENCE)
        assert seen and seen["state"] == "running", f"the simulation is not under way: {seen}"
        run.faults.note("a simulation's store is replaced by a shorter one"), exchange()
        errand = functools.partial(stops_or_passes, len(seen["certified"]) + 30, 40)
        run.probe("Y7", "a simulation whose store is replaced stops, or goes on without it", errand, 45)()
        exchange(), users.post("cancel-simulation", path + "/cancel", simulation="spoilt", seconds=60, may=["conflict"])


@scenario(workers=7, slow_quarter=False, delay_ms=10)
def archive(run):
    """Old results are archived, and one job runs throughout. Then each site loses a disk, and after the repair another."""
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    users.load("valley", {"kind": "grid", "seed": run.seed, "side": 40}, 12)
    users.load("slow", {"kind": "grid", "seed": run.seed, "side": 200, "leaky": 0.00002}, 6)
    results = [users.solve({"model": "valley"} | users.change(dice, "valley", "rhs"), {})["id"] for _ in range(12)]
    time.sleep(2)
    job = users.submit(
        {"model": "slow"}, {"method": "gauss-seidel", "rtol": 1e-12, "status_share": 0.0, "priority": "low"}
    )
    rec.watch(job["id"], 30, until=["running"]), time.sleep(3)
    # The first site has three machines, and the others two.
    for workers in zip(*(dice.sample(faults.site(site), 2) for site in range(3))):
        faults.note("wipe", *workers), [worker.wipe() for worker in workers], time.sleep(5)
        [worker.start() for worker in workers], faults.note("mended", *workers), time.sleep(5)
        # It holds a few megabytes. So by then "a few seconds, plus the time to copy" are long over.
        rec.note("repair", is_repaired=faults.is_repaired(range(3), 45), seconds=45)
    fetches = {id: functools.partial(users.fetch, id, seconds=0) for id in results}
    [
        wait()
        for wait in [run.probe("G9", f"a fetch of job {id}, with all machines up", it) for id, it in fetches.items()]
    ]
    users.post("cancel", f"/v1/jobs/{job['id']}/cancel", job=job["id"])
