"""One user: loads models, submits jobs, follows them, and reads, cancels or deletes them, all by chance."""

import random
import time
import uuid

import numpy as np

from basin import LAYERS

from ..systems import save_pipe_network

ENDED = ("converged", "not-certified", "cancelled")


def load(seat, model, give_up):
    arguments = [model["input"], "--name", model["name"], "--blocks", model["blocks"]]
    arguments += ["--pagerank", "--damping", model["damping"]] if "damping" in model else []
    return seat.insist(give_up, "load", *arguments, model=model["name"])


def submit(seat, request, give_up, wait=False, **about):
    arguments = [request["model"], "--key", request["key"], "--rtol", request["rtol"]]
    arguments += ["--audit"] * request["audit"] + ["--wait"] * wait
    for option in ("night", "rhs", "x0", "from_job", "method", "atol", "norm", "reduction", "max_error"):
        arguments += ["--" + option.replace("_", "-"), request[option]] if option in request else []
    arguments += ["--edits", f"sent/{request['key']}.json"] if "edits" in request else []
    return seat.insist(give_up, "submit", *arguments, key=request["key"], follow_seconds=wait and 8, **about)


class User:
    RARER_KINDS = ()
    """Those that `new_rarer_model` takes."""

    def __init__(self, seat, seed, leaving, largest_side=120):
        """`leaving()` says when to stop insisting."""
        self.seat, self._record, self._leaving = seat, seat.record, leaving
        self._random, self._largest_side = random.Random(seed), largest_side
        self._latest_result = {}

    def work(self, models):
        while not self._leaving():
            if self._chance(0.25):
                self._try_a_new_model()
            else:
                self._see_through(self.request(self._random.choice(models)))

    def keep_queue_full(self, models, length):
        """Submits without waiting for the outcome, so that a fault never finds the cluster idle."""
        while not self._leaving():
            jobs = self.seat.run("jobs", patience=1)
            if jobs.succeeded and sum(job["state"] not in ENDED for job in jobs.value) < length:
                submit(self.seat, self.request(self._random.choice(models)), self._leaving)
            else:
                time.sleep(0.3)

    def new_model(self, from_files):
        """Invents and loads one. None if it was never acknowledged."""
        name, seed = f"model-{uuid.uuid4().hex[:8]}", self._random.randrange(1, 10**6)
        side = self._random.randint(self._largest_side // 2, self._largest_side)
        model = {"name": name, "blocks": self._random.randint(9, 18)}
        if from_files:
            model |= {"input": f"sent/{name}", "unknowns": 2 * side**2}
            save_pipe_network(self._record.folder / model["input"], model["unknowns"], seed)
        else:
            model |= {"input": f"basin:side={side},seed={seed}", "unknowns": LAYERS * side**2}
            model["basin"] = {"side": side, "seed": seed}
        self._record.note("model", model=model)
        return model if load(self.seat, model, self._leaving).succeeded else None

    def request(self, model):
        self._record.note("request", request=(request := self._invent_request(model)))
        return request

    def _invent_request(self, model):
        request = {"key": f"job-{uuid.uuid4().hex[:8]}", "model": model["name"], "audit": self._chance(0.75)}
        request["rtol"] = self._random.choice([1e-6, 1e-8, 1e-8, 1e-9])
        if "basin" in model:
            request["night"] = self._random.randrange(100)
            request |= {"method": "tiers"} if self._chance(0.25) else {}
        else:
            request |= {"rhs": self._random_vector(model)} if self._chance(0.7) else {}
            request |= {"method": "plain"} if self._chance(0.3) else {}
            request |= {"atol": 1e-5} if self._chance(0.1) else {}
        if self._chance(0.25):
            request["x0"] = self._random_vector(model)
        elif self._chance(0.4) and model["name"] in self._latest_result:
            request["from_job"] = self._latest_result[model["name"]]
        return request

    def follow(self, job):
        """The job's last state: ended, unless we are leaving."""
        while job["state"] not in ENDED and not self._leaving():
            if self._chance(0.7):
                outcome = self.seat.run("watch", job["id"], job=job["id"], follow_seconds=self._random.uniform(1, 5))
            else:
                outcome = self.seat.run("status", job["id"], job=job["id"])
            if outcome.value and "state" in outcome.value:
                job = outcome.value
            else:
                time.sleep(0.2)
        return job

    def _see_through(self, request, delete=False):
        """Whether the job has been deleted."""
        job = submit(self.seat, request, self._leaving, wait=self._chance(0.3)).value
        if not job or "state" not in job:
            return False
        if self._chance(0.3):
            submit(self.seat, request, self._leaving)
        # A job whose key was misused is kept: after a delete, a late copy of that request would be a fair new job.
        if misused := not delete and self._chance(0.15):
            submit(self.seat, request | {"rtol": 1e-2}, self._leaving, misuse=True)
        if self._chance(0.12):
            time.sleep(self._random.uniform(0, 2))
            self.seat.insist(self._leaving, "cancel", job["id"], job=job["id"])
        job = self.follow(job)
        self._read(job)
        if job["state"] in ENDED and not misused and (delete or self._chance(0.15)):
            return self.seat.insist(self._leaving, "delete", "--job", job["id"], job=job["id"]).succeeded
        if job["state"] == "converged":
            self._latest_result[request["model"]] = job["id"]
        return False

    def _read(self, job):
        if job["state"] == "converged" and self._chance(0.3):
            self.seat.fetch(job["id"], rows=sorted(self._random.sample(range(job["unknowns"] + 1), 2)))
        elif job["audited"] and self._chance(0.3):
            self.seat.fetch(job["id"], snapshot=self._random.choice(job["audited"]))
        else:
            self.seat.fetch(job["id"])  # Also of a job without a result, which must be refused.

    def _try_a_new_model(self):
        if model := self.new_model(from_files=self._chance(0.5)):
            if self._see_through(self.request(model), delete=self._chance(0.4)):
                self.seat.insist(self._leaving, "delete", "--model", model["name"], model=model["name"])

    def _random_vector(self, model, is_positive=False):
        file = f"sent/{uuid.uuid4().hex[:8]}.npy"
        values = np.random.default_rng(self._random.getrandbits(32)).normal(size=model["unknowns"])
        np.save(self._record.folder / file, abs(values) if is_positive else values)
        return file

    def _chance(self, probability):
        return self._random.random() < probability
