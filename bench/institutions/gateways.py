"""Everything works through one opening in each firewall, under a flood, and when one of a site's two gateways fails."""

import shutil
import socket
import statistics
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import numpy as np
import xarray as xr

import province_store
from basin import Basin
from lab import SITES, Machine, wait_until
from lab.firewalls import PUBLIC
from province import Province

from .consortium import GATEWAY_PORT, Consortium
from .trial import Trial

SIDE = 120
LOAD = "load", f"basin:side={SIDE}", "--name", "basin", "--blocks", 18
MOST_FAILOVER_SECONDS = 3
MOST_GROWTH_MB = 32
FAULTS = "is killed", "loses power", "hangs"


def play(trial: Trial) -> None:
    if not trial.is_slice:
        with trial.consortium(gateways=1) as sites:
            use(trial, sites)
            flood(trial, sites)
            mend(trial, sites)
        with trial.consortium(gateways=0) as sites:
            convert(trial, sites)
    with trial.consortium(machines=2 if trial.is_slice else 3, gateways=2) as sites:
        use(trial, sites)
        fail_over(trial, sites)
        if not trial.is_slice:
            endure(trial, sites)


def night(trial: Trial, sites: Consortium) -> tuple[int, Basin, float]:
    """A job, its basin, and the seconds that its user waited."""
    basin, began = Basin(SIDE, night=trial.dice.randrange(1, 10_000)), time.monotonic()
    job = sites.must("submit", "basin", "--night", basin.night, "--wait", site=trial.dice.randrange(SITES))
    return job["id"], basin, time.monotonic() - began


def is_well(sites: Consortium, site: int = 0) -> bool:
    return sites.run("doctor", site=site).status == 0


def connects(machine: Machine, address: tuple[str, int]) -> bool:
    with suppress(OSError), machine.entered(), socket.create_connection(address, timeout=1.5):
        return True
    return False


def use(trial: Trial, sites: Consortium) -> None:
    addresses = [{it.address for it in (*sites.workers, *sites.etcd) if it.site == site} for site in range(SITES)]
    trial.check(addresses[0] == addresses[1] == addresses[2], "all sites have the same private addresses")
    ports = GATEWAY_PORT, 2379, 2380, 7700, 7701
    with ThreadPoolExecutor(len(ports)) as threads:
        are_open = list(threads.map(lambda port: connects(sites.desks[0], (PUBLIC[1], port)), ports))
    trial.check(are_open[0] and not any(are_open[1:]), "a firewall lets in calls to a gateway, and no others")

    sites.must(*LOAD, site=trial.dice.randrange(SITES))
    job, basin, _ = night(trial, sites)
    trial.check(all(sites.is_right(job, basin, site) for site in range(SITES)), "each site fetches the right heads")
    sites.must("verify", job)

    store, export, heads = (sites.lab.folder / name for name in ("province.zarr", "heads.zarr", "heads.npy"))
    province_store.write_sealed(Province(60), store)
    sites.must("load", store, "--blocks", 6, site=1)
    job = sites.must("submit", "province", "--wait", site=2)["id"]
    sites.must("fetch", job, "--out", export, "--chunk", 16)
    sites.must("fetch", job, "--out", heads)
    exported = xr.open_zarr(export)["head"].values
    exported = exported[np.isfinite(exported)]
    trial.check(exported.size and np.isin(exported, np.load(heads)).all(), "the workers load a store and export heads")
    sites.must("backup", sites.lab.folder / "catalog", site=1)
    trial.check(wait_until(lambda: is_well(sites, 2), "the doctor's approval"), "the doctor finds nothing wrong")


def flood(trial: Trial, sites: Consortium) -> None:
    """Silent and babbling callers. They come from a partner's own address, which no firewall would keep out."""
    gateway, done, calls = sites.gateways[0], threading.Event(), 0
    before, sockets = gateway.own_bytes("VmRSS"), gateway.sockets()

    def call() -> None:
        nonlocal calls
        held: deque[socket.socket] = deque()
        with sites.desks[1].entered():
            while not done.wait(0.01):
                for _ in range(20):
                    held.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
                    held[-1].connect_ex(sites.public[gateway])
                    calls += 1
                    if len(held) > 500 and calls % 4 == 0:
                        with suppress(OSError):
                            held[-500].send(b"CONNECT " + b"x" * (calls % 2000))
                    if len(held) > 5000:
                        held.popleft().close()
        for caller in held:
            caller.close()

    with ThreadPoolExecutor(1) as threads:
        flooding, nights, most = threads.submit(call), [], 0
        try:
            while calls < 20_000 and not flooding.done():
                nights.append(night(trial, sites))
                most = max(most, gateway.sockets() - sockets)
        finally:
            done.set()
        flooding.result()
    slowest = max(seconds for *_, seconds in nights)
    are_right = all(sites.is_right(job, basin) for job, basin, _ in nights)
    trial.check(are_right, f"{len(nights)} jobs beside {calls} strangers' calls are right, within {slowest:.1f} s each")
    growth = (gateway.own_bytes() - before) / 1e6
    trial.check(500 < most < 1200 and growth < MOST_GROWTH_MB, f"those took {most} sockets and {growth:.0f} MB")


