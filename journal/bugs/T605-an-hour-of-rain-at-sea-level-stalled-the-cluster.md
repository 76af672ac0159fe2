# T605 An hour's rain at sea level held up the cluster for minutes

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_coasts.py::test_an_hour_of_drizzle_on_a_water_table_at_the_datum_is_stored`

**How it showed.** One step of 160,000 cells took 183 s at 0 m, and 2 s at 30 m. A job of high priority waited up to 111 s behind its sweeps.

**Cause.** Local solves took their rounding from the size of the head, but storage is rounded by the depth of its water. So every column used all of its 1,800 tries in each pass, on noise.

**Fix.** They take the greater of the two. Whatever the cause, a pass now ends after 20 tries for each column, and 20,000 more. The step takes 2 s at either datum.

**Cost.** None that was measured.
