"""Status 0 from a drain, by any command or signal, means that all that was held is on two other machines."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab import wait_until
from one_site import OneSite, take_away
from seeds import seeds


def start_and_terminate(site, worker, *options):
    """Before it can join, since etcd does not answer. Gives its status, if it ends within two seconds."""

    with site.paused("etcd0"):
        worker.start(*options)
        wait_until(worker.has_a_handler_for_sigterm, "it to begin starting")
        worker.process.terminate()
        try:
            return worker.process.wait(2)
        except subprocess.TimeoutExpired:
            return None


def test_a_worker_that_is_terminated_while_it_starts_hands_over_before_it_ends_with_0(tmp_path, copies):
    with OneSite(tmp_path, "abc") as site:
        job = site.solve()
        leaver, *losers, last = site.closest_holders(job, copies)
        leaver.kill(), take_away(last, losers), site.start(*losers)

        start_and_terminate(site, leaver, "--drain-limit", 0)
        assert leaver.process.wait(60) == 1 and "keep the data folder" in leaver.log()
        assert start_and_terminate(site, leaver) is None
        assert leaver.process.wait(60) == 0 and site.fewest_copies(last, without=[leaver]) == 2

        leaver.wipe()
        start_and_terminate(site, leaver)
        assert leaver.process.wait(60) == 0 and site.verifies(job)


def test_a_folder_that_goes_away_while_its_worker_starts_is_not_taken_for_empty(tmp_path, copies):
    with OneSite(tmp_path, "abc") as site:
        leaver, *_ = site.closest_holders(site.solve(), copies)
        leaver.kill()
        (leaver.data / "lock").unlink()
        with site.paused("etcd0"):
            leaver.start("--drain-limit", 1)
            wait_until(lambda: (leaver.data / "lock").exists(), "it to open its folder")
            leaver.data.rename(leaver.data.with_name("away"))
            leaver.process.terminate()
            assert leaver.process.wait(60) == 1


def test_a_machine_is_not_drained_while_one_of_its_workers_is_down(tmp_path, copies):
    with OneSite(tmp_path, "aabbcc") as site:
        job = site.solve()
        silent, *losers, last = site.closest_holders(job, copies)
        silent.kill(), take_away(last, losers), site.start(*losers)

        refusal = site.run("drain", silent.machine, "--patience", 3).json(1)["error"]["message"]
        assert "is not drained" in refusal and silent.id in refusal
        site.start(silent)
        assert silent.id in site.run("drain", silent.machine).json()["drained"]
        assert site.fewest_copies(last, without=[silent]) == 2 and site.verifies(job)


def test_a_worker_that_returns_after_it_was_forgotten_is_drained_with_its_machine(tmp_path):
    with OneSite(tmp_path, "abcc") as site:
        job, hung = site.solve(), site.workers[-1]
        hung.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: site.run("forget", hung.id, "--api", site.apis[0]).status == 0, "it to be forgotten")
        hung.process.send_signal(signal.SIGCONT)
        wait_until(lambda: hung.id in [it["id"] for it in site.ask("GET", "/v1/workers")], "it to be on the roster")
        site.run("drain", "c").json()
        assert [worker.process.wait(60) for worker in site.workers[2:]] == [0, 0] and site.verifies(job)


def test_so_is_one_that_is_not_yet_back_on_the_roster(tmp_path):
    with OneSite(tmp_path, "abcc") as site:
        job = site.solve()
        site.ask("DELETE", f"/v1/workers/{site.workers[-1].id}")
        assert len(site.run("drain", "c").json()["drained"]) == 2
        assert [worker.process.wait(60) for worker in site.workers[2:]] == [0, 0] and site.verifies(job)


def test_a_drain_that_ends_between_two_requests_is_told_to_the_second(tmp_path, copies):
    def is_enrolled():
        return any(it["id"] == leaver.id for it in site.ask("GET", "/v1/workers", api=f"https://{stayer.api}"))

    def drain():
        with contextlib.suppress(OSError):
            return site.call("POST", "/v1/drain", api=f"https://{leaver.api}")[0]

    def has_left():
        nonlocal last_seen
        asked = time.monotonic()
        last_seen = asked if is_enrolled() else last_seen
        return last_seen != asked

    with OneSite(tmp_path, "abc") as site:
        leaver, stayer, *_ = site.closest_holders(site.solve(), copies)
        (third,) = set(site.workers) - {leaver, stayer}
        third.kill()
        assert drain() == 503
        last_seen = time.monotonic()
        third.start()
        wait_until(has_left, "it to have handed over")
        time.sleep(0.5)  # A client pauses between its tries.
        # It does not wait for ever, so nothing is asked of it if this process was held up.
        assert drain() == 200 or time.monotonic() > last_seen + 3
        assert leaver.process.wait(60) == 0


def test_a_drain_is_told_as_done_although_the_worker_got_sigterm_too(tmp_path, copies):
    def has_left():
        nonlocal last_seen
        asked, roster = time.monotonic(), site.ask("GET", "/v1/workers", api=f"https://{stayer.api}")
        last_seen = asked if any(it["id"] == leaver.id for it in roster) else last_seen
        return last_seen != asked

    def drain():
        with contextlib.suppress(OSError):
            return site.call("POST", "/v1/drain", api=f"https://{leaver.api}")[0]

    with OneSite(tmp_path, "abc") as site:
        leaver, stayer, *_ = site.closest_holders(site.solve(), copies)
        (third,) = set(site.workers) - {leaver, stayer}
        third.kill()
        assert drain() == 503
        last_seen = time.monotonic()
        leaver.process.terminate(), third.start()
        wait_until(has_left, "it to have handed over")
        time.sleep(0.5)  # A client pauses between its tries.
        assert drain() == 200 or time.monotonic() > last_seen + 3
        assert leaver.process.wait(60) == 0


def test_forgetting_a_worker_warns_while_blocks_have_no_copy_in_reach(tmp_path, copies):
    with OneSite(tmp_path, "abc") as site:
        silent, *losers, last = site.closest_holders(site.solve(), copies)
        silent.kill(), take_away(last, losers), site.start(*losers)
        wait_until(lambda: site.ask("GET", "/v1/losses", api=f"https://{losers[0].api}"), "the blocks to be missed")
        assert "keep their disks" in site.run("forget", silent.machine).json()["warning"]


def test_a_worker_that_fails_while_it_drains_does_not_say_that_it_has_drained(tmp_path):
    with OneSite(tmp_path, "abcdef") as site, ThreadPoolExecutor(6) as threads:
        site.solve(blocks=24)
        # Every machine is to go, so there is nobody to hand over to. On one core, a worker's answer outruns its exit.
        for worker in site.workers:
            core = min(os.sched_getaffinity(0))
            subprocess.run(["taskset", "-apc", str(core), str(worker.process.pid)], capture_output=True)
        drains = [threads.submit(site.run, "drain", worker.machine, "--patience", 8) for worker in site.workers]

        def are_all_asked():
            """The last two to be asked put their drains off, if they see that the others have begun."""
            put_off = {worker.id for worker in site.workers if "the drain is put off" in worker.log()}
            listed = site.view().get("workers")
            return listed and all(it["draining"] or it["id"] in put_off for it in listed)

        wait_until(are_all_asked, "the drains")

        command = Path(f"/proc/{site.pid('etcd0')}/cmdline").read_bytes().split(b"\0")[:-1]
        site.kill("etcd0")
        wait_until(lambda: not site.is_running("etcd0"), "etcd to end")
        shutil.rmtree(site.folder / "etcd0/data")
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as emptied:
            try:
                wait_until(lambda: any("no longer holds" in worker.log() for worker in site.workers), "the failures")
                gone = [worker for worker, drain in zip(site.workers, drains) if drain.result().status == 0]
            finally:
                emptied.kill()
        assert all(site.fewest_copies(worker.blobs(), without=gone) >= 2 for worker in gone if worker.blobs())


def test_one_worker_hands_over_to_other_machines_than_its_own(tmp_path):
    with OneSite(tmp_path, "aabc") as site:
        job, leaver = site.solve(blocks=24), site.workers[0]
        held = leaver.blobs(job["snapshot"])
        assert site.run("drain", leaver.id).json()["drained"] == [leaver.id]
        assert not held or site.fewest_copies(held, without=[leaver]) == 2


@pytest.mark.parametrize("seed", seeds([1, 2]))
def test_machines_that_are_retired_among_kills_and_restarts_take_nothing_with_them(tmp_path, seed):
    dice = random.Random(seed)

    def by_command(leavers):
        return site.run("drain", leavers[0].machine, "--patience", 30).status == 0

    def by_signal(leavers):
        for worker in leavers:
            wait_until(worker.has_a_handler_for_sigterm, "it to listen for signals")
            worker.process.terminate()
        return all([worker.process.wait(90) == 0 for worker in leavers])

    with OneSite(tmp_path, "aabbccdd") as site, ThreadPoolExecutor(1) as threads:
        jobs = [site.solve(blocks=16)]
        jobs += [site.run("submit", "basin", "--night", night, "--wait").json() for night in range(1, 6)]
        results, staying = [job["snapshot"] for job in jobs], list(site.workers)
        for machine, retire in zip(dice.sample("abcd", 2), dice.sample([by_command, by_signal], 2)):
            leavers = [worker for worker in staying if worker.machine == machine]
            staying = [worker for worker in staying if worker not in leavers]
            starting = dice.choice(leavers)
            starting.kill(), starting.start()
            retirement = threads.submit(retire, leavers)
            for victim in dice.sample(staying, 2):
                time.sleep(dice.uniform(0, 1))
                victim.kill(), victim.start()
            assert retirement.result()
            for worker in leavers:
                assert worker.process.wait(60) == 0
                assert all(site.fewest_copies([blob], without=leavers) >= 2 for blob in worker.blobs(*results))
                worker.wipe()
        assert all(map(site.verifies, jobs))
