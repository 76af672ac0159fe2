"""Blocks uploaded by hand, each sound by itself, that are not the parts of one system."""

import struct
import time

import numpy as np
import pytest

from local_cluster import LocalCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites", 1, "--workers", 2) as cluster:
        yield cluster


def stored_form(block, own, halo, sends):
    """A block with 4 on its diagonal, whose first row has -1 for each row of its halo. Those are the other block's."""
    rows, points = len(own), own + halo
    first = sorted([0, *range(rows, len(points))], key=points.__getitem__)
    is_adjacent = bool(halo or sends)
    arrays = [
        ("<u4", [block, 1 - block][: 1 + is_adjacent]),
        ("<u4", [rows, len(points)]),
        *[("u1", [])] * 2,  # It has no cells of a grid, and no stencils.
        ("<u8", points),
        ("<u4", [0, *range(len(first), len(first) + rows)]),
        ("<u4", [*first, *range(1, rows)]),
        ("<f8", [*(-1 if point else 4 for point in first), *[4] * (rows - 1)]),
        *[("<u4", range(rows, len(points))), ("<u4", [own.index(row) for row in sends])] * is_adjacent,
        ("u1", []),
    ]
    parts = (struct.pack("<Q", len(values)) + np.array(values, kind).tobytes() for kind, values in arrays)
    return b"FWPATCH\x01" + b"".join(part + bytes(-len(part) % 8) for part in parts)


def load_blocks(cluster, name, blocks):
    """Loads two blocks, each given as its own rows, its halo and the rows that it sends."""
    unknowns = sum(len(own) for own, _, _ in blocks)
    traits = ["symmetric", "closed", "advective", "non_diffusive", "has_lenses", "has_dense_rows", "is_aquifer"]
    layout = dict.fromkeys(traits, False) | {
        "unknowns": unknowns,
        "nonzeros": 2 * unknowns,
        "overlap": 0,
        "sites": ["site0"],
        "blocks": [
            {"site": 0, "rows": len(own), "cost": len(own), "span": {"start": 0, "end": unknowns}}
            for own, _, _ in blocks
        ],
    }
    load = cluster.ask("POST", "/v1/loads", {"name": name, "layout": layout})
    sent = {part: {"dataset": load[part], "blocks": []} for part in ["rows", "rhs"]}
    while not (places := cluster.ask("GET", f"/v1/datasets/{load['rows']}/sites/site0")):
        time.sleep(0.1)
    for block, place in enumerate(places):
        known = cluster.ask("POST", "/v1/layouts", layout, api=place["home"])["hash"]

        def put(part, route, body, block=block, place=place):
            path = f"/v1/datasets/{load[part]}/blocks/{block}/{route}&mirror={place['mirror']}"
            sent[part]["blocks"].append(cluster.ask("PUT", path, body, api=place["home"])["hash"])

        put("rows", f"rows?layout={known}", stored_form(block, *blocks[block]))
        rhs = np.full(len(blocks[block][0]), 4.0 + 8 * block).tobytes()
        put("rhs", f"values?extent=stored&rows={load['rows']}&rows_hash={sent['rows']['blocks'][-1]}", rhs)
    cluster.ask("POST", f"/v1/loads/{load['model']}/finish", sent)


def solve(cluster, name, blocks):
    """Returns the ended job."""
    load_blocks(cluster, name, blocks)
    job = cluster.ask("POST", "/v1/jobs", {"model": name, "key": name, "time_limit_s": 100})
    while (job := cluster.ask("GET", f"/v1/jobs/{job['id']}"))["state"] in ("queued", "running"):
        time.sleep(0.1)
    return job


def test_blocks_that_fit_together_are_certified(cluster):
    job = solve(cluster, "sound", [([0, 1], [2], [0]), ([2, 3], [0], [2])])
    values = np.frombuffer(cluster.call("GET", f"/v1/jobs/{job['id']}/values")[1])
    assert job["certified"] and values == pytest.approx([28 / 15, 1, 52 / 15, 3], rel=1e-7)


@pytest.mark.parametrize(
    "name, blocks, mention",
    [
        ("one row twice", [([0], [], []), ([0], [], [])], "exactly once"),
        ("another row is sent", [([0, 1], [2], [0]), ([2, 3], [0], [3])], "halo"),
        ("too few are sent", [([0, 1], [2, 3], [0]), ([2, 3], [0], [2])], "halo"),
        ("one-sided", [([0, 1], [2], []), ([2, 3], [], [])], "does not list it"),
    ],
)
def test_blocks_that_do_not_fit_together_end_the_job_with_the_reason(cluster, name, blocks, mention):
    job = solve(cluster, name, blocks)
    assert not job["certified"] and mention in job["message"], job
