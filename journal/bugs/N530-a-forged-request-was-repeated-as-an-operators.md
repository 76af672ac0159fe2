# N530 A submitter could have any submission repeated with an operator's rights

Status: fixed

Found by: [an independent review](../review-of-the-doors.md) of named tokens, before any release.

Tests: `tests/test_tokens.py::test_nobody_writes_the_request_that_the_cluster_repeats_when_a_site_is_lost`

**How it showed.** Bob submitted a job with edits, and filled in its `original` himself, with the key and the place of member 290 of Ada's batch. Then a site was lost.
Her batch finished, and that member was certified under her name, but solved his night: its residual was 7e-10 against his, and 1.1e-4 against hers.
With a new key, his request ran as a job of the cluster's own token, whose `keep_last` counts that token's results.

**Cause.** A job moves off a lost site by a repeat of its `original`, with an operator's rights. A worker writes that field and passes it on through the public route, which took it from anybody.

**Fix.** A submission with an `original` is refused from any named token. The plans of batches and simulations refused it already.
