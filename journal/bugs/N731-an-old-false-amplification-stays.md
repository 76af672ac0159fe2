# N731 A false amplification from before format 8 stays with its model

Status: fixed

Found by: a review of the journal.

Tests: `tests/test_upgrading.py::test_an_amplification_that_format_7_recorded_is_proved_again`, `tests/test_upgrading.py::test_an_earlier_result_keeps_its_witness_once_its_model_is_proved_again`

**How it shows.** If [a forged submission](N531-a-hidden-matrix-gave-a-model-its-amplification.md) gave a model a false amplification, later jobs' bounds on the error rest on it, also after an upgrade. No such model is known. The test writes one into format 7's records.

**Cause.** A model's amplification is never replaced, and its record does not say which build proved it.

**Fix.** From format 11 a model's proof is recorded under new names, and only that one bounds a job. The earlier amplification is still shown until there is a new one, and its witness is kept, copied and fetched for the results that rest on it.
Those results keep the bounds that they were given. The rest of J61 is [N677](N677-early-models-were-certified-with-their-old-faults.md).

**Cost.** After the upgrade, a model's jobs report no bound on the error until one asks for `max_error`, and pays for the proof again: about one more solve. The model may then hold two witnesses.
