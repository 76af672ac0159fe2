"""What pip builds the package with: maturin, which builds the command, after a step that adds the C library.

maturin makes a program or a library, but not both in one wheel.
"""

import contextlib
import json
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import *  # noqa: F403 (the hooks that need no change)

ROOT = Path(__file__).resolve().parents[1]
FOR_CALLERS = ("include/freewheel.h", "fortran/freewheel.f90", "petsc/freewheel_petsc.c")


def build_wheel(*arguments, **options):
    folder = _gather()
    try:
        return maturin.build_wheel(*arguments, **options)
    finally:
        shutil.rmtree(folder)


def build_editable(*arguments, **options):
    _gather()
    return maturin.build_editable(*arguments, **options)


def _gather():
    """Puts the library into the package, with what other languages need to call it."""
    # Built along with the command, so that the two share their dependencies' features, and so their compiled code.
    build = ["cargo", "build", "--release", "--package", "freewheel-c", "--package", "freewheel-cli"]
    news = subprocess.check_output([*build, "--message-format", "json-render-diagnostics"], cwd=ROOT)
    files = (Path(name) for line in news.splitlines() for name in json.loads(line).get("filenames", ()))
    library, folder = next(file for file in files if file.name == "libfreewheel.so"), ROOT / "python/freewheel/lib"
    folder.mkdir(exist_ok=True)
    for file in library, *(ROOT / "crates/c" / name for name in FOR_CALLERS):
        shutil.copy(file, folder)
    with contextlib.suppress(FileNotFoundError):
        subprocess.run(["strip", folder / library.name], check=True)
    return folder
