# N100 An export that stopped between two sites' last writes could not be taken up

Status: fixed

Found by: an independent tester who checked a record of clients' requests against the promises.

Tests: `tests/test_exports_by_site.py::test_an_export_that_stops_between_two_sites_last_writes_is_taken_up`

**How it showed.** `fetch --by-site` was killed after the first site's store was finished. The same command then said that the store exists, and the other sites' parts stayed unfinished.

**Cause.** The places are finished in turn, and a finished one refused the repeat.

**Fix.** If the first place was finished by this export and some other is still claimed, the repeat only finishes those. A whole export is refused as before. The test fails on `dd2d9d99`.

**Cost.** With `--by-site`, one more request for each state.

**Attempt to break it.** An independent tester ran the first case again, and 3 of 3 were taken up. So were 9 exports of a simulation that were stopped at the far site's last write or at either site's release, some with `--discard`. Their merged heads were those of an undisturbed run to 3e-10 m.
