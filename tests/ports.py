"""Ports for servers that must be told one, and that no other test can take before the server has."""

import socket

_reservations = []


def reserved_port():
    """It stays bound, with nobody listening. So the kernel gives it to nobody else, and yet a server may listen on it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("", 0))
    _reservations.append(reservation)
    return reservation.getsockname()[1]
