# O9 With a site destroyed and forgotten, every monitor says that all is well

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_monitors.py::test_a_result_is_called_lost_once_its_site_is_destroyed_and_forgotten`,
`tests/test_monitors.py::test_blocks_at_an_absent_site_are_missing_but_not_lost_while_it_is_on_the_roster`

**How it showed.** After `forget SITE`, a result that had blocks there cannot be fetched. But `doctor` exits with 0, `status` shows no loss, `/v1/losses` is empty and `freewheel_losses` is 0. `fetch` waits out its patience and says "it is safe to ask again".

**Cause.** Losses came only from sites that report (`coordinator/losses.rs`), and `json/cluster.rs` hides an absent site that has nobody on the roster.

**Fix.** The blocks at an absent site count as missing, and those at a silent site with nobody on the roster as lost (`coordinator/losses.rs`). Every monitor takes its losses from there.
A read that gets no answer from a site within a second looks at the roster, and fails at once if the site is not on it (`api/src/server/losses.rs`).
Both tests fail on `6996431`, and the review's reproduction finds the bug gone.

**Cost.** A request for the losses reads the roster, and names its sites on the wire. The list holds about 260,000 blocks of absent sites, and leaves out the oldest results beyond that; a read of one still says that it is lost.

**Attempt to break it.** An independent review forgot a site and restarted the rest of the cluster. Archived and recent results were all called lost, `fetch` and `verify` said so in about a second, and a model at another site was not named and was verified.
When the forgotten workers returned with their disks, the losses went and a result was verified. It found nothing.
