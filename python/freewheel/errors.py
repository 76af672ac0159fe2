"""What can go wrong. The three kinds are the command's exit statuses 1, 2 and 3."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from collections.abc import Mapping

    from .records import Job, Vector
    from .series import Outcome


class Error(Exception):
    """The base of every error that this package raises."""

    outcomes: Mapping[str, Outcome] | None = None
    """If it is of a member of a series, those that were certified, by name."""


class Unavailable(Error):
    """It could not be done: the cluster is out of reach, or a disk is full."""


class BadInput(Error, ValueError):
    """The input is wrong, or asks for something that is not supported. The message says where."""


class NotCertified(Error):
    """There is no answer that meets the tolerance. `job` is the job as it ended, if a job is to blame."""

    best_x: Vector | None = None
    """The best vector that was kept, if `keep_best` asked for it. Nothing is promised of it."""

    def __init__(self, message: str, job: Job | None = None) -> None:
        super().__init__(message)
        self.job = job
