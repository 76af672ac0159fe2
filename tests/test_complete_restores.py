"""A restore proves that it is complete, passes nothing over in silence, and changes nothing if it is refused."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from host_site import stop
from lab import wait_until
from lab.build import ROOT, program
from operated_cluster import OperatedCluster
from restored_site import RestoredSite
from stored_cluster import SIZE, put_back
from support import BAD_INPUT
from test_upgrading import FORMAT_2, FORMAT_4, FORMAT_6


@pytest.fixture
def site(tmp_path):
    with RestoredSite(tmp_path) as site:
        yield site


def stop_all_but_two_voters(site):
    """Returns the three machines of five that are stopped, and the others."""
    voters = sorted(voter["machine"] for voter in site.run("workers").json()["voters"])
    stopped = sorted(set("abcde") - set(voters[:2]))
    site.stop(*stopped)
    return stopped, voters[:2]


def test_most_machines_do_not_pass_for_all_that_was_confirmed_but_most_voters_do(site):
    site.open("abcde")
    kept, deleted = site.solve(), site.solve()
    down, up = stop_all_but_two_voters(site)
    site.run("delete", "--job", deleted).json()
    site.lose_etcd()
    assert f"no disk came from {', '.join(up)}" in site.refusal(down)
    site.stop(*down)
    assert site.restore(up).json()["complete"] and site.jobs() == [kept]


def test_after_a_refusal_the_workers_that_waited_do_not_serve_an_old_snapshot(site, tmp_path):
    site.open("abcde")
    kept, deleted = site.solve(), site.solve()
    down, up = stop_all_but_two_voters(site)
    site.stop("etcd"), shutil.copytree(site.etcd_folder, tmp_path / "snapshot"), site.start("etcd")
    site.run("delete", "--job", deleted).json()
    site.lose_etcd(), site.stop("etcd")
    shutil.rmtree(site.etcd_folder, ignore_errors=True), (tmp_path / "snapshot").rename(site.etcd_folder)
    site.start("etcd")
    assert f"no disk came from {', '.join(up)}" in site.refusal(down)
    site.start(*down)
    assert site.run("status", deleted, "--patience", 5).status

    # Nor does a later one, to which nobody comes.
    site.stop(*down), site.refusal(""), site.start(*down)
    assert site.run("status", deleted, "--patience", 5).status
    assert site.restore("abcde").json()["complete"] and site.jobs() == [kept]


def test_a_needless_restore_that_is_interrupted_can_be_cancelled_and_then_has_cost_nothing(site):
    site.open("abc")
    job = site.solve()
    site.run("token", "add", "bob", "--role", "reader").json()
    site.stop(*"abc")
    interrupt_a_restore(site, "a")
    site.run("restore", "--cancel").json()
    site.start(*"ab")
    assert site.jobs() == [job] and len(site.run("token", "list").json()) == 1
    site.start("c"), site.await_workers(3)
    site.run("restore", "--cancel").json()
    assert site.run("verify", job).json()["verified"]


def interrupt_a_restore(site, worker):
    """Once this worker has made its offer."""
    with subprocess.Popen([program("freewheel"), "restore", "--wait=600", "--cluster", site.file]) as killed:
        site.callback(stop, killed)
        wait_until(lambda: site.run("upgrade").status, "etcd to be closed")
        wait_until(lambda: site.start(worker) or "is being restored" in site.log(worker), "an offer", 60, 0.5)
        killed.kill()
    wait_until(lambda: b"restore/offer" in (site.etcd_folder / "member/snap/db").read_bytes(), "etcd to have it")
    site.stop(worker)


def test_one_that_is_refused_needs_no_cancelling(site):
    site.open("abc")
    job = site.solve()
    site.stop(*"abc")
    site.refusal("a"), site.start(*"ab")
    assert site.jobs() == [job]
    site.stop(*"abc")
    site.refusal(""), site.start(*"abc")
    assert site.jobs() == [job]


@pytest.mark.parametrize("was_interrupted", [False, True])
def test_nor_after_a_refusal_to_which_no_worker_came(site, tmp_path, was_interrupted):
    site.open("abcde")
    kept, deleted = site.solve(), site.solve()
    down, up = stop_all_but_two_voters(site)
    site.stop("etcd"), shutil.copytree(site.etcd_folder, tmp_path / "snapshot"), site.start("etcd")
    site.run("delete", "--job", deleted).json()
    site.lose_etcd(), site.stop("etcd")
    shutil.rmtree(site.etcd_folder, ignore_errors=True), (tmp_path / "snapshot").rename(site.etcd_folder)
    site.start("etcd")
    if was_interrupted:
        interrupt_a_restore(site, up[0])
    site.refusal(""), site.start(*down)
    assert site.run("status", deleted, "--patience", 12).status
    assert site.restore("abcde").json()["complete"] and site.jobs() == [kept]


def test_cancelling_one_gives_no_answer_from_an_etcd_that_was_put_back(site, tmp_path):
    site.open("abc")
    site.stop("c", "etcd"), shutil.copytree(site.etcd_folder, tmp_path / "snapshot"), site.start("etcd")
    job = site.solve()
    site.lose_etcd(), site.stop("etcd")
    shutil.rmtree(site.etcd_folder, ignore_errors=True), (tmp_path / "snapshot").rename(site.etcd_folder)
    site.start("etcd")
    interrupt_a_restore(site, "a")
    site.run("restore", "--cancel").json()
    site.start(*"abc")
    assert site.run("jobs", "--patience", 10).status == 1
    assert site.restore("abc").json()["complete"] and site.jobs() == [job]


def test_a_disk_that_has_replaced_another_counts_in_its_place(site):
    def is_in_the_catalog(name):
        label = json.loads((site.folder / f"data/{name}/0/cluster.json").read_text())
        site.run("backup", backup := site.folder / "backup").json()
        return b"%d" % int.from_bytes(bytes.fromhex(label["folder"])[:4], "little") in backup.read_bytes()

    site.open("abcd")
    for name in "cd":
        wait_until(lambda name=name: is_in_the_catalog(name), "the catalog to list the old folder")
        site.stop(name), shutil.rmtree(site.folder / "data" / name), site.start(name)
        wait_until(lambda name=name: "is ready at" in site.log(name), "it to start")
        wait_until(lambda name=name: is_in_the_catalog(name), "the catalog to list the new folder")
    job = site.solve()
    site.lose_etcd()
    assert site.restore("abcd").json()["complete"] and site.jobs() == [job]


def test_the_folder_of_a_drained_slot_does_not_count_for_a_missing_disk(site):
    site.open("abc", ["a1", "b0", "c0"])
    site.start("a0"), site.await_workers(4)
    site.processes["a1"].terminate()
    assert site.processes["a1"].wait(60) == 0
    site.solve(), site.lose_etcd()
    assert "no disk came from a, b" in site.refusal(["a1", "c0"])
    site.stop("a1")
    assert site.restore(["a", "b0", "c0"]).json()["complete"]


def test_what_machines_know_that_come_after_an_accepted_loss_can_be_brought_back(site):
    site.open("abc")
    old = site.solve()
    site.stop(*"ab")
    site.describe("abcde"), site.start(*"de"), site.await_workers(3)
    site.run("forget", "a").json(), site.run("forget", "b").json()
    site.run("load", "cube:side=4").json()
    job = site.run("submit", "cube", "--wait").json()["id"]
    site.lose_etcd()
    assert "no disk came from b, c" in site.refusal("a")
    assert not site.restore("a", "--accept-loss").json()["complete"]

    site.start(*"bcde"), site.await_workers(5)
    assert site.jobs() == [old] and "a restore left out" in site.run("doctor").stdout
    kept = max(site.folder.glob("data/*/0/catalog.passed-over-*"), key=lambda path: int(path.name.split("-")[-1]))
    site.stop(*"abcde")
    site.restore("abcde", kept, "--prefer-backup", "--accept-loss").json()
    assert site.jobs() == [old, job] and site.run("verify", job).json()["verified"]


@pytest.mark.parametrize("failures", [1, 1000])
def test_what_a_late_machine_knows_is_kept_although_its_disk_gives_errors(site, tmp_path, monkeypatch, failures):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "open.so", ROOT / "tests/failing_open.c"], check=True)
    site.open("abc")
    site.stop("a")
    site.run("token", "add", "only-c-knows", "--role", "reader").json()
    site.lose_etcd()
    shutil.rmtree(site.folder / "data/b")
    site.restore("ab", "--accept-loss").json()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "open.so")), patch.setenv("FAILURES", str(failures))
        site.start("c")
    site.await_workers(3)
    (kept,) = site.folder.glob("data/c/0/catalog.passed-over-*")
    assert b"only-c-knows" in kept.read_bytes()


def test_a_backup_that_cannot_be_read_is_not_replaced(site, tmp_path, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "open.so", ROOT / "tests/failing_open.c"], check=True)
    site.open("ab")
    site.run("backup", backup := tmp_path / "catalog").json()
    former, _ = backup.read_bytes(), site.solve()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "open.so")), patch.setenv("FAILURES", "1000")
        refused = site.run("backup", backup)
    assert refused.status and "may be a better backup" in refused.stdout and backup.read_bytes() == former
    site.run("backup", backup).json()
    assert backup.read_bytes() != former


def test_a_backup_that_a_restore_has_left_out_is_neither_passed_over_nor_written_over(site, tmp_path):
    site.open("abc")
    monday, tuesday = tmp_path / "monday", tmp_path / "tuesday"
    site.run("backup", monday).json()
    job = site.solve()
    site.run("backup", tuesday).json()
    site.lose_etcd()
    for replica in site.folder.glob("data/*/0/catalog"):
        replica.unlink()
    site.restore("abc", monday, "--accept-loss").json()
    assert site.jobs() == []

    assert "so it was kept" in site.run("backup", tuesday).json(BAD_INPUT)["error"]["message"]
    site.run("backup", monday).json()
    site.stop(*"abc")
    assert "--prefer-backup" in site.refusal("abc", tuesday, "--accept-loss")
    assert site.jobs() == []
    site.stop(*"abc")
    assert not site.restore("abc", tuesday, "--prefer-backup", "--accept-loss").json()["complete"]
    assert site.run("verify", job).json()["verified"]


def test_a_cluster_that_refuses_the_token_is_not_taken_for_silent(site):
    site.open("abc")
    workers = dict(site.processes)
    (site.folder / "keys/token").write_text("0" * 64)
    assert "is answering" in site.refusal("", status=BAD_INPUT)
    assert all(process.poll() is None for process in workers.values())


def test_nor_is_one_whose_workers_the_cluster_file_does_not_name(site):
    site.open("abc")
    site.describe("z")
    assert "is answering" in site.refusal("", status=BAD_INPUT)
    site.describe("abc"), site.solve()


def test_a_restore_that_may_lack_a_revocation_leaves_no_named_token(site, tmp_path):
    def names():
        return [token["name"] for token in site.run("token", "list").json()]

    site.open("abc")
    site.run("token", "add", "bob", "--role", "reader").json()
    site.lose_etcd()
    assert site.restore("abc").json()["complete"] and names() == ["bob"]

    site.run("backup", backup := tmp_path / "backup").json()
    site.run("token", "revoke", "bob").json()
    site.lose_etcd()
    for replica in site.folder.glob("data/*/0/catalog"):
        shutil.copy(backup, replica)
    assert "token" in site.restore("abc", "--accept-loss").json()["warning"] and names() == []


def test_a_worker_offers_the_folders_that_it_is_to_take_over(site):
    site.open("abc", [machine + slot for machine in "abc" for slot in "01"])
    job = site.solve()
    site.lose_etcd()
    for machine in "abc":
        replicas = sorted(site.folder.glob(f"data/{machine}/*/catalog"), key=lambda path: path.stat().st_mtime_ns)
        replicas[-1].rename(site.folder / f"data/{machine}/1/catalog")
        (site.folder / f"data/{machine}/0/catalog").unlink(missing_ok=True)
    assert site.restore("abc").json()["complete"] and site.run("verify", job).json()["verified"]


def test_a_replica_of_a_history_that_its_worker_was_taken_off_is_not_restored(site, tmp_path):
    data, replica = site.folder / "data", site.folder / "data/c/0/catalog"
    site.open("abc")
    site.stop(*site.processes), shutil.copytree(data, tmp_path / "true"), site.start("etcd", *"abc")
    for _ in range(6):
        site.solve()
    site.stop(*site.processes)
    of_the_other_history = replica.read_bytes()
    shutil.rmtree(data), (tmp_path / "true").rename(data), site.start("etcd", *"abc")
    job = site.solve()
    site.await_workers(3), site.lose_etcd()
    # As on a machine that has not been asked to keep one since.
    replica.write_bytes(of_the_other_history)
    assert site.restore("abc", "--accept-loss").json()["complete"] and site.jobs() == [job]


def test_changes_reach_the_replicas_while_every_disk_is_full(site):
    site.prepare("ab"), site.start("etcd")
    disks = []
    for name in "ab":
        script = 'mkdir -p "$0"; mount -t tmpfs -o size=32m tmpfs "$0"; exec "$@"'
        alone = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--mount", "sh", "-ec", script]
        folder = site.folder / "data" / name
        worker = subprocess.Popen([*alone, folder, program("freewheel"), *site.words(name), "--cluster", site.file])
        site.callback(stop, worker)
        disks.append(Path(f"/proc/{worker.pid}/root{folder}"))
    site.init(), site.await_workers(2)
    site.run("token", "add", "first", "--role", "reader").json()
    wait_until(lambda: all((disk / "0/catalog").exists() for disk in disks), "the replicas")
    for turn in range(20):
        for disk in disks:
            with pytest.raises(OSError, match="No space"), (disk / "ballast").open("ab") as ballast:
                ballast.write(bytes(32 << 20))
        site.run("token", "add", f"user{turn}", "--role", "reader").json()
    assert any(b"user19" in (disk / "0/catalog").read_bytes() for disk in disks)


def test_the_vote_of_a_slot_comes_only_with_its_folder(site):
    site.open("ab", ["a1", "b0"])
    site.start("a0"), site.await_workers(3)
    site.solve(), site.lose_etcd()
    assert "no disk came from a" in site.refusal(["a0", "b0"])
    site.stop("a0")
    assert site.restore(["a", "b0"]).json()["complete"]


def test_cancelling_no_restore_leaves_a_local_cluster_running(tmp_path):
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        before = [cluster.pid(name) for name in ("etcd0", *cluster.workers)]
        cluster.run("restore", "--cancel").json()
        assert [cluster.pid(name) for name in ("etcd0", *cluster.workers)] == before


@pytest.mark.parametrize("has_room", [True, False])
def test_what_was_done_on_an_old_copy_of_etcd_is_not_written_over_on_the_true_one(site, tmp_path, has_room):
    site.open("ab")
    site.stop("b", "etcd"), shutil.copytree(site.etcd_folder, tmp_path / "copy"), site.start("etcd")
    site.run("token", "add", "true", "--role", "reader").json()
    site.stop("a", "etcd"), site.etcd_folder.rename(tmp_path / "true"), (tmp_path / "copy").rename(site.etcd_folder)
    site.start("etcd", "b")
    site.run("forget", "a").json()
    site.run("token", "add", "abandoned", "--role", "reader").json()
    folder = site.folder / "data/b/0"
    wait_until(lambda: b"abandoned" in (folder / "catalog").read_bytes(), "the replica")
    site.stop("b", "etcd"), shutil.rmtree(site.etcd_folder), (tmp_path / "true").rename(site.etcd_folder)
    (folder / "lineage.json").unlink()
    if not has_room:
        (draft := folder / "catalog.part").unlink(missing_ok=True), draft.symlink_to("/dev/full")
    site.start("etcd", *"ab"), site.solve()
    (kept,) = folder.glob("catalog.passed-over-*")
    assert b"abandoned" in kept.read_bytes() and kept.name in site.run("doctor").stdout


def test_a_restore_onto_a_snapshot_that_is_nearly_half_full_leaves_room(site, tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(32 << 20))
    site.open("abc")
    job, first, second = site.solve(), site.solve(), site.solve()
    for batch in range(1, 60):
        edits = [{"row": it % 20, "column": 7, "layer": 1, "add": -1e-3 * batch} for it in range(9000)]
        (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": [{"name": "wells", "edits": edits}]}))
        if (outcome := site.run("series", "basin", plan, "--from-job", job, "--detach")).status:
            break
    assert "over half of its quota" in outcome.stdout
    site.stop("etcd"), shutil.copytree(site.etcd_folder, tmp_path / "snapshot"), site.start("etcd")
    site.run("delete", "--job", first).json()
    site.stop(*site.processes), shutil.rmtree(site.etcd_folder), (tmp_path / "snapshot").rename(site.etcd_folder)
    site.start("etcd")
    # A batch may have been writing as all was killed.
    site.restore("abc", "--accept-loss").json()
    site.run("delete", "--job", second).json()
    assert {first, second}.isdisjoint(site.jobs())


@pytest.mark.parametrize("stored", [FORMAT_2, FORMAT_4, FORMAT_6], ids=list("246"))
def test_a_restore_that_is_killed_and_then_refused_leaves_an_older_cluster_as_it_was(tmp_path, stored):
    def records():
        return {key: value for key, value in cluster.records().items() if not key.startswith("restore/")}

    with OperatedCluster(tmp_path, *SIZE) as cluster:
        job = put_back(cluster, stored)["jobs"][0]["id"]
        port, before = cluster.plan["members"][0]["client"].split(":")[1], records()
        (file := tmp_path / "cluster.toml").write_text(
            f'credentials = "{cluster.authority.parent}"\ndata = "unused"\netcd_port = {port}\n'
            f"port = {cluster.plan['workers'][0]['listen'].split(':')[1]}\n"
            '[sites.site0]\netcd = "127.0.0.1"\nmachines = { worker0 = "127.0.0.1" }'
        )
        with subprocess.Popen([program("freewheel"), "restore", "--cluster", file]) as killed:
            wait_until(lambda: records() != before, "etcd to be closed")
            killed.kill()
        refusal = cluster.run("restore", "--cluster", file, "--wait", 1, "--accept-loss").json(1)
        assert records() == before and "etcd is as it was" in refusal["error"]["message"]
        if stored != FORMAT_6:
            assert "of format" in cluster.run("backup", tmp_path / "backup").json(BAD_INPUT)["error"]["message"]
        cluster.up().json()
        assert cluster.run("verify", job).json()["verified"]


def test_alone_it_takes_the_local_cluster_that_was_last_up(tmp_path):
    with OperatedCluster(tmp_path, *SIZE):
        pass
    with OperatedCluster(tmp_path, *SIZE, "--dir", tmp_path / "project") as cluster:
        cluster.run("load", "basin:side=20").json()
        cluster.run("cluster", "down").json()
        assert "no cluster is known" in cluster.run("models").stderr
        shutil.rmtree(cluster.data("etcd0"))
        try:
            restored, models = cluster.run("restore", "--accept-loss").json(), cluster.run("models").json()
        finally:
            cluster.run("cluster", "down").json()
        assert [model["name"] for model in models] == ["basin"] and restored["dir"] == str(cluster.folder)


def test_a_member_of_etcd_that_missed_the_restore_cannot_come_back_with_its_old_folder(tmp_path):
    with OperatedCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        cluster.run("load", "basin:side=20").json()
        command = Path(f"/proc/{cluster.pid('etcd2')}/cmdline").read_text().split("\0")[:-1]
        cluster.run("cluster", "down").json()
        shutil.rmtree(cluster.data("etcd0")), shutil.rmtree(cluster.data("etcd1"))
        assert "away too" in cluster.run("restore", "--accept-loss").json(1)["error"]["message"]
        # It cannot start on a file, as if its machine were off.
        old = cluster.data("etcd2").rename(tmp_path / "old")
        cluster.data("etcd2").touch()
        # That fails the start of a local cluster, but only once etcd has been restored.
        assert "etcd2" in cluster.run("restore", "--accept-loss").json(1)["error"]["message"]
        cluster.data("etcd2").unlink(), old.rename(cluster.data("etcd2"))

        cluster.spawn("etcd2", command)
        cluster.up()
        wait_until(lambda: "cluster ID mismatch" in cluster.log("etcd2"), "the old member to be turned away")
        cluster.stop("etcd2"), shutil.rmtree(cluster.data("etcd2"))
        cluster.up().json()
        assert cluster.run("submit", "basin", "--wait").json()["certified"]
