"""Owners and revocations must outlast every coordinator, and etcd itself."""

import itertools
import json
import random
import time
from contextlib import suppress
from typing import Any

from lab import Machine, wait_until
from lab.client import api_url
from lab.https import exchange

from . import models
from .stage import LONGEST_OUTAGE, Stage
from .storm import weather

TIME_TO_REVOKE = 10
UNANSWERED = None, 503


def in_a_storm(stage: Stage) -> None:
    """a submitter's work stays their own, and a revoked token stays refused, while workers fail and etcd is lost"""
    users = Users(stage)
    weather(stage, [users.submit, users.meddle, users.revoke, users.use_revoked_tokens])
    time.sleep(TIME_TO_REVOKE)
    users.use_revoked_tokens(stage.dice)
    stage.audit(has_other_jobs=True)


class Users:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._names = stage, itertools.count()
        self._ada, self._bob = (self._add(name) for name in ("ada", "bob"))
        self._jobs: list[int] = []
        self._revoked: dict[str, float] = {}
        stage.load(models.basin("basin", stage.dice.randrange(1, 100), 9))
        self.submit(stage.dice)
        self.revoke(stage.dice)

    def submit(self, dice: random.Random) -> None:
        order = {"model": "basin", "night": dice.randrange(models.NIGHTS), "key": f"ada-{next(self._names)}"}

        def has_converged() -> bool:
            status, job = self._insist(self._ada, "POST", "/v1/jobs", order)
            self._stage.require(status == 200 and job["user"] == "ada", f"{order} was answered with {job}")
            return bool(self._stage.told(job)["certified"])

        wait_until(has_converged, "a job to be certified", LONGEST_OUTAGE, pause=0.3)
        self._jobs.append(self._insist(self._ada, "POST", "/v1/jobs", order)[1]["id"])

    def meddle(self, dice: random.Random) -> None:
        job = f"/v1/jobs/{dice.choice(self._jobs)}"
        request = dice.choice([("DELETE", job), ("POST", f"{job}/cancel")])
        self._note(f"bob's {request}", self._insist(self._bob, *request)[0], 403)
        time.sleep(0.3)

    def revoke(self, dice: random.Random) -> None:
        token = self._add(name := f"visitor{next(self._names)}")
        self._note("a new token", self._insist(token, "GET", "/v1/models")[0], 200)
        for worker in self._stage.cluster.workers:
            self._ask(worker, token, "GET", "/v1/models")
        self._stage.insist("token", "revoke", name, unless=lambda: name not in self._listed())
        self._revoked[token] = time.monotonic()
        time.sleep(dice.uniform(0, 3))

    def use_revoked_tokens(self, dice: random.Random) -> None:
        due = [token for token, at in self._revoked.copy().items() if time.monotonic() > at + TIME_TO_REVOKE]
        for token, worker in itertools.product({*due[:1], *due[-2:]}, self._stage.cluster.workers):
            self._note(f"a revoked token at {worker}", self._ask(worker, token, "GET", "/metrics")[0], 401, *UNANSWERED)
        time.sleep(dice.random())

    def _add(self, name: str) -> str:
        return str(self._stage.insist("token", "add", name, "--role", "submitter", "--replace")[-1]["token"])

    def _listed(self) -> list[str]:
        return [token["name"] for token in self._stage.insist("token", "list")[-1]]

    def _note(self, what: str, status: int | None, *fair: int | None) -> None:
        self._stage.record.note("tried", what=what, status=status, fair=fair)

    def _insist(self, token: str, method: str, path: str, body: object = None) -> tuple[int | None, Any]:
        deadline = time.monotonic() + LONGEST_OUTAGE
        while True:
            answer = self._ask(random.choice(self._stage.cluster.workers), token, method, path, body)
            if answer[0] not in UNANSWERED or time.monotonic() > deadline:
                return answer
            time.sleep(0.3)

    def _ask(self, worker: Machine, token: str, method: str, path: str, body: object = None) -> tuple[int | None, Any]:
        cluster, headers = self._stage.cluster, {"Authorization": f"Bearer {token}"}
        seat, url = cluster.clients[worker.site].machine, api_url(worker) + path
        with suppress(OSError):
            status, text = exchange(seat, method, url, cluster.credentials, body, headers, timeout=15 if body else 3)
            return status, json.loads(text) if text.startswith((b"{", b"[")) else text
        return None, None
