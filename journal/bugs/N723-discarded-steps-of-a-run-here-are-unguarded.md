# N723 The files of `simulate --here --discard` were not guarded

Status: fixed

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_the_discarded_steps_of_a_run_here_are_guarded`, `tests/test_rival_simulations.py::test_a_run_here_keeps_its_folder_as_its_store_grows_but_not_once_a_day_is_changed`, `tests/test_rival_simulations.py::test_a_steady_state_is_guarded_where_its_file_is_the_only_copy`

**How it showed.** Any other simulation with the same `--out` replaced them. So it did a steady model's `0.npy`.

**Cause.** Neither got a receipt.

**Fix.** They get N724's receipts, which go by the data up to each step, so a store that has grown keeps its folder. A steady state on a cluster gets none: `--discard` does not delete its job, so its file is no only copy.

**Cost.** `--here` reads what lies along time once more, if it discards or its folder has receipts. To solve a changed model into such a folder takes removing the files.
