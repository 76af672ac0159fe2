"""The runs for the newer promises. Their users are those of modellers.py."""

import functools
import random
import subprocess
import time

from lab.build import program

from .history import History
from .modellers import OWNERS
from .scenarios import scenario

SMALL = {"workers": 9, "slow_quarter": False}
BEYOND_ONE_MACHINE = "G9 G10 G12 G14 G25 O6 O11 S12 S13 T5 T7 Y5 Y7 SE5".split()
"""These assume that a site loses one machine at a time, or that no user gives up."""


def begin(run):
    run.users.settle(run.dice)
    run.users.busy(run.seed, run.users.errands())


@scenario(**SMALL)
def modellers_calm(run):
    """No faults: what fails here fails anyway."""
    begin(run), time.sleep(run.seconds or 25)


@scenario(slow_quarter=False)
def modellers(run):
    """The storm, with the power lost everywhere halfway."""
    faults = run.faults
    begin(run)
    strikes = [[faults.on_worker, faults.on_worker, faults.on_links, faults.on_etcd], [faults.lose_data]]
    faults.storm(f"{run.seed} first", (run.seconds or 70) / 2, strikes)
    faults.restart_all(run.dice)
    faults.storm(f"{run.seed} second", (run.seconds or 70) / 2, strikes)


@scenario(**SMALL)
def usurpers(run):
    """The coordinator fails again and again under the modellers."""
    begin(run)
    run.faults.victim = lambda dice: run.faults.roles()[0]
    run.faults.storm(run.seed, run.seconds or 70, [[run.faults.on_worker]], pause=2)


@scenario(delay_ms=5, **SMALL)
def overwrites(run):
    """Stores are overwritten, and models deleted and replaced, while workers fail."""
    run.users.settle(run.dice), run.users.busy(run.seed, [run.users.overwriting] * 5 + [run.users.watch_copies])
    run.faults.storm(run.seed, run.seconds or 60, [[run.faults.on_worker]], pause=4)


@scenario(delay_ms=5, **SMALL)
def growing(run):
    """Simulations and their stores grow while workers fail, and their commands are killed."""
    run.users.settle(run.dice), run.users.busy(run.seed, [run.users.growth] * 5 + [run.users.watch_copies])
    run.faults.storm(
        run.seed, run.seconds or 60, [[run.faults.on_worker], [run.faults.on_worker, run.faults.lose_data]]
    )


def restore(run, *words, without=()):
    """As docs/operating.md says, while this script plays systemd."""
    rec, ended, began = run.rec, [], time.monotonic()
    words = ["restore", *words, "--cluster", rec.etcd[0].data.with_suffix(".toml")]

    def command():
        about = {"may": ["failed", "conflict", "invalid"]}
        if run.dice.random() < 0.3:
            entry = rec.cli("restore", *words, kill_after=run.dice.uniform(0.3, 3), **about)
            if entry["outcome"] == "ok":
                return ended.append(entry)
        entry = rec.cli("restore", *words, **about)
        if "no client was told" in str(entry["answer"]):
            entry = rec.cli("restore", *words, "--accept-loss", **about)
        ended.append(entry)

    thread = rec.thread(command)
    supervise = lambda: [it.start() for it in rec.workers if not it.alive and it not in without]  # noqa: E731
    while thread.join(1) or thread.is_alive():
        supervise()
    end = rec.now() + 30  # Those that ran on stop by themselves, some later than others.
    while rec.now() < end and any(not it.alive or it.started_at < began for it in rec.workers if it not in without):
        supervise(), time.sleep(1)
    rec.note("restored", answers=rec.get("catalog", "/v1/catalog", 60) is not None, said=ended[0]["answer"])


@scenario(**SMALL)
def lost_etcd(run):
    """Under load and other faults, every member of etcd is emptied or put back from an old copy. Three times."""
    rec, faults, dice = run.rec, run.faults, run.dice
    begin(run)
    for kind in dice.sample(["emptied", "emptied, with an old backup", "rolled back"], 3):
        time.sleep(2)
        backup = [rec.fresh("")] * ("backup" in kind)
        if backup:
            rec.insist(rec.cli, "backup", "backup", *backup, "--cluster", rec.etcd[0].data.with_suffix(".toml"))
        if kind == "rolled back":
            [member.pause() for member in rec.etcd]
            [subprocess.run(["cp", "-a", it.data, it.data.with_suffix(".old")], check=True) for it in rec.etcd]
            [member.resume() for member in rec.etcd]
        faults.storm(f"{run.seed} {kind}", 8, [[faults.on_worker, faults.lose_data]])
        if dice.random() < 0.5:  # So that its replicas are behind.
            faults.note("partition", f"site{(site := dice.randrange(3))}"), rec.lab.partition(site), time.sleep(7)
        faults.at_news(dice), faults.note(f"etcd is {kind}", is_etcd_lost=True)
        faults.cut_power(rec.etcd + rec.workers * (dice.random() < 0.5)), rec.lab.links.mend()
        for member in rec.etcd:
            member.wipe()
            if kind == "rolled back":
                member.data.with_suffix(".old").rename(member.data)
            member.start()
        restore(run, *backup)
        faults.note("mended", "etcd")


