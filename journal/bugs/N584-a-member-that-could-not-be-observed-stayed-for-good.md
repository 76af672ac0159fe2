# N584 A member that could not be observed stayed for good

Status: fixed

Found by: [the check of the promises](../audit.md), on `9483ac90`.

Tests: `tests/test_retention.py::test_a_member_that_the_cluster_could_not_observe_goes_once_its_reader_has`

**How it showed.** `twins` broke T11. Two members of a batch with `keep_only_observed` were certified just before a site went away. The batch moved and finished, the site returned and the command read them, but they stayed.

**Cause.** The cluster passes over a member that it cannot read, so that the batch does not wait for the site. Nothing came back to it.

**Fix.** The owner's command discards such a member with what it has observed. The coordinator releases it only if it has stored that.

**Cost.** None. The member stays until its owner collects the batch, and for good if its observations exceed 75 kB.
