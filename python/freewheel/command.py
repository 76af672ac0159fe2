"""Runs the `freewheel` command, which does all the work, and reads its lines of JSON.

Python only waits on a pipe meanwhile. So other threads run, Ctrl-C is heard at once, and a crash of the solver does
not take a notebook with it.
"""

import functools
import importlib.metadata
import json
import os
import re
import shutil
import subprocess
import tempfile
import traceback
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .errors import BadInput, NotCertified, Unavailable

DONE, BAD_INPUT, NOT_CERTIFIED = 0, 2, 3


def run(command: str, /, *arguments: object, hear: Callable[[Any], None] | None = None, **options: object) -> Any:
    """The last line of `freewheel COMMAND --OPTION=VALUE.. ARGUMENT..`. `hear` gets every line as it comes."""
    words = [_program(), command, "--json", *_flags(options), "--", *map(str, arguments)]
    answer = None
    with tempfile.TemporaryFile() as log:
        # In a session of its own, so that Ctrl-C reaches Python alone, which decides what becomes of the command.
        with subprocess.Popen(
            words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log, start_new_session=True
        ) as process:
            try:
                for line in process.stdout or ():
                    answer = json.loads(line)
                    if hear:
                        hear(answer)
            except BaseException:
                process.terminate()
                process.wait()
                raise
        status, refusal = process.returncode, answer.get("error") if isinstance(answer, dict) else None
        log.seek(0)
        said = log.read().decode(errors="replace")
    _pass_on_warnings(said)
    if status in (DONE, NOT_CERTIFIED) and not refusal:
        return answer
    message = refusal["message"] if refusal else said.strip()
    kind = {BAD_INPUT: BadInput, NOT_CERTIFIED: NotCertified}.get(status, Unavailable)
    raise kind(message or f"`freewheel {command}` ended with status {status}; it may have run out of memory")


def _pass_on_warnings(said: str) -> None:
    """Each is laid at the door of the nearest caller outside this package."""
    package = os.path.dirname(__file__) + os.sep
    callers = [frame.filename.startswith(package) for frame in reversed(traceback.extract_stack())]
    for warning in dict.fromkeys(re.findall(r"^warning: (.*)", re.sub(r"\x1b\[[\d;]*m", "", said), re.M)):
        warnings.warn(warning, RuntimeWarning, stacklevel=[*callers, False].index(False) + 1)


def _flags(options: dict[str, object]) -> list[str]:
    """A list repeats its flag."""
    flags = []
    for name, values in options.items():
        flag = "--" + name.replace("_", "-")
        given = values if isinstance(values, list) else [values]
        flags += [flag if it is True else f"{flag}={it}" for it in given if it is not None and it is not False]
    return flags


def _program() -> str:
    if folder := os.environ.get("FREEWHEEL_PROGRAMS"):
        return str(Path(folder, "freewheel"))
    return _installed_program()


@functools.cache
def _installed_program() -> str:
    """The command that came in the same wheel, which need not be on the path: a notebook's kernel seldom has it."""
    for distribution in importlib.metadata.distributions(name="freewheel"):
        for file in distribution.files or ():
            if file.name == "freewheel" and (path := Path(file.locate())).is_file():
                return str(path)
    if on_path := shutil.which("freewheel"):
        return on_path
    raise Unavailable("the `freewheel` command is missing; `pip install .` in the repository installs it")
