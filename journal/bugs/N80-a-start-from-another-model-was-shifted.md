# N80 A start from another model's result was shifted to other cells

Status: fixed

Found by: an independent tester of the core.

Tests: `tests/test_starts.py::test_a_result_is_refused_as_a_start_where_an_inactive_cell_has_moved`, `tests/test_starts.py::test_nor_is_it_the_past_of_a_time_step_there`, `tests/test_starts.py::test_it_is_taken_by_another_model_with_the_same_active_cells`

**How it showed.** Two models differed in where one inactive cell lay. A job on one took `from_job` of the other, and was certified with a true reduction of 2.1e-3 for the 1e-4 that was asked. A time step was 4.7 to 14.5 m out.

**Cause.** A block of a vector has no row numbers, and the coordinator compared only the blocks' sizes and spans. Every value between the two cells landed in the next cell.

**Fix.** Before a job or a batch is submitted from another model's result, the worker compares which unknowns the blocks own, and refuses if they differ (`api/src/server/starts.rs`). Models that stem from one load, or have the same rows, need no comparison, and nor do full tiles or single runs of rows. The first two tests fail on `dd2d9d99`.

**Cost.** A job with `from_job` reads that job's record from the nearest member of etcd. The first on another model with holes or a graph's cut fetches each block's runs of row numbers. Not timed.

**Attempt to break it.** An independent tester made 64 starts across 16 pairs of models with random holes, in 1 to 9 blocks, as jobs, edited jobs, steps and batches. All 32 with a moved cell were refused, and all 32 with the same cells were certified. The case that first showed it is refused too.
