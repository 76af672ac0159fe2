"""Looks at a package's own file, for input that is valid in MODFLOW but that FloPy misreads without a word."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

LIST_BLOCKS = ("perioddata", "vertices", "cell2d")
"""FloPy reads these from another file, as it does the periods of a package of lists. It skips any other such block."""


class Line(NamedTuple):
    number: int
    block: str | None
    words: list[str]


def lines(path: Path) -> Iterator[Line]:
    """The lines inside blocks that begin with a word, and not with a number or a comment, in lower case."""
    return (line for line in _lines_and_delimiters(path) if line.words[0] not in ("begin", "end"))


def misread(package: Any) -> Iterator[str]:
    """Names each such piece of input, with its place."""
    has_lists = "stress_period_data" in getattr(package.blocks.get("period"), "datasets", ())
    before = Line(0, None, [""])
    for line in _lines_and_delimiters(Path(package.get_file_path())):
        word, place = line.words[0], f"in {package.package_type.upper()} ({package.filename}, line {line.number})"
        is_of_a_list = line.block in LIST_BLOCKS or line.block == "period" and has_lists
        is_whole_block = before.words[0] == "begin" or line.block in ("options", "dimensions")
        if word == "open/close" and is_whole_block and not is_of_a_list:
            yield f"OPEN/CLOSE for the {str(line.block).upper()} block {place}"
        if word in ("internal", "open/close") and re.search(
            r" factor [-+]?[0.]+([ed][-+]?\d+)?( |$)", " ".join(line.words)
        ):
            yield f"FACTOR 0, which MODFLOW takes for 1, {place}"
        follows_a_period = before.words[:2] == ["end", "period"] and before.number == line.number - 1
        if word == "begin" and follows_a_period and has_lists and package.simulation_data.use_pandas:
            yield f"a PERIOD block with no blank line before it, which FloPy loses unless use_pandas=False, {place}"
        before = line


def _lines_and_delimiters(path: Path) -> Iterator[Line]:
    if not path.is_file():
        return
    block, begins_with_a_word = None, re.compile(r"\s*[a-zA-Z]").match
    with path.open(errors="replace") as file:
        for number, text in enumerate(file, 1):
            if begins_with_a_word(text):
                words = re.split(r"#|!|//", text)[0].lower().replace(",", " ").split()
                block = words[1] if words[0] == "begin" and words[1:] else block
                yield Line(number, block, words)
                block = None if words[0] == "end" else block
