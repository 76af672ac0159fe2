"""libfreewheel, as `crates/c/include/freewheel.h` declares it. It works on NumPy's own memory, with the interpreter lock free."""

import ctypes
import functools
import os
from ctypes import POINTER, c_char_p, c_double, c_int, c_int32, c_int64, c_uint8, c_void_p
from pathlib import Path

from .errors import BadInput, Unavailable

OK, FAILED, BAD_INPUT, NOT_CERTIFIED = range(4)
NORMS = ("two", "max")
ROUTES = (None, "direct", "multigrid")

Monitor = ctypes.CFUNCTYPE(c_int, c_void_p, c_int, c_double)


class Options(ctypes.Structure):
    _fields_ = [
        *((name, c_double) for name in ("rtol", "atol", "reduction", "max_error", "max_change", "time_limit_s")),
        ("norm", c_int),
        ("route", c_int),
        ("monitor", Monitor),
        ("context", c_void_p),
    ]


class Certificate(ctypes.Structure):
    _fields_ = [
        ("verdict", c_int),
        ("route", c_int),
        ("steps", c_int64),
        *((name, c_double) for name in ("absolute_residual", "relative_residual", "rounding_bound", "error_bound")),
        *((name, c_double) for name in ("starting_residual", "rhs_norm", "budget_error", "worst_residual")),
        ("worst_row", c_int64),
        *((name, c_uint8 * 32) for name in ("matrix_hash", "rhs_hash", "vector_hash")),
    ]


def folder() -> Path:
    """Where `libfreewheel.so` lies. In an installed package, `freewheel.h` and `freewheel.f90` are beside it."""
    return Path(os.environ.get("FREEWHEEL_PROGRAMS") or Path(__file__).with_name("lib"))


@functools.cache
def library() -> ctypes.CDLL:
    try:
        loaded = ctypes.CDLL(str(folder().absolute() / "libfreewheel.so"))
    except OSError as error:
        advice = "install the package, or run `make build` and set FREEWHEEL_PROGRAMS to its target/release"
        raise Unavailable(f"{error}; {advice}") from None
    loaded.freewheel_new.argtypes = [c_int32, c_void_p, c_void_p, c_void_p, c_int32, POINTER(c_void_p)]
    loaded.freewheel_set_values.argtypes = [c_void_p, c_void_p]
    loaded.freewheel_solve.argtypes = [c_void_p, c_void_p, c_void_p, POINTER(Options), POINTER(Certificate)]
    loaded.freewheel_free.argtypes, loaded.freewheel_free.restype = [c_void_p], None
    loaded.freewheel_message.restype = c_char_p
    return loaded


def check(status: int) -> str | None:
    """Raises if a call failed, and returns the reason if a solve was not certified. Call it on the same thread."""
    if status == OK:
        return None
    message: str = library().freewheel_message().decode()
    if status == NOT_CERTIFIED:
        return message.removeprefix("not certified: ")
    raise (BadInput if status == BAD_INPUT else Unavailable)(message)
