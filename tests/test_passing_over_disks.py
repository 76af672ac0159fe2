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
    def has_worked():
        with contextlib.suppress(FileExistsError):
            sicken(draft)
            return True

    draft = cluster.data(name) / "lineage.part"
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


def present_voters(cluster):
    return [it["machine"] for it in cluster.run("workers").json()["voters"] if it["present"]]


def test_a_minority_of_the_voters_starts_the_cluster_only_once_the_rest_are_forgotten(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        job = solve(cluster)
        first, *absent = cluster.voters(3)
        cluster.stop(*cluster.workers)
        started = [name for name in cluster.workers if name not in absent]
        for name in started:
            cluster.start(name)
        wait_until(lambda: AWAITING in "".join(map(cluster.log, started)), "the coordinator to say why it waits")
        wait_until(lambda: present_voters(cluster) == [first], "the one voter to be shown")
        assert "most voters are missing" in cluster.run("doctor").stdout
        cluster.run("forget", absent[0]).json()
        assert cluster.run("status", job, "--patience", 8).status == 1
        cluster.run("forget", absent[1]).json()
        assert cluster.run("status", job).json()["state"] == "converged"


def test_a_cluster_starts_with_most_of_its_voters_and_until_then_does_not_blame_etcd(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=5") as cluster:
        job = solve(cluster)
        first, *absent = cluster.voters(3)
        cluster.stop(*cluster.workers)
        for name in set(cluster.workers) - set(absent):
            start_and_await(cluster, name)
        api = cluster.apis[cluster.workers.index(first)]
        for request in ("GET", f"/v1/jobs/{job}"), ("POST", f"/v1/jobs/{job}/cancel"):
            assert b"`freewheel forget`" in cluster.call(*request, api=api)[1]
        cluster.start(absent[0])
        assert cluster.run("status", job).json()["state"] == "converged"


def test_a_lost_voter_is_replaced_unasked_so_that_another_may_be_lost(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=5") as cluster:
        job = solve(cluster)
        for lost in cluster.voters(3)[:2]:
            cluster.stop(lost)
            wait_until(lambda lost=lost: lost not in cluster.voters(3), "another to take its vote")
        cluster.run("delete", "--job", job).json()


def test_emptied_disks_have_no_votes_until_the_old_ones_are_forgotten(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve(cluster)
        cluster.stop(*cluster.workers)
        for name in cluster.workers[:2]:
            shutil.rmtree(cluster.data(name))
        cluster.up().json()
        assert cluster.run("status", job, "--patience", 8).status == 1
        assert present_voters(cluster) == ["worker2"]
        for name in cluster.workers[:2]:
            cluster.run("forget", name).json()
        assert cluster.run("status", job).json()["state"] == "converged"


def start_far_site(cluster):
    """All the workers but the first two."""
    for name in cluster.workers[2:]:
        cluster.start(name, site="site1")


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
            it["machine"] for it in cluster.run("workers").json()["workers"] if it["alive"] and it["site"] == "site1"
        }
        return alive == set(far)

    wait_until(has_joined, "the other site to join")
    wait_until(lambda: cluster.voters(3)[:2] == cluster.workers[:2], "the first site to have most votes")
    return job


def roster(cluster):
    return {key: json.loads(entry) for key, entry in cluster.records().items() if key.startswith("worker/")}


def solve_and_add_a_site_that_is_down(cluster):
    job = solve_and_add_a_site(cluster)
    cluster.stop(*cluster.workers[2:])
    return job


def test_a_sites_only_machine_is_not_waited_for_and_does_not_start_the_cluster_on_a_backup(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_add_a_site(cluster)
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

        # It goes on once the other voters are forgotten.
        cluster.stop("worker2")
        cluster.restore("true")
        start_far_site(cluster)
        wait_until(lambda: AWAITING in cluster.log("worker2"), "it to wait again")
        cluster.run("forget", "site0").json()
        wait_until(lambda: answer() == 404, "it to go on")


def forget(cluster, name):
    cluster.stop(name)
    wait_until(lambda: cluster.run("forget", name).status == 0, "it to be forgotten")


def start_and_await(cluster, name, **place):
    cluster.start(name, **place)
    wait_until(lambda: "is ready at" in cluster.log(name), "it to start")


def sicken_once_up_to_date(cluster, *names):
    """Returns what hangs the last one's disk."""

    def has_caught_up(name):
        lineage = cluster.data(name) / "lineage.json"
        return lineage.exists() and json.loads(lineage.read_text())["lineage"] == cluster.lineage()

    wait_until(lambda: all(map(has_caught_up, names)), "them to catch up")
    return [sicken_lineage(cluster, name, os.mkfifo) for name in names][-1]


@pytest.mark.parametrize(("sick", "before", "after"), [(1, 1, 3), (1, 2, 3), (2, 3, 5)])
def test_sick_machines_with_most_votes_are_still_waited_for_once_their_site_has_grown(tmp_path, sick, before, after):
    with BackedUp(tmp_path, "--sites=1", f"--workers={after}") as cluster:
        job = solve(cluster)
        for name in cluster.workers[before:]:
            forget(cluster, name)
        wait_until(lambda: set(cluster.voters(2 * sick - 1)) <= set(cluster.workers[:before]), "the rest to vote")
        wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[0]) == 200, "the rest to go on")
        victims = cluster.voters()[:sick]
        sicken_once_up_to_date(cluster, *victims)
        for name in cluster.workers[before:]:
            start_and_await(cluster, name)
        assert cluster.run("delete", "--job", job, "--patience", 8).status == 1
        for name in victims:
            forget(cluster, name)
        wait_until(lambda: cluster.answer("/v1/jobs", cluster.apis[-1]) == 200, "the others to go on without them")


def test_it_is_still_passed_over_after_the_larger_site_has_changed_a_machine_and_all_have_restarted(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        job = solve_and_add_a_site(cluster)
        forget(cluster, "worker3")
        shutil.rmtree(cluster.data("worker3"))
        sicken_once_up_to_date(cluster, "worker2")
        cluster.run("submit", "basin", "--night", 1, "--wait").json()
        start_and_await(cluster, "worker3")
        cluster.run("drain", "worker1").json()
        cluster.stop(*cluster.workers)
        cluster.start("worker0"), cluster.start("worker3"), cluster.start("worker2", site="site1")
        wait_until(lambda: "leading site site1" in cluster.log("worker2"), "it to lead again")
        cluster.run("delete", "--job", job, "--patience", 30).json()


def test_a_machine_that_returns_from_being_forgotten_lets_a_sick_one_be_passed_over_again(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve(cluster)
        with cluster.paused("worker2"):
            wait_until(lambda: cluster.run("forget", "worker2").status == 0, "it to be forgotten")
        wait_until(lambda: "back on the roster" in cluster.log("worker2"), "it to return")
        cluster.run("submit", "basin", "--night", 1, "--wait").json(), cluster.voters(3)
        sicken_once_up_to_date(cluster, "worker0")
        cluster.run("delete", "--job", job, "--patience", 30).json()


def solve(cluster):
    cluster.run("load", "basin:side=20").json()
    return cluster.run("submit", "basin", "--wait").json()["id"]


def solve_and_leave_a_pair(cluster):
    """Its voter is worker0."""
    job = solve(cluster)
    forget(cluster, "worker2")
    shutil.rmtree(cluster.data("worker2"))
    if cluster.voters(1) != ["worker0"]:
        # A disk that was slow just then is not chosen, and only a drain moves the vote of a pair.
        start_and_await(cluster, "worker2"), cluster.voters(3)
        return solve_and_leave_a_pair(cluster)
    wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[0]) == 200, "the pair to go on")
    return job


def await_living_workers(cluster, count):
    wait_until(lambda: sum(it["alive"] for it in cluster.run("workers").json()["workers"]) == count, "all to be alive")


def takes_back_a_deletion(cluster, job, name, **place):
    """Whether this worker, whose disk hangs until the deletion is confirmed, serves the job from the backup."""

    def answer():
        return cluster.answer(f"/v1/jobs/{job}", cluster.apis[cluster.workers.index(name)])

    cluster.run("delete", "--job", job).json()
    cluster.stop(*cluster.workers)
    (cluster.data(name) / "lineage.part").unlink()
    cluster.restore()
    worker = cluster.start(name, **place)
    wait_until(lambda: worker.poll() or AWAITING in cluster.log(name) or answer() == 200, "it to decide")
    return answer() == 200


def take_another_off_the_roster_briefly(cluster):
    job = solve(cluster)
    sicken_once_up_to_date(cluster, "worker1")
    (address,) = (it["id"] for it in roster(cluster).values() if it["machine"] == "worker2")
    # Its lead never misses it, as when it returns just after `forget`.
    assert cluster.call("DELETE", f"/v1/workers/{address}")[0] == 200
    cluster.back_up()
    wait_until(lambda: "back on the roster" in cluster.log("worker2"), "it to return")
    return job


def let_a_second_site_come_and_go(cluster):
    job = solve_and_leave_a_pair(cluster)
    sicken_once_up_to_date(cluster, "worker1")
    cluster.back_up()
    cluster.stop("worker1")
    start_far_site(cluster)
    wait_until(lambda: "leading site site1" in cluster.log("worker2"), "it to lead")
    forget(cluster, "worker2")
    # So that no lead remembers that site.
    cluster.stop("worker0")
    start_and_await(cluster, "worker0"), start_and_await(cluster, "worker1")
    await_living_workers(cluster, 2)
    return job


def restart_a_larger_site_while_it_is_stopped(cluster):
    job = solve_and_add_a_site(cluster)
    sicken_once_up_to_date(cluster, "worker2")
    cluster.stop("worker2")
    forget(cluster, "worker1")
    cluster.back_up()
    start_and_await(cluster, "worker1")
    start_far_site(cluster)
    wait_until(lambda: "leading site site1" in cluster.log("worker2"), "it to lead again")
    return job


def move_the_sick_one_of_a_pair_as_a_third_joins(cluster):
    job = solve_and_leave_a_pair(cluster)
    sicken_once_up_to_date(cluster, "worker1")
    cluster.stop(*cluster.workers)
    cluster.back_up()
    start_and_await(cluster, "worker2"), start_and_await(cluster, "worker1", listen="127.0.0.1:0")
    start_and_await(cluster, "worker0")
    await_living_workers(cluster, 3)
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
        wait_until((cluster.data("worker2") / "lineage.json").exists, "its folder")
        sicken_lineage(cluster, "worker2", os.mkfifo)
    await_living_workers(cluster, 3)
    cluster.back_up()
    return job


def forget_another_just_before(cluster):
    job = solve_and_add_a_site(cluster)
    sicken_once_up_to_date(cluster, "worker2")
    cluster.run("submit", "basin", "--night", 1, "--wait").json()
    forget(cluster, "worker1")
    cluster.back_up()
    # The other two voters are needed, since the third is sick.
    start_and_await(cluster, "worker1")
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
        (move_the_sick_one_of_a_pair_as_a_third_joins, "worker1", "site0"),
        (give_the_sick_one_of_a_pair_another_worker, "worker1", "site0"),
        (add_an_empty_disk_that_hangs, "worker2", "site0"),
        (forget_another_just_before, "worker2", "site1"),
    ],
)
def test_a_disk_that_was_passed_over_and_starts_alone_on_a_backup_loses_no_file_and_repeats_no_number(
    tmp_path, stage, sick, site
):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = stage(cluster)
        cluster.run("delete", "--job", job).json()
        assert not go_on_and_restore(cluster, job, sick, lambda: cluster.start(sick, site=site))


