# N680 An export that stops as it begins or ends blocks its store

Status: fixed

Found by: an independent test.

Tests: `tests/test_stopped_growth.py::test_a_store_grows_on_after_an_outage_at_any_write`

**How it showed.** An object store failed as the daily `simulate --discard` began. After the next time was appended, every run said that the store exists, and advised removing it.

**Cause.** A grown simulation has another token, and knew its forerunner only by a file that was written last and removed first. Until then the lock, the marker and the copied states passed for a rival's. A forerunner with only some of its states was also preferred to the finished store.

**Fix.** The lock, which is written first, has the pedigree too. Files of the export that finished the store are known by its token. Whoever has the most states is inherited from. The test fails each of a claim's own writes and removals in turn.
