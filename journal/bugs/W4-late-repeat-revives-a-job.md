# W4 A late repeat of a `submit` brings a deleted job back

Status: open

Tests: `tests/test_repeats.py::test_a_late_repeat_of_a_submission_does_not_bring_a_deleted_job_back`

**How it showed.** The long fault runs met it, and a limit was written into guarantees.md (`6db70f9`, `3ed0b3a`). The promise stands: every request is safe to repeat, and what is deleted stays so.

**Cause.** A key is forgotten with its job, so a repeat that the network held up cannot be told from a new submission.

**Proposed fix.** Remember the keys of deleted jobs for longer than any client repeats a request, or have each submission carry the moment at which it was first tried, so that a key can still be used again on purpose.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test sends the very same request twice. If a repeat comes to be told by a field of its own, the test must send that.
