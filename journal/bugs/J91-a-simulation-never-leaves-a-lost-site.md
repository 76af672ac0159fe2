# J91 A simulation never leaves a lost site

Status: open

Found by: an independent reading of the manual.

Tests: `tests/test_rebalancing.py::test_a_simulation_goes_on_from_the_spares_of_its_last_heads`, `tests/test_rebalancing.py::test_jobs_whose_requests_are_not_kept_move_with_the_spares_of_their_right_hand_sides`

**How it shows.** Once a site is lost, a simulation must begin anew, even if its last heads have spares at the other sites. A job with `--rhs`, or with over 16 KiB of edits, waited for a person too.

**Cause.** A job moved only if the cluster had its request, to make its right-hand side again. That of an unfinished job had no spares. A chain is tied to the sites of its first model.

**Fixed in part.** Such a job's right-hand side now gets spares at other sites, and is copied from them to the twin. It costs the links that vector, which a result would have sent later anyway.

**What is left.**
- Time steps. Nothing was built. A simulation's record, readers and exports all go by one model, and would have to span two. And while it runs, its last heads have seldom crossed, so it would have to take back certified steps.
- A job with over 16 KiB of edits, some of them to the matrix. Its edited model has no twin until its submission is repeated.
- A right-hand side that had not crossed. Its only copies were at the lost site.
