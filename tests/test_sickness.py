"""In the lab, with faults that are never undone: jobs go round a sick disk, a cut path and a crawling lead."""

from itertools import count

import numpy as np
import pytest

from lab import Cluster, Fleet, Lab, wait_until
from support import aquifer, relative_residual, save_system


class Ward:
    """A cluster with one model, on which every job brings a right-hand side of its own."""

    def __init__(self, lab, folder):
        self.lab, self.cluster, self.folder = lab, Cluster(lab, fallible_disks=True), folder
        self.a, b = aquifer(side=90)
        self.cluster.client("load", save_system(folder / "model", self.a, b), "--name", "model", "--blocks", 18)
        self.nights = count()
        self.solve()

    def solve(self):
        b = np.random.default_rng(next(self.nights)).normal(size=self.a.shape[0])
        np.save(self.folder / "b.npy", b)
        job = self.cluster.client("submit", "model", "--rhs", self.folder / "b.npy", "--wait", "--time-limit", 60)
        assert job["certified"], job
        self.cluster.client("fetch", job["id"], "--out", self.folder / "x.npy")
        assert relative_residual(self.a, b, np.load(self.folder / "x.npy")) <= 1e-8
        self.cluster.check_for_crashes()

    def view_of(self, machine):
        return next((it for it in self.cluster.client("workers")["workers"] if it["machine"] == machine.name), {})

    def busiest(self, site):
        """Its workers, those with the most blocks first."""
        workers = [worker for worker in self.lab.workers if worker.site == site]
        return sorted(workers, key=lambda worker: -len(self.view_of(worker)["blocks"]))


@pytest.fixture
def ward(tmp_path):
    with Lab(Fleet(workers=9, slow_quarter=False), keep=tmp_path / "logs") as lab:
        yield Ward(lab, tmp_path)


def test_uploads_and_results_go_round_a_disk_that_hangs_is_full_or_is_read_only(ward):
    victims = [ward.busiest(site)[0] for site in range(3)]
    for victim, ailment in zip(victims, ["hung", "full", "read-only"]):
        victim.sicken_disk(ailment)
    ward.solve()
    assert "disk" in wait_until(lambda: ward.view_of(victims[0]).get("set_aside"), "the disk to be set aside", 30)
    ward.solve()


def test_messages_go_round_a_cut_between_two_workers_and_a_lead_that_has_no_way_out(ward):
    if not ward.lab.can_partition:
        pytest.skip("cutting a path needs root")
    first, second, _ = ward.busiest(0)
    lead = next(lead for lead in ward.cluster.leads() if lead.site == 2)
    first.isolate(other=second.address)
    lead.lose_route_out()
    ward.solve()


def test_a_lead_that_crawls_gives_up_its_seat(ward):
    if not ward.lab.can_throttle:
        pytest.skip("slowing a worker needs root")
    victim = next(lead for lead in ward.cluster.leads() if lead.site == 1)
    victim.throttle(200)
    wait_until(lambda: ward.solve() or victim not in ward.cluster.leads(), "another lead", 120)
