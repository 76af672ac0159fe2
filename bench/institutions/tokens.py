"""Users of three institutions share a cluster: each changes only their own work, and a revocation reaches every worker."""

import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPResponse, HTTPSConnection
from pathlib import Path

from basin import Basin
from lab import SITES, Machine

from .consortium import Consortium
from .trial import Trial

SIDE = 60
API_PORT = 7701
MOST_REVOCATION_SECONDS = 10


def play(trial: Trial) -> None:
    with trial.consortium(machines=2 if trial.is_slice else 3) as sites:
        roles = {"ada": "submitter", "bob": "submitter", "rita": "reader", "otto": "operator"}
        for name, role in roles.items():
            sites.must("token", "add", name, "--role", role, "--out", sites.lab.folder / name)
        share(trial, sites)
        revoke(trial, sites)


def by(sites: Consortium, name: str) -> tuple[str, Path]:
    return "--credentials", sites.lab.folder / name


def share(trial: Trial, sites: Consortium) -> None:
    ada, bob, rita, otto = (by(sites, name) for name in ("ada", "bob", "rita", "otto"))
    sites.must("load", f"basin:side={SIDE}", "--name", "basin", "--blocks", 12, *ada)
    basin = Basin(SIDE, night=trial.dice.randrange(1, 10_000))
    night = "submit", "basin", "--night", basin.night, "--keep-last", 1, "--wait"
    hers = sites.must(*night, "--key", "tonight", *ada)["id"]
    his = sites.must(*night, "--key", "tonight", *bob, site=1)["id"]
    trial.check(his != hers, "her key gives him a job of his own")
    attempts: list[tuple[object, ...]] = [
        ("cancel", hers, *bob),
        ("delete", "--job", hers, *bob),
        ("delete", "--model", "basin", *bob),
        ("load", "basin:side=8", "--name", "basin", *bob),
        ("drain", trial.dice.choice(sites.workers).name, *bob),
        ("token", "revoke", "ada", *bob),
        (*night, *rita),
        ("delete", "--job", his, *rita),
    ]
    for attempt in attempts:
        error = sites.run(*attempt, site=trial.dice.randrange(SITES)).lines[-1].get("error", {})
        trial.check(error.get("kind") == "forbidden", f"`{attempt[0]}` is forbidden: {error.get('message')}")
    is_whole = sites.must("verify", hers, *rita, site=2)["verified"] and sites.is_right(hers, basin)
    trial.check(is_whole, "her result is whole, and a reader at another site verifies it")
    sites.must("delete", "--job", his, *otto, site=2)
    log = "".join(worker.log.read_text() for worker in sites.workers)
    for line in (f"job {hers} user=ada", f"job {his} user=bob", f"did delete job {his} user=otto"):
        trial.check(line in log, f"some worker has logged `{line}`")


def revoke(trial: Trial, sites: Consortium) -> None:
    """One site is cut off just before, and a job that waits for it is being watched."""
    token = (sites.lab.folder / "bob/token").read_text().strip()
    tls = ssl.create_default_context(cafile=sites.credentials / "authority.pem")
    tls.check_hostname = False

    def get(worker: Machine, path: str) -> HTTPResponse:
        with sites.desks[worker.site].entered():
            connection = HTTPSConnection(worker.address, API_PORT, timeout=30, context=tls)
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}", "Connection": "close"})
        return connection.getresponse()

    def last_served(worker: Machine) -> float:
        served = began
        while (asked := time.monotonic()) < began + 14:
            with get(worker, "/v1/openapi.json") as answer:
                served = asked if answer.status == 200 else served
            time.sleep(0.2)
        return served

    def last_event(stream: HTTPResponse) -> float:
        with stream:
            while stream.readline() and time.monotonic() < began + 30:
                pass
        return time.monotonic()

    seat = sites.must("workers")["coordinator_machine"]
    near = next(worker for worker in sites.workers if worker.name == seat)
    far = trial.dice.choice([site for site in range(SITES) if site != near.site])
    job = sites.must("submit", "basin", "--method", "gauss-seidel", "--rtol", 1e-12, *by(sites, "bob"))["id"]
    stream = get(near, f"/v1/jobs/{job}/events")
    trial.check(all(get(it, "/v1/models").status == 200 for it in sites.workers), "every worker takes the token")
    next(gateway for gateway in sites.gateways if gateway.site == far).kill()
    sites.etcd[far].kill()
    for worker in sites.workers:
        if worker.site == far:
            worker.lose_route_out()
    sites.must("token", "revoke", "bob", site=near.site)
    began = time.monotonic()
    with ThreadPoolExecutor(len(sites.workers) + 1) as pool:
        ended, served = pool.submit(last_event, stream), max(pool.map(last_served, sites.workers))
    for what, at in {"is last served, at any worker,": served, "loses its stream of events": ended.result()}.items():
        trial.check(at - began < MOST_REVOCATION_SECONDS, f"the token {what} {at - began:.1f} s after its revocation")
    trial.check(sites.must("status", job, site=near.site)["state"] in ("running", "paused"), "its job is left alone")
