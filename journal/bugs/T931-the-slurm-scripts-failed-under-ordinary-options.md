# T931 The Slurm scripts failed under ordinary options

Status: fixed

Found by: an independent test of what is assumed of other programs.

Tests: `tests/test_deploying.py::test_a_guest_gets_its_whole_node_under_ordinary_options`

**How it showed.** With `--exclusive` a guest got one core of its node. With `--export=PATH` it exited for want of a cluster file.

**Cause.** The scripts asked for one core where the allocation named no number. `srun` also inherits `--export`, and so dropped the scripts' own variables.

**Fix.** Both scripts name a number of cores only if the allocation does, and run `srun --export=ALL`.
