# N77 Another cluster's heads in an `--out` folder were passed off as this run's

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_tidying.py::test_another_clusters_files_are_not_taken_for_the_discarded_steps_of_a_series`, `tests/test_tidying.py::test_nor_for_those_of_a_simulation`

**How it showed.** `series --discard --out heads` ran on one cluster, on another with other data, and on the first again. The last run ended with 0 and told of a certified 0.136, but the file held the other's 10.497. `simulate --discard` had the same hole.

**Cause.** A receipt named its job by number or by key, and new clusters count alike.

**Fix.** A receipt also has a hash of its content: for a series that of the heads, which its notes have, and for a simulation that of the store's variables and the job's options.
Numbers coincide only by chance, so the tests write another run's numbers into the receipts.

**Cost.** Earlier receipts count for nothing. A series then begins anew, and a simulation on a cluster names the deleted step and says how to solve it again.

**Attempt to break it.** An independent tester repeated the case on two real clusters whose numbers coincided, 6 times, and no file was the other's. Ten simulations with `--discard`, some with boundaries or wells that vary, were run again, and each still passed over what it had saved.
