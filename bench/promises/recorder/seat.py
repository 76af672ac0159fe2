"""A place from which `freewheel` commands are run and recorded."""

import json
import os
import random
import signal
import subprocess
import threading
import time
import uuid
from dataclasses import dataclass

from lab.build import program

PATIENCE_SECONDS = 5
HUNG_SECONDS = 90
"""A command that has neither finished nor given up by now never will."""
UNREACHABLE = 1


@dataclass
class Outcome:
    status: int | None
    """None if we stopped the command."""
    value: object
    """The last that it printed."""

    @property
    def succeeded(self):
        return self.status == 0

    @property
    def unanswered(self):
        return self.status in (UNREACHABLE, None)


class Seat:
    def __init__(self, name, record, urls, credentials, spawn=subprocess.Popen):
        self.name, self.record, self._urls, self._spawn = name, record, urls, spawn
        self._connection = os.environ | {"FREEWHEEL_CREDENTIALS": str(credentials)}

    def run(self, verb, *arguments, follow_seconds=None, patience=PATIENCE_SECONDS, via=None, **about):
        """Asks the workers, or those at `via`, in a random order, so that those that are behind are asked too.

        `about` tells the checker what the command concerns. A stream is left after `follow_seconds`.
        """
        call, urls = uuid.uuid4().hex[:10], list(via or self._urls)
        random.shuffle(urls)
        arguments = [str(argument) for argument in arguments]
        self.record.note("call", call=call, seat=self.name, verb=verb, arguments=arguments, via=urls[0], about=about)
        process = self._spawn(
            [program("freewheel"), verb, *arguments, "--json", "--patience", str(patience)],
            env=self._connection | {"FREEWHEEL_API": ",".join(urls)},
            cwd=self.record.folder,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        timer = threading.Timer(follow_seconds or HUNG_SECONDS, process.kill)
        timer.daemon, value = True, None
        timer.start()
        with process:
            for line in process.stdout:
                if line.endswith(b"\n"):
                    self.record.note("answer", call=call, value=(value := json.loads(line)))
            complaint = process.stderr.read().decode(errors="replace")[-2000:]
        timer.cancel()
        status = None if process.returncode == -signal.SIGKILL else process.returncode
        self.record.note("end", call=call, status=status, hung=status is None and not follow_seconds, stderr=complaint)
        return Outcome(status, value)

    def insist(self, give_up, verb, *arguments, **options):
        """Repeats a command, as the guarantees say that one may, until it is answered or `give_up()`."""
        while (outcome := self.run(verb, *arguments, **options)).unanswered and not give_up():
            time.sleep(0.2)
        return outcome

    def fetch(self, job, snapshot=None, rows=None, give_up=lambda: True, **about):
        file = f"fetched/{job}-{uuid.uuid4().hex[:8]}.npy"
        arguments = [job, "--out", file]
        arguments += ["--snapshot", snapshot] if snapshot is not None else []
        arguments += ["--range", "{}:{}".format(*rows)] if rows else []
        return self.insist(give_up, "fetch", *arguments, job=job, snapshot=snapshot, rows=rows, file=file, **about)
