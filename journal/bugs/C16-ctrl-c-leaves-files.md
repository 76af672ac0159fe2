# C16 Ctrl-C leaves half-written files

Status: fixed

Tests: `tests/test_stopping.py::test_ctrl_c_leaves_no_half_written_file`, `tests/test_stopping.py::test_ctrl_c_leaves_no_matrix_without_its_right_hand_side`

**How it showed.** With status 130, `solve --out` sometimes left a hidden `.partial` file of the result's full size. `gallery --out` left `A.npz.partial`, or a new `A.npz` with no new `b.npy`, or a truncated `links.npy` under its real name.

**Cause.** `crates/cli/src/lib.rs` drops the command and exits while a blocking task still holds the file. `Links::save` wrote in place.

**Fixed in part.** Since `a49c060` every file is written as a draft with no name, and is named once it is whole. The first test fails on `9350df9` and now passes. The review's reproduction finds nothing left, in two runs of two.

**What is left.** `System::save` names `A.npz`, syncs the folder, and then names `b.npy`. Ctrl-C in between still leaves the one without the other: the second test shows that, on a disk that is slow to sync, and is expected to fail.
By reading, a hidden draft can also be left in the instant between its link and its rename, and on a file system that has no unnamed files.

**Fix.** A `Draft` has no name until it is whole, or else is removed before the exit. A system's files are named together, and the exit waits for that. The review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** Not yet made.
