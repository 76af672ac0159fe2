# O11 An upgrade gave a cluster that never answered

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_upgrading.py::test_what_an_earlier_format_stored_is_read_and_then_closed_to_its_build`, `tests/test_upgrading.py::test_records_from_before_formats_were_numbered_are_refused_if_they_cannot_be_read`, `tests/test_upgrading.py::test_a_later_format_in_etcd_stops_running_and_starting_workers`, `tests/test_upgrading.py::test_a_worker_that_cannot_read_the_catalog_stops_and_says_so`, `crates/node/src/storage/folder.rs::the_label_that_9350df9_wrote_is_read_and_brought_up_to_date`, `tests/test_upgrading.py::test_a_result_on_a_model_that_an_earlier_build_derived_from_the_gallery_keeps_its_axes`

**How it showed.** On records that `55860e6` had written, every worker said "ready" and claimed the coordinator's seat for ever. Only a log named the cause.

**Cause.** etcd had no number for its format, the folders' number had not been raised, and a catalog that could not be read was only logged.

**Fix.** One number (`crates/node/src/format.rs`), now 3, is in each folder's label and in etcd's identity, which every transaction compares. A format that the build does not read stops the worker, with nothing changed.
Several builds wrote format 2, so the first worker decodes every record before it raises that number. A worker that wins the coordinator's seat and cannot read the catalog stops too.
`tests/data/format-2.zip` is what a build of `9350df9` really stored: five models of four kinds, recent and archived jobs, batches and a simulation. Every result in it verifies.
The four tests of processes fail on `9350df9`, and the review's reproduction finds the bug gone. By hand, `9350df9` then this build then `9350df9` on one cluster: the result verified, and the old build stopped with "has format 3, but this build reads 2".

**Cost.** The stored format is 3 and the wire's version 4. There is no way back once one worker of this build has started, and any worker of `9350df9` that is still running stops at its next call to etcd.
Where its folder has not been upgraded, it says that etcd no longer holds its records: upgrade it, and do not empty its folder.

**Attempt to break it.** An independent review had `9350df9` fill two sites with Zarr models, edits and 113 jobs, 87 of them archived, and killed it amid two batches and two simulations. This build finished all four, and every certified result that was to be kept verified.
It found two faults, both mended. Results on a model that `9350df9` had derived from the gallery could not be read by row and column ([C4](C4-zones-on-a-guessed-grid.md)), so members of a running batch lost their observed values. Such a model now has the axes of the one that it is named after, with a test that failed before.
And a `series` of steps that was run again was told to "choose another key", which it cannot. It is now solved anew.
