"""Reads a block of arrays: each has a name, and then a control line and values, for the whole or for each layer."""

import re
from collections import deque
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from .text import COMMENT, Block, Folder, Line, singly

CONTROLS = ("constant", "internal", "open/close")
BINARY_HEADER_BYTES = 52
_VALUES = re.compile(r"[ \t\n,]*([-+.\d]|(nan|inf|infinity)\b)", re.IGNORECASE)
_VALUE = re.compile(r"[^ \t,]+")
_NO_VALUE = re.compile(r"(^|,)[ \t]*,")


class Layout(NamedTuple):
    size: int
    """How many values a layer has."""
    reads: tuple[int, ...]
    """How many of them MODFLOW takes at a time, after which it skips to the next line. Its versions may differ."""
    layers: int = 0
    """For an array that may be LAYERED. If it is not, all its layers are taken at one time."""
    is_integer: bool = False


def names_an_array(line: Line) -> bool:
    return not (line.is_comment or _VALUES.match(line.text) or line.keyword in CONTROLS)


def read(block: Block, layouts: Mapping[str, Layout], folder: Folder, kind: str) -> dict[str, NDArray[Any]]:
    """Each array by its name, flat and in MODFLOW's order. `kind` is the package's."""
    arrays: dict[str, NDArray[Any]] = {}
    lines = deque(block.body)
    while lines:
        if (line := lines.popleft()).is_comment:
            continue
        name, form, *_ = [*map(str.lower, line.words), ""]
        if name not in layouts:
            raise line.refusal("the name of an array should come here")
        if name in arrays:
            raise line.refusal(f"{name.upper()} is given twice")
        if form in ("netcdf", "timearrayseries"):
            raise line.refusal(f"{form.upper()} is not supported")
        layout, parts = layouts[name], max(layouts[name].layers, 1) if form == "layered" else 1
        if layout.layers and form != "layered":
            layout = layout._replace(size=layout.size * layout.layers, reads=(layout.size * layout.layers,))
        arrays[name] = np.concatenate([_part(line, lines, layout, folder, kind) for _ in range(parts)])
    return arrays


def _part(named: Line, lines: deque[Line], layout: Layout, folder: Folder, kind: str) -> NDArray[Any]:
    """Takes one control line from `lines`, and any values that follow it."""
    while lines and lines[0].is_comment:
        lines.popleft()
    if not lines or lines[0].keyword not in CONTROLS:
        raise (lines[0] if lines else named).refusal(
            f"{named.keyword.upper()} lacks a CONSTANT, INTERNAL or OPEN/CLOSE"
        )
    control = lines.popleft()
    number = control.integer if layout.is_integer else control.real
    if control.keyword == "constant":
        return np.full(layout.size, number(control.word(1, "its value")))
    is_internal = control.keyword == "internal"
    settings = _settings(control, control.words[1 if is_internal else 2 :])
    if (factor := number(settings.get("factor", "1"))) == 0:
        raise control.refusal(f"FACTOR 0, which MODFLOW takes for 1, is not supported in {kind.upper()}")
    if is_internal:
        data = []
        while lines and (lines[0].is_comment or _VALUES.match(lines[0].text)):
            data.append(lines.popleft())
        while data and data[-1].is_comment:
            data.pop()
    elif "(binary)" in settings:
        return np.asarray(factor * _binary(control, folder.read_bytes(control.word(1, "its file")), layout))
    else:
        data = list(folder.stretches(control.word(1, "its file")))
    return np.asarray(factor * _agreed(control, data, layout, is_internal))


def _settings(control: Line, words: list[str]) -> dict[str, str]:
    """Older versions stop at a word that they do not know, and newer ones read on, even into a comment."""
    settings, rest = {}, deque(map(str.lower, words))
    while rest and rest[0] in ("factor", "iprn", "(binary)") and rest[0] not in settings:
        word = rest.popleft()
        if word != "(binary)" and not rest:
            raise control.refusal(f"{word.upper()} has no value")
        settings[word] = "" if word == "(binary)" else rest.popleft()
    control.integer(settings.get("iprn", "0"))
    if unsure := [word for word in rest if word in ("factor", "(binary)")]:
        place = "in a comment" if rest[0].startswith(COMMENT) else f"after {rest[0].upper()!r}"
        raise control.refusal(f"versions of MODFLOW differ on a {unsure[0].upper()} {place}; take out one or the other")
    return settings


def _binary(control: Line, content: bytes, layout: Layout) -> NDArray[Any]:
    stored = np.dtype("<i4" if layout.is_integer else "<f8")
    if len(content) != (expected := BINARY_HEADER_BYTES + layout.size * stored.itemsize):
        raise control.refusal(
            f"its file has {len(content)} bytes, where a header and {layout.size} values take {expected}"
        )
    return np.frombuffer(content, stored, offset=BINARY_HEADER_BYTES).astype(int if layout.is_integer else float)


def _agreed(control: Line, data: list[Line], layout: Layout, is_internal: bool) -> NDArray[Any]:
    """The values that every version of MODFLOW finds, of those that can read them at all."""
    readings, refusals = [], []
    for at_a_time in dict.fromkeys(layout.reads):
        try:
            readings.append(_values(control, data, layout, at_a_time, is_internal))
        except BadInput as refusal:
            refusals.append(refusal)
    if not readings:
        raise refusals[0]
    if not np.array_equal(readings[0], readings[-1], equal_nan=True):
        raise control.refusal(
            "its rows have more values than the grid's, and versions of MODFLOW differ on which count"
        )
    return readings[0]


def _values(control: Line, data: list[Line], layout: Layout, at_a_time: int, is_internal: bool) -> NDArray[Any]:
    """As Fortran's `read (unit, *)` does, once for every `at_a_time` values."""
    if len(data) == 1 and (plain := data[0].numbers) and plain.values.size == layout.size:
        ends_lines = np.count_nonzero(plain.starts[1:] % at_a_time == 0) * at_a_time == layout.size
        if ends_lines and (not layout.is_integer or plain.is_integer.all()):
            return plain.values.astype(int) if layout.is_integer else plain.values
    values: list[float] = []
    for line in singly(data):
        if len(values) == layout.size:
            if is_internal:
                raise line.refusal(f"the array has all its {layout.size} values before this line")
            break
        if _NO_VALUE.search(line.text.partition("#")[0]):
            raise line.refusal("a value is missing before a comma")
        words = _VALUE.findall(line.text)[: at_a_time - len(values) % at_a_time]
        values.extend(map(line.integer if layout.is_integer else line.real, words))
    if len(values) < layout.size:
        raise control.refusal(
            f"the array has only {len(values)} of its {layout.size} values, read {at_a_time} at a time"
        )
    return np.array(values)
