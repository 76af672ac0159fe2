"""The lab: real processes as three sites on one computer, behind slow links, with slow machines and faults.

    with Lab(Fleet.riverbend(workers=6), keep="evidence/logs") as lab:
        cluster = Cluster(lab)                      # etcd and the workers, with TLS
        cluster.client("load", "basin:side=200", "--name", "basin")
        job = cluster.client("submit", "basin")     # any command; its JSON comes back

        cluster.coordinator().kill()                # or pause, resume, restart, wipe, throttle, isolate, rejoin
        cluster.etcd.members[1].pause()             # etcd's machines are machines too; see also `etcd.replace`
        lab.partition(site=2, incoming=False)
        lab.links.shape(mbit=22, loss=0.01)
        lab.heal()

        for report in cluster.clients[1].stream("watch", job["id"]):
            print(report["state"])
        status, body = cluster.client.request("GET", "/v1/jobs", via=cluster.workers[3])

Clients and faults may be driven from several threads. Several labs can run at once. Without root there is no delay,
throttling or partition: the lab says so, and asking for one raises `Unavailable`.
"""

from .client import Client, CommandFailed
from .cluster import Cluster
from .fleet import SITES, Fleet, Link
from .lab import Lab
from .machine import Machine
from .network import Unavailable
from .waiting import wait_until

__all__ = [
    "SITES",
    "Client",
    "Cluster",
    "CommandFailed",
    "Fleet",
    "Lab",
    "Link",
    "Machine",
    "Unavailable",
    "wait_until",
]
