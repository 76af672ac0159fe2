# N643 A guess kept a job at a lost site

Status: fixed

Found by: an independent test.

Tests: `tests/test_rebalancing.py::test_jobs_whose_requests_are_not_kept_move_with_the_spares_of_their_right_hand_sides`

**How it showed.** A queued job with `--x0` and `--reduction` stayed paused after a site was lost.

**Cause.** Its tolerance depends on its guess, which the fix of [J91](J91-a-simulation-never-leaves-a-lost-site.md) neither gave spares nor copied.

**Fix.** Such a guess gets spares until its residual has been measured, and is copied to the twin as a right-hand side is.

**Cost.** That vector crosses the links.
