"""One HTTPS exchange, sent from a machine of the lab."""

import http.client
import json
import ssl
from contextlib import closing
from urllib.parse import urlsplit


def exchange(machine, method, url, credentials, body=None, headers=None, identity=None, timeout=30):
    """The status and the body's bytes. No answer is an OSError."""
    context = ssl.create_default_context(cafile=credentials / "authority.pem")
    # The authority vouches for members of the cluster, wherever they are.
    context.check_hostname = False
    if identity:
        context.load_cert_chain(credentials / f"{identity}.pem", credentials / f"{identity}.key")
    origin = urlsplit(url).netloc
    headers = {"Content-Type": "application/json"} | (headers or {})
    with closing(http.client.HTTPSConnection(origin, timeout=timeout, context=context)) as connection:
        with machine.entered():
            connection.connect()
        try:
            connection.request(method, url.partition(origin)[2], None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read()
        except http.client.HTTPException as error:
            raise ConnectionError(f"{url}: {error!r}") from error
