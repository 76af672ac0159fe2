# T1307 `batches --table` left out the observed values

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_collected_tables.py::test_the_table_of_a_detached_series_has_what_it_observes`, `tests/test_collected_tables.py::test_an_earlier_batch_says_what_it_lacks_and_its_series_gives_that_without_solving`

**How it showed.** After `series --detach`, the table had each member's outcome and no values, with status 0.

**Cause.** The stored plan had only a hash of `observe`.

**Fix.** The plan has the list. The batch's name is still made from the hash, so a series finds its batch of an earlier format. Where the record lacks the list, the table is refused.

**Cost.** The list takes room in etcd. One that would bring the plan near its limit is not stored, and only `series` gives its values.
