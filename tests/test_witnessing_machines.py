"""What a site's own machines must have on their disks before a client is told, and before anything is deleted."""

import json
from concurrent.futures import ThreadPoolExecutor

from backed_up_cluster import BackedUp
from lab import wait_until
from one_site import OneSite
from operated_cluster import OperatedCluster


def test_a_sick_disk_on_each_machine_stops_nothing_if_the_voter_is_well_and_those_workers_cannot_start_the_cluster(
    tmp_path,
):
    with OneSite(tmp_path, "aabb") as site:
        site.solve()
        (voter,) = wait_until(lambda: len(voters := site.view().get("voters", [])) == 1 and voters, "a pair's voter")
        (well,) = (worker for worker in site.workers if worker.id == voter["id"])
        sick = [next(it for it in site.workers if it.machine == machine and it is not well) for machine in "ab"]
        for worker in sick:
            worker.sicken_disk("aborted")
        job = site.run("submit", "basin", "--night", 1, "--wait").json()

        for worker in site.workers:
            worker.kill()
            worker.sicken_disk(None)
        waits = sum(worker.log().count("waiting for more machines") for worker in sick)
        site.start(*sick)
        wait_until(lambda: sum(it.log().count("waiting for more machines") for it in sick) > waits, "them to wait")
        assert site.call("GET", f"/v1/jobs/{job['id']}", api=f"https://{sick[0].api}")[0] == 503
        site.start(well)
        assert site.run("status", job["id"]).json()["state"] == "converged"


