# O10 `cluster up` and `cluster down` report what they have not done

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_up_and_down.py::test_down_in_a_renamed_folder_stops_the_cluster_or_says_that_it_could_not`, `tests/test_up_and_down.py::test_down_stops_all_that_two_ups_at_once_have_started`, `tests/test_up_and_down.py::test_a_copy_of_a_running_cluster_is_not_said_to_be_up`, `tests/test_up_and_down.py::test_down_in_a_copy_of_hard_links_leaves_the_original_running`

**How it showed.** After two `cluster up` at once, or in a folder that was renamed while it ran, `down` says "The cluster is down" and leaves processes running. `up --dir COPY`, beside the running original, often says that the copy is up, and later commands then act on the original.

**Cause.** The loser's ids replace the winner's (`local_cluster/process.rs`). A process is known by the path in its command line. `up` counts whichever workers answer at its addresses (`local_cluster/mod.rs`).

**Fix.** `up` and `down` lock the folder. A process is also known by the log that it has open, which a rename keeps and a copy does not. `up` refuses a folder that was moved while it ran, and one whose ports somebody else holds. The review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review went through a link to the folder, rotated the logs, and copied the folder by hard links. **The last was a new bug:** the copy had the very same log, so `up` called it moved and `down` stopped the original.
A process is now known by the name of its open log, which follows a rename. The last test fails without that.
Later `up` once refused the port of a member that had just been killed, in a test on a loaded machine. By reading, a process loses its name before its ports, so `up` now waits up to 2 s for those. No test stages that race.
