# N48 A lost witness left a site short of copies for ever

Status: fixed

Found by: the fault runs of `bench/faults`.

Tests: `tests/test_monitors.py::test_every_copy_is_in_place_again_once_all_that_the_doctor_calls_lost_is_mended`

**How it showed.** A site lost all its disks. Its models were loaded again and every lost result was deleted, as `doctor` advised. `workers` and `doctor` then went on saying that 12 blobs were short of a copy
and were being copied, and named no loss. So "every copy in place", the signal to reboot the next machine, never came again. Found by way of `bench/faults` 27020003.

**Cause.** Since the fix of [O13](O13-monitors-say-what-is-not-so.md), `short_of_copies` counts every block that has no copy. But only models and results are named as lost.
A model's witness, and the other vectors of a job that has ended, were counted and never named.

**Fix.** A block that is lost for good counts only if it is of a model, of a result or of a job that has not ended (`coordinator/losses.rs`). One that is only out of reach counts as before. The test fails on `6d137ec4`.

**Cost.** As on `9350df9`, no monitor tells that an ended job's right-hand side, audited vectors or uncertified vector are lost for good. Only reading them does.

**Attempt to break it.** An independent review wiped a site that held two audited jobs with `--max-error`, and a batch that kept only what it observed. The count fell with each named loss that was deleted, and reached 0 with the last. A new job with `--max-error` then verified.
A second review read the change to `bench/faults`. Only a site that has lost every copy is excused, and only exactly the blobs that it names as lost for good, which O13 makes it count. The old check of that site was wrong.