def rebalance(run, models):
    rec = run.rec
    rec.side_by_side(lambda it: rec.insist(rec.cli, "rebalance", "rebalance", it, model=it, seconds=40), models, 3)


@scenario(options=["--relocate-after", "12"], **SMALL)
def twins(run):
    """A site is away until the work has moved by itself. It returns, and the models are rebalanced as workers fail."""
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    users.settle(dice)
    users.add_token("carl", "submitter")  # Anybody else's next night may replace this one before it is fetched.
    # A simulation that has lost a site begins anew on the twin, which the judge would take for steps certified twice.
    users.busy(run.seed, [it for it in users.errands() if it != users.growth] + [users.ensemble])
    for site in dice.sample(range(3), 2):
        time.sleep(8), faults.at_news(dice)
        faults.note("a site is away", *(lost := faults.site(site))), rec.avoided.update(lost)
        rec.lab.partition(site) if dice.random() < 0.5 else faults.cut_power(lost)
        night = functools.partial(users.own_night, own := random.Random(site), own.choice(list(users.kept)), "carl")
        run.probe("RL1", "a night while a site is away", night, 90)()
        time.sleep(dice.uniform(0, 6)), faults.heal(), faults.note("mended", *lost), faults.is_repaired(range(3), 20)
        storm = rec.thread(faults.storm, f"{run.seed} {site}", 8, [[faults.on_worker]])
        rebalance(run, users.owner), storm.join()


@scenario(**SMALL)
def guests(run):
    """Guests come, hang and go while workers fail. At the end all go at once, with their disks."""
    rec, faults = run.rec, run.faults
    subprocess.run(
        [program("freewheel"), "authority", rec.cluster.credentials, "--guests"], check=True, capture_output=True
    )
    [worker.restart() for worker in rec.workers], faults.is_repaired(range(3), 30)
    nodes = [rec.lab.add_machine(f"guest{number}", number % 3) for number in range(6)]

    def lend(node):
        node.wipe()
        workers = ",".join(f"{it.address}:7700" for it in faults.site(node.site))
        words = [
            "--credentials",
            rec.cluster.credentials,
            "--scratch",
            node.data,
            "--machine",
            node.name,
            "--threads",
            1,
        ]
        node.start([program("freewheel"), "guest", "--join", workers, *words])

    def take_some_back(dice):
        faults.at_news(dice), faults.note("guests go", *(leavers := dice.sample(nodes, dice.choice([1, 3, 6]))))
        [dice.choice([node.kill, node.pause])() for node in leavers if node.alive]
        time.sleep(dice.uniform(0, 3)), [lend(node) for node in leavers], faults.view()

    [lend(node) for node in nodes], begin(run)
    faults.storm(run.seed, run.seconds or 60, [[take_some_back], [faults.on_worker, faults.lose_data]], pause=3)
    faults.note("all guests go", *nodes), [node.wipe() for node in nodes]


def destroy(run, victims, loss, at_once=False, may_forget=False):
    """Asks what each result would survive, destroys the machines at once, and reads all that was said to survive.

    With `may_forget`, the operator first forgets the site, if most voters are not left: docs/etcd.md.
    """
    rec, users = run.rec, run.users
    at_once or run.faults.at_news(run.dice)
    voters = run.faults.view(30)["voters"] if may_forget else []
    results = rec.get("survival", "/v1/survival", 30)["results"]
    [it.process.kill() for it in victims if it.alive], [it.wipe() for it in victims]
    run.faults.note(f"destroyed: {loss}", *victims)
    rec.note("destruction", number=(number := next(rec.numbers)), loss=loss, machines=len(victims), results=results)
    left = [it for it in voters if it["present"] and it["machine"] not in map(str, victims)]
    if voters and 2 * len(left) <= len(voters):
        for site in sorted({it["site"] for it in voters if it not in left}):
            if not any(it.alive for it in run.faults.site(int(site.removeprefix("site")))):
                rec.insist(rec.cli, "forget", "forget", site, seconds=40, may=["not-found"])

    asks = History(rec.entries).asks
    layered = {id for id, (ask, _) in asks.items() if users.recipes[ask["model"]]["kind"] == "aquifer"}

    def read(result):
        about = {"job": result["job"], "after": number, "seconds": 25}
        if result.get(loss) is True or result["machines"] >= len(victims):
            users.fetch(**about, by_command=run.dice.random() < 0.2)
        elif result["night"]:
            users.fetch(**about | {"seconds": 0})
        if loss == "site" and result["site_with_equations"]:
            users.post("verify", f"/v1/jobs/{result['job']}/verify", **about)
        if loss == "site" and result["site"] and result["job"] in layered and run.dice.random() < 0.3:
            rec.insist(rec.cli, "heads", "heads", result["job"], "--x", "2000:6900", "--y", "300:1500", **about)
            words = ["fetch", result["job"], "--out", store := rec.fresh(".zarr")]
            if rec.insist(rec.cli, "export", *words, **about)["outcome"] == "ok":
                rec.note("opened", **users.contents(store), job=result["job"], store=store.name)
            for op in ("budget", "shortfall") * result["site_with_equations"]:
                users.post(op, f"/v1/jobs/{result['job']}/{op}", **about)

    rec.side_by_side(read, results[::-1], 12)
    return results


