# N731 A false amplification from before format 8 stays with its model

Status: open

Found by: a review of the journal.

Tests: `tests/test_upgrading.py::test_an_amplification_that_format_7_recorded_is_proved_again`

**How it shows.** If [a forged submission](N531-a-hidden-matrix-gave-a-model-its-amplification.md) gave a model a false amplification, later jobs' bounds on the error rest on it, also after an upgrade. No such model is known. The test writes one into format 7's records.

**Cause.** A model's amplification is never replaced, and its record does not say which build proved it.

**Tried.** No fix was built. Every earlier proof would have to be made again, while the old witnesses are kept for the results that rest on them. The rest of J61 is [N677](N677-early-models-were-certified-with-their-old-faults.md).
