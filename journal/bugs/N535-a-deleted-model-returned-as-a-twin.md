# N535 A deleted model returned as a twin

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/expiry.rs::a_deleted_model_does_not_return_as_the_twin_that_was_being_made`

**How it showed.** `rebalance` was interrupted, and the model deleted. Seconds later it was listed again, and kept other data from its name.

**Cause.** The deletion did not give up the twin that was being made.

**Fix.** It now does.

**Cost.** None.
