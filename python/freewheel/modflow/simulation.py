"""Finds a simulation's packages, and refuses at once all that is not supported."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from numpy.typing import NDArray

from ..errors import BadInput
from . import arrays, ims, support
from .text import Block, Folder, Line

MOST_VALUES = 2**31 - 1
"""MODFLOW counts in 32 bits."""


class Package:
    """One file, whose blocks are closed and in order."""

    def __init__(self, kind: str, filename: str, folder: Folder) -> None:
        self.filename, self.folder, self.blocks = filename, folder, support.read_blocks(kind, filename, folder)
        self.options = {line.keyword: line for line in self.lines("options")}
        self.kind = f"{kind}a" if kind in ("rch", "evt") and "readasarrays" in self.options else kind
        support.check_order(self.kind, self.blocks)

    def lines(self, name: str) -> list[Line]:
        return [line for block in self.blocks if block.name == name for line in block.lines]

    def block(self, name: str) -> Block:
        if not (found := next((block for block in self.blocks if block.name == name), None)):
            raise BadInput(f"{self.filename} has no {name.upper()} block; was it cut short?")
        return found

    def only(self, block: str, *keywords: str) -> Line | None:
        """The line that begins with one of these, if there is one."""
        found = [line for line in self.lines(block) if line.keyword in keywords]
        if other := next((line for line in found if line.words != found[0].words), None):
            raise other.refusal(f"{other.keyword.upper()} is given twice")
        return found[0] if found else None

    def dimension(self, name: str, default: int | None = None) -> int:
        """At least 1, or the default if that is less."""
        if not (line := self.only("dimensions", name)):
            if default is None:
                raise BadInput(f"{self.filename} has no {name.upper()}")
            return default
        if (size := line.integer(line.word(1, "its value"))) < (least := 0 if default == 0 else 1):
            raise line.refusal(f"{name.upper()} must be at least {least}")
        return size

    def shape(self, *names: str) -> tuple[int, ...]:
        if math.prod(shape := tuple(map(self.dimension, names))) > MOST_VALUES:
            raise BadInput(f"{self.filename} has more cells than MODFLOW can count")
        return shape

    def arrays(self, block: Block, layouts: Mapping[str, arrays.Layout]) -> dict[str, NDArray[Any]]:
        return arrays.read(block, layouts, self.folder, self.kind)

    def auxiliary(self) -> list[str]:
        """MODFLOW takes every word for a name, even those of a comment."""
        line = self.only("options", "auxiliary", "aux")
        return [word.lower() for word in line.words[1:]] if line else []

    def periods(self) -> dict[int, Block]:
        """Counted from 0."""
        found: dict[int, Block] = {}
        for block in (block for block in self.blocks if block.name == "period"):
            period = block.begin.integer(block.begin.word(2, "the period's number")) - 1
            if period <= next(reversed(found), -1):
                raise block.begin.refusal("the periods' numbers must rise, from 1 or more")
            found[period] = block
        return found


@dataclass(frozen=True)
class Simulation:
    tdis: Package
    name_file: Package
    packages: list[Package]
    set_aside: list[str]
    """What concerns only MODFLOW's own solver and output. The arguments of `solve` take its place."""
    ims: ims.Settings
    continues: bool
    """Whether MODFLOW goes on from a time step that has not converged."""

    def find(self, *kinds: str) -> Package | None:
        return next((package for package in self.packages if package.kind in kinds), None)

    def need(self, *kinds: str) -> Package:
        if not (found := self.find(*kinds)):
            raise BadInput(f"the model has no {kinds[0].upper()} package")
        return found


def read(folder: Folder) -> Simulation:
    main = Package("sim", "mfsim.nam", folder)
    kinds = [line.keyword.upper() for line in main.lines("models")]
    if kinds != ["GWF6"]:
        raise BadInput(f"only a simulation of one GWF6 model is supported, and this has {', '.join(kinds) or 'none'}")
    if not (timing := main.only("timing", "tdis6")):
        raise BadInput("mfsim.nam names no TDIS6 file")
    tdis = Package("tdis", timing.word(1, "its file"), folder)
    name_file = Package("nam", main.lines("models")[0].word(1, "its file"), folder)

    packages: list[Package] = []
    refused, set_aside, settings = [], set(), ims.Settings()
    for line in name_file.block("packages").lines + [it for it in main.lines("solutiongroup") if it.keyword == "ims6"]:
        kind, filename = line.keyword.removesuffix("6"), line.word(1, "its file")
        if kind == line.keyword or kind not in (*support.PACKAGES, *support.SET_ASIDE):
            refused.append(f"the package {kind.upper()}")
        elif kind in support.SET_ASIDE:
            blocks = support.read_blocks(kind, filename, folder)
            settings = ims.read(blocks, folder) if kind == "ims" else settings
            set_aside.add(kind)
        else:
            rivals = () if kind in support.BOUNDARIES else support.GRIDS if kind in support.GRIDS else (kind,)
            if earlier := next((it for it in packages if it.kind in rivals or it.filename == filename), None):
                raise line.refusal(f"the model has {earlier.kind.upper()} already, in {earlier.filename}")
            packages.append(Package(kind, filename, folder))
    for package in main, tdis, name_file, *packages:
        refused.extend(support.refusals(package.kind, package.filename, package.blocks))
        set_aside |= support.CHANGE_NO_HEAD & package.options.keys()
    if refused:
        raise BadInput(f"not supported: {'; '.join(dict.fromkeys(refused))}")
    names = sorted(word.upper() for word in set_aside)
    return Simulation(tdis, name_file, packages, names, settings, "continue" in main.options)