def start_afresh(run):
    """What an operator does after a loss: calls the work off, deletes the results that are lost, and loads the models again."""
    rec, users = run.rec, run.users
    rec.stopping.set(), rec.abandoned.set()
    [thread.join(40) for thread in list(rec.threads)]
    rec.abandoned.clear(), run.faults.heal(), time.sleep(6)
    for op, field in [("batches", "id"), ("simulations", "model")]:
        for it in (it for it in rec.get(op, f"/v1/{op}", 30) if it["state"] == "running"):
            users.post("call-off", f"/v1/{op}/{it[field]}/cancel", seconds=20)
    for job in rec.get("unended", "/v1/jobs?unended=true", 30):
        users.post("cancel", f"/v1/jobs/{job['id']}/cancel", job=job["id"], seconds=20)
    rec.side_by_side(lambda model: users.load(model, seconds=20, user=users.owner[model]), users.owner, 3)
    rebalance(run, users.owner)
    losses = rec.get("losses", "/v1/losses", 30, is_final=True)
    for job in {it["job"] for it in losses if it["for_good"] or it.get("without_their_disks")} - {None}:
        users.delete("delete", f"/v1/jobs/{job}", job=job, seconds=20, is_lost=True)
    rec.stopping.clear()


def brace(run):
    run.rec.note("excused", promises=BEYOND_ONE_MACHINE), run.users.settle(run.dice)
    run.last_patience = 3


def ruin(run, strikes):
    users = run.users
    brace(run)
    for round, (victims, loss) in enumerate(strikes):
        users.busy(f"{run.seed} {round}", users.errands())
        # What is shown may lag a failure by seconds.
        run.faults.storm(f"{run.seed} {round}", 10, [[run.faults.lose_data]]), time.sleep(run.dice.uniform(6, 10))
        destroy(run, victims, loss), time.sleep(run.dice.choice([0, 4, 14]))
        start_afresh(run)


@scenario(options=["--relocate-after", "12"], **SMALL)
def lost_sites(run):
    """Under load each site in turn is destroyed, and comes back empty."""
    ruin(run, [(run.faults.site(site), "site") for site in run.dice.sample(range(3), 3)])


def wait_until_safe(run, what):
    def are_all_safe():
        while not run.rec.abandoned.wait(0.5):
            results = run.rec.get("survival", "/v1/survival")["results"]
            if all(it["counted"] and it["site_with_equations"] and it["machines"] >= 2 for it in results):
                return True

    run.probe(what, "every result comes to survive the loss of a site, and of two machines", are_all_safe, 90)()


@scenario(slow_quarter=False)
def dwindling(run):
    """The workers of one site are destroyed, and then those of another, each time as soon as that is said to be safe.

    Meanwhile a worker drains, and the site is forgotten or etcd is lost too. At last both return, and the third goes.
    """
    rec, users, faults, dice = run.rec, run.users, run.faults, run.dice
    brace(run), users.busy(run.seed, users.errands()), time.sleep(20)
    rec.stopping.set(), run.wait_for_the_work(), wait_until_safe(run, "CP6")
    first, second, third = (faults.site(it) for it in dice.sample(range(3), 3))
    destroy(run, first, "site")
    faults.note("drain", leaver := dice.choice(third))
    if faults.drains(leaver):
        leaver.wipe()
    leaver.start()
    # An empty folder has no vote until it has joined.
    while not any(
        it["machine"] == leaver.name and it["alive"] and not it["draining"] for it in faults.view(60)["workers"]
    ):
        time.sleep(1)
    time.sleep(2)
    if run.seed % 2:
        (
            faults.note("etcd is emptied", is_etcd_lost=True),
            [(it.wipe()) for it in rec.etcd],
            [it.start() for it in rec.etcd],
        )
        restore(run, "--wait", 5, "--accept-loss", without=first)
    else:
        time.sleep(12), rec.insist(rec.cli, "forget", "forget", f"site{first[0].site}", seconds=20)
    wait_until_safe(run, "CP12"), destroy(run, second, "site", may_forget=True)
    faults.heal(), time.sleep(8), wait_until_safe(run, "CP13"), destroy(run, third, "site", may_forget=True)
    start_afresh(run)


