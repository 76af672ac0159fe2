# W4 A late repeat of a `submit` brings a deleted job back

Status: fixed

Found by: the long fault runs. It was listed as a bug by the independent review of weakened promises at `9350df9`.

Tests: `tests/test_repeats.py::test_a_late_repeat_of_a_submission_does_not_bring_a_deleted_job_back`, `tests/test_repeats.py::test_a_key_may_be_used_again_on_purpose_and_no_restart_forgets_that_its_job_was_deleted`

**How it showed.** The long fault runs met it, and a limit was written into guarantees.md (`6db70f9`, `3ed0b3a`). The promise stands: every request is safe to repeat, and what is deleted stays so.

**Cause.** A key is forgotten with its job, so a repeat that the network held up cannot be told from a new submission.

**Fix.** The write that deletes a job leaves a tombstone in etcd, under a digest of its key. A submission with that key is refused unless it names the deleted job, as `replaces`, which no request from before the deletion can.
The client reads the tombstone once, before its first try. So a command that is run again gets a new job, as it always did, and no retry within one command does. The tests fail without the fix.

**Cost.** A submission with a key of the user's own begins with one more read of etcd. A program that calls the API itself must send `replaces` to use a key again, since nothing else tells that from a late repeat.
A tombstone lasts six hours, or until there are 10,000 newer ones. A repeat that is held up for longer than that would still make a job. The catalog has a new kind of entry, and a submission a new field on the wire.

**Attempt to break it.** An independent review used keys again after `delete` with `--rhs`, columns, edits and stresses, after `--keep-last`, in Python, after an upgrade, and for series and simulations whose jobs it had deleted. None was refused.
The checker of the promises had been made less strict: it excused any conflict after a deletion, and one of its own forgeries went unnoticed, which failed that test. It now excuses only a command that the deletion overtook,
and with this reason, and it objects if one command gets two jobs. The simulator's auditor only lets a tombstone go.
By reading, each new coordinator counts the six hours afresh, so on a cluster that is restarted more often a tombstone lasts longer. The documents now say so.
A second review checked the narrowed excuse by taking out each of its conditions in turn. It excuses only what the fix demands. But no forgery held two of them, that a deletion was asked for and that it was of that key's job. One now does.
