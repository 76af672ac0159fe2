"""The solver object, which lives in this process and keeps its set-up."""

import copy
import ctypes
import math
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike
from scipy import sparse

from . import arrays, native
from .errors import BadInput, NotCertified
from .progress import Descent
from .records import Certificate, Job, Norm, Result

QUICK_ENTRIES = 50_000
"""A matrix with no more entries is solved before anyone could reach for Ctrl-C, or read a progress bar."""


class Solver:
    """Solves `A x = b` for one right-hand side after another, on one core of this process.

        solver = freewheel.Solver(A)
        for b in nights:
            x = solver.solve(b).x
        solver.update(2 * A)

    `A` is a square SciPy matrix in any format, or a dense one, and its diagonal may have zeros. The solver keeps a copy.
    Threads that share a solver take turns, and separate solvers run side by side.
    """

    def __init__(self, A: Any) -> None:
        a, self._lock, self._handle = _canonical(A), threading.Lock(), ctypes.c_void_p()
        self.unknowns: int = a.shape[0]
        self._starts, self._columns = a.indptr.astype(np.int32), a.indices[: a.nnz].astype(np.int32)
        library, values = native.library(), arrays.vector("A", a.data)
        addresses = (array.ctypes.data for array in (self._starts, self._columns, values))
        native.check(library.freewheel_new(self.unknowns, *addresses, 0, self._handle))
        weakref.finalize(self, library.freewheel_free, self._handle).atexit = False

    def __reduce__(self) -> Any:
        raise TypeError("a Solver cannot be copied or pickled; make another from the matrix")

    def update(self, A: Any) -> None:
        """Takes a matrix with new values, and no entries but where the first had them. The set-up is kept while it pays."""
        a = _canonical(A)
        if a.shape[0] != self.unknowns:
            raise BadInput(f"A: it has {a.shape[0]} rows, but the solver has {self.unknowns}")
        is_same = np.array_equal(a.indptr, self._starts) and np.array_equal(a.indices, self._columns)
        values = arrays.vector("A", a.data) if is_same else self._spread(a)
        with self._lock:
            native.check(native.library().freewheel_set_values(self._handle, values.ctypes.data))

    # For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
    # `method` is off by default: see `Aim::route` in crates/solver/src/aim.rs.
    # `keep_best` is off by default: see `Which::uncertified` in crates/wire/src/json/transfer.rs.
    def solve(
        self,
        b: ArrayLike,
        *,
        rtol: float | None = None,
        atol: float = 0.0,
        reduction: float | None = None,
        norm: Norm = "two",
        max_error: float | None = None,
        x0: ArrayLike | None = None,
        time_limit_s: float | None = None,
        method: Literal["direct", "multigrid"] | None = None,
        keep_best: bool = False,
        progress: bool | None = False,
    ) -> Result:
        """Solves and certifies, with the arguments and the errors of `freewheel.solve`.

        Args:
            method: Use this route and no other. The default is whichever is cheaper, and the other if that stalls.
        """
        started = time.perf_counter()
        rhs, x = self._vector("b", b), np.zeros(self.unknowns) if x0 is None else self._vector("x0", x0).copy()
        is_default = rtol is None and not (atol or reduction or max_error)
        if rtol is None:
            rtol = 1e-8 if reduction is None and max_error is None else 0.0
        # To the library a 0 means that nothing was asked.
        if not (rtol or atol or reduction or max_error):
            raise BadInput("both tolerances are 0, which rounding cannot meet; give a positive one, such as 1e-8")
        for name, limit in ("max_error", max_error), ("time_limit_s", time_limit_s):
            if limit is not None and not limit > 0:
                raise BadInput(f"{name} is {limit}, but must be more than 0")
        tolerance: dict[str, Any] = {"rtol": rtol, "atol": atol, "reduction": reduction or 0.0}
        options = native.Options(**tolerance, max_error=max_error or 0.0, time_limit_s=time_limit_s or 0.0)
        options.norm, options.route = _number("norm", norm, native.NORMS), _number("method", method, native.ROUTES)
        if is_default:
            options.rtol = 0.0
        report = native.Certificate()

        def call() -> str | None:
            with self._lock:
                solve = native.library().freewheel_solve
                return native.check(solve(self._handle, rhs.ctypes.data, x.ctypes.data, options, report))

        is_quick = self._columns.size <= QUICK_ENTRIES and not progress
        shortfall = call() if is_quick else _watched(call, options, Descent(progress, rtol or 1e-8), rhs)
        if is_default and report.rhs_norm == 0 and x.any():
            tolerance["atol"] = report.rounding_bound + max(report.rounding_bound, report.absolute_residual)
        certificate = None if shortfall else _certificate(report, x.size, norm=norm, max_error=max_error, **tolerance)
        job = Job(
            id=0,
            state="not-certified" if shortfall else "converged",
            message=shortfall,
            method=native.ROUTES[report.route] or "none",
            elapsed_s=time.perf_counter() - started,
            relative_residual=report.relative_residual,
            certificate=certificate,
            loss=None,
            survives=None,
            json={"steps": report.steps},
        )
        try:
            return Result(x, job.certified(), job)
        except NotCertified as refusal:
            refusal.best_x = x if keep_best else None
            raise

    def _vector(self, name: str, values: ArrayLike) -> Any:
        vector = arrays.vector(name, values)
        if vector.size != self.unknowns:
            raise BadInput(f"{name}: it has {vector.size} values, but the matrix has {self.unknowns} rows")
        return vector

    def _spread(self, a: Any) -> Any:
        """The values of a matrix that lacks some of our entries, as SciPy's sums do where terms cancel."""
        rows, new = np.arange(self.unknowns, dtype=np.int64).repeat(np.diff(self._starts)), sparse.coo_matrix(a)
        new.eliminate_zeros()
        ours, theirs = rows * self.unknowns + self._columns, new.row.astype(np.int64) * self.unknowns + new.col
        places = np.searchsorted(ours, theirs).clip(max=ours.size - 1)
        for stray in np.flatnonzero(ours[places] != theirs)[:1]:
            where = f"row {new.row[stray]}, column {new.col[stray]}"
            raise BadInput(f"A: it has an entry at {where}, where the solver's matrix has none; make a new Solver")
        values = np.zeros(ours.size)
        values[places] = new.data
        return values


