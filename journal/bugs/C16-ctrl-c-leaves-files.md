# C16 Ctrl-C leaves half-written files

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_stopping.py::test_ctrl_c_leaves_no_half_written_file`, `tests/test_stopping.py::test_ctrl_c_leaves_no_matrix_without_its_right_hand_side`

**How it showed.** With status 130, `solve --out` sometimes left a hidden `.partial` file of the result's full size. `gallery --out` left `A.npz.partial`, or a new `A.npz` with no new `b.npy`, or a truncated `links.npy` under its real name.

**Cause.** `crates/cli/src/lib.rs` drops the command and exits while a blocking task still holds the file. `Links::save` wrote in place.

**Fix.** A `Draft` has no name until it is whole, or else is removed before the exit. A system's files are named together, and the exit waits for that. The review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review ended `gallery --out` 16 times by SIGINT, SIGTERM and SIGKILL, which left all of its files or none. It also checked `test_ctrl_c_ends_a_solve_and_leaves_no_file`, which now waits for the draft's descriptor and no longer for its name: it signals at the same point, and asserts the same.
