"""A member of etcd that has missed a restore does not come back with its old folder, and an empty one catches up."""

import shutil
import signal
import time

import pytest

from lab import wait_until
from restored_site import LAST_CHANGE_IS_REPLICATED_S, RestoredSite
from support import BAD_INPUT

A, B, C = (f"etcd --site {site}" for site in "abc")
NEW_C = f"{C} --replace"


class ThreeSites(RestoredSite):
    """Each has a member, a machine of its own name, and one more."""

    def describe(self, machines):
        text = f'credentials = "keys"\ndata = "data"\nport = {self.port + 2}\netcd_port = {self.port}\n'
        for at, name in enumerate("abc"):
            hosts = ", ".join(f'{it} = "127.78.0.{ord(it)}"' for it in machines[at::3] if it != "-")
            text += f'[sites.{name}]\netcd = "127.0.0.{at + 1}"\nmachines = {{ {hosts} }}\n'
        self.file.write_text(text)

    def start(self, *names):
        super().start(*(it for name in names for it in ((A, B, C) if name == "etcd" else [name])))

    def empty(self, sites):
        for site in sites:
            shutil.rmtree(self.folder / f"data/etcd-{site}")

    def lose_etcd_while_c_is_off(self):
        self.stop(*self.processes), self.empty("ab"), self.start(A, B)

    def rely_on_c(self):
        """Returns a job for which c has voted."""
        wait_until((self.folder / "data/etcd-c/member/wal").exists, "the new member", 60)
        self.stop(A)
        return self.solve()

    def turns_the_old_member_away(self):
        self.start(C)
        return self.processes[C].wait(30) != 0 and "--replace" in self.log(C)


@pytest.fixture
def sites(tmp_path):
    with ThreeSites(tmp_path) as sites:
        sites.open("abcdef")
        yield sites


def test_it_is_shut_out_before_a_refusal_advises_starting_its_site(sites):
    job = sites.solve()
    sites.lose_etcd_while_c_is_off()
    assert "no disk came from" in sites.refusal("ad")
    assert sites.turns_the_old_member_away()
    # All was killed, perhaps in the middle of a change.
    assert "member c did not start" in sites.restore("abcdef", "--accept-loss").json()["warning"]
    assert sites.jobs() == [job]


def test_so_is_one_that_had_been_replaced_and_it_can_be_replaced_again(sites):
    def replace_c():
        sites.stop(C), sites.empty("c"), sites.start(NEW_C)
        return sites.rely_on_c()

    first = replace_c()
    sites.lose_etcd_while_c_is_off()
    sites.restore("abcdef", "--accept-loss").json()
    assert sites.turns_the_old_member_away()
    second = replace_c()
    assert sites.jobs() == [first, second]


def test_a_member_is_replaced_on_a_new_disk_that_has_only_lost_and_found(sites):
    sites.solve(), sites.stop(C), sites.empty("c")
    (sites.folder / "data/etcd-c/lost+found").mkdir(parents=True)
    sites.start(NEW_C)
    assert sites.rely_on_c() in sites.jobs()


def test_so_is_one_that_returns_before_the_restore_has_begun(sites, tmp_path):
    sites.lose_etcd_while_c_is_off()
    assert "no catalog" in sites.run("backup", tmp_path / "backup").stdout
    assert sites.turns_the_old_member_away()


def test_one_that_was_never_stopped_neither_undoes_the_restore_nor_stops_its_sites_workers(sites):
    deleted = sites.solve()
    sites.processes[C].send_signal(signal.SIGSTOP)
    sites.stop(*set(sites.processes) - {C}), sites.empty("ab"), sites.start(A, B)
    sites.restore("abcdef", "--accept-loss").json()
    sites.run("delete", "--job", deleted).json()
    sites.await_workers(6)
    sites.processes[C].send_signal(signal.SIGCONT)
    jobs = []
    for member in (A, B):
        sites.stop(member), sites.start(member)
        jobs.append(sites.run("submit", "basin", "--wait", "--near", "c").json()["id"])
    assert sites.jobs() == jobs and all(sites.processes[name].poll() is None for name in "abcdef")


def test_a_refused_restore_removes_no_member(sites):
    sites.lose_etcd_while_c_is_off()
    sites.refusal("ad")
    sites.empty("c"), sites.start(C)
    sites.restore("abcdef", "--accept-loss").json()
    sites.rely_on_c()


def test_one_that_has_lost_its_disk_waits_for_the_others_and_then_catches_up_unaided(sites):
    first = sites.solve()
    sites.stop(B, C), sites.empty("c"), sites.start(C)
    wait_until(lambda: "once b answers" in sites.log(C), "it to wait")
    sites.start(B)
    assert [first, sites.rely_on_c()] == sites.jobs()


def test_an_empty_one_does_not_elect_one_that_is_behind(sites):
    sites.stop(B)
    job = sites.solve()
    sites.stop(A, C), sites.empty("c"), sites.start(C)
    wait_until(lambda: sites.log(C), "it to start, or to wait")
    sites.start(B)
    assert sites.run("status", job, "--patience", 8).status
    sites.start(A)
    assert [job, sites.rely_on_c()] == sites.jobs()


