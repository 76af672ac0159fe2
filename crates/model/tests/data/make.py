#!/usr/bin/env python3
"""Has SciPy and NumPy write the files that formats.rs reads. Run it in this folder."""

import gzip
from pathlib import Path

import numpy as np
import scipy.io
from scipy import sparse

general = np.array([[4, -1, 0, 0], [-2, 5, -1, 0], [0, 0, 6, -3], [-1, 0, -2, 7]], float)
csr, b = sparse.csr_matrix(general), np.array([1.0, 0.0, -3.0, 4.0])

for name in ["csr", "csc", "coo", "dia"]:
    sparse.save_npz(f"A-{name}.npz", csr.asformat(name), compressed=False)
sparse.save_npz("A-bsr.npz", csr.tobsr((2, 1)), compressed=False)
sparse.save_npz("A-deflated.npz", csr)
sparse.save_npz("A-float32.npz", csr.astype("f4"))
sparse.save_npz("A-int16.npz", csr.astype("i2"))
wide = csr.copy()
wide.indices, wide.indptr = wide.indices.astype("i8"), wide.indptr.astype("i8")
sparse.save_npz("A-wide-indices.npz", wide)
untidy = ([-1, 3, 1, -1, 5, -2, 0, 6, -3, 7, -2, -1.0], [1, 0, 0, 2, 1, 0, 3, 2, 3, 3, 2, 0], [0, 3, 7, 9, 12])
sparse.save_npz("A-untidy.npz", sparse.csr_matrix(untidy))
scipy.io.mmwrite("A-coordinate.mtx", csr, comment="a comment")
scipy.io.mmwrite("A-array.mtx", general)
Path("A-packed.mtx.gz").write_bytes(gzip.compress(Path("A-coordinate.mtx").read_bytes(), mtime=0))
for integer in [">i4", ">i8"]:
    with open(f"A-{integer[1:]}.petsc", "wb") as file:
        np.r_[1211216, 4, 4, csr.nnz, np.diff(csr.indptr), csr.indices].astype(integer).tofile(file)
        csr.data.astype(">f8").tofile(file)
        np.r_[1211214, 4].astype(integer).tofile(file)
        b.astype(">f8").tofile(file)

scipy.io.mmwrite("sum-coordinate.mtx", csr + csr.T, symmetry="symmetric")
scipy.io.mmwrite("sum-array.mtx", general + general.T, symmetry="symmetric")

np.save("b-float64.npy", b)
np.save("b-big-endian.npy", b.astype(">f4"))
np.save("b-int8-square.npy", b.astype("i1").reshape(2, 2))
scipy.io.mmwrite("b-array.mtx", b[:, None])
scipy.io.mmwrite("b-coordinate.mtx", sparse.coo_matrix(b[:, None]))

np.save("bad-complex.npy", b.astype(complex))
np.save("bad-fortran.npy", np.asfortranarray(b.reshape(2, 2)))
sparse.save_npz("bad-oblong.npz", csr[:3])
np.savez("bad-dense.npz", A=general)
