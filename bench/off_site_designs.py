"""The two ways of keeping a result off its site that were not chosen (journal/spares.md), tried on a real result's blobs.

Both send the packed files as they lie on the workers' disks, unpaced, to a real object store at each site.
"""

import itertools
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from lab import SITES, Cluster, s3

STREAMS = 96
LOST, READER = 2, 0


def blobs_by_site(cluster: Cluster, dataset: int) -> list[list[bytes]]:
    """A file may hold several blobs. It ends with the hash and the two lengths of each, and their number."""
    sites: list[dict[str, bytes]] = [{} for _ in range(SITES)]
    for worker in cluster.workers:
        for path in worker.data.glob(f"blobs/{dataset}-*"):
            content, start = path.read_bytes(), 0
            for at in range(-4 - 40 * int.from_bytes(content[-4:], "little"), -4, 40):
                end = start + int.from_bytes(content[at + 32 : at + 36], "little")
                if path.name.endswith(content[at : at + 32].hex()):
                    sites[worker.site][path.name] = content[start:end]
                start = end
    return [list(blobs.values()) for blobs in sites]


def xor(one: bytes, other: bytes) -> bytes:
    length = max(len(one), len(other))
    first, second = (np.frombuffer(it.ljust(length, b"\0"), np.uint8) for it in (one, other))
    return (first ^ second).tobytes()


def compare(cluster: Cluster, dataset: int) -> dict[str, Any]:
    lab, blobs = cluster.lab, blobs_by_site(cluster, dataset)
    stores = [s3.start_server(lab, site, lab.folder / f"objects{site}") for site in range(SITES)]

    def call(caller: int, site: int, method: str, key: str, body: bytes = b"") -> bytes:
        with cluster.clients[caller].machine.entered():
            return bytes(s3.request(stores[site].address, method, f"results/{key}", body))

    def timed(action: Callable[..., object], work: Sequence[tuple[Any, ...]]) -> dict[str, float]:
        before, began = lab.traffic(), time.monotonic()
        with ThreadPoolExecutor(STREAMS) as threads:
            list(threads.map(lambda it: action(*it), work))
        crossed = sum(link["bytes"] for link in lab.traffic().since(before).values())
        return {"seconds": round(time.monotonic() - began, 2), "bytes_between_sites": crossed}

    def refuge(site: int, at: int) -> int:
        return (site + 1 + at % 2) % SITES

    def put(site: int, at: int, there: int) -> None:
        call(site, there, "PUT", f"{site}-{at}", blobs[site][at])

    def read(at: int) -> None:
        assert call(READER, refuge(LOST, at), "GET", f"{LOST}-{at}") == blobs[LOST][at]

    everything = [(site, at) for site in range(SITES) for at in range(len(blobs[site]))]
    timed(put, [(site, at, site) for site, at in everything])
    plain = {
        "writing": timed(put, [(site, at, refuge(site, at)) for site, at in everything]),
        "reading_a_lost_site": timed(read, [(at,) for at in range(len(blobs[LOST]))]),
        "stored_bytes": sum(len(blobs[site][at]) for site, at in everything),
    }

    # Each site keeps the sums of pairs of blobs from the other two. One that is left over is kept as it is.
    Blob = tuple[int, int]
    stripes: list[tuple[int, list[Blob]]] = []
    for keeper in range(SITES):
        sent = [[it for it in everything if it[0] == site and refuge(*it) == keeper] for site in range(SITES)]
        stripes += [(keeper, [it for it in stripe if it]) for stripe in itertools.zip_longest(*sent)]
    sums: list[int] = []

    def encode(keeper: int, stripe: list[Blob]) -> None:
        with ThreadPoolExecutor() as both:
            parts = [*both.map(lambda it: call(keeper, it[0], "GET", f"{it[0]}-{it[1]}"), stripe), b""]
        call(keeper, keeper, "PUT", "sum-{}-{}".format(*stripe[0]), parity := xor(parts[0], parts[1]))
        sums.append(len(parity))

    def decode(keeper: int, stripe: list[Blob]) -> None:
        wanted = next(blobs[site][at] for site, at in stripe if site == LOST)
        sources = [(keeper, "sum-{}-{}".format(*stripe[0]))] + [(s, f"{s}-{at}") for s, at in stripe if s != LOST]
        with ThreadPoolExecutor() as both:
            parts = [*both.map(lambda it: call(READER, it[0], "GET", it[1]), sources), b""]
        assert xor(parts[0], parts[1])[: len(wanted)] == wanted

    parity = {
        "writing": timed(encode, stripes),
        "reading_a_lost_site": timed(decode, [it for it in stripes if any(site == LOST for site, _ in it[1])]),
        "stored_bytes": sum(sums),
    }
    return {"object_store": plain, "parity": parity}
