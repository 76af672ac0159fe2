# V9 60,000 observation wells raised `OSError`

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_requests.py::test_a_national_network_of_wells_is_observed`

**Cause.** `State.at_wells` put every well on a command line, and `Cluster.fetch_zones` every zone.

**Fix.** `heads --wells` and `fetch --zones` take a file. The client asks for 50,000 wells at a time, since 160,000 would pass a worker's limit on a request.