@scenario(options=["--relocate-after", "12"], **SMALL)
def exile(run):
    """Jobs of every kind that is to move, and a batch, are under way when a site is destroyed. It stays away."""
    rec, users, dice = run.rec, run.users, run.dice
    brace(run)
    origins = {
        model: users.solve({"model": model}, {})["id"] for model in [*dice.sample(users.zoo, 2), "grid", "small"]
    }
    wait_until_safe(run, "CP6")

    def draw(model):
        hows = ["edits", "x0", "conductivity" if model in users.zoo else "coefficients"]
        ask = users.change(dice, model, dice.choice(hows))
        ask = users.variation(dice, model) if model in users.zoo and dice.random() < 0.6 else ask
        ask |= {"from_job": origins[model]} if "x0" not in ask and dice.random() < 0.5 else {}
        users.fields(model, ask)
        return {"model": model, "user": dice.choice(OWNERS)} | ask, dice.choice(
            [{}, {"max_error": 1e-3}, {"audit": True}]
        )

    asks, jobs, model = [draw(it) for it in [*origins] * 5], [], next(iter(origins))
    members = [users.variation(dice, model) for _ in range(8)]
    rec.note("batch-plan", batch="moving", model=model, asks=members, options={}, zones=[])
    plan = {
        "each": {"model": model},
        "members": [users.fields(model, it) | {"name": str(at)} for at, it in enumerate(members)],
    }
    rec.side_by_side(lambda it: jobs.append((it, users.submit(*it))), asks, len(asks))
    path = f"/v1/batches/{users.post('batch', '/v1/batches', plan, batch='moving', user='bob')['answer']['id']}"
    destroy(run, run.faults.site(dice.randrange(3)), "site", at_once=True)

    def is_solved(id):
        return rec.watch(id)["certified"] and (users.fetch(id, seconds=0) or True)  # It may have ended before the loss.

    def batch_ends():
        while not rec.abandoned.wait(1):
            if rec.get("batch", path, batch="moving")["state"] == "finished":
                return True

    waits = [
        run.probe("RL3", f"job {job['id']} ({ask})", functools.partial(is_solved, job["id"]), 150) for ask, job in jobs
    ]
    [wait() for wait in [*waits, run.probe("RL3", "a batch", batch_ends, 150)]]
    start_afresh(run)


@scenario(options=["--off-site-mbit", "1"], **SMALL)
def replacement(run):
    """A model is deleted under a finished batch. Then a site is destroyed before the night that replaces another has crossed."""
    rec, users, dice = run.rec, run.users, run.dice
    rec.note("excused", promises=[it for it in BEYOND_ONE_MACHINE if it != "T5"]), users.settle(dice)
    run.last_patience = 3
    users.load("passing", users.recipes["grid"])
    asks = [{"edits": [{"unknown": [0, 900], "scale_couplings": by}]} for by in (2, 3)]
    rec.note("batch-plan", batch="walls", model="passing", asks=asks, options={}, zones=[])
    plan = {"each": {"model": "passing"}, "members": [it | {"name": str(at)} for at, it in enumerate(asks)]}
    users.post("batch", "/v1/batches", plan, batch="walls"), run.wait_for_the_work()
    users.delete("delete-model", "/v1/models/passing", model="passing", may=["conflict"])
    users.load("large", {"kind": "grid", "seed": run.seed, "side": 250}, 9)
    first = users.solve({"model": "large"}, {"keep_last": 1})["id"]
    while not rec.get("survival", f"/v1/survival?job={first}")["results"][0]["site"]:
        time.sleep(0.5)
    job = users.submit({"model": "large"} | users.change(dice, "large", "rhs"), {"keep_last": 1})
    rec.watch(job["id"]), destroy(run, run.faults.site(1), "site", at_once=True), start_afresh(run)


@scenario(racks=True, slow_quarter=False)
def lost_racks(run):
    """The same for a rack, for two machines of a site, and for any three."""
    dice, site = run.dice, lambda: run.faults.site(run.dice.randrange(3))
    rack = dice.choice(["rack0", "rack1"])
    strikes = [([it for it in site() if it.rack == rack], "rack"), (dice.sample(site(), 2), "machines")]
    ruin(run, dice.sample(strikes + [(dice.sample(site(), 3), "machines")], 3))
