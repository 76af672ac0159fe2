"""Reads a block of rows, which stand in the block itself or in one other file."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from .numbers import Numbers
from .text import COMMENT, Block, Folder, Line, singly


class Rows(NamedTuple):
    ids: NDArray[np.int64]
    """The integers with which each row begins, counted from 0."""
    values: NDArray[np.float64]


def lines(block: Block, folder: Folder) -> list[Line]:
    return list(singly(_stretches(block, folder)))


def plain(block: Block, folder: Folder) -> Numbers | None:
    """Unless the rows are few, or hold more than numbers."""
    found = _stretches(block, folder)
    return found[0].numbers if len(found) == 1 else None


def _stretches(block: Block, folder: Folder) -> list[Line]:
    name, is_binary = _file(block)
    if is_binary:
        raise block.begin.refusal("this block cannot be (BINARY)")
    return block.stretches if name is None else [line for line in folder.stretches(name) if not line.is_comment]


def read(block: Block, folder: Folder, integers: int, reals: int, auxiliary: int = 0) -> Rows:
    """Rows of so many numbers. The auxiliary ones are dropped, and so is what follows them, such as a name."""
    name, is_binary = _file(block)
    if name and is_binary:
        row, content = (
            np.dtype([("ids", "<i4", (integers,)), ("", "<f8", (reals + auxiliary,))]),
            folder.read_bytes(name),
        )
        if len(content) % row.itemsize:
            raise block.begin.refusal(f"{name} has {len(content)} bytes, which are not whole rows of {row.itemsize}")
        rows = np.frombuffer(content, row)
        return Rows(rows["ids"].astype(np.int64) - 1, rows["f1"][:, :reals])
    ids, values, width = [], [], integers + reals + auxiliary
    found = _stretches(block, folder)
    if len(found) == 1 and found[0].numbers and (table := found[0].numbers.columns(integers, width)) is not None:
        return Rows(table[:, :integers].astype(np.int64) - 1, table[:, integers : integers + reals])
    for line in singly(found):
        if len(words := line.words) < width:
            raise line.refusal(f"a row needs {width} numbers")
        ids.append([line.integer(word) - 1 for word in words[:integers]])
        values.append([line.real(word) for word in words[integers:width]][:reals])
    return Rows(np.array(ids, np.int64).reshape(-1, integers), np.array(values, np.float64).reshape(-1, reals))


def _file(block: Block) -> tuple[str | None, bool]:
    """The file that holds the rows, if one does, and whether it is binary."""
    given = block.stretches
    if not (control := next((line for line in given if line.keyword == "open/close"), None)):
        return None, False
    if len(given) > 1:
        raise control.refusal("OPEN/CLOSE must be alone in its block; put all the rows in one place")
    name, rest = control.word(1, "its file"), [word.lower() for word in control.words[2:]]
    is_binary = rest[:1] == ["(binary)"]
    rest = rest[is_binary:]
    if rest and not rest[0].startswith(COMMENT) or {"(binary)", "sfac"} & {*rest}:
        raise control.refusal("only (BINARY) may follow the name of a list's file")
    return name, is_binary