@pytest.mark.parametrize(
    ("stage", "sick", "site"),
    [
        (move_the_sick_one_of_a_pair_as_a_third_joins, "worker1", "site0"),
        (give_the_sick_one_of_a_pair_another_worker, "worker1", "site0"),
        (add_an_empty_disk_that_hangs, "worker2", "site0"),
        (forget_another_just_before, "worker2", "site1"),
        (take_another_off_the_roster_briefly, "worker1", "site0"),
        (let_a_second_site_come_and_go, "worker1", "site0"),
        (restart_a_larger_site_while_it_is_stopped, "worker2", "site1"),
    ],
)
def test_nor_does_it_take_back_a_deletion(tmp_path, stage, sick, site):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        assert not takes_back_a_deletion(cluster, stage(cluster), sick, site=site)


def test_a_job_that_had_ended_is_served_while_later_changes_wait_for_a_sick_disk(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        kept = solve_and_leave_a_pair(cluster)
        deleted = cluster.run("submit", "basin", "--night", 1, "--wait").json()["id"]
        sicken_once_up_to_date(cluster, "worker0")
        start_and_await(cluster, "worker2")
        await_living_workers(cluster, 3)
        assert cluster.run("delete", "--job", deleted, "--patience", 5).status == 1
        for api in cluster.apis[1:]:
            assert [cluster.answer(f"/v1/jobs/{job}", api) for job in (kept, deleted)] == [200, 503]
        cluster.run("fetch", kept, "--out", tmp_path / "x.npy", "--patience", 20).json()


def test_a_pair_with_a_sick_disk_confirms_changes_once_it_has_grown(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_leave_a_pair(cluster)
        sicken_once_up_to_date(cluster, "worker1")
        start_and_await(cluster, "worker2")
        await_living_workers(cluster, 3)
        cluster.run("delete", "--job", job, "--patience", 8).json()


@pytest.mark.parametrize("grows", [False, True], ids=["a pair", "grown"])
def test_a_sick_disk_of_a_pair_is_passed_over_and_still_no_backup_fools_it(tmp_path, grows):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        job = solve_and_leave_a_pair(cluster)
        wait_until(lambda: cluster.run("doctor").status == 0, "the pair to have all the copies")
        draft = sicken_once_up_to_date(cluster, "worker1")
        cluster.back_up()
        if grows:
            start_and_await(cluster, "worker2")
            await_living_workers(cluster, 3)
            assert cluster.run("submit", "basin", "--night", 1, "--wait").json()["certified"]
        cluster.run("delete", "--job", job).json()

        cluster.stop(*cluster.workers)
        draft.unlink()
        cluster.restore()
        cluster.start("worker1")
        wait_until(lambda: AWAITING in cluster.log("worker1"), "it to wait")
        assert cluster.answer(f"/v1/jobs/{job}", cluster.apis[1]) == 503
        cluster.stop("worker1")
        cluster.restore("true")
        cluster.up().json()
        assert job not in [it["id"] for it in cluster.run("jobs").json()]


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
        lineage.write_text(before_the_backup)
        cluster.start("worker0"), cluster.start("worker1")
        wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[0]) == 200, "the site to go on")
        assert cluster.run("verify", job).json()["verified"]
        cluster.run("delete", "--job", job).json()
        wait_until(lambda: not any((folder / path).exists() for path in newer), "it to delete again")


def test_nothing_is_confirmed_while_a_site_is_down_and_a_disk_hangs_and_those_two_lose_no_file_on_a_backup(tmp_path):
    def start():
        start_far_site(cluster)
        wait_until(lambda: AWAITING in cluster.log("worker2") + cluster.log("worker3"), "that site to wait")
        worker = cluster.start("worker1")
        wait_until(lambda: cluster.answer(f"/v1/jobs/{job}", cluster.apis[1]) == 200, "the two to accept the backup")
        return worker

    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        job = solve_and_add_a_site_that_is_down(cluster)
        sicken_once_up_to_date(cluster, "worker1")
        cluster.back_up()
        assert cluster.run("delete", "--job", job, "--patience", 8).status == 1
        assert go_on_and_restore(cluster, job, "worker1", start)
