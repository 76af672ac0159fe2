# N616 An ensemble still kept its answers from before a mend

Status: fixed

Found by: an independent test.

Tests: `tests/test_mended_simulations.py::test_an_ensemble_follows_the_simulation_of_what_its_store_now_holds`

**How it showed.** As N564, if the sent simulation had finished too: 1,694,147 m for 30.07.

**Cause.** Which simulation knew the present store was guessed from their records.

**Fix.** If their accounts differ, the store is hashed, and the one that it bears out is taken.

**Cost.** That hashing, only for a model with simulations of several versions of its store.
