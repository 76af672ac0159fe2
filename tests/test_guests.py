"""Guests: a scheduler's nodes, which compute, keep nothing, and go without notice."""

import shutil
import signal
import socket
import ssl
import struct
import urllib.request

import numpy as np
import pytest

from basin import Basin
from host_site import MACHINES, HostSite, stop
from institutions import play
from lab import wait_until
from lab.network import why_no_namespaces
from support import BAD_INPUT, freewheel

SIDE = 90
ENDLESS = "--method", "gauss-seidel", "--rtol", "1e-13"


@pytest.fixture
def site(tmp_path):
    with HostSite(tmp_path) as site:
        site.open().run("load", f"basin:side={SIDE}", "--blocks", 24).json()
        yield site


def are_all_brisk(site):
    """One that was held up while it measured its speed gets no work, and measures again only at rest."""
    speeds = [guest["speed"] for guest in site.guests().values()]
    return min(speeds) >= 0.45 * max(speeds + [worker["speed"] for worker in site.view()["workers"]])


def are_all_at_work(site):
    guests = site.guests().values()
    return guests and all(guest["progress"] for guest in guests)


def test_allocations_on_other_nodes_need_only_submit_and_leave_nothing_behind(site, tmp_path):
    jobs = []
    for night in range(4):
        guests = site.allocate(*(f"node{night}{letter}" for letter in "abc"))
        jobs.append(site.night_with_guests(night))
        stop(*guests)
        shutil.rmtree(site.scratch)
    wait_until(lambda: not site.guests(), "the guests to be missed")
    assert [worker["machine"] for worker in site.view()["workers"]] == list(MACHINES)
    findings = site.run("doctor").stdout
    assert "3 answered" in findings and "node" not in findings and "silent" not in findings

    # The results were on two of the workers, and not on one and a guest.
    stop(site.workers["anchor1"])
    assert all(site.run("verify", job).json()["verified"] for job in jobs)
    site.run("fetch", jobs[0], "--out", tmp_path / "x.npy").json()
    assert Basin(SIDE).relative_residual(np.load(tmp_path / "x.npy")) <= 1e-8


def test_guests_are_shown_follow_a_new_lead_and_are_no_copies(site):
    (wiped,) = site.allocate("wiped")
    shutil.rmtree(site.scratch, ignore_errors=True)
    assert wiped.wait(30) == 1 and "start the guest again" in site.log("wiped")

    leaver, *_ = site.allocate("a", "b", "c")
    wait_until(lambda: are_all_brisk(site), "the guests to know their speeds", 180)
    job = site.run("submit", "basin", *ENDLESS).json()["id"]
    wait_until(lambda: are_all_at_work(site), "every guest to sweep")
    wait_until(lambda: site.run("status", job, "--live").json().get("guests") == 3, "the status to count them")
    for command in (["status", job], ["doctor"]):
        assert "3 guests with 3 threads at hall" in freewheel(*command, "--cluster", site.file).stdout
    assert freewheel("workers", "--cluster", site.file).stdout.count("guest") == 3

    leaver.send_signal(signal.SIGTERM)
    assert leaver.wait(30) == 0 and len(list(site.scratch.iterdir())) == 2
    for _ in range(2):
        view = site.view()
        stop(site.workers[next(it["machine"] for it in view["workers"] if it["id"] == view["sites"][0]["lead"])])
        wait_until(lambda: set(site.guests()) == {"b", "c"}, "the guests to follow the next lead")
    refusal = site.run("submit", "basin", "--night", 1, "--patience", 5)
    assert refusal.status != 0 and site.view()["sites"][0]["machines"] == 1


def test_a_job_that_fits_only_with_guests_waits_for_the_next_allocation(tmp_path):
    with HostSite(tmp_path, "--memory-mb", 90) as site:
        load = "load", "basin:side=400", "--blocks", 64
        assert "does not fit in memory" in site.open().run(*load).stderr
        guests = site.allocate("a", "b")
        site.run(*load).json()
        job = site.run("submit", "basin").json()["id"]
        stop(*guests)
        wait_until(lambda: "memory" in (site.run("status", job).json()["message"] or ""), "the job to say why it waits")
        site.allocate("c", "d")
        assert site.run("watch", job).json()["certified"] and site.run("verify", job).json()["verified"]
        assert len(list(site.scratch.iterdir())) == 2, "the folders of the killed are used again"


