"""One input's values: those that the coupler has set, and the model's own elsewhere."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from ..records import Vector

Mask = NDArray[np.bool_]


class Input:
    """A write through its pointer is found by comparison with a copy."""

    def __init__(
        self, name: str, size: int, own: Callable[[], Vector], active: Callable[[], Mask], place: Callable[[int], str]
    ) -> None:
        self._name, self._own, self._active, self._place = name, own, active, place
        self.given: Vector = np.full(size, np.nan)
        """NaN where the model's own value holds."""
        self.is_sent = True
        self._pointer: Vector | None = None
        self._shown: Vector = np.empty(0)

    def pointer(self) -> Vector:
        if self._pointer is None:
            self._shown = self.values().copy()
            self._pointer = self._shown.copy()
        return self._pointer

    def values(self) -> Vector:
        if self._pointer is not None:
            return self._pointer
        unset = np.isnan(self.given)
        return np.where(unset, self._own(), self.given) if unset.any() else self.given

    def set(self, values: Vector, at: slice | NDArray[np.intp] = slice(None)) -> None:
        self._give(values, at)
        if self._pointer is not None:
            self._pointer[at] = self._shown[at] = values

    def notice_writes(self) -> None:
        if self._pointer is None:
            return
        written = self._pointer.view(np.int64) != self._shown.view(np.int64)
        if written.all():
            self.set(self._pointer)
        elif written.any():
            at = np.flatnonzero(written)
            self.set(self._pointer[at], at)

    def _give(self, values: Vector, at: slice | NDArray[np.intp]) -> None:
        """A value may be missing only in an inactive cell, or where the model has none either."""
        if not (finite := np.isfinite(values)).all():
            if (wrong := ~finite & self._active()[at]).any():
                wrong &= np.isinf(values) | ~np.isnan(self._own()[at])
            for first in np.flatnonzero(wrong)[:1]:
                place = self._place(int(np.arange(self.given.size)[at][first]))
                raise BadInput(f"{self._name} cannot be {values[first]} at {place}; give a number")
            values = np.where(finite, values, np.nan)
        if not np.array_equal(self.given[at].view(np.int64), values.view(np.int64)):
            self.is_sent, self.given[at] = False, values

    def shows_own(self) -> bool:
        """Whether its pointer must follow the model's own values."""
        if self._pointer is None:
            return False
        unset = np.isnan(self.given)
        return bool(unset.any() and (unset & self._active()).any())

    def show(self, own: Vector) -> None:
        if self._pointer is not None:
            self._pointer[:] = self._shown[:] = np.where(np.isnan(self.given), own, self.given)

    def reset(self) -> None:
        own = None if self._pointer is None else self._own()
        self.is_sent &= bool(np.isnan(self.given).all())
        self.given[:] = np.nan
        if own is not None:
            self.show(own)
