"""FloPy's simulation comes in by the same door as a folder: as the files that FloPy would write for MODFLOW."""

import contextlib
import copy
import os
import tempfile
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from ..errors import BadInput
from ..extras import needing
from . import support
from .text import Folder


@contextlib.contextmanager
def written(simulation: Any) -> Iterator[Folder]:
    """Its own folder, with a temporary file standing in for each package's. Neither it nor that folder is changed."""
    with needing("modflow"):
        from flopy import mf6
    if not isinstance(simulation, mf6.MFSimulation):
        raise BadInput(f"a simulation is a folder or FloPy's MFSimulation, and not a {type(simulation).__name__}")
    if lost := [what for package in _packages(simulation) for what in _lost_in_loading(package)]:
        raise BadInput(f"not supported: {'; '.join(lost)}")
    with tempfile.TemporaryDirectory() as temporary:
        try:
            stand_ins = _write(copy.deepcopy(simulation), Path(temporary))
        except Exception as error:
            raise BadInput(f"FloPy cannot write the simulation: {error}") from error
        yield Folder(Path(simulation.sim_path), stand_ins)


def _packages(simulation: Any) -> Iterator[Any]:
    yield from (simulation.name_file, *simulation.sim_package_list)
    for model in map(simulation.get_model, simulation.model_names):
        yield from (model.name_file, *model.packagelist)


def _write(simulation: Any, temporary: Path) -> dict[str, Path]:
    """Package by package, since `write_simulation` would overwrite any file that has an absolute path, wherever we sent it."""
    from flopy.mf6 import ExtFileAction
    from flopy.mf6.mfbase import VerbosityLevel

    stand_ins: dict[str, Path] = {}
    settings = simulation.simulation_data
    settings.verbosity_level, settings.float_precision, settings.max_columns_of_data = VerbosityLevel.quiet, 16, 20
    settings.set_sci_note_upper_thres(0)

    def stand_in(path: Any) -> str:
        return str(stand_ins.setdefault(os.path.abspath(path), temporary / str(len(stand_ins))))

    for package in _packages(simulation):
        path, home = stand_in(package.get_file_path()), settings.mfpath.get_model_path(package.path[0])
        package.get_file_path = lambda path=path: path
        for block in package.blocks.values():
            # A list that is to be kept in a file of its own is written now, if it has changed.
            block._prepare_external = lambda main, name, binary=False, home=home: (main, stand_in(Path(home, name)))
        package.write(ext_file_action=ExtFileAction.copy_none)
    return {path: file for path, file in stand_ins.items() if file.exists()}


def _lost_in_loading(package: Any) -> Iterator[str]:
    """What FloPy drops without a word from the file that it may have loaded, so that the simulation is not the user's."""
    path, kind = Path(package.get_file_path()), package.package_type
    if kind not in support.GRAMMAR or not path.is_file():
        return
    blocks, place = support.read_blocks(kind, path.name, Folder(path.parent)), f"in {kind.upper()} ({package.filename})"
    for block in (block for block in blocks if block.name in package.blocks):
        if support.is_elsewhere(kind, block):
            yield f"OPEN/CLOSE for the {block.name.upper()} block {place}"
        elif block.name in ("options", "griddata"):
            known = {words[0] for words in package.blocks[block.name].datasets_keyword}
            yield from (f"{word.upper()} {place}" for word in support.keywords(block) if word not in known)
    if package.simulation_data.use_pandas and kind in (*support.BOUNDARIES, "hfb"):
        for one, next_ in pairwise(Folder(path.parent).lines(path.name)):
            if one.text.lower().split()[:2] == ["end", "period"] and (next_.keyword, next_.number) == (
                "begin",
                one.number + 1,
            ):
                yield f"a PERIOD block with no blank line before it, which FloPy loses unless use_pandas=False, {place}"
