# D3 A batch's clean-up deleted the model that the user had just loaded again

Status: fixed

Found by: the independent review of durability at `9350df9`.

Tests: `tests/test_tidying.py::test_a_batch_does_not_delete_the_model_that_was_loaded_again_under_it`, `tests/test_tidying.py::test_a_batch_deletes_the_models_that_were_made_for_it_and_no_others`, `tests/test_tidying.py::test_a_batch_that_discards_leaves_none_of_the_models_that_its_wells_needed`

**How it showed.** A site was lost under a batch, the model was loaded again, and the members moved to it. When they ended, the cluster deleted that model.

**Cause.** Any model other than the batch's own was taken for one that had been made for it. A simulation guessed from the name.

**Fix.** A derived model's record has a `derivation`: its parent, and the series that owns it. The owner is in its name too, so no two series share one. One function
deletes for `keep_only_observed`, `--discard`, `batches --delete` and simulations, and only what that record gives to the series (`client/derived.rs`). The first two
tests fail on `9350df9`. In the review's reproduction both models stay, and a new job is certified.

**Cost.** A model's record and the request that begins a load have a new field. Old records are read, and models that an earlier version derived are never deleted
unasked. Two series with the same edits each have a model and a set-up.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. It ran batches of 24 members that share, and do not share, the models that edits to wells in a water table need,
with `--discard` and with `keep_only_observed`. Every member was certified, and only the loaded model was left.
