# N1073 Reads that waited for a lost site held up all others

Status: fixed

Found by: [the check of the promises](../audit.md), in `lost-sites` 27011404.

Tests: `tests/test_reads_out_of_reach.py::test_a_result_is_read_while_others_wait_for_a_lost_site`

**How it showed.** Just after a site was destroyed, three runs of `heads` on results that had survived took 119 to 142 s. A fourth was killed after 150. Nothing was lost.

**Cause.** A worker reads two selections at a time, and makes four surveys, such as budgets. A read of a result that was out of reach kept its turn while it tried again for a minute. Its client then asked again.

**Fix.** Such a read gives its turn up after 4 s, and queues for another, until the same minute is over. On `a598f807` the test's sound read waits for a minute or more.

**Cost.** A budget or a `verify` through the API begins again if a block cannot be read for 4 s. A sound read still waits 4 s for every two or four that are ahead of it.
