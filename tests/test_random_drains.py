"""Machines of several slots are retired at random moments, among faults and under load, and are then destroyed.

Status 0 and "stored" are judged by the data folders alone. FREEWHEEL_SEEDS=A..B gives a longer run.
"""

import itertools
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import wait_until
from one_site import OneSite
from seeds import seeds

BLOCKS = 12


class Retirements:
    def __init__(self, site, dice):
        self.site, self.dice, self.staying = site, dice, list(site.workers)
        self.jobs, self.confirmed, self.is_over = [], set(), threading.Event()
        # Held while a folder is moved or destroyed, and from a submission until its receipts have been judged.
        self.still = threading.Lock()

    def folders(self, worker):
        return {path.name for path in worker.home.glob("*/blobs/*-*")}

    def machines_with(self, blob, workers):
        return len({it.machine for it in workers if blob in self.folders(it)})

    def is_whole(self):
        return self.site.fewest_copies(self.confirmed, without=set(self.site.workers) - set(self.staying)) >= 2

    def keep_solving(self):
        for night in itertools.count(1):
            with self.still:
                job = self.site.run("submit", "basin", "--night", night, "--wait").json()
                held = set().union(*map(self.folders, self.staying))
                result = {blob for blob in held if blob.startswith(f"{job['snapshot']}-")}
                safe = {blob for blob in result if self.machines_with(blob, self.staying) >= 2}
                assert len({blob.split("-")[1] for blob in safe}) >= BLOCKS, f"job {job['id']} was not stored"
                self.jobs.append(job)
                self.confirmed |= safe
            if self.is_over.wait(0.2):
                return

    def trouble(self, worker):
        """It passes."""
        fault = self.dice.choice(["kill", "kill", "pause", "unreadable", "hung", "full"])
        print(fault, worker.id)
        if fault == "kill":
            worker.kill()
        elif fault == "pause":
            worker.process.send_signal(signal.SIGSTOP)
        else:
            worker.sicken_disk(fault)
        time.sleep(self.dice.uniform(0, 1.5))
        worker.sicken_disk(None), worker.process.send_signal(signal.SIGCONT)
        if fault == "kill":
            worker.start()

    def by_command(self, leavers, patience):
        return self.site.run("drain", leavers[0].machine, "--patience", patience).status == 0

    def by_signal(self, leavers, patience):
        for worker in leavers:
            wait_until(lambda it=worker: it.process.poll() is not None or it.has_a_handler_for_sigterm(), "its start")
            worker.process.terminate()
        deadline = time.monotonic() + patience
        while time.monotonic() < deadline and any(worker.process.poll() is None for worker in leavers):
            time.sleep(0.02)
        return all(worker.process.poll() == 0 for worker in leavers)

    def judge(self, leavers):
        others = [worker for worker in self.staying if worker.machine != leavers[0].machine]
        for blob in self.confirmed & set().union(*map(self.folders, leavers)):
            assert self.machines_with(blob, others) >= 2, f"{leavers[0].machine} was drained without {blob}"

    def retire(self, machine, threads):
        dice = self.dice
        leavers = [worker for worker in self.staying if worker.machine == machine]
        others = [worker for worker in self.staying if worker not in leavers]
        restarted, loser = dice.choice(leavers), dice.choice(others)
        has_disk, loses, drain = (
            dice.random() < 0.6,
            dice.random() < 0.6,
            dice.choice([self.by_command, self.by_signal]),
        )
        print(machine, drain.__name__, f"{restarted.id} {has_disk=}, {loser.id} {loses=}")
        with self.still:
            wait_until(self.is_whole, "every copy to be in place")
            # Only results, so that the jobs go on.
            if loses:
                loser.kill()
                for blob in self.confirmed & loser.blobs():
                    (loser.data / "blobs" / blob).unlink()
                loser.start()
            restarted.kill()
            if not has_disk:
                restarted.data.rename(restarted.home / "away")
            restarted.start()

        draining = threads.submit(drain, leavers, 6)
        for worker in dice.sample(others, 2):
            time.sleep(dice.uniform(0, 0.5))
            self.trouble(worker)
        if not draining.result():
            left = []
            for worker in leavers:
                worker.kill()
                if worker.process.returncode == 0:
                    self.judge([worker])
                    continue
                if (worker.home / "away").exists():
                    worker.data.rename(worker.home / "covered"), (worker.home / "away").rename(worker.data)
                left.append(worker)
            print("again", [worker.id for worker in left])
            self.site.start(*left)
            assert not left or drain(left, 90)
        self.judge(leavers)
        with self.still:
            self.staying = others
            for worker in leavers:
                worker.kill()
                for blobs in worker.home.glob("*/blobs"):
                    shutil.rmtree(blobs)


@pytest.mark.parametrize("seed", seeds(range(1)))
def test_no_status_0_and_no_receipt_is_given_for_what_is_not_on_two_other_machines(tmp_path, seed):
    dice = random.Random(seed)
    with OneSite(tmp_path, dice.choice(["aabbccd", "aaabbcd", "aabbcde"])) as site, ThreadPoolExecutor(2) as threads:
        site.solve(BLOCKS)
        story = Retirements(site, dice)
        solving = threads.submit(story.keep_solving)
        try:
            wait_until(lambda: len(story.jobs) > 5 or solving.done(), "results to reach the archive", 120)
            for machine in dice.sample("abcd", 2):
                story.retire(machine, threads)
        finally:
            story.is_over.set()
        solving.result()
        assert all(map(site.verifies, story.jobs))
