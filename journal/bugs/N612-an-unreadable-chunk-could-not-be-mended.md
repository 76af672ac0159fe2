# N612 A simulation that stopped at an unreadable chunk could not be mended

Status: fixed

Found by: an independent test.

Tests: `tests/test_mended_simulations.py::test_a_chunk_that_could_not_be_read_may_be_copied_again`

**How it showed.** A chunk of an unsealed store was cut short. Once it was copied again, `simulate` said that nothing was recorded of the store. The discarded steps were in a store that never opened.

**Cause.** If any step could not be read, the survey kept no digest of the others.

**Fix.** It keeps those before that step. A run after a failure surveys the store again.

**Cost.** That survey. If a chunk fails only while it is surveyed, and its step is then solved, the simulation cannot grow.
