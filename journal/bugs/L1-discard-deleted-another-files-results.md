# L1 `--discard` deleted the results that another file had kept

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_origins.py::test_discard_leaves_the_results_of_a_file_that_observes_something_else`

**How it showed.** Two files had the same scenarios, and observed different wells. The second, with `--discard`, deleted all six results of the first.

**Cause.** A batch is named after its plan, which had `observe` only if nothing else was kept.

**Fix.** A plan has a `label`, in which the command puts the hash of `observe`. The zones themselves would have counted against the plan's size.

**Cost.** A file whose `observe` has changed is solved again. `fetch --zones` reads other wells from results that are kept.
The very same file with `--discard` still collects and deletes its batch, as the documents say.