def test_a_cluster_starts_although_its_workers_have_changed_their_addresses(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=20").json()
        job = cluster.run("submit", "basin", "--wait").json()["id"]
        cluster.stop(*cluster.workers)
        for name in cluster.workers:
            cluster.start(name, listen="127.0.0.1:0")
        assert cluster.run("verify", job).json()["verified"]


def test_what_a_backup_could_lack_is_kept_until_it_is_deleted_on_purpose(tmp_path):
    def files(job):
        return set((cluster.data("worker1") / "blobs").glob(f"{job['snapshot']}-*"))

    def has_heard_all():
        return json.loads(lineage.read_text())["lineage"] == cluster.lineage()

    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.stop("worker2")
        cluster.run("load", "basin:side=20").json()
        older = [cluster.run("submit", "basin", "--night", night, "--wait").json() for night in (1, 2)]
        cluster.run("load", "cube:side=4").json()
        lineage = cluster.data("worker1") / "lineage.json"
        wait_until(has_heard_all, "it to hear of the load")
        before_the_backup = lineage.read_text()
        cluster.back_up()
        newer = cluster.run("submit", "basin", "--night", 3, "--wait").json()
        result = files(newer)
        assert result and all(map(files, older))

        cluster.stop(*cluster.workers)
        # As a disk is left that hung between taking a result and hearing of the job's end.
        lineage.write_text(before_the_backup)
        cluster.restore()
        # Most of the site accepts the backup, and frees the room of what that knows. It forgets nothing by restarting.
        for job in older:
            cluster.start("worker1"), cluster.start("worker2")
            cluster.run("delete", "--job", job["id"]).json()
            wait_until(lambda job=job: not files(job) and has_heard_all(), "the room to be freed")
            cluster.stop(*cluster.workers)
            assert files(newer) == result

        cluster.start("worker1"), cluster.start("worker2")
        cluster.run("forget", "worker0").json()
        last = cluster.run("submit", "basin", "--night", 4, "--wait").json()
        cluster.run("delete", "--job", last["id"]).json()
        wait_until(lambda: not files(last), "the room to be freed with the witness written off")
        assert files(newer) == result
        wait_until(lambda: "freewheel delete --unclaimed" in cluster.run("doctor").stdout, "the doctor to tell of them")
        assert cluster.persist("DELETE", "/v1/unclaimed?follows=1", api=cluster.apis[1])[0] == 428
        assert files(newer) == result
        cluster.run("delete", "--unclaimed").json()
        wait_until(lambda: not files(newer), "the rest to go")


def test_a_worker_that_drains_hands_over_what_an_accepted_backup_lacks(tmp_path):
    def files(name):
        return {path.name for path in (cluster.data(name) / "blobs").iterdir() if path.suffix != ".part"}

    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        cluster.stop("worker2", "worker3")
        cluster.run("load", "basin:side=20").json()
        lineage = cluster.data("worker1") / "lineage.json"
        wait_until(lambda: json.loads(lineage.read_text())["lineage"] == cluster.lineage(), "it to hear of the load")
        before_the_backup = lineage.read_text()
        cluster.back_up()
        job = cluster.run("submit", "basin", "--wait").json()

        cluster.stop(*cluster.workers)
        lineage.write_text(before_the_backup)
        cluster.restore()
        leaver, *_ = [cluster.start(name) for name in cluster.workers[1:]]
        wait_until(lambda: cluster.answer("/v1/jobs", cluster.apis[1]) == 200, "the backup to be accepted")

        held = files("worker1")
        assert any(name.startswith(f"{job['snapshot']}-") for name in held)
        for replica in cluster.data("worker1").glob("catalog.passed-over-*"):
            replica.rename(tmp_path / replica.name)
        cluster.run("drain", "worker1").json()
        assert leaver.wait(60) == 0 and held <= files("worker2") & files("worker3")


def test_a_worker_is_drained_after_a_restart_without_another_if_etcd_knows_all_that_it_has(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=4") as cluster:
        cluster.stop("worker2", "worker3")
        before_the_load = (lineage := cluster.data("worker1") / "lineage.json").read_text()
        cluster.run("load", "basin:side=20").json()
        cluster.stop(*cluster.workers)
        lineage.write_text(before_the_load)
        assert any((cluster.data("worker1") / "blobs").iterdir())
        for name in cluster.workers[1:]:
            cluster.start(name)
        cluster.run("drain", "worker1").json()


def test_reads_that_wait_for_a_backup_to_be_accepted_do_not_get_its_later_results_deleted(tmp_path):
    def files():
        return set((cluster.data("worker1") / "blobs").glob(f"{newer['snapshot']}-*"))

    def read_until_answered(api):
        wait_until(lambda: cluster.answer("/v1/jobs", api) == 200, "the backup to be accepted")

    with BackedUp(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.stop("worker2")
        cluster.run("load", "basin:side=20").json()
        older = cluster.run("submit", "basin", "--night", 1, "--wait").json()
        cluster.run("load", "cube:side=4").json()
        lineage = cluster.data("worker1") / "lineage.json"
        wait_until(lambda: json.loads(lineage.read_text())["lineage"] == cluster.lineage(), "it to hear of the load")
        before_the_backup = lineage.read_text()
        cluster.back_up()
        newer = cluster.run("submit", "basin", "--night", 2, "--wait").json()
        result = files()

        cluster.stop(*cluster.workers)
        lineage.write_text(before_the_backup)
        cluster.restore()
        with ThreadPoolExecutor() as pool:
            reads = pool.map(read_until_answered, cluster.apis[1:] * 2)
            cluster.start("worker1"), cluster.start("worker2")
            list(reads)
        cluster.run("delete", "--job", older["id"]).json()
        blobs = cluster.data("worker1") / "blobs"
        wait_until(lambda: not any(blobs.glob(f"{older['snapshot']}-*")), "the room to be freed")
        assert result and files() == result


def test_the_first_of_two_sites_keeps_most_of_the_voters_while_one_of_its_machines_is_away(tmp_path):
    with OperatedCluster(tmp_path, "--sites=2", "--workers=4") as cluster:

        def is_missed():
            return any(
                it["machine"] == "worker1" and not it["present"] for it in cluster.ask("GET", "/v1/cluster")["voters"]
            )

        before = cluster.voters(3)
        assert before[:2] == ["worker0", "worker1"]
        cluster.stop("worker1")
        wait_until(lambda: is_missed() or cluster.voters() != before, "it to be missed")
        # Any change of the voters that this set off comes before these changes of the catalog.
        cluster.run("token", "add", "ada", "--role", "reader", "--out", tmp_path / "ada").json()
        cluster.run("token", "add", "bob", "--role", "reader", "--out", tmp_path / "bob").json()
        assert cluster.voters()[:2] == before[:2]
