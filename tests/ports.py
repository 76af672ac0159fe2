"""Ports for servers that must be told one, and that no other test can take before the server has."""

import contextlib
import random
import socket

CLUSTER_PORTS = range(8192, 9984, 32)
"""The first of each cluster's. `cluster up` chooses its own from higher ones, and so does the kernel."""

_reservations = []


def reserved_port():
    """It stays bound, with nobody listening. So the kernel gives it to nobody else, and yet a server may listen on it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("", 0))
    _reservations.append(reservation)
    return reservation.getsockname()[1]


@contextlib.contextmanager
def ports_of_a_cluster():
    """The first of 32. Left to itself, `cluster up` may take those of another test's workers while these are stopped."""
    for first in random.Random().sample(CLUSTER_PORTS, len(CLUSTER_PORTS)):
        # The name is known wherever the ports are, and goes with its process.
        with socket.socket(socket.AF_UNIX) as claim:
            try:
                claim.bind(f"\0freewheel-ports-{first}")
                for port in range(first, first + CLUSTER_PORTS.step):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first
            return
    raise OSError("every range of ports is taken")
