"""Solving on a cluster: load a model once, submit jobs, watch them and fetch their results."""

import contextlib
import json
import operator
import os
import uuid
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np

from . import command
from .errors import BadInput, Error
from .files import Matrix, Values, temporary_files
from .inspection import Inspection
from .progress import Descent
from .records import UNENDED, Change, Edit, Job, Model, Norm, Result, Shortfall, Vector, Zone, read


def connect(
    url: str | Sequence[str] | None = None,
    credentials: str | os.PathLike[str] | None = None,
    *,
    patience_s: float = 60.0,
) -> "Cluster":
    """Reaches a cluster, and checks that it answers.

    Args:
        url: One worker or several, the nearest first. The default is `$FREEWHEEL_API` or the file `$FREEWHEEL_CLUSTER`,
            which sites behind gateways need, or else the cluster that `freewheel cluster up` started.
        credentials: A folder with the cluster's `authority.pem` and `token`. The default is found in the same way.
        patience_s: How long each call goes on trying, worker after worker, when nothing gets through.
    """
    urls = (url,) if isinstance(url, str) else tuple(url or ())
    # Asked once, since the variables and the last `cluster up` may name another cluster later.
    found = command.run("address", api=",".join(urls) or None, credentials=credentials or None)
    gateways = json.dumps(found["gateways"]) if "gateways" in found else None
    cluster = Cluster(tuple(found["api"]), os.path.abspath(found["credentials"]), patience_s, gateways)
    cluster.models()
    return cluster


