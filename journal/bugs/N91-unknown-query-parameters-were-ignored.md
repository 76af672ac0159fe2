# N91 Unknown names in a query were ignored

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_api.py::test_a_bad_request_is_refused_in_json_with_the_reason`

**How it showed.** `values?strat=5&end=8` gave other rows with status 200, and `jobs?kye=` another job.

**Cause.** Only bodies were strict.

**Fix.** One layer refuses any name that the route's description lacks (`api/src/server/queries.rs`). Two new cases of the test fail on `dd2d9d99`.

**Cost.** A client that sent a needless parameter is now refused.

**Attempt to break it.** An independent tester ran the first cases again, and sent 5 unknown queries to each of the 62 operations. All 310 were refused, and the sound queries that were tried were still answered.
