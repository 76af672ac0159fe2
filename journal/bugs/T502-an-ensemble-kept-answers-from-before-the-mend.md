# T502 An ensemble kept answers from before its store was mended

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_an_ensemble_is_solved_again_once_its_store_is_mended`

**How it showed.** A simulation stopped at a bad step, and an ensemble was run. The store was mended, and both were run again. A member that had got through kept its answers, 7.3 m off.

**Cause.** A batch is found by the hash of its plan. Its members read the store as the model's simulation last knew it, and the plan did not say which version that was.

**Fix.** The worker puts the hash of the steps' values into the plan, as `revision`, unless the store is the one that was loaded.

**Cost.** After a mend the whole ensemble is another batch, and is solved from its first step. The earlier batch stays until it is deleted.
