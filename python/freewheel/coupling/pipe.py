"""The `freewheel couple` process, which keeps the model between steps. crates/cli/src/commands/couple.rs is its other end."""

import contextlib
import json
import os
import subprocess
import tempfile
import weakref
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any

import numpy as np

from .. import command
from ..errors import BadInput, Unavailable
from ..records import Vector

OF_BAD_INPUT = ("invalid", "not-found", "conflict")


class Pipe:
    def __init__(self, store: str, **options: object) -> None:
        self._log, self._heard = tempfile.TemporaryFile(), 0
        words = [command._program(), "couple", "--json", *command._flags(options), "--", store]
        # In a session of its own, so that Ctrl-C reaches Python alone.
        self._process = subprocess.Popen(
            words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self._log, start_new_session=True
        )
        # Ctrl-C cannot reach this thread, and so never leaves half a message in the pipe.
        self._thread = ThreadPoolExecutor(1)
        self._end = weakref.finalize(self, _end, self._process, self._log, os.getpid())

    def ask(self, do: str | None, payload: Vector | None = None, /, **fields: object) -> tuple[Any, list[Vector]]:
        """An answer and its arrays. With nothing to `do`, it is the first, which comes unasked."""
        request = None if do is None else json.dumps({"do": do, **fields}).encode() + b"\n"
        line, arrays = self._thread.submit(self._exchange, request, payload).result()
        said = self._said()
        if line is None:
            status = self._process.wait()
            kind = BadInput if status == command.BAD_INPUT else Unavailable
            raise kind(said.strip() or f"the solver ended with status {status}; it may have run out of memory")
        if error := line.get("error"):
            raise (BadInput if error["kind"] in OF_BAD_INPUT else Unavailable)(error["message"])
        return line["answer"], arrays

    def _exchange(self, request: bytes | None, payload: Vector | None) -> tuple[Any, list[Vector]]:
        to, back = self._process.stdin, self._process.stdout
        assert to and back
        with contextlib.suppress(BrokenPipeError):
            to.write(request or b"")
            to.write(b"" if payload is None else payload.data)
            to.flush()
        text = back.readline()
        if not text.endswith(b"\n"):
            return None, []
        line = json.loads(text)
        arrays = [np.empty(count) for count in line.get("values", ())]
        is_whole = all(back.readinto(it.data) == it.nbytes for it in arrays)  # type: ignore[attr-defined]
        return (line if is_whole else None), arrays

    def _said(self) -> str:
        file = self._log.fileno()
        new = os.pread(file, os.fstat(file).st_size - self._heard, self._heard)
        self._heard += len(new)
        if said := new.decode(errors="replace"):
            command._pass_on_warnings(said)
        return said

    def close(self) -> str | None:
        """Returns why it could not tidy up, if it could not."""
        failure = self._end()
        self._thread.shutdown()
        return failure


def _end(process: "subprocess.Popen[bytes]", log: IO[bytes], owner: int) -> str | None:
    if os.getpid() != owner or not (process.stdin and process.stdout):
        return None
    # A forked child may hold the pipe open, so the end is said as well.
    with contextlib.suppress(BrokenPipeError), process.stdin:
        process.stdin.write(b"\n")
    with process.stdout, log:
        last = process.stdout.read().splitlines()[-1:]
        process.wait()
    with contextlib.suppress(ValueError, LookupError):
        return str(json.loads(last[0])["error"]["message"])
    return None
