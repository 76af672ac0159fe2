"""A member of etcd that has missed a restore does not come back with its old folder."""

import shutil

import pytest

from lab import wait_until
from restored_site import RestoredSite

A, B, C = (f"etcd --site {site}" for site in "abc")
NEW_C = f"{C} --replace"


class ThreeSites(RestoredSite):
    """Each has a member, a machine of its own name, and one more."""

    def describe(self, machines):
        text = f'credentials = "keys"\ndata = "data"\nport = {self.port + 2}\netcd_port = {self.port}\n'
        for at, name in enumerate("abc"):
            hosts = ", ".join(f'{it} = "127.78.0.{ord(it)}"' for it in machines[at::3])
            text += f'[sites.{name}]\netcd = "127.0.0.{at + 1}"\nmachines = {{ {hosts} }}\n'
        self.file.write_text(text)

    def start(self, *names):
        super().start(*(it for name in names for it in ((A, B, C) if name == "etcd" else [name])))

    def empty(self, sites):
        for site in sites:
            shutil.rmtree(self.folder / f"data/etcd-{site}")

    def lose_etcd_while_c_is_off(self):
        self.stop(*self.processes), self.empty("ab"), self.start(A, B)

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
    assert "no disk came from c" in sites.refusal("abde")
    assert sites.turns_the_old_member_away()
    # All was killed, perhaps in the middle of a change.
    assert "member c did not start" in sites.restore("abcdef", "--accept-loss").json()["warning"]
    assert sites.jobs() == [job]


def test_so_is_one_that_had_been_replaced_and_it_can_be_replaced_again(sites):
    def replace_c():
        sites.stop(C), sites.empty("c"), sites.start(NEW_C)
        wait_until((sites.folder / "data/etcd-c/member/wal").exists, "the new member", 60)
        sites.stop(A)
        return sites.solve()

    first = replace_c()
    sites.lose_etcd_while_c_is_off()
    sites.restore("abcdef", "--accept-loss").json()
    assert sites.turns_the_old_member_away()
    second = replace_c()
    assert sites.jobs() == [first, second]


@pytest.mark.xfail(strict=True, reason="N578: an emptied etcd has the ids of the one before it")
def test_so_is_one_that_returns_before_the_restore_has_begun(sites, tmp_path):
    sites.lose_etcd_while_c_is_off()
    assert "no catalog" in sites.run("backup", tmp_path / "backup").stdout
    assert sites.turns_the_old_member_away()