@pytest.mark.parametrize("returns_after_a_refusal", [False, True])
def test_one_that_misses_a_restore_onto_copies_of_the_others_folders_is_shut_out(sites, returns_after_a_refusal):
    sites.stop(A, B, C)
    for site in "ab":
        shutil.copytree(sites.folder / f"data/etcd-{site}", sites.folder / site)
    sites.start("etcd")
    jobs = [sites.solve() for _ in range(8)]
    sites.stop(*sites.processes), sites.empty("ab")
    for site in "ab":
        (sites.folder / site).rename(sites.folder / f"data/etcd-{site}")
    sites.start(A, B)
    if returns_after_a_refusal:
        sites.refusal("ad"), sites.start(C)
    warning = sites.restore("abcdef", "--accept-loss").json()["warning"] or ""
    # It may have been brought into line, if the others' term happened to be later than its own.
    if "member c" in warning or not returns_after_a_refusal:
        sites.stop(C)
        assert sites.turns_the_old_member_away()
        sites.empty("c"), sites.start(NEW_C)
    assert [*jobs, sites.rely_on_c()] == [job["id"] for job in sites.run("jobs", "--near", "c").json()]


def give_a_another_history(sites, machines):
    """Returns the jobs that only its history has right."""

    def is_replicated():
        return any(b"the-last" in path.read_bytes() for path in tmp_path.glob("data/*/0/catalog"))

    tmp_path, workers = sites.folder, machines.replace("-", "")
    sites.open(machines, workers)
    deleted = sites.solve()
    sites.stop(A, B, C)
    for site in "bc":
        shutil.copytree(tmp_path / f"data/etcd-{site}", tmp_path / site)
    sites.start("etcd")
    jobs = [sites.solve(), sites.solve()]
    sites.run("delete", "--job", deleted).json()
    sites.run("token", "add", "the-last", "--role", "reader").json()
    wait_until(is_replicated, "the last change to reach a replica")
    sites.stop(A, B, C), time.sleep(LAST_CHANGE_IS_REPLICATED_S), sites.stop(*workers), sites.empty("bc")
    for site in "bc":
        (tmp_path / site).rename(tmp_path / f"data/etcd-{site}")
    sites.start(B, C)
    # Each start that is refused lengthens the copies' log, until it has overtaken that of a.
    for _ in range(15):
        sites.start(*workers)
        wait_until(lambda: any(sites.processes[it].poll() for it in workers), "a worker to refuse etcd", 60)
    sites.stop(*workers), sites.start(A)
    return jobs


@pytest.mark.parametrize("machines", ["a--d--g--", "abcdef"], ids=["at its site", "at every site"])
def test_a_restore_believes_nothing_that_it_read_from_a_member_with_another_history(tmp_path, machines):
    with ThreeSites(tmp_path) as sites:
        jobs = give_a_another_history(sites, machines)
        assert sites.restore(machines.replace("-", "")).json()["complete"] and sites.jobs() == jobs


def test_nor_does_it_go_on_with_two_members_that_differ(tmp_path):
    with ThreeSites(tmp_path) as sites:
        jobs = give_a_another_history(sites, "abcdef")
        sites.stop(C)
        if (outcome := sites.restore("abcdef")).status:
            assert "different histories" in outcome.stdout
            sites.stop(*sites.processes), sites.empty("abc"), sites.start("etcd")
            outcome = sites.restore("abcdef")
        # They may have been brought into line, if one's term happened to be later than the other's.
        assert outcome.json()["complete"]
        for site in "ab":
            assert [job["id"] for job in sites.run("jobs", "--near", site).json()] == jobs
        assert all(sites.processes[name].poll() is None for name in "abcdef")


def test_one_that_cannot_write_to_its_folder_has_no_part_in_founding_etcd(tmp_path):
    with ThreeSites(tmp_path) as sites:
        sites.prepare("abcdef")
        (tmp_path / "data").mkdir(exist_ok=True), (tmp_path / "data/etcd-b").symlink_to(tmp_path / "disk")
        for other in (A, C):
            sites.start(other, B)
            assert sites.processes[B].wait(30) != 0
        (tmp_path / "disk").mkdir(0o700)
        sites.start(B, *"abcdef"), sites.init(), sites.await_workers(6)


def test_a_cluster_whose_first_site_is_down_is_not_taken_for_silent(tmp_path):
    with ThreeSites(tmp_path) as sites:
        sites.open("abcdefgh")
        job = sites.solve()
        sites.stop(*"adg"), sites.await_workers(5)
        assert sites.jobs() == [job]
        assert "is answering" in sites.refusal("", status=BAD_INPUT) and sites.jobs() == [job]


def test_a_restore_does_not_wait_for_a_site_that_was_forgotten(tmp_path):
    def counts_four_workers():
        sites.run("backup", backup := tmp_path / "backup").json()
        return b'"workers":4,"doubts"' in backup.read_bytes()

    with ThreeSites(tmp_path) as sites:
        sites.open("abcdef", "abde")
        sites.start(*"cf"), sites.await_workers(6)
        wait_until(lambda: not counts_four_workers(), "the catalog to count the new site")
        sites.stop(*"cf")
        for name in "fc":
            wait_until(lambda name=name: not sites.run("forget", name).status, "it to be forgotten")
        wait_until(counts_four_workers, "the catalog to count the others alone")
