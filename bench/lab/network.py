"""Every machine is a namespace wired to its site's router, and the routers are joined by the slow links.

    machine ── veth ── router ── TUN ── emulator ── TUN ── router ── veth ── machine

Machine n of site s has the address 10.s.x.y. No wire leads out of the lab, so nothing sent in it can leave.
"""

import fcntl
import os
import random
import struct
import threading
from contextlib import nullcontext
from dataclasses import dataclass

from .build import tool
from .fleet import SITES
from .links import Links
from .namespace import Namespace

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
GATEWAY = "10.255.0.1"
# Fixed hardware addresses spare us ARP, whose table is shared by all namespaces and too small for 1,000 machines.
ROUTER_MAC, MACHINE_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"

# What an administrator does for a long fat link, and what the lockstep rivals were given.
TCP_SETTINGS = {
    "net.ipv4.tcp_slow_start_after_idle": 0,
    "net.ipv4.tcp_rmem": "4096 8388608 33554432",
    "net.ipv4.tcp_wmem": "4096 8388608 33554432",
}
SLOW_ROUTE = "mtu 1500 initcwnd 300 initrwnd 1400"


class Unavailable(RuntimeError):
    """This lab cannot do that: it lacks privileges, or its fleet has no slow links."""


@dataclass(frozen=True)
class Host:
    """A machine's place in the network."""

    site: int
    address: str
    namespace: Namespace | None = None

    def entered(self):
        return self.namespace.entered() if self.namespace else nullcontext()


def network_of(site):
    return f"10.{site}.0.0/16"


def why_no_namespaces():
    if not tool("ip"):
        return "iproute2 is not installed"
    try:
        Namespace().close()
        os.close(os.open("/dev/net/tun", os.O_RDWR))
    except OSError as error:
        return str(error)
    return None


class Sites:
    def __init__(self, janitor, link, spare_cores) -> None:
        self._routers = [_router() for _ in range(SITES)] if link else [_router()] * SITES
        self._namespaces = set(self._routers)
        self._rules, self._lock = set(), threading.Lock()
        self.links = None
        if link:
            devices = [_open_tun(router) for router in self._routers]
            self.links = Links(janitor, devices, link, spare_cores)
            for device in devices:
                os.close(device)

    def add_host(self, site, number):
        namespace = Namespace()
        self._namespaces.add(namespace)
        (address, near, far), wire = self._place(site, number), f"wire{number}"
        self._routers[site].ip(
            f"link add {wire} address {ROUTER_MAC} mtu 65535 type veth"
            f" peer name eth0 address {MACHINE_MAC} mtu 65535 netns {namespace.path}",
            f"link set {wire} up",
            f"neighbour add {address} lladdr {MACHINE_MAC} dev {wire} nud permanent",
            f"route add {address} dev {wire}",
        )
        via = f"via {GATEWAY} dev eth0 onlink congctl cubic"
        namespace.sysctl(TCP_SETTINGS)
        namespace.ip(
            "link set lo up",
            "link set eth0 up",
            f"address add {address}/32 dev eth0",
            f"neighbour add {GATEWAY} lladdr {ROUTER_MAC} dev eth0 nud permanent",
            f"route add {near} {via}",
            f"route add {far} {via} {SLOW_ROUTE if self.links else ''}",
        )
        return Host(site, address, namespace)

    def _place(self, site, number):
        """A machine's address, its site's network, and the network beyond."""
        return f"10.{site}.{number // 250}.{number % 250 + 1}", network_of(site), "10.0.0.0/8"

    def block(self, host, direction, other="all"):
        """Silently drops every packet "from" or "to" a host, if its other end is this address or network."""
        ends = (host.address, other) if direction == "from" else (other, host.address)
        rule = "from {} to {} blackhole".format(*ends)
        with self._lock:
            if (host, rule) not in self._rules:
                self._routers[host.site].ip(f"rule add {rule}")
                self._rules.add((host, rule))

    def unblock(self, only=None):
        with self._lock:
            for host, rule in [pair for pair in self._rules if only in (None, pair[0])]:
                self._routers[host.site].ip(f"rule delete {rule}")
                self._rules.remove((host, rule))

    def close(self):
        for namespace in self._namespaces:
            namespace.close()


class Loopback:
    """The network of a lab without privileges: an address for each machine, and nothing between them."""

    links = None

    def __init__(self):
        # Somewhere of its own in 127.0.0.0/8, so that labs that run at once can use the same ports.
        self._first = random.SystemRandom().randrange(1 << 16, 250 << 16)

    def add_host(self, site, number):
        return Host(site, "127.{}.{}.{}".format(*(self._first + number).to_bytes(3, "big")))

    def block(self, host, direction, other="all"):
        raise Unavailable("cutting a machine off needs network namespaces: run as root")

    def unblock(self, only=None):
        pass

    def close(self):
        pass


def _router():
    router = Namespace()
    router.sysctl({"net.ipv4.ip_forward": 1, "net.ipv4.conf.all.rp_filter": 0, "net.ipv4.conf.default.rp_filter": 0})
    router.ip("link set lo up", f"address add {GATEWAY}/32 dev lo")
    return router


def _open_tun(router):
    with router.entered():
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"wan0", IFF_TUN | IFF_NO_PI))
    router.ip("link set wan0 mtu 1500 txqueuelen 20000 up", "route add 10.0.0.0/8 dev wan0")
    return device
