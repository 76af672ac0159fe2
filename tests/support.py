"""Running the binary, making small systems, and judging answers with SciPy alone."""

import json
import os
import struct
import subprocess
from dataclasses import dataclass

import numpy as np
from scipy import sparse

from lab.build import program

CERTIFIED, BAD_INPUT, NOT_CERTIFIED = 0, 2, 3


@dataclass
class Outcome:
    status: int
    stdout: str
    stderr: str

    @property
    def lines(self):
        return [json.loads(line) for line in self.stdout.splitlines()]

    def json(self, status=0):
        assert self.status == status, self
        return self.lines[-1]


def freewheel(*arguments, **environment):
    command = [program("freewheel"), *map(str, arguments)]
    done = subprocess.run(command, env=os.environ | environment, capture_output=True, text=True, timeout=240)
    assert "panicked" not in done.stderr and done.returncode >= 0, done
    return Outcome(done.returncode, done.stdout, done.stderr)


def aquifer(side=40, seed=1):
    """Flow between the cells of an uneven square, drained along one edge, and numbered at random."""
    random = np.random.default_rng(seed)
    step = sparse.diags([-1.0, 1.0], [0, 1], shape=(side - 1, side))
    gradient = sparse.vstack([sparse.kron(step, sparse.eye(side)), sparse.kron(sparse.eye(side), step)])
    conductance = sparse.diags(random.lognormal(size=gradient.shape[0]))
    a = gradient.T @ conductance @ gradient + sparse.diags((np.arange(side**2) < side).astype(float))
    order = random.permutation(side**2)
    a = a.tocsr()[order][:, order]
    a.eliminate_zeros()
    return a.sorted_indices(), random.uniform(size=side**2)


def save_system(folder, a, b):
    folder.mkdir(exist_ok=True)
    sparse.save_npz(folder / "A.npz", sparse.csr_matrix(a))
    np.save(folder / "b.npy", b)
    return folder


def relative_residual(a, b, x):
    return np.linalg.norm(b - a @ x) / np.linalg.norm(b)


def blobs_in(content):
    """The hash, place and plain length of each blob in a worker's file. None of them if its index is unreadable."""
    index_bytes, start = 40 * int.from_bytes(content[-4:], "little"), 0
    if 0 < index_bytes < len(content):
        for name, length, plain_length in struct.iter_unpack("<32sII", content[-4 - index_bytes : -4]):
            yield name.hex(), slice(start, start := start + length), plain_length


def with_rotten_values(content):
    """A bit is flipped in each blob of a worker's file, and none in its index. Only a hash can tell."""
    spoilt = bytearray(content)
    for _, place, _ in blobs_in(content):
        spoilt[(place.start + place.stop) // 2] ^= 1
    assert spoilt != content
    return bytes(spoilt)
