"""Reads many lines of plain numbers at once. Whatever is not plain is left to be read, or refused, line by line."""

import warnings
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

SHORTEST = 2000
"""Fewer bytes than this are read as quickly line by line."""
_IS_ODD = bytes(letter not in b"0123456789+-.eE \t\n" for letter in range(256))


class Numbers(NamedTuple):
    values: NDArray[np.float64]
    is_integer: NDArray[np.bool_]
    """Whether each is written as one, of up to nine digits."""
    starts: NDArray[np.intp]
    """Where each line that is not blank begins among the values, and last how many there are."""

    def columns(self, integers: int, width: int) -> NDArray[np.float64] | None:
        """The first so many values of each line, if all have that many and begin with so many integers."""
        if (np.diff(self.starts) < width).any():
            return None
        places = self.starts[:-1, None] + np.arange(width)
        return self.values[places] if self.is_integer[places[:, :integers]].all() else None


def stretches(content: bytes) -> Iterator[tuple[bytes, Numbers | None]]:
    """Divides a text between lines. Each long stretch that has only numbers comes with them."""
    is_odd, done, start = content.translate(_IS_ODD), 0, 0
    while (found := is_odd.find(bytes(SHORTEST), start)) >= 0:
        odd = is_odd.find(1, found)
        first = found and content.find(b"\n", found) + 1
        end = len(content) if odd < 0 else content.rfind(b"\n", found, odd) + 1
        if found <= first < end and (numbers := _read(content[first:end])):
            yield from ((content[done:first], None), (content[first:end], numbers))
            done = end
        start = len(content) if odd < 0 else odd
    yield content[done:], None


def _read(text: bytes) -> Numbers | None:
    letters = np.frombuffer(b" " + text, np.uint8)
    is_word = letters > ord(" ")
    words = np.flatnonzero(is_word[1:] > is_word[:-1])
    try:
        # Older versions of NumPy only warn, and stop. The 0 shows that the last word was read to its end.
        with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
            values = np.fromstring(text + b" 0", sep=" ")[:-1]
    except ValueError:
        return None
    if not 0 < values.size == words.size:
        return None
    is_integer = abs(values) < 1e9
    is_integer[words.searchsorted(np.flatnonzero((letters == ord(".")) | (letters > ord("9")))) - 1] = False
    starts = np.concatenate([[0], words.searchsorted(np.flatnonzero(letters == ord("\n"))), [words.size]])
    return Numbers(values, is_integer, starts[np.diff(starts, prepend=-1) > 0])
