"""Takes a user's matrix or vector in any of NumPy's and SciPy's forms, and copies it only if its form must change."""

import copy
from collections.abc import Sequence
from typing import Any

import numpy as np
from scipy import sparse

from .errors import BadInput
from .records import Vector


def matrix(a: Any, name: str = "A") -> Any:
    """Compressed sparse rows of float64."""
    a = a if sparse.issparse(a) else plain(name, a)
    if a.ndim != 2:
        raise BadInput(f"{name} must be a matrix, but has the shape {a.shape}; an operator without entries will not do")
    _require_real(name, a.dtype)
    is_ready = sparse.issparse(a) and a.format == "csr" and a.dtype == np.float64
    return a if is_ready else sparse.csr_matrix(_widened(a) if sparse.issparse(a) else a, dtype=np.float64)


def vector(name: str, values: Any) -> Vector:
    """Contiguous float64."""
    values = _masked(values)
    if name == "x0" and isinstance(values, np.ma.MaskedArray):
        # A guess need not have a value for every unknown.
        values = values.filled(0)
    array = plain(name, values.toarray() if sparse.issparse(values) else values)
    _require_real(name, array.dtype)
    if array.ndim == 0 or array.shape[1:] not in ((), (1,)):
        raise BadInput(f"{name} must be one vector, but has the shape {array.shape}")
    return np.require(array.ravel(), np.float64, ["CONTIGUOUS", "ALIGNED"])


def real(name: str, values: Any) -> Any:
    """An array of float64, of any shape."""
    array = plain(name, values)
    # Python's own numbers, such as fractions, come as objects, and one that is not real cannot be converted.
    if array.dtype.kind != "O":
        _require_real(name, array.dtype)
    return array.astype(np.float64, copy=False)


def plain(name: str, values: Any) -> Any:
    """As `np.asarray`, which would drop a mask and give whatever lies beneath it."""
    if _has_masked(values := _masked(values)):
        raise BadInput(f"{name} has masked values; say what they stand for, as with `.filled(0)`")
    return np.asarray(values)


def _masked(values: Any) -> Any:
    """netCDF4's variables show their mask only when they are read. A raster in xarray may have only an attribute for it."""
    if not hasattr(values, "__array__"):
        return values
    array, attributes = np.asanyarray(values), getattr(values, "attrs", {})
    for key in {"_FillValue", "missing_value", "nodata", "nodatavals"}.intersection(attributes):
        array = np.ma.masked_where(np.isin(array, attributes[key]), array)
    return array


def _has_masked(values: Any) -> bool:
    if isinstance(values, Sequence) and not isinstance(values, str):
        return not set(map(type, values)) <= {int, float} and any(map(_has_masked, values))
    return isinstance(values, np.ma.MaskedArray) and bool(np.ma.is_masked(values))


def _widened(a: Any) -> Any:
    """SciPy sums repeated entries in their own type before it converts them, even in `astype`. Its `A @ x` does not."""
    if a.format in ("coo", "csr", "csc", "bsr"):
        a = copy.copy(a)
        a.data = a.data.astype(np.float64, copy=False)
    return a


def _require_real(name: str, dtype: np.dtype[Any]) -> None:
    if dtype.kind not in "biuf":
        raise BadInput(f"{name} must hold real numbers, but its type is {dtype}")
