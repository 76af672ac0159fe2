# N679 A store with two outgrown states never grows again

Status: fixed

Found by: an independent test.

Tests: `tests/test_stopped_growth.py::test_a_store_grows_on_after_an_outage_at_any_write`

**How it showed.** `simulate --keep-every 3 --discard` was stopped just after its last step was written. Once more times were appended, every run said that state 1 was from another run. The store was the only copy.

**Cause.** The finished store's last state is replaced after all others. The stopped run's last had to be replaced too, and that first asked whether the state before it was this run's. It was the outgrown one.

**Fix.** The outgrown state is no evidence of another run. The state before it was checked when it was put off.
