# N564 An ensemble followed an abandoned simulation

Status: fixed

Found by: an independent test.

Tests: `tests/test_own_answers.py::test_an_ensemble_is_solved_again_once_its_store_is_mended`

**How it showed.** As T502, if the failed simulation had also been tried with `--send`: after the mend, a member kept answers that were 7.3 m off.

**Cause.** The store's revision was taken from the model's simulation with the highest number, but a mended one keeps its number.

**Fix.** It is taken from one that has certified all its steps, or else from one that knows of a revision, or else from the one that has come furthest.

**Cost.** None.
