"""A real server of S3's protocol, `s3s-fs`, and the least client that can use one.

The server checks every request's signature. It keeps each bucket as a folder and each object as a file, so a store that
is written into that folder is in the bucket.
"""

import hashlib
import hmac
import http.client
import time

from .build import tool
from .waiting import wait_until

PORT, REGION = 8014, "us-east-1"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "laboratory-key", "AWS_SECRET_ACCESS_KEY": "laboratory-secret"}
BUCKETS = ("models", "results")


def url(address):
    return f"http://{address}:{PORT}"


def server_command(address, folder, port=PORT):
    """Also makes the buckets."""
    for bucket in BUCKETS:
        (folder / bucket).mkdir(parents=True, exist_ok=True)
    key, secret = CREDENTIALS.values()
    return [tool("s3s-fs"), "--host", address, "--port", str(port), "--access-key", key, "--secret-key", secret, folder]


def start_server(lab, site, folder):
    """On a machine of its own at this site, which is returned."""
    machine = lab.add_machine(f"s3-{site}", site)
    machine.start(server_command(machine.address, folder))

    def answers():
        try:
            with machine.entered():
                return get(machine.address, f"{BUCKETS[0]}/nothing") is None
        except OSError:
            return False

    wait_until(answers, "the object store to answer")
    return machine


def get(address, path):
    """The object `BUCKET/KEY`, or None if there is none."""
    return request(address, "GET", path)


def request(address, method, path, body=b""):
    """With AWS's signature of version 4."""
    (key, secret), now = CREDENTIALS.values(), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope, payload = f"{now[:8]}/{REGION}/s3/aws4_request", hashlib.sha256(body).hexdigest()
    headers = {"host": f"{address}:{PORT}", "x-amz-content-sha256": payload, "x-amz-date": now}
    names = ";".join(headers)
    canonical = "\n".join([method, f"/{path}", "", *map(":".join, headers.items()), "", names, payload])
    claim = "\n".join(["AWS4-HMAC-SHA256", now, scope, hashlib.sha256(canonical.encode()).hexdigest()])
    signature = f"AWS4{secret}".encode()
    for part in [*scope.split("/"), claim]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    proof = f"AWS4-HMAC-SHA256 Credential={key}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
    connection = http.client.HTTPConnection(address, PORT, timeout=60)
    try:
        connection.request(method, f"/{path}", body or None, headers=headers | {"authorization": proof})
        answer = connection.getresponse()
        if answer.status not in (200, 404):
            raise OSError(f"{address} refused {path} with {answer.status}")
        return answer.read() if answer.status == 200 else None
    finally:
        connection.close()