@dataclass(frozen=True)
class Cluster:
    """The address of a cluster, from `connect`. It holds nothing open, and any number of threads may share it."""

    urls: tuple[str, ...]
    credentials: str | None
    patience_s: float
    gateways: str | None = None

    # `cells` is off by default: see `InputOptions::cells` in crates/cli/src/commands/options/input.rs.
    def load(
        self, name: str, A: Matrix, b: Values | None = None, *, blocks: int | None = None, cells: Values | None = None
    ) -> Model:
        """Stores a system, given as to `freewheel.solve`. Loading the same data under the same name does no harm."""
        with temporary_files() as files:
            (source, form), rhs = files.problem(A), files.vector("b", b)
            cut = {"blocks": blocks, "cells": files.cells(cells)}
            return read(Model, self._run("load", source, rhs=rhs, name=name, **cut, **form))

    def inspect(self, model: Model | str) -> Inspection:
        """As `freewheel.inspect`, but of a stored model, whose blocks are read where they lie."""
        return Inspection.from_json(self._run("inspect", self._name(model), model=True))

    # For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
    def submit(
        self,
        model: Model | str,
        b: Values | None = None,
        *,
        rtol: float | None = None,
        atol: float = 0.0,
        reduction: float | None = None,
        norm: Norm = "two",
        max_error: float | None = None,
        x0: Values | Job | Literal["last"] | None = None,
        night: int | None = None,
        stresses: str | os.PathLike[str] | None = None,
        edits: Sequence[Edit] = (),
        changes: Sequence[Change] = (),
        key: str | None = None,
        time_limit_s: float | None = None,
        method: str | None = None,
        priority: Literal["low", "normal", "high"] | None = None,
        keep_last: int | None = None,
        status_share: float | None = None,
        audit: bool = False,
    ) -> Job:
        """Queues a job, and returns once the cluster has committed it. The tolerances are those of `freewheel.solve`.

        Args:
            b: Another right-hand side than the model's own.
            x0: A starting guess, or an earlier job, whose result then never leaves the cluster. `"last"` is the model's
                newest certified job.
            night: For a gallery model, take this night's right-hand side.
            stresses: For a model from Zarr, take the recharge, wells and boundaries of this store, which the workers read.
            edits: Small changes to the model, which the workers apply. See also `freewheel.series`.
            changes: Changes to the variables of a model from Zarr. See docs/ensembles.md.
            key: Submitting again with the same key gives the same job.
            priority: Who starts first, and gets most of the processors. See docs/sharing.md.
            keep_last: Once it is certified, keep only so many results of this model's jobs that had this option.
            status_share: The share of compute for reports, checkpoints and supervision.
            audit: Store the vector of every report, so that `freewheel verify` can check it.
        """
        from_job = self._number(x0) if isinstance(x0, Job) else x0 if isinstance(x0, str) and x0 == "last" else None
        with temporary_files() as files:
            answer = self._run(
                "submit",
                self._name(model),
                rhs=files.vector("b", b),
                x0=None if from_job or isinstance(x0, Job) else files.vector("x0", x0),
                from_job=from_job,
                rtol=rtol,
                atol=atol,
                reduction=reduction,
                norm=norm,
                max_error=max_error,
                night=night,
                stresses=stresses,
                edits=files.json("edits", list(edits)) if edits else None,
                changes=files.json("changes", list(changes)) if changes else None,
                key=key,
                time_limit=time_limit_s,
                method=method,
                priority=priority,
                keep_last=keep_last,
                status_share=status_share,
                audit=audit,
            )
        return Job.from_json(answer)

    def watch(
        self, job: Job | int, *, progress: bool | None = None, on_change: Callable[[Job], object] | None = None
    ) -> Job:
        """Follows a job to its end, and raises `NotCertified` unless that is a certificate.

        `on_change` gets each committed change. Ctrl-C stops the watching, and not the job.
        """
        with Descent(progress) as descent:

            def hear(news: dict[str, Any]) -> None:
                descent.hear(news)
                if on_change and "state" in news:
                    on_change(Job.from_json(news))

            ended = Job.from_json(self._run("watch", _id(job), live=descent.shown, hear=hear))
        _require_same(job, ended.json)
        ended.certified()
        return ended

    # `uncertified` is off by default: see `Which::uncertified` in crates/wire/src/json/transfer.rs.
    def fetch(self, job: Job | int, start: int = 0, end: int | None = None, *, uncertified: bool = False) -> Vector:
        """`x[start:end]` of a certified result, checked against the certificate's hash.

        With `uncertified`, a job that has no result gives the best vector that it kept. Nothing is promised of that.
        """
        with temporary_files() as files:
            out = files.folder / "x.npy"
            self._run(
                "fetch",
                self._number(job),
                range=f"{start}:{'' if end is None else end}",
                out=out,
                uncertified=uncertified,
            )
            x: Vector = np.load(out)
        return x

    def fetch_zones(self, job: Job | int, zones: Sequence[Zone]) -> Vector:
        """The values in each zone in turn, such as a window or some wells. Only they leave the workers.

        An inactive cell is NaN.
        """
        if not zones:
            return np.empty(0)
        with temporary_files() as files:
            out = files.folder / "x.npy"
            self._run("fetch", self._number(job), zones=files.json("zones", list(zones)), out=out)
            x: Vector = np.load(out)
        return x

    # For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
    # `cells` is off by default: see `InputOptions::cells` in crates/cli/src/commands/options/input.rs.
    def solve(
        self,
        A: Matrix,
        b: Values | None = None,
        *,
        rtol: float | None = None,
        atol: float = 0.0,
        reduction: float | None = None,
        norm: Norm = "two",
        max_error: float | None = None,
        x0: Values | None = None,
        time_limit_s: float | None = None,
        blocks: int | None = None,
        cells: Values | None = None,
        method: str | None = None,
        progress: bool | None = None,
    ) -> Result:
        """As `freewheel.solve`, but on the cluster, where it leaves nothing behind."""
        with contextlib.ExitStack() as afterwards:
            model = self.load(f"solve-{uuid.uuid4().hex[:12]}", A, b, blocks=blocks, cells=cells)
            afterwards.callback(self._discard, lambda stored: stored.id == model.id)
            job = self.submit(
                model,
                rtol=rtol,
                atol=atol,
                reduction=reduction,
                norm=norm,
                max_error=max_error,
                x0=x0,
                time_limit_s=time_limit_s,
                method=method,
            )
            job = self.watch(job, progress=progress)
            return Result(self.fetch(job), job.certified(), job)

    # `live` is off by default: see `Live::live` in crates/api/src/server/jobs.rs.
    def status(self, job: Job | int, *, live: bool = False) -> Job:
        """The job as it is now. With `live`, `loss` and `survives` say how safe its result is."""
        answer = self._run("status", _id(job), live=live)
        _require_same(job, answer)
        return Job.from_json(answer)

    def shortfall(self, job: Job | int) -> Shortfall:
        """The wells of a certified result that got less than they asked for."""
        return Shortfall.from_json(self._run("shortfall", self._number(job)))

    def cancel(self, job: Job | int) -> Job:
        """Ends a job that is queued, running or paused."""
        return Job.from_json(self._run("cancel", self._number(job)))

    def delete(self, what: Job | Model) -> None:
        """Deletes a job that has ended, with its result, or a model that has no jobs."""
        if isinstance(what, Job):
            self._run("delete", job=self._number(what))
        else:
            self._run("delete", model=self._name(what))

    def jobs(self, *, limit: int | None = None, before: Job | int | None = None) -> list[Job]:
        """The jobs in order of number: all of them, or the newest `limit`; only those older than `before`, if given."""
        older = None if before is None else _id(before)
        return [Job.from_json(job) for job in self._run("jobs", all=limit is None, limit=limit, before=older)]

    def models(self) -> list[Model]:
        return [read(Model, model) for model in self._run("models")]

    def batches(self) -> list[dict[str, Any]]:
        """How far each batch has come, as `freewheel batches --json` says it."""
        return list(self._run("batches"))

    def cancel_batch(self, batch: int) -> None:
        """What has been certified stays, and the same batch goes on from there."""
        self._run("batches", batch, cancel=True)

    def delete_batch(self, batch: int) -> None:
        """Deletes one that has ended, with its jobs and all that it has kept."""
        self._run("batches", batch, delete=True)

    def simulations(self) -> list[dict[str, Any]]:
        """How far each simulation has come, as `freewheel simulations --json` says it."""
        return list(self._run("simulations"))

    def cancel_simulation(self, model: Model | str) -> None:
        self._run("simulations", cancel=self._name(model))

    def _discard(self, is_spent: Callable[[Model], bool]) -> None:
        # A cluster that cannot tidy up just now must not cost the caller a result, or hide why there is none.
        with contextlib.suppress(Error):
            for model in filter(is_spent, self.models()):
                # A model's jobs have higher numbers than it has, so the rest of a long history need not be read.
                jobs = self.jobs(limit=100)
                while len(jobs) >= 100 and jobs[0].id > model.id and (older := self.jobs(limit=100, before=jobs[0])):
                    jobs = older + jobs
                for job in (job for job in jobs if job.json["model"] == model.id):
                    if job.state in UNENDED:
                        with contextlib.suppress(BadInput):
                            self.cancel(job)
                    self.delete(job)
                self.delete(model)

    def _run(self, name: str, /, *arguments: object, **options: Any) -> Any:
        return command.run(name, *arguments, **options | self._flags())

    def _flags(self) -> dict[str, Any]:
        api = ",".join(self.urls) or None
        return {"api": api, "credentials": self.credentials, "patience": self.patience_s, "gateways": self.gateways}

    def _name(self, model: Model | str) -> str:
        """Numbers mean nothing in another cluster, so a `Model` is first held against the one that has its number here.

        If that number is gone, as when `keep_last` has freed it after a move, its newest twin stands for it.
        """
        if not isinstance(model, Model):
            return model
        identity = operator.attrgetter("name", "matrix_hash", "rhs_hash")
        stored = {own.id: own for own in self.models()}
        if model.id not in stored:
            twins = (own.id for own in stored.values() if own.id > model.id and identity(own) == identity(model))
            return str(max(twins, default=model.id))
        if identity(stored[model.id]) != identity(model):
            raise BadInput(f"model {model.id} of this cluster is another model; that one is from another cluster")
        return str(model.id)

    def _number(self, job: Job | int) -> int:
        """As `_name`, for a job."""
        if not isinstance(job, Job):
            return job
        try:
            own = self._run("status", job.id)
        except BadInput:
            # There is no such job, and the call that follows knows what that means for it.
            return job.id
        _require_same(job, own)
        return job.id


def _require_same(job: Job | int, own: dict[str, Any]) -> None:
    if isinstance(job, Job):
        is_result_same = job.certificate is None or own.get("vector_hash") == job.certificate.vector_hash
        if own.get("key") != job.json.get("key") or not is_result_same:
            raise BadInput(f"job {job.id} of this cluster is another job; that one is from another cluster")


def _id(job: Job | int) -> int:
    return job.id if isinstance(job, Job) else job
