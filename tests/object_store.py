"""A real server of S3's protocol on this machine, behind a gateway that a test can make misbehave."""

import contextlib
import http.client
import socket
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from lab import s3
from lab.waiting import wait_until
from ports import reserved_port

LATE = {"AWS_SESSION_TOKEN": "late"}


class ObjectStore:
    """Each bucket is a folder within `folder`. `environment` leads a process to it.

    `fault(request)` sees every request first. If it returns a status and a body, those are the answer.
    A request has `verb`, which is LIST for a listing, `key`, which begins with the bucket, and `headers`.
    """

    def __init__(self, folder):
        self.folder, self.fault = folder, lambda request: None
        self.is_holding, self._released, self._turn = threading.Event(), threading.Event(), threading.Lock()
        self._begins_hold = lambda request: False

    def hold_from(self, wanted):
        """From the first request that is wanted, holds up all of a process that has `LATE` in its environment."""
        self._begins_hold = wanted

    def release(self):
        self._released.set()

    def forward(self, request, body):
        """One at a time, so that none of the late process's is under way once the hold has begun."""
        with self._turn:
            is_late = request.headers["x-amz-security-token"] == LATE["AWS_SESSION_TOKEN"]
            if not (is_late and (self.is_holding.is_set() or self._begins_hold(request))):
                return self._ask(request, body)
            self.is_holding.set()
        self._released.wait()
        with self._turn:
            return self._ask(request, body)

    def _ask(self, request, body):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port)) as server:
            server.request(request.command, request.path, body, dict(request.headers))
            response = server.getresponse()
            return response.status, response.read(), response.headers

    def __enter__(self):
        self.port = reserved_port()
        command = s3.server_command("127.0.0.1", self.folder, self.port)
        self._server = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        self._gateway = _Gateway(("127.0.0.1", 0), _Request)
        self._gateway.store = self
        threading.Thread(target=self._gateway.serve_forever, args=[0.05], daemon=True).start()
        self.environment = s3.CREDENTIALS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self._gateway.server_port}"}
        wait_until(self._listens, "the object store to listen")
        return self

    def __exit__(self, *_):
        self._gateway.shutdown()
        self._server.kill()
        self._server.wait()
        self.release()
        self._gateway.server_close()

    def _listens(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0


class _Gateway(ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_):
        """A client that has failed leaves its other requests."""


class _Request(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def serve(self):
        url, body = urlsplit(self.path), self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.verb, self.key, query = self.command, unquote(url.path[1:]), dict(parse_qsl(url.query))
        if "list-type" in query:
            self.verb, self.key = "LIST", f"{self.key.rstrip('/')}/{query.get('prefix', '')}"
        if fault := self.server.store.fault(self):
            (status, answer), headers = fault, {}
        else:
            status, answer, headers = self.server.store.forward(self, body)
        self.send_response(status)
        self.send_header("Content-Length", headers.get("Content-Length", len(answer)))
        for name in filter(headers.get, ["ETag", "Last-Modified", "Content-Range"]):
            self.send_header(name, headers[name])
        self.end_headers()
        self.send_body(b"" if self.command == "HEAD" else answer)

    def send_body(self, body):
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_DELETE = serve

    def log_message(self, *_):
        pass
