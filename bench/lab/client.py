"""A user's seat in the lab: the `freewheel` command line and the HTTP API, from one machine."""

import json
import os
import subprocess

from .build import program
from .https import exchange

API_PORT = 7701


class CommandFailed(Exception):
    def __init__(self, arguments, status, last_line):
        super().__init__(f"freewheel {' '.join(map(str, arguments))} ended with status {status}: {last_line}")
        self.status, self.last_line = status, last_line


def api_url(worker):
    return f"https://{worker.address}:{API_PORT}"


class Client:
    def __init__(self, machine, workers, credentials):
        self.machine, self._credentials = machine, credentials
        self._workers = sorted(workers, key=lambda worker: worker.site != machine.site)

    def spawn(self, *arguments, via=None, **options):
        """Starts `freewheel ARGUMENTS...`, told of the workers `via`: by default all, its own site's first."""
        connection = {
            "FREEWHEEL_API": ",".join(map(api_url, via or self._workers)),
            "FREEWHEEL_CREDENTIALS": str(self._credentials),
        }
        return self.machine.spawn([program("freewheel"), *arguments], env=os.environ | connection, **options)

    def stream(self, *arguments, via=None):
        """Each line of the command's JSON as it comes. Raises `CommandFailed` after the last, if it failed."""
        process, value = self.spawn(*arguments, "--json", via=via, stdout=subprocess.PIPE), None
        with process.stdout:
            try:
                for line in process.stdout:
                    yield (value := json.loads(line))
                process.wait()
            finally:
                process.kill()
        if process.returncode != 0:
            raise CommandFailed(arguments, process.returncode, value)

    def __call__(self, *arguments, via=None):
        """The last line of the command's JSON, as in `client("submit", "basin", "--wait")["snapshot"]`."""
        return [None, *self.stream(*arguments, via=via)][-1]

    def request(self, method, path, body=None, via=None, timeout=30):
        """One request to one worker, never retried: the status and the body's bytes. No answer is an OSError."""
        token = {"Authorization": "Bearer " + (self._credentials / "token").read_text().strip()}
        url = api_url(via or self._workers[0]) + path
        return exchange(self.machine, method, url, self._credentials, body, token, timeout=timeout)
