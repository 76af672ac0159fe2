"""The runs in which a result might be deleted, given up or called lost too soon."""

import functools
import subprocess
import time
from pathlib import Path
from random import Random

from . import rivals, steppers
from .disasters import SMALL, begin, brace, destroy, restore, start_afresh, wait_until_safe
from .scenarios import Run, scenario

DELETING_ERRANDS = [rivals.nights_and_what_ifs, rivals.single_file, rivals.two_readers]
ODD_ERRANDS = [rivals.finished_outputs, rivals.mended_twice, rivals.false_claims]
ODD_ERRANDS += [rivals.stated_units, rivals.gaps, rivals.pumped_island]


@scenario(delay_ms=2, **SMALL)
def sampler(run: Run) -> None:
    """Most kinds of errand once, with no fault until the end. It is short enough for CI."""
    users, dice = run.users, run.dice
    users.settle(dice)
    users.load("nights", users.recipes["confined"], 9)
    job = users.solve({"model": "drains", "user": "bob", "changes": [{"variable": "k", "scale": 2}]}, {})
    users.gradient(dice, job["id"], "drains")
    users.flows(dice, job["id"], "drains")
    errands = [*users.errands(), *(functools.partial(it, users) for it in DELETING_ERRANDS + ODD_ERRANDS)]
    errands += [functools.partial(it, users, side=33) for it in (steppers.periods, steppers.coupling)]
    errands += [functools.partial(steppers.faulty_periods, users)]
    run.rec.side_by_side(lambda it: it[1](Random(f"{run.seed} {it[0]}")), enumerate(errands))


@scenario(delay_ms=5, **SMALL)
def custody(run: Run) -> None:
    """The errands of rivals.py, while workers fail and lose their disks."""
    users, faults = run.users, run.faults
    users.settle(run.dice)
    users.load("nights", users.recipes["confined"], 9)

    def in_turn(dice: Random) -> None:
        for errand in dice.sample(ODD_ERRANDS, len(ODD_ERRANDS)):
            errand(users, dice)

    users.busy(run.seed, [*(functools.partial(it, users) for it in DELETING_ERRANDS), in_turn, users.what_if])
    faults.storm(run.seed, run.seconds or 70, [[faults.on_worker, faults.on_worker, faults.lose_data]])
    run.rec.stopping.set()
    faults.heal()
    run.wait_for_the_work()
    # A new coordinator applies `--keep-last` only at the next job.
    rivals.nights_and_what_ifs(users, run.dice)


def _solve_every_model(run: Run) -> None:
    run.rec.side_by_side(lambda model: run.users.solve({"model": model}, {}), run.users.owner)


@scenario(**SMALL)
def out_of_reach(run: Run) -> None:
    """Results cross while one link between sites is cut. Then a site is destroyed and returns empty while another is off."""
    rec, faults, dice = run.rec, run.faults, run.dice
    brace(run)
    faults.note("sites cut apart", near := dice.choice(rec.workers))
    rec.avoided.update(faults.site(near.site) + faults.site((near.site + 1) % 3))
    faults.afflict(dice, "sites cut apart", near)
    _solve_every_model(run)
    wait_until_safe(run, "CP17")
    faults.heal()
    emptied, off = (faults.site(it) for it in dice.sample(range(3), 2))
    destroy(run, emptied, "site")
    faults.note("a site is away", *off)
    faults.cut_power(off)
    for worker in emptied:
        worker.start()
    for _ in range(25):
        rec.get("losses", "/v1/losses", 0, is_a_site_off=True)
        time.sleep(1)
    start_afresh(run)


def _file_of_the_workers(run: Run) -> Path:
    """The lab's own cluster file lists only the members of etcd, so it does not say where the cluster answers."""
    lines = run.rec.etcd[0].data.with_suffix(".toml").read_text().partition("[sites")[:1]
    for member in run.rec.etcd:
        machines = ", ".join(f'"{it.name}" = "{it.address}"' for it in run.faults.site(member.site))
        lines += f"[sites.site{member.site}]", f'etcd = "{member.address}"', f"machines = {{ {machines} }}"
    (file := Path(run.rec.fresh(".toml"))).write_text("\n".join(lines))
    return file


@scenario(**SMALL)
def last_replicas(run: Run) -> None:
    """A cluster that answers is told to restore. Then etcd is lost, a site is told to drain, and all start with no disks."""
    rec, faults = run.rec, run.faults
    run.users.settle(run.dice)
    _solve_every_model(run)
    rec.cli("restore", "restore", "--cluster", _file_of_the_workers(run), may=["invalid"])
    run.probe("RB12", "a job after a needless restore", lambda: run.users.solve({"model": "small"}, {}))()
    faults.note("etcd is emptied", is_etcd_lost=True)
    for member in rec.etcd:
        member.wipe()
    faults.note("drain", *(leavers := faults.site(run.dice.randrange(3))))
    rec.side_by_side(lambda it: rec.note("drained-without-etcd", is_released=faults.drains(it, 15)), leavers)
    for worker in rec.workers:
        worker.kill()
        worker.data.rename(worker.data.with_suffix(".unmounted"))
    faults.note("every disk is unmounted")
    for machine in rec.etcd + rec.workers:
        machine.start()
    for _ in range(15):
        rec.http("unmounted", "GET", "/v1/jobs", timeout=2, must_refuse="RB13")
        time.sleep(1)
    for worker in rec.workers:
        worker.wipe()
        worker.data.with_suffix(".unmounted").rename(worker.data)
    restore(run)
    faults.note("mended", "etcd")


@scenario(**SMALL)
def put_back(run: Run) -> None:
    """Under load, a site misses some changes. All of etcd is put back to before them, and only that site starts."""
    rec, faults = run.rec, run.faults
    begin(run)
    faults.note("a site is away", *(behind := faults.site(run.dice.randrange(3))))
    rec.avoided.update(behind)
    faults.cut_power(behind)
    for member in rec.etcd:
        member.pause()
    for member in rec.etcd:
        subprocess.run(["cp", "-a", member.data, member.data.with_suffix(".old")], check=True)
        member.resume()
    run.users.add_token("carl", "reader")
    time.sleep(5)
    faults.note("etcd is rolled back", is_etcd_lost=True)
    faults.cut_power(rec.etcd + rec.workers)
    for member in rec.etcd:
        member.wipe()
        member.data.with_suffix(".old").rename(member.data)
    for machine in rec.etcd + behind:
        machine.start()
    for _ in range(15):
        rec.http("put-back", "GET", "/v1/tokens", via=run.dice.choice(behind), timeout=6, must_refuse="RB14")
        time.sleep(0.5)
    rec.avoided.clear()
    restore(run)
    faults.note("mended", "etcd", *behind)
