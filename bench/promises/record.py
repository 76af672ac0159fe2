"""A record: a folder with `record.jsonl`, the files that were sent, and the vectors that came back.

Every line has a `kind` and the time `at`. A command makes a "call" line before it starts, an "answer" line for each
value that it prints, and an "end" line. Other lines are notes: models, jobs asked for, faults, phases.
"""

import json
import threading
import time
from pathlib import Path


class Record:
    def __init__(self, folder):
        self.folder = Path(folder).resolve()
        for part in ("sent", "fetched"):
            (self.folder / part).mkdir(parents=True, exist_ok=True)
        self._file = (self.folder / "record.jsonl").open("a")
        self._lock = threading.Lock()
        # Unix time, to read beside the workers' logs, but it never steps back.
        self._epoch = time.time() - time.monotonic()
        self.listeners = []

    def note(self, kind, **fields):
        with self._lock:
            line = {"at": self._epoch + time.monotonic(), "kind": kind, **fields}
            print(json.dumps(line), file=self._file, flush=True)
        for listener in self.listeners:
            listener(line)


def read(folder):
    """All whole lines: the last may still be being written."""
    return [json.loads(line) for line in Path(folder, "record.jsonl").read_text().split("\n")[:-1]]