def mend(trial: Trial, sites: Consortium) -> None:
    site = trial.dice.randrange(SITES)
    member = sites.etcd[site]
    member.kill()
    job, basin, _ = night(trial, sites)
    trial.check(sites.is_right(job, basin, site), "a site without its member of etcd uses the others")
    shutil.rmtree(sites.lab.folder / "data" / f"etcd-{sites.names[site]}")
    member.start(sites.command(site, "etcd", "--replace"))
    sites.workers.append(newcomer := sites.lab.add_machine("newcomer", site))
    sites.write_file()
    newcomer.start(sites.command(site, "worker"))
    sites.wait_for_workers()
    wait_until(lambda: is_well(sites, (site + 1) % SITES), "the doctor's approval")
    trial.check("has changed" in sites.gateways[site].log.read_text(), "it is replaced, and a machine is added")

    sites.gateways[site].kill()
    threading.Timer(5, sites.gateways[site].start).start()
    job, basin, seconds = night(trial, sites)
    trial.check(sites.is_right(job, basin), f"a job waits out 5 s without a site's only gateway, in {seconds:.1f} s")


def convert(trial: Trial, sites: Consortium) -> None:
    sites.must(*LOAD)
    job, basin, _ = night(trial, sites)
    former = [worker["id"] for worker in sites.must("workers")["workers"]]
    for machine in (*sites.workers, *sites.etcd):
        machine.kill()
    for site in range(1, SITES):
        sites.add_gateway(site)
    sites.write_file()
    sites.start()
    present = [worker["id"] for worker in sites.must("workers")["workers"] if worker["alive"]]
    for worker in set(former) - set(present):
        sites.must("forget", worker)
    wait_until(lambda: is_well(sites), "the doctor's approval")
    is_right = sites.is_right(job, basin, 1) and sites.is_right(*night(trial, sites)[:2])
    trial.check(is_right, "a cluster keeps its models and results when two of its sites are given gateways")


def fail_over(trial: Trial, sites: Consortium) -> None:
    calm = statistics.median(night(trial, sites)[2] for _ in range(1 if trial.is_slice else 7))
    strikes = [(fault, site) for fault in FAULTS for site in range(SITES)]
    trial.dice.shuffle(strikes)
    for fault, site in list(zip(FAULTS, range(SITES))) if trial.is_slice else strikes:
        victim = max((it for it in sites.gateways if it.site == site), key=Machine.sockets)
        (timer := threading.Timer(trial.dice.uniform(0.1, 0.7) * calm, strike, (victim, fault))).start()
        # A connection that lay idle is found dead only by a later job.
        nights = [night(trial, sites) for _ in range(1 if trial.is_slice else 4)]
        timer.join()
        what = f"the busier gateway of {sites.names[site]} {fault} in mid-job"
        trial.check(all(sites.is_right(job, basin) for job, basin, _ in nights), f"{what}, and the heads are right")
        trial.within(max(it[2] for it in nights) - calm, MOST_FAILOVER_SECONDS, f"seconds beyond a calm {calm:.2f}")
        if fault == FAULTS[0]:
            findings: Any = {it["subject"]: it["problems"] for it in sites.run("doctor", site=site).lines[-1]}
            address = "{}:{}".format(*sites.public[victim])
            trial.check(any(address in problem for problem in findings["gateways"]), "the doctor names it")
        victim.rejoin()
        victim.restart()
        wait_until(lambda: connects(sites.desks[site - 1], sites.public[victim]), "the gateway to start")


def endure(trial: Trial, sites: Consortium) -> None:
    """Other faults than a gateway's own, which a gateway could hide from the far end."""
    for fault in FAULTS:
        name = sites.must("workers")["coordinator_machine"]
        coordinator = next(it for it in sites.workers if it.name == name)
        (timer := threading.Timer(trial.dice.uniform(0.1, 0.6), strike, (coordinator, fault))).start()
        job, basin, seconds = night(trial, sites)
        timer.join()
        trial.check(sites.is_right(job, basin), f"the coordinator {fault}, and the job is right after {seconds:.1f} s")
        coordinator.rejoin()
        coordinator.restart()
        wait_until(lambda: is_well(sites), "the doctor's approval", 120)

    sites.lab.partition(trial.dice.randrange(SITES))
    threading.Timer(8, sites.lab.heal).start()
    job, basin, seconds = night(trial, sites)
    trial.check(sites.is_right(job, basin), f"a site is cut off for 8 s, and the job is right after {seconds:.1f} s")

    sites.lab.links.shape(loss=0.02)
    nights = [night(trial, sites) for _ in range(5)]
    are_right = all(sites.is_right(job, basin) for job, basin, _ in nights)
    trial.check(are_right, f"links lose 2% of packets, and jobs are right within {max(it[2] for it in nights):.1f} s")
    sites.lab.links.shape(loss=0)

    for machine in (*sites.workers, *sites.etcd):
        machine.kill()
    for member in sites.etcd:
        shutil.rmtree(sites.lab.folder / "data" / f"etcd-{sites.names[member.site]}")
        member.start()
    for worker in sites.workers:
        worker.start(
            ["sh", "-c", 'until "$@"; do sleep 1; done', "as-systemd-would", *sites.command(worker.site, "worker")]
        )
    sites.must("restore", "--accept-loss", site=1)
    trial.check(sites.is_right(job, basin), "all of etcd is lost and restored, and the result is still there")


def strike(victim: Machine, fault: str) -> None:
    if fault == "hangs":
        victim.pause()
        return
    if fault == "loses power":
        victim.isolate()
    victim.kill()