def _canonical(A: Any) -> Any:
    """With each row's entries in order, and none twice. The user's matrix is left as it is."""
    a = arrays.matrix(A)
    if a.shape[0] != a.shape[1]:
        raise BadInput(f"A: it must be square, but has {a.shape[0]} rows and {a.shape[1]} columns")
    if a.nnz >= 2**31:
        raise BadInput(f"A: its {a.nnz} entries are too many for one process; use `freewheel.solve`")
    if a.indptr.size != a.shape[0] + 1 or not 0 <= a.nnz <= min(a.indices.size, a.data.size):
        raise BadInput("A: its arrays are shorter than its shape says")
    # SciPy remembers whether a matrix was canonical, whatever has been done to its arrays since. A new view asks again.
    a = copy.copy(a)
    for remembered in "_has_canonical_format", "_has_sorted_indices":
        vars(a).pop(remembered, None)
    if not a.has_canonical_format or a.nnz != a.data.size:
        a = a.copy()
        a.sum_duplicates()
    return a


def _number(what: str, name: object, names: tuple[str | None, ...]) -> int:
    if name not in names:
        raise BadInput(f"there is no {what} called {name!r}; choose one of {', '.join(filter(None, names))}")
    return names.index(name)


def _watched(call: Callable[[], str | None], options: native.Options, descent: Descent, b: Any) -> str | None:
    """Makes the call on another thread, so that this one hears Ctrl-C, and can then stop the solve at its next step."""
    interrupted, scale = threading.Event(), float(np.linalg.norm(b)) if descent.shown else 0.0

    def monitor(_context: object, _steps: int, residual: float) -> int:
        if descent.shown:
            descent.show("solving ≈", residual / (scale or 1.0))
        return interrupted.is_set()

    options.monitor = native.Monitor(monitor)
    if threading.current_thread() is not threading.main_thread():
        # Only the main thread hears Ctrl-C, and no pool takes work once that thread has ended.
        with descent:
            return call()
    with descent, ThreadPoolExecutor(1) as thread:
        try:
            return thread.submit(call).result()
        finally:
            interrupted.set()


def _certificate(report: native.Certificate, unknowns: int, **tolerance: Any) -> Certificate:
    figures = "relative_residual absolute_residual rounding_bound rhs_norm worst_row worst_residual budget_error"
    hashes: dict[str, Any] = {it: bytes(getattr(report, it)).hex() for it in ("matrix_hash", "rhs_hash", "vector_hash")}
    return Certificate(
        **{name: getattr(report, name) for name in figures.split()},
        **hashes,
        **tolerance,
        error_bound=report.error_bound if math.isfinite(report.error_bound) else None,
        starting_residual=report.starting_residual if tolerance["reduction"] else None,
        unknowns=unknowns,
        outer_flows=None,
        snapshot=0,
    )
