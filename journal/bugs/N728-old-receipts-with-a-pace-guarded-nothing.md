# N728 Format 9's receipts with a pace guarded nothing

Status: fixed

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_old_receipts_with_a_pace_guard_their_files`

**How it showed.** A rival replaced the steps that a daily simulation with `--priority` or `--time-limit` had discarded in format 9, though that had run again since.

**Cause.** Old receipts are claimed by a new one of the same content. Theirs includes the pace, and the new one's did not.

**Fix.** A run with a pace signs for both contents.

**Cost.** Such a run reads each file once more, and writes a second receipt.
