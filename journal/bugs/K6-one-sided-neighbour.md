# K6 Blocks of which only one lists the other make a job that never ends

Status: open

Tests: `tests/test_miscut.py::test_blocks_of_which_only_one_lists_the_other_end_their_job`

**How it showed.** Only blocks that are uploaded by hand can be so. The load is accepted, and the job stays `running`, blames a sound worker, and is set up anew without end.

**Cause.** Nothing checks that neighbours list each other, and nothing limits how often a job is set up anew (`coordinator/run/record.rs`).

**Proposed fix.** Check that at the load, or in the first snapshot. End a job that has been set up anew several times in peace with no round.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. If the load comes to refuse them, the test must expect that.
