# N740 A run here takes the guard off a cluster's discarded steps

Status: fixed

Found by: an independent test of the fix of N723.

Tests: `tests/test_rival_simulations.py::test_a_run_here_leaves_a_clusters_steps_guarded_and_its_way_on_open`, `tests/test_rival_simulations.py::test_the_steps_of_a_run_here_stay_guarded_when_solved_again_without_discarding`, `tests/test_rival_simulations.py::test_a_cluster_goes_on_over_days_that_were_solved_here_in_another_cut`, `tests/test_rival_simulations.py::test_a_start_of_the_same_number_on_another_cluster_replaces_no_step`, `tests/test_rival_simulations.py::test_a_mended_day_is_not_replaced_by_the_store_as_it_was_first_loaded`, `tests/test_rival_simulations.py::test_a_run_here_takes_nothing_from_a_folder_of_format_10`

**How it showed.** `simulate --here` of the same store replaced the files of a cluster's `simulate --discard`. The cluster's next run was refused, and any other simulation wrote over them, in 3 runs of 3.

**Cause.** The guard was that of whoever wrote last. A run with the same claim may replace a file, and without `--discard` it left no guard. The receipts by which the first writer goes on named the old bytes.

Two claims were also equal for different heads: `--from-job` of the same number on another cluster, and a store as first loaded against its mended form.

**Fix.**
- A file that takes a discarded step's place is guarded too, and inherits its receipts. No later receipt takes a guard off.
- A claim includes the hash of the job's heads that it starts from. The store as first loaded counts only for receipts of format 10, which have nothing better.
- Digests depend on the cut. So in a folder that a run here has signed, a cluster's run also reads the store in one tile, as that run did.

Leaving the old file in place would have been simpler. But a solve by a corrected release would then have changed nothing, and said nothing.

**Limits.** Those of N698 stay: the files of a `series`, and of format 9 until their simulation has run again. A run here may be refused the folder of a cluster's simulation that has grown, if that has several blocks. Nothing is written then.

**Cost.** That one more reading, of a model that has fitted on one machine. A simulation from a job is not solved anew over its files of format 10 until they are removed.