def test_the_guests_key_does_not_open_etcd(site):
    def read_etcd(role):
        context = ssl.create_default_context(cafile=site.folder / "keys/authority.pem")
        context.load_cert_chain(site.folder / f"keys/{role}.pem", site.folder / f"keys/{role}.key")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        url = f"https://127.0.0.1:{site.port + 2}/v3/kv/range"
        return urllib.request.build_opener(*handlers).open(url, b'{"key": "AA=="}', timeout=30).status

    assert read_etcd("worker") == 200
    with pytest.raises(OSError):
        read_etcd("guest")


def test_a_key_that_has_been_replaced_turns_its_guests_out(site):
    (guest,) = site.allocate("old")
    assert "first remove guest.pem" in site.run("authority", "--guests").stderr
    for name in ("guest.pem", "guest.key"):
        (site.folder / "keys" / name).unlink()
    site.run("authority", "--guests").json()
    stop(*site.workers.values())
    site.start_workers(*MACHINES)
    late = site.start_guest("late")
    site.start_guest("new", "--join", f"{MACHINES['anchor2']}:{site.port}", "--credentials", site.folder / "keys")
    wait_until(lambda: set(site.guests()) == {"new"}, "the guest with the new key")
    wait_until(lambda: "give that site's workers this guest.pem" in site.log("late"), "the other to say why it waits")
    assert guest.wait(60) == 1 and late.poll() is None


def test_a_guest_says_what_it_lacks(tmp_path):
    (file := tmp_path / "cluster.toml").write_text(
        'credentials = "keys"\ndata = "data"\n[sites.east]\netcd = "127.0.0.1"\nmachines = { a = "127.79.0.1" }\n'
        '[sites.west]\nmachines = { b = "127.79.0.2" }'
    )
    freewheel("authority", "--cluster", file)
    for options, advice in [
        ((), "one of east, west"),
        (("--site", "north"), "one of east, west"),
        (("--site", "east"), "authority --guests"),
    ]:
        outcome = freewheel("guest", "--cluster", file, *options)
        assert outcome.status == BAD_INPUT and advice in outcome.stderr


@pytest.mark.skipif(bool(why_no_namespaces()), reason="firewalls need root")
def test_guests_come_and_go_behind_gateways():
    assert not play("guests", seed=0, is_slice=True)


def test_the_guests_key_does_not_pass_for_a_workers(site):
    context = ssl.create_default_context(cafile=site.folder / "keys/authority.pem")
    context.check_hostname = False
    context.load_cert_chain(site.folder / "keys/guest.pem", site.folder / "keys/guest.key")
    port = bytes([site.port & 127 | 128, site.port >> 7 & 127 | 128, site.port >> 14])
    version, address = (12).to_bytes(2, "little"), socket.inet_aton(MACHINES["anchor2"]) + port
    worker, guest = b"\0" + address, b"\2" + address

    def greet(name, cluster, purpose, packets):
        hello = b"FREEWHEEL" + version + cluster + name + bytes([purpose])
        with context.wrap_socket(socket.create_connection((MACHINES["anchor1"], site.port), 30)) as stream:
            stream.sendall(len(hello).to_bytes(4, "little") + hello)
            with stream.makefile("rb") as answer:
                return [answer.read(struct.unpack("<I", answer.read(4))[0]) for _ in range(packets)]

    for_frames, for_an_introduction = 0, 2
    _, introduction = greet(guest, bytes(32), for_an_introduction, 2)
    assert greet(guest, introduction[:32], for_frames, 1) == [b""]
    (refusal,) = greet(worker, introduction[:32], for_frames, 1)
    assert b"for guests alone" in refusal
