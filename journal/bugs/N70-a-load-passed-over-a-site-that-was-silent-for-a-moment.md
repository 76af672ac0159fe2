# N70 A load gave no blocks to a site that was silent for a moment

Status: fixed

Found by: a test of the project's own, on a busy machine. Who ran it is not recorded.

Tests: `tests/test_shares_of_sites.py::test_a_site_that_is_silent_for_a_moment_gets_its_share_of_a_model_that_is_loaded_just_then`

**How it showed.** On a busy machine, a test's model was loaded just as a site's lead changed, and all its blocks went to the other site. A share is fixed at the load, so that site would have stood idle on every night. Nothing was lost or wrong.

**Cause.** A new model was shared among the sites that were in reach at one instant. Only a repeated load waited for a site that had just fallen silent.

**Fix.** A load that finds a site silent waits until that can store again, or is absent (`client/src/cutting.rs`). The test pauses a site's workers, and fails on `a75dfef3`, 3 times of 3.
Twelve loads just after a lead was killed missed the moment, with the fix and without it.

**Cost.** A load within ten seconds of a site's loss, or of a new coordinator's looking for a lost site, waits for up to ten seconds. That of a small model, which takes one site, does not.
A site that answers all along, but has only one machine at that instant, still gets no share: it cannot keep two copies.

**Attempt to break it.** An independent review lost one site of three for good. A load at once took 8 s, and the next 0.4 s. The first after each restart of the other workers took 9 or 10 s, even once the lost ones had been forgotten, and 3 s with `--patience 3`.
None was refused. The impatient one, just after a restart, gave its blocks to only one of the two sites. The test passed 58 times of 58 on a loaded machine.
