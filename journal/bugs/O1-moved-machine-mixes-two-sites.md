# O1 A machine that moved to another site mixed up both

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_identity.py::test_a_machine_that_moves_to_another_site_under_its_address_counts_only_there`, `crates/simulator/src/story/scenes/identity.rs::an_address_that_passes_to_another_site_belongs_to_that_site_alone`, `crates/node/src/transport/tests.rs::a_copy_for_an_address_that_has_passed_to_another_site_is_declined`, `tests/test_api.py::test_a_worker_stores_no_block_of_another_site`

**How it showed.** A machine was drained, emptied and started at another site under its address. It counted at both, or one lead came to lead both, and an acknowledged model was stored at the wrong site.

**Cause.** A lead tells its bulletin for ever to every address that has followed it. A bulletin named no site, and its receiver took it for its own site's.

**Fix.** A bulletin names its site. A worker that gets another site's answers with its own, and that lead forgets the address. A lead answers no question about another site, and the coordinator does not
take its word for a site whose seat still names its address. The test of processes fails on `9350df9`, and the review's reproduction finds the bug gone.

**Cost.** A change to the wire, in version 4.

**Attempt to break it.** An independent review found that blocks could still land at the moved address, and would have kept its worker from being drained: a copy that was on its way, and an upload or a making from a client that had the address from before.
An offer now names its site and is declined at another, and both routes of the API refuse another site's block (that test failed before). The scene had avoided this by a wait before the move. The wait is gone, and the simulator declines as a worker does.
