"""MODFLOW's files as blocks of lines, and lines as words, by the rules of its own `urword` and `uget_block`."""

import codecs
import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from ..errors import BadInput
from .numbers import Numbers, stretches

COMMENT = ("#", "!", "//")
_WORD = re.compile(r"""'([^']*)'?|"([^"]*)"?|([^ \t\n,]+)""")
# Fortran has more forms, such as `1.0-4` and `3*1.5`, whose meaning depends on where they stand.
_REAL = re.compile(r"[-+]?((\d+\.?\d*|\.\d+)([ed][-+]?\d+)?|nan|inf|infinity)", re.ASCII | re.IGNORECASE)
_INTEGER = re.compile(r"[-+]?0*\d{1,9}", re.ASCII)


class Line(NamedTuple):
    file: str
    number: int
    text: str
    numbers: Numbers | None = None
    """Present if it stands for a long stretch of lines that hold nothing else. See `singly`."""

    @property
    def words(self) -> list[str]:
        return ["".join(forms) for forms in _WORD.findall(self.text)]

    @property
    def keyword(self) -> str:
        """The first word, in lower case."""
        return "".join(first.groups("")).lower() if (first := _WORD.search(self.text)) else ""

    @property
    def is_comment(self) -> bool:
        return not self.numbers and self.text.lstrip(" \t,").startswith(COMMENT)

    def refusal(self, why: str) -> BadInput:
        return BadInput(f"cannot read {self.file}, line {self.number}: {why}")

    def word(self, at: int, what: str) -> str:
        if len(words := self.words) <= at:
            raise self.refusal(f"it ends before {what}")
        return words[at]

    def integer(self, word: str) -> int:
        if not _INTEGER.fullmatch(word):
            raise self.refusal(f"{word!r} is not an integer of up to nine digits")
        return int(word)

    def real(self, word: str) -> float:
        if not _REAL.fullmatch(word):
            raise self.refusal(f"{word!r} is not a number of the form 1.5 or 1.5e-4")
        return float(word.lower().replace("d", "e"))


def singly(lines: Iterable[Line]) -> Iterator[Line]:
    """With each stretch of numbers as the lines that it has."""
    for line in lines:
        yield from _split(line) if line.numbers else [line]


def _split(whole: Line) -> Iterator[Line]:
    texts = enumerate(whole.text.split("\n"), whole.number)
    return (Line(whole.file, number, text) for number, text in texts if text.strip(" \t"))


class Block(NamedTuple):
    name: str
    begin: Line
    body: list[Line]
    """With its comments, which MODFLOW does not skip among an array's values."""

    @property
    def lines(self) -> list[Line]:
        return list(singly(self.stretches))

    @property
    def stretches(self) -> list[Line]:
        return [line for line in self.body if not line.is_comment]


@dataclass(frozen=True)
class Folder:
    """Finds the files that a simulation names."""

    path: Path
    stand_ins: Mapping[str, Path] = field(default_factory=dict)
    """Files to read in the place of others, by the absolute paths of those."""

    def find(self, name: str) -> Path:
        # Models that were made on Windows have backslashes.
        for path in self.path / name, self.path / name.replace("\\", "/"):
            if os.path.isfile(found := self.stand_ins.get(os.path.abspath(path), path)):
                return found
        raise BadInput(f"cannot read {self.path / name}: there is no such file")

    def read_bytes(self, name: str) -> bytes:
        try:
            return self.find(name).read_bytes()
        except OSError as error:
            raise BadInput(f"cannot read {self.path / name}: {error.strerror}") from error

    def lines(self, name: str) -> Iterator[Line]:
        """All but the blank ones."""
        return singly(self.stretches(name))

    def stretches(self, name: str) -> Iterator[Line]:
        """The same, with any long stretch of plain numbers as one."""
        file, content = str(self.path / name), self.read_bytes(name).removeprefix(codecs.BOM_UTF8)
        if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            raise BadInput(f"cannot read {file}: it is in UTF-16, which MODFLOW cannot read either; save it as UTF-8")
        number = 1
        for text, numbers in stretches(content.replace(b"\r\n", b"\n").replace(b"\r", b"\n")):
            whole = Line(file, number, os.fsdecode(text), numbers)
            yield from [whole] if numbers else _split(whole)
            number += text.count(b"\n")

    def blocks(self, name: str, known: Collection[str], last: str | None = None) -> list[Block]:
        """Each must be closed, so a file that was cut short within one is refused. Text between them means nothing.

        MODFLOW reads nothing after a file's `last` block, so all is ignored there but a `known` one, which is out of place.
        """
        blocks: list[Block] = []
        block, has_loose_text = None, False
        for line in self.stretches(name):
            if (keyword := line.keyword) not in ("begin", "end"):
                if block:
                    block.body.append(line)
                has_loose_text |= not (block or line.is_comment)
                continue
            is_known, is_unread = "".join(line.words[1:2]).lower() in known, bool(blocks) and blocks[-1].name == last
            if not block and (is_unread and not is_known if keyword == "begin" else is_unread or not is_known):
                continue
            named = line.word(1, "the name of its block").lower()
            if keyword == "begin" and not block:
                blocks.append(block := Block(named, line, []))
            elif keyword == "end" and block and block.name == named:
                block, has_loose_text = None, False
            # A spare END is harmless, but one after loose text may have lost its BEGIN.
            elif block or has_loose_text:
                raise line.refusal(f"END {block.name.upper()} should come first" if block else "no block has begun")
        if block:
            raise block.begin.refusal(f"this block has no END {block.name.upper()}; was the file cut short?")
        return blocks
