# O10 `cluster up` and `cluster down` report what they have not done

Status: open

Tests: `tests/test_up_and_down.py::test_down_in_a_renamed_folder_stops_the_cluster_or_says_that_it_could_not`, `tests/test_up_and_down.py::test_down_stops_all_that_two_ups_at_once_have_started`, `tests/test_up_and_down.py::test_a_copy_of_a_running_cluster_is_not_said_to_be_up`

**How it showed.** After two `cluster up` at once, or in a folder that was renamed while it ran, `down` says "The cluster is down" and leaves processes running. `up --dir COPY`, beside the running original, often says that the copy is up, and later commands then act on the original.

**Cause.** The loser's ids replace the winner's (`local_cluster/process.rs`). A process is known by the path in its command line. `up` counts whichever workers answer at its addresses (`local_cluster/mod.rs`).

**Proposed fix.** Lock the folder during `up` and `down`. Know a process by a lock that it holds in its folder, and count only those.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
