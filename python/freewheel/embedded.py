"""Solving on this machine, with no service."""

import time
from typing import Any

import numpy as np
from scipy import sparse

from . import arrays, command
from .errors import NotCertified
from .files import Matrix, Values, temporary_files
from .progress import Descent
from .records import Job, Norm, Result
from .solver import Solver

MOST_ENTRIES_IN_PROCESS = 1_500_000
"""Beyond this, more cores gain more than it costs to start the command and hand it the system."""


# For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
# `cells` is off by default: see `InputOptions::cells` in crates/cli/src/commands/options/input.rs.
# `keep_best` is off by default: see `Which::uncertified` in crates/wire/src/json/transfer.rs.
def solve(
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
    workers: int | None = None,
    blocks: int | None = None,
    cells: Values | None = None,
    method: str | None = None,
    keep_best: bool = False,
    progress: bool | None = None,
) -> Result:
    """Solves `A x = b` on this machine's cores, and certifies the answer.

    A matrix that is already in memory is solved in this process, by a `Solver`, unless it is large and suits relaxation.
    Any other problem goes to the `freewheel` command, which uses every core. If one of the two fails, the other is tried.

    Args:
        A: A square SciPy matrix in any format. Or the path of a SciPy, Matrix Market or PETSc file, or a gallery name
            such as `"basin:side=200"`. Or a `FixedPoint`, a `PageRank`, a `DecisionProcess` or a `Nonlinear` system.
            Only a matrix that is solved in this process may have zeros on its diagonal.
        b: The right-hand side. It may be left out only if `A` names something that brings its own.
        rtol, atol, reduction: Certify that `‖b − A x‖ ≤ max(rtol · ‖b‖, atol, reduction · ‖b − A x0‖)`. `rtol` is 1e-8
            unless it, `reduction` or `max_error` is given.
        norm: That of those three tolerances.
        max_error: Certify that no unknown is further than this from the exact solution.
        x0: A starting guess.
        time_limit_s: Give up after solving for this long.
        workers: How many threads solve. The default is one a core, or fewer for a small system.
        blocks: How many blocks to cut the system into. The default suits its size.
        cells: If `A` is of a layered grid, each row's (layer, row, column), such as `np.argwhere(idomain > 0)`. It is
            needed only where the rows are out of order, or `inspect` shows that the grid was not found.
        method: Use this method and no other. `freewheel solve --help` lists them.
        keep_best: If the job is not certified, put its best vector in the exception, as `best_x`.
        progress: Whether to show a bar. The default is to do so in a terminal or a notebook.

    Raises:
        BadInput: The system or an option is wrong. It is a `ValueError`.
        NotCertified: The tolerance was not reached. An uncertified vector is never returned.
    """
    tolerance: dict[str, Any] = {
        "rtol": rtol,
        "atol": atol,
        "reduction": reduction,
        "norm": norm,
        "max_error": max_error,
    }
    started = time.monotonic()

    def time_left() -> float | None:
        return None if time_limit_s is None else time_limit_s - (time.monotonic() - started)

    def by_solver(limit: float | None) -> Result:
        vectors: dict[str, Any] = {"b": b, "x0": x0}
        return Solver(A).solve(**vectors, **tolerance, time_limit_s=limit, keep_best=keep_best, progress=progress)

    def by_command(limit: float | None) -> Result:
        with temporary_files() as files, Descent(progress) as descent:
            (source, form), out = files.problem(A), files.folder / "x.npy"
            answer = command.run(
                "solve",
                source,
                rhs=files.vector("b", b),
                x0=files.vector("x0", x0),
                **tolerance,
                time_limit=limit,
                workers=workers,
                blocks=blocks,
                cells=files.cells(cells),
                method=method,
                out=out,
                uncertified=keep_best,
                live=descent.shown,
                hear=descent.hear,
                **form,
            )
            job = Job.from_json(answer)
            try:
                certificate = job.certified()
            except NotCertified as refusal:
                refusal.best_x = np.load(out) if out.exists() else None
                raise
            return Result(np.load(out), certificate, job)

    is_in_memory = _is_array(A) and _is_array(b) and (x0 is None or _is_array(x0))
    if not is_in_memory or any(option is not None for option in (workers, blocks, cells, method)):
        return by_command(time_limit_s)
    A = arrays.matrix(A)
    if not A.diagonal().all():
        return by_solver(time_limit_s)
    is_for_every_core = A.nnz > MOST_ENTRIES_IN_PROCESS and _suits_relaxation(A)
    first, second = (by_command, by_solver) if is_for_every_core else (by_solver, by_command)
    try:
        return first(time_limit_s)
    except NotCertified:
        if (limit := time_left()) is not None and limit <= 0:
            raise
    return second(limit)


def _suits_relaxation(A: Any) -> bool:
    """Whether its rows, or its columns, are like a balance of flows. On any other matrix the command is slow, or fails."""
    diagonal, ones = A.diagonal(), np.ones(A.shape[0])
    sizes = type(A)((abs(A.data), A.indices, A.indptr), A.shape)

    def suits(signed: Any, unsigned: Any) -> bool:
        is_stable = (signed @ ones) / diagonal > -1e-6
        return bool((is_stable & (unsigned @ ones < 3.1 * abs(diagonal))).all())

    return suits(A, sizes) or suits(A.T, sizes.T)


def _is_array(value: object) -> bool:
    return sparse.issparse(value) or isinstance(value, np.ndarray | list | tuple)
