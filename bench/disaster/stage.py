"""A cluster, its users and its operator. All that a client is told goes into the record, which the judge reads."""

import hashlib
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any

from lab import SITES, Cluster, CommandFailed, wait_until
from promises.record import Record

from . import models
from .models import NIGHTS, Model

USERS_PATIENCE = ("--patience", "3")
"""A user who is at work gives up soon, and goes on to the next job."""
PASSING_FAILURES = "unavailable", "storage", "upload-expired"
LONGEST_OUTAGE = 300


class Stage:
    def __init__(self, cluster: Cluster, record: Record, dice: random.Random) -> None:
        self.cluster, self.record, self.dice = cluster, record, dice
        self.certified = 0
        self._keys = itertools.count()
        self._orders: dict[str, tuple[Model, int]] = {}

    def run(self, *arguments: object, site: int = 0) -> Any:
        """A command's last answer. It asks the workers of this site first."""
        return self.cluster.clients[site](*map(str, arguments))

    def insist(self, *arguments: object, unless: Callable[[], bool] = bool) -> list[Any]:
        """All of a command's answers. It is run again after each failure that may pass, unless it has done its work."""
        deadline = time.monotonic() + LONGEST_OUTAGE
        while not unless():
            try:
                return list(random.choice(self.cluster.clients).stream(*map(str, arguments)))
            except CommandFailed as failure:
                kind = (failure.last_line or {}).get("error", {}).get("kind")
                if kind not in PASSING_FAILURES or time.monotonic() > deadline:
                    raise
                self.record.note("repeated", what=str(failure))
                time.sleep(0.3)
        return []

    def require_refusal(self, words: str, *arguments: object) -> None:
        try:
            self.require(False, f"{arguments} was not refused, but gave {self.insist(*arguments)}")
        except CommandFailed as refusal:
            self.require(words in str(refusal.last_line), f"the refusal does not say `{words}`: {refusal}")

    def load_usual_models(self) -> list[Model]:
        """One from the gallery and one from Zarr, each with blocks at every site."""
        seed, blocks = self.dice.randrange(1, 100), self.dice.choice([9, 12, 18])
        usual = [models.basin("basin", seed, blocks), models.province("province", seed, blocks, self.record.folder)]
        return [self.load(model) for model in usual]

    def load(self, model: Model, site: int = 0) -> Model:
        self.record.note("model", name=model.name, id=self.run("load", *model.load, site=site)["id"])
        return model

    def submit(self, model: Model, night: int, *options: object, site: int = 0) -> Any:
        key = f"job-{next(self._keys)}"
        self._orders[key] = model, night
        return self.told(self.run("submit", model.name, *model.night(night), "--key", key, *options, site=site))

    def see_through(self, job: Any, *options: object, site: int = 0) -> Any:
        """Waits for its certificate, and fetches its result."""
        job = self.told(self.run("watch", job["id"], *options, site=site))
        self.certified += 1
        self.fetch(job, *options, site=site)
        return job

    def fetch(self, job: Any, *options: object, site: int = 0) -> None:
        model, night = self._orders[job["key"]]
        path = self.record.folder / "fetched" / f"{threading.get_ident()}.npy"
        self.run("fetch", job["id"], "--out", path, *options, site=site)
        digest = hashlib.sha256(path.read_bytes()).hexdigest()
        self.record.note("fetched", id=job["id"], digest=digest, residual=model.residual(night, path))

    def delete(self, job: Any, *options: object, site: int = 0) -> None:
        self.record.note("deleting", id=job["id"])
        self.run("delete", "--job", job["id"], *options, site=site)
        self.record.note("deleted", id=job["id"])

    def told(self, job: Any) -> Any:
        self.record.note("job", **{field: job.get(field) for field in ("id", "key", "state", "snapshot")})
        return job

    @contextmanager
    def under_load(self, solved: Sequence[Model], sites: Sequence[int] = range(SITES)) -> Iterator[None]:
        """A user at each of these sites solves nights, fetches them and deletes some, and is not put off by failures."""
        stop = threading.Event()

        def work(site: int, dice: random.Random) -> None:
            while not stop.is_set():
                with suppress(CommandFailed):
                    job = self.submit(dice.choice(solved), dice.randrange(NIGHTS), *USERS_PATIENCE, site=site)
                    self.see_through(job, *USERS_PATIENCE, site=site)
                    if dice.random() < 0.3:
                        self.delete(job, *USERS_PATIENCE, site=site)

        threads = ThreadPoolExecutor(len(sites))
        users = [threads.submit(work, site, random.Random(self.dice.random())) for site in sites]
        try:
            yield
        finally:
            stop.set()
            threads.shutdown(wait=False)
        for user in users:
            user.result(timeout=120)

    def await_jobs(self, count: int) -> None:
        """Until the users have had so many more certified."""
        wanted = self.certified + count
        wait_until(lambda: self.certified >= wanted, f"{count} jobs to be certified", 180)

    @contextmanager
    def within(self, seconds: float, what: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.record.note("timed", what=what, took=time.monotonic() - began, limit=seconds)

    def require(self, condition: object, breach: str) -> None:
        if not condition:
            self.record.note("breach", what=breach)

    def note_files(self) -> None:
        """Of the blobs that are on some disk now, those of kept results and models must be at every later such moment."""
        names = {path.name for worker in self.cluster.workers for path in worker.data.glob("blobs/*")}
        self.record.note("files", names=sorted(names))

    def audit(self, site: int = 0, has_other_jobs: bool = False) -> None:
        """Once the users have stopped: sees every job to its end, and fetches and verifies every result."""

        def check(job: Any) -> None:
            if job["key"] in self._orders or not has_other_jobs:
                self.see_through(job, site=site)
            else:
                self.told(job)
            self.run("verify", job["id"], site=site)
            self.record.note("verified", id=job["id"])

        jobs = self.run("jobs", "--all", site=site)
        listed = [model["id"] for model in self.run("models", site=site)]
        self.record.note("audit", jobs=[job["id"] for job in jobs], models=listed)
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(check, jobs))
