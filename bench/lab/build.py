"""The programs that a lab runs, built and installed on first use so that a fresh checkout needs no preparation."""

import functools
import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
os.environ["PATH"] += f":/usr/sbin:/sbin:{ROOT}/.tools/usr/bin"


def _make(*targets):
    subprocess.run(["make", "--silent", "-C", ROOT, *targets], check=True, stdout=sys.stderr)


@functools.cache
def _build():
    _make("build")


def program(name):
    """One of this repository's programs, up to date. $FREEWHEEL_PROGRAMS names a folder of ready-made ones."""
    if folder := os.environ.get("FREEWHEEL_PROGRAMS"):
        return Path(folder, name).resolve()
    _build()
    return ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release" / name


def tool(name):
    """The path of a program that .ci/install knows, or None if it is missing and cannot be installed."""
    if not shutil.which(name):
        subprocess.run([ROOT / ".ci" / "install", name], stdout=sys.stderr)
    return shutil.which(name)


def require_numpy():
    """Starts the running script again in the repository's own environment, if this Python has no NumPy."""
    try:
        import numpy  # noqa: F401
    except ImportError:
        _make("python")
        os.execv(ROOT / ".venv/bin/python", [ROOT / ".venv/bin/python", *sys.argv])
