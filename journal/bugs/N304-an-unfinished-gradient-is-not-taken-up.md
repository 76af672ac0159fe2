# N304 An unfinished gradient is not taken up

Status: fixed

Found by: adding `gradient` to the table of writers.

Tests: `tests/test_every_writer.py::test_a_command_that_is_killed_leaves_the_old_or_the_new`

**How it showed.** `gradient STORE --out x.zarr` was interrupted, or met a full disk. The same command was then refused, because `x.zarr` exists. What is left does not pass for an output.

**Cause.** An unfinished store is taken up only by an export with the same token, and a gradient's token had the hashes of its heads and of its adjoint. A store is solved again by each run, and with `--discard` so is a job's adjoint, to other last bits.

**Fix.** The token has only what was asked: the job or the store's variables, the objective, and the parameters. Both hashes moved to the store's state, which a new run takes over as `simulate` does.
That fences off the earlier run's writers, so no store has chunks from two adjoints.
