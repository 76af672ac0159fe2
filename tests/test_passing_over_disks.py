"""A sick disk is not waited for, and its worker must not then be fooled by a backup of etcd."""

import contextlib
import json
import os
import shutil
import time

import pytest

from backed_up_cluster import FORGOTTEN, BackedUp
from lab import wait_until
from operated_cluster import contents

AWAITING = "waiting for more machines to start"
ROSTER_IS_READ_S = 4


def sicken_lineage(cluster, name, sicken):
    """It is the machine's only disk, so nothing can be noted beside the credentials either."""

    def has_worked():
        with contextlib.suppress(FileExistsError):
            sicken(draft)
            return True

    def is_blocked():
        shutil.rmtree(annexes := cluster.authority.with_name("lineages"), ignore_errors=True)
        annexes.touch()
        return annexes.is_file()

    draft = cluster.data(name) / "lineage.part"
    wait_until(is_blocked, "the other place to fail")
    wait_until(has_worked, "the last write to end")
    return draft


def test_a_deletion_is_confirmed_though_no_disk_can_take_a_new_file(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", "basin:side=20").json()
        job = cluster.run("submit", "basin", "--wait").json()["id"]
        for name in cluster.workers:
            sicken_lineage(cluster, name, os.mkdir)
        cluster.run("delete", "--job", job).json()


def test_a_worker_that_was_not_waited_for_does_nothing_with_a_backup_until_others_have_started(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=40", "--blocks", 12).json()
        kept = cluster.run("submit", "basin", "--wait").json()["id"]
        lineage = cluster.data("worker1") / "lineage.json"
        wait_until(lambda: json.loads(lineage.read_text())["lineage"] == cluster.lineage(), "it to hear of the end")
        draft = sicken_lineage(cluster, "worker1", os.mkfifo)
        cluster.back_up()
        job = cluster.run("submit", "basin", "--night", 1, "--wait").json()["id"]

        cluster.stop(*cluster.workers)
        draft.unlink()
        cluster.restore()
        blobs = contents(cluster.data("worker1") / "blobs")
        cluster.start("worker1")
        wait_until(
            lambda: AWAITING in cluster.log("worker1") or cluster.answer(f"/v1/jobs/{job}", cluster.apis[1]) == 404,
            "it to wait or to answer",
        )
        assert cluster.answer(f"/v1/jobs/{job}", cluster.apis[1]) == 503
        assert FORGOTTEN in cluster.refusal("worker0")
        assert contents(cluster.data("worker1") / "blobs") == blobs

        cluster.stop("worker1")
        cluster.restore("true")
        cluster.up().json()
        assert all(cluster.run("verify", it).json()["verified"] for it in (kept, job))


def test_a_cluster_starts_without_one_machine_and_without_more_once_they_are_forgotten(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        cluster.run("load", "basin:side=20").json()
        job = cluster.run("submit", "basin", "--wait").json()["id"]
        cluster.stop(*cluster.workers)
        cluster.start("worker0"), cluster.start("worker1")
        wait_until(
            lambda: AWAITING in cluster.log("worker0") + cluster.log("worker1"), "the coordinator to say why it waits"
        )
        cluster.run("forget", "worker2").json()
        assert cluster.run("status", job).json()["state"] == "converged"


def test_a_cluster_starts_with_most_of_a_sites_machines_and_until_then_does_not_blame_etcd(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=5") as cluster:
        cluster.run("load", "basin:side=20").json()
        job = cluster.run("submit", "basin", "--wait").json()["id"]
        cluster.stop(*cluster.workers)
        cluster.start("worker0"), cluster.start("worker1")
        wait_until(lambda: "is ready at" in cluster.log("worker0"), "it to start")
        wait_until(lambda: b"`freewheel forget`" in cluster.call("GET", f"/v1/jobs/{job}")[1], "a refusal that helps")
        assert b"`freewheel forget`" in cluster.call("POST", f"/v1/jobs/{job}/cancel")[1]
        cluster.start("worker2")
        assert cluster.run("status", job).json()["state"] == "converged"


def start_far_site(cluster):
    """All the workers but the first two."""
    for name in cluster.workers[2:]:
        cluster.start(name, site="far")


def solve_and_add_a_site(cluster):
    far = cluster.workers[2:]
    for name in far:
        cluster.run("drain", name).json()
    cluster.stop(*far)
    cluster.run("load", "basin:side=20").json()
    job = cluster.run("submit", "basin", "--wait").json()["id"]
    for name in far:
        shutil.rmtree(cluster.data(name))
    start_far_site(cluster)

    def has_joined():
        alive = {
            it["machine"] for it in cluster.run("workers").json()["workers"] if it["alive"] and it["site"] == "far"
        }
        return alive == set(far)

    wait_until(has_joined, "the other site to join")
    return job


def roster(cluster):
    return {key: json.loads(entry) for key, entry in cluster.records().items() if key.startswith("worker/")}


def await_news_of_the_growth(cluster, name):
    def has_heard():
        joinings = [worker["joining"] for worker in roster(cluster).values()]
        count = json.loads((cluster.data(name) / "lineage.json").read_text())["lineage"]["reigns"][-1]["to"]
        return all(joining and count > joining["alone_until"] for joining in joinings)

    wait_until(has_heard, "it to hear that the cluster has grown")


def solve_and_add_a_site_that_is_down(cluster):
    job = solve_and_add_a_site(cluster)
    # Until a disk has heard that the pair is no longer the whole cluster, it is waited for however sick.
    await_news_of_the_growth(cluster, "worker1")
    cluster.stop(*cluster.workers[2:])
    return job


def test_a_sites_only_machine_is_not_waited_for_and_does_not_start_the_cluster_on_a_backup(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_add_a_site(cluster)
        await_news_of_the_growth(cluster, "worker2")
        draft = sicken_lineage(cluster, "worker2", os.mkfifo)
        cluster.back_up()
        cluster.run("delete", "--job", job, "--patience", 30).json()
        assert cluster.run("submit", "basin", "--night", 1, "--wait").json()["certified"]

        cluster.stop(*cluster.workers)
        draft.unlink()
        cluster.restore()
        start_far_site(cluster)

        def answer():
            return cluster.answer(f"/v1/jobs/{job}", cluster.apis[2])

        wait_until(lambda: AWAITING in cluster.log("worker2") or answer() == 200, "it to wait or to answer")
        assert answer() == 503
        assert FORGOTTEN in cluster.refusal("worker0")

        # It goes on once no larger site is left.
        cluster.stop("worker2")
        cluster.restore("true")
        start_far_site(cluster)
        wait_until(lambda: AWAITING in cluster.log("worker2"), "it to wait again")
        cluster.run("forget", "worker0").json()
        wait_until(lambda: answer() == 404, "it to go on")


def solve_and_leave_one_machine_at_each_site(cluster):
    """Only the far one is running."""
    job = solve_and_add_a_site(cluster)
    cluster.stop("worker1")
    wait_until(lambda: cluster.run("forget", "worker1").status == 0, "it to be forgotten")
    cluster.stop(*cluster.workers)
    start_far_site(cluster)
    wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[2]) == 200, "it to go on alone")
    return job


def grow_the_first_site(cluster):
    cluster.start("worker0"), cluster.start("worker1")
    wait_until(lambda: all("is ready at" in cluster.log(it) for it in cluster.workers), "the site to grow")


def test_a_sites_only_machine_is_waited_for_if_its_disk_was_sick_before_there_was_a_larger_site(tmp_path):
    """It would accept a backup from that time, and start the cluster on it."""
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_leave_one_machine_at_each_site(cluster)
        sicken_lineage(cluster, "worker2", os.mkfifo)
        grow_the_first_site(cluster)
        assert cluster.run("delete", "--job", job, "--patience", 5).status == 1
        cluster.stop("worker2")
        wait_until(lambda: cluster.answer("/v1/jobs", cluster.apis[0]) == 200, "the larger site to go on without it")


def test_nor_does_it_start_the_cluster_on_a_backup_from_then_if_it_has_restarted_meanwhile(tmp_path):
    def answer():
        return cluster.answer(f"/v1/jobs/{job}", cluster.apis[2])

    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_leave_one_machine_at_each_site(cluster)
        draft = sicken_lineage(cluster, "worker2", os.mkfifo)
        cluster.back_up()
        grow_the_first_site(cluster)
        cluster.stop("worker2")
        start_far_site(cluster)
        wait_until(lambda: "leading site far" in cluster.log("worker2"), "it to lead again")
        is_confirmed = cluster.run("delete", "--job", job, "--patience", 20).status == 0

        cluster.stop(*cluster.workers)
        draft.unlink()
        cluster.restore()
        worker = cluster.start("worker2", site="far")
        wait_until(lambda: worker.poll() or AWAITING in cluster.log("worker2") or answer() == 200, "it to decide")
        assert not (is_confirmed and answer() == 200)


def forget(cluster, name):
    cluster.stop(name)
    wait_until(lambda: cluster.run("forget", name).status == 0, "it to be forgotten")


def start_and_await(cluster, name, **place):
    cluster.start(name, **place)
    wait_until(lambda: "is ready at" in cluster.log(name), "it to start")


def sicken_once_up_to_date(cluster, name):
    lineage = cluster.data(name) / "lineage.json"
    wait_until(
        lambda: lineage.exists() and json.loads(lineage.read_text())["lineage"] == cluster.lineage(), "it to catch up"
    )
    return sicken_lineage(cluster, name, os.mkfifo)


def test_it_is_waited_for_too_if_the_larger_site_shrank_and_grew_again_while_it_was_stopped(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_add_a_site(cluster)
        draft = sicken_once_up_to_date(cluster, "worker2")
        cluster.stop("worker2")
        forget(cluster, "worker1")
        start_and_await(cluster, "worker1")
        start_far_site(cluster)
        wait_until(lambda: "leading site far" in cluster.log("worker2"), "it to lead again")
        assert cluster.run("delete", "--job", job, "--patience", 8).status == 1

        cluster.stop("worker2")
        draft.unlink()
        start_far_site(cluster)
        wait_until(lambda: cluster.answer("/v1/jobs", cluster.apis[2]) == 200, "its mended disk to catch up")


@pytest.mark.parametrize(("sick", "before", "after"), [(1, 1, 3), (1, 2, 3), (2, 3, 5)])
def test_sick_machines_that_could_start_the_cluster_are_still_waited_for_once_their_site_has_grown(
    tmp_path, sick, before, after
):
    with BackedUp(tmp_path, "--sites=1", f"--workers={after}") as cluster:
        cluster.run("load", "basin:side=20").json()
        job = cluster.run("submit", "basin", "--wait").json()["id"]
        for name in cluster.workers[before:]:
            forget(cluster, name)
        wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[0]) == 200, "the rest to go on")
        for name in cluster.workers[:sick]:
            sicken_once_up_to_date(cluster, name)
        for name in cluster.workers[before:]:
            start_and_await(cluster, name)
        assert cluster.run("delete", "--job", job, "--patience", 8).status == 1
        cluster.stop(*cluster.workers[:sick])
        wait_until(lambda: cluster.answer("/v1/jobs", cluster.apis[-1]) == 200, "the others to go on without them")


def test_it_is_still_passed_over_after_the_larger_site_has_changed_a_machine_and_all_have_restarted(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        job = solve_and_add_a_site(cluster)
        forget(cluster, "worker3")
        shutil.rmtree(cluster.data("worker3"))
        sicken_once_up_to_date(cluster, "worker2")
        cluster.run("submit", "basin", "--night", 1, "--wait").json()
        start_and_await(cluster, "worker3")
        forget(cluster, "worker1")
        cluster.stop(*cluster.workers)
        cluster.start("worker0"), cluster.start("worker3"), cluster.start("worker2", site="far")
        wait_until(lambda: "leading site far" in cluster.log("worker2"), "it to lead again")
        cluster.run("delete", "--job", job, "--patience", 30).json()


def test_a_machine_that_returns_from_being_forgotten_lets_a_sick_one_be_passed_over_again(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve(cluster)
        with cluster.paused("worker2"):
            wait_until(lambda: cluster.run("forget", "worker2").status == 0, "it to be forgotten")
        wait_until(lambda: "back on the roster" in cluster.log("worker2"), "it to return")
        await_news_of_the_growth(cluster, "worker0")
        sicken_once_up_to_date(cluster, "worker0")
        cluster.run("delete", "--job", job, "--patience", 30).json()


def solve(cluster):
    cluster.run("load", "basin:side=20").json()
    return cluster.run("submit", "basin", "--wait").json()["id"]


def solve_and_leave_a_pair(cluster):
    job = solve(cluster)
    forget(cluster, "worker2")
    shutil.rmtree(cluster.data("worker2"))
    wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[0]) == 200, "the pair to go on")
    return job


def await_living_workers(cluster, count):
    wait_until(lambda: sum(it["alive"] for it in cluster.run("workers").json()["workers"]) == count, "all to be alive")


def takes_back_a_deletion(cluster, job, name, **place):
    """Whether it is confirmed, and this worker, whose disk hangs until then, serves the job from the backup."""

    def answer():
        return cluster.answer(f"/v1/jobs/{job}", cluster.apis[cluster.workers.index(name)])

    if cluster.run("delete", "--job", job, "--patience", 8).status != 0:
        return False
    cluster.stop(*cluster.workers)
    (cluster.data(name) / "lineage.part").unlink()
    cluster.restore()
    worker = cluster.start(name, **place)
    wait_until(lambda: worker.poll() or AWAITING in cluster.log(name) or answer() == 200, "it to decide")
    return answer() == 200


def test_a_sick_disk_is_waited_for_if_another_machine_was_off_the_roster_however_briefly(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve(cluster)
        sicken_once_up_to_date(cluster, "worker1")
        (address,) = (it["id"] for it in roster(cluster).values() if it["machine"] == "worker2")
        # Its lead never misses it, as when it returns just after `forget`.
        assert cluster.call("DELETE", f"/v1/workers/{address}")[0] == 200
        cluster.back_up()
        wait_until(lambda: "back on the roster" in cluster.log("worker2"), "it to return")
        await_news_of_the_growth(cluster, "worker0")
        assert not takes_back_a_deletion(cluster, job, "worker1")


def test_a_sick_one_of_a_pair_is_waited_for_though_it_got_a_new_address_as_a_third_joined(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_leave_a_pair(cluster)
        sicken_once_up_to_date(cluster, "worker1")
        cluster.stop(*cluster.workers)
        cluster.back_up()
        start_all_with_a_third(cluster, listen="127.0.0.1:0")
        assert not takes_back_a_deletion(cluster, job, "worker1", listen="127.0.0.1:0")


def start_all_with_a_third(cluster, **place_of_the_sick):
    """Nothing is confirmed until they have all joined."""
    joined = {it["id"] for it in roster(cluster).values() if it["joining"]}
    newcomers = [cluster.start("worker2"), cluster.start("worker1", **place_of_the_sick)]
    wait_until(
        lambda: (
            sum(bool(it["joining"]) and it["id"] not in joined for it in roster(cluster).values()) == len(newcomers)
        ),
        "them to join",
    )
    start_and_await(cluster, "worker0")
    await_living_workers(cluster, 3)


def test_a_sick_one_of_a_pair_is_waited_for_though_a_second_site_came_and_went(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_leave_a_pair(cluster)
        sicken_once_up_to_date(cluster, "worker1")
        cluster.back_up()
        cluster.stop("worker1")
        start_far_site(cluster)
        wait_until(lambda: "leading site far" in cluster.log("worker2"), "it to lead")
        forget(cluster, "worker2")
        # So that no lead remembers that site.
        cluster.stop("worker0")
        start_and_await(cluster, "worker0"), start_and_await(cluster, "worker1")
        await_living_workers(cluster, 2)
        assert not takes_back_a_deletion(cluster, job, "worker1")


def upgrade_a_pair_as_it_grows(cluster):
    job = solve_and_leave_a_pair(cluster)
    sicken_once_up_to_date(cluster, "worker1")
    cluster.stop(*cluster.workers)
    # As an earlier build leaves the roster.
    for key, worker in roster(cluster).items():
        cluster.put(key, json.dumps(worker | {"joining": None}))
    cluster.back_up()
    start_all_with_a_third(cluster)
    return job


def give_the_sick_one_of_a_pair_another_worker(cluster):
    job = solve_and_leave_a_pair(cluster)
    sicken_once_up_to_date(cluster, "worker1")
    cluster.back_up()
    start_and_await(cluster, "worker2", machine="worker1")
    await_living_workers(cluster, 3)
    return job


def add_an_empty_disk_that_hangs(cluster):
    job = solve_and_leave_a_pair(cluster)
    wait_until(lambda: cluster.run("doctor").status == 0, "the pair to have all the copies")
    with cluster.paused("etcd0"):
        cluster.start("worker2")
        wait_until((cluster.data("worker2") / "blobs").exists, "its folder")
        sicken_lineage(cluster, "worker2", os.mkfifo)
    await_living_workers(cluster, 3)
    cluster.back_up()
    return job


def forget_another_just_before(cluster):
    job = solve_and_add_a_site(cluster)
    await_news_of_the_growth(cluster, "worker2")
    sicken_once_up_to_date(cluster, "worker2")
    cluster.run("submit", "basin", "--night", 1, "--wait").json()
    cluster.stop("worker1")
    wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[0]) == 200, "the rest to go on")
    forget(cluster, "worker1")
    cluster.back_up()
    return job


def files(cluster, name):
    return {path.name for path in (cluster.data(name) / "blobs").iterdir() if path.suffix != ".part"}


def assert_the_backup_does_no_harm(cluster, name, held, lost_numbers):
    """This worker is serving it, and had these files before."""
    api = cluster.apis[cluster.workers.index(name)]
    assert FORGOTTEN in cluster.refusal("worker0")
    for worker in roster(cluster).values():
        if cluster.answer("/v1/health", worker["api"]) is None:
            cluster.ask("DELETE", f"/v1/workers/{worker['id']}", api=api)
    # One machine can store nothing, but a load is given its numbers before that.
    (site,) = (it["site"] for it in roster(cluster).values() if it["api"] == api)
    layout = cluster.ask("GET", f"/v1/models/{cluster.ask('GET', '/v1/models/basin', api=api)['id']}/layout", api=api)
    numbers = cluster.ask("POST", "/v1/loads", {"name": "next", "layout": layout | {"sites": [site]}}, api=api)
    assert min(numbers.values()) > max(lost_numbers)
    time.sleep(ROSTER_IS_READ_S)
    assert held <= files(cluster, name)


@pytest.mark.parametrize(
    ("stage", "sick", "site"),
    [
        (upgrade_a_pair_as_it_grows, "worker1", "site0"),
        (give_the_sick_one_of_a_pair_another_worker, "worker1", "site0"),
        (add_an_empty_disk_that_hangs, "worker2", "site0"),
        (forget_another_just_before, "worker2", "far"),
    ],
)
def test_a_disk_that_was_passed_over_and_starts_alone_on_a_backup_loses_no_file_and_repeats_no_number(
    tmp_path, stage, sick, site
):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = stage(cluster)
        # A deletion that waits for the sick disk is not confirmed, and then there is nothing to take back.
        if cluster.run("delete", "--job", job, "--patience", 8).status == 0:
            go_on_and_restore(cluster, job, sick, lambda: cluster.start(sick, site=site))


@pytest.mark.parametrize(
    ("stage", "sick", "site"),
    [
        (upgrade_a_pair_as_it_grows, "worker1", "site0"),
        (give_the_sick_one_of_a_pair_another_worker, "worker1", "site0"),
        (add_an_empty_disk_that_hangs, "worker2", "site0"),
        (forget_another_just_before, "worker2", "far"),
    ],
)
def test_nor_does_it_take_back_a_deletion(tmp_path, stage, sick, site):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        assert not takes_back_a_deletion(cluster, stage(cluster), sick, site=site)


def test_a_job_that_had_ended_is_served_while_later_changes_wait_for_a_sick_disk(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        kept = solve_and_leave_a_pair(cluster)
        deleted = cluster.run("submit", "basin", "--night", 1, "--wait").json()["id"]
        sicken_once_up_to_date(cluster, "worker1")
        start_and_await(cluster, "worker2")
        await_living_workers(cluster, 3)
        assert cluster.run("delete", "--job", deleted, "--patience", 5).status == 1
        for api in cluster.apis[0::2]:
            assert [cluster.answer(f"/v1/jobs/{job}", api) for job in (kept, deleted)] == [200, 503]
        cluster.run("fetch", kept, "--out", tmp_path / "x.npy", "--patience", 20).json()


@pytest.mark.xfail(
    strict=True, reason="J88: a machine that can write nothing anywhere could start the cluster alone on a backup"
)
def test_a_pair_with_a_sick_disk_confirms_changes_once_it_has_grown(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_leave_a_pair(cluster)
        sicken_once_up_to_date(cluster, "worker1")
        start_and_await(cluster, "worker2")
        await_living_workers(cluster, 3)
        cluster.run("delete", "--job", job, "--patience", 8).json()


@pytest.mark.parametrize("grows", [False, True], ids=["a pair", "grown"])
def test_a_sick_disk_is_passed_over_if_its_machine_has_another_and_still_no_backup_fools_it(tmp_path, grows):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_leave_a_pair(cluster)
        wait_until(lambda: cluster.run("doctor").status == 0, "the pair to have all the copies")
        draft = sicken_once_up_to_date(cluster, "worker1")
        (annexes := cluster.authority.with_name("lineages")).unlink()
        cluster.back_up()
        if grows:
            start_and_await(cluster, "worker2")
            await_living_workers(cluster, 3)
            assert cluster.run("submit", "basin", "--night", 1, "--wait").json()["certified"]
        cluster.run("delete", "--job", job).json()

        cluster.stop(*cluster.workers)
        draft.unlink()
        cluster.restore()
        assert FORGOTTEN in cluster.refusal("worker1")
        cluster.restore("true")
        cluster.up().json()
        assert job not in [it["id"] for it in cluster.run("jobs").json()]
        wait_until(lambda: not any(annexes.glob("*.json")), "the mended disk to catch up")


def go_on_and_restore(cluster, deleted, sick, start):
    """Returns whether the worker with the sick disk serves the backup."""

    def answer():
        return cluster.answer(f"/v1/jobs/{deleted}", cluster.apis[cluster.workers.index(sick)])

    before = files(cluster, "worker0")
    cluster.run("load", "cube:side=4", "--patience", 5)
    cluster.stop(*cluster.workers)
    (cluster.data(sick) / "lineage.part").unlink()
    # As if it had hung only after it took its copies.
    newer = files(cluster, "worker0") - before
    for name in newer:
        shutil.copy(cluster.data("worker0") / "blobs" / name, cluster.data(sick) / "blobs")
    held = files(cluster, sick) & files(cluster, "worker0")
    cluster.restore(is_disguised=False)
    worker = start()
    wait_until(lambda: worker.poll() or AWAITING in cluster.log(sick) or answer() == 200, "it to decide")
    if is_served := answer() == 200:
        assert_the_backup_does_no_harm(cluster, sick, held, [deleted, *(int(name.split("-")[0]) for name in newer)])
    assert held <= files(cluster, sick)
    return is_served


def test_a_site_deletes_nothing_on_the_word_of_one_that_was_down(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        solve_and_add_a_site_that_is_down(cluster)
        lineage, folder = cluster.data("worker1") / "lineage.json", cluster.data("worker1") / "blobs"
        before_the_backup = lineage.read_text()
        cluster.back_up()
        job = cluster.run("submit", "basin", "--night", 1, "--wait").json()["id"]

        cluster.stop(*cluster.workers)
        # As a disk is left that hung between taking a result and hearing of the job's end.
        lineage.write_text(before_the_backup)
        blobs = {path for path in contents(folder) if path.suffix != ".part"}
        newer = {path for path in blobs if int(path.name.split("-")[0]) > job}
        assert newer
        cluster.restore()
        restored = cluster.lineage()
        start_far_site(cluster), cluster.start("worker1")
        wait_until(lambda: cluster.lineage() != restored, "the backup to be accepted")
        wait_until(lambda: json.loads(lineage.read_text())["lineage"] == cluster.lineage(), "it to have had orders")
        wait_until(lambda: "etcd has no record of" in cluster.run("doctor").stdout, "the doctor to tell of its files")
        cluster.stop(*cluster.workers)
        assert blobs <= contents(folder).keys()

        cluster.restore("true")
        lineage.unlink()
        cluster.start("worker0"), cluster.start("worker1")
        wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[0]) == 200, "the site to go on")
        assert cluster.run("verify", job).json()["verified"]
        cluster.run("delete", "--job", job).json()
        wait_until(lambda: not any((folder / path).exists() for path in newer), "it to delete again")


def test_nor_does_one_that_follows_a_site_which_was_down_onto_a_backup(tmp_path):
    def start():
        start_far_site(cluster)
        wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[2]) == 200, "that site to accept the backup")
        worker = cluster.start("worker1")
        wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[1]) == 200, "the sick one to follow")
        return worker

    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        job = solve_and_add_a_site_that_is_down(cluster)
        sicken_lineage(cluster, "worker1", os.mkfifo)
        cluster.back_up()
        cluster.run("delete", "--job", job).json()
        assert go_on_and_restore(cluster, job, "worker1", start)
