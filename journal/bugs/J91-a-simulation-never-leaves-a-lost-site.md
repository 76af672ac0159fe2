# J91 A simulation never leaves a lost site

Status: open

Found by: an independent reading of the manual.

Tests: `tests/test_rebalancing.py::test_a_simulation_moves_in_the_middle_of_a_step`, `tests/test_rebalancing.py::test_a_simulation_goes_on_from_the_spares_of_its_last_heads`, `tests/test_rebalancing.py::test_a_daily_store_of_heads_grows_on_without_a_site`, `tests/test_rebalancing.py::test_jobs_whose_requests_are_not_kept_move_with_the_spares_of_their_right_hand_sides`

**How it showed.** Once a site was lost, a simulation had to begin anew, even if its last heads had spares at the other sites. A job with `--rhs`, or with over 16 KiB of edits, waited for a person too.

**Cause.** A job moved only if the cluster had its request, to make its right-hand side again. That of an unfinished job had no spares. A chain was tied to the sites of its first model.

**Fixed in part.** Such a job's right-hand side now gets spares at other sites, and is copied from them to the twin. It costs the links that vector, which a result would have sent later anyway.

A simulation with no step under way, such as one that grows daily, goes on. Its record stays with its first model, so its store of heads still grows. The attempt moves to the twin as a batch does, and its first step copies the last heads. A later attempt goes back in the same way if the site has returned.

**What is left.**
- A step that is under way. Its job would need another key, and so another attempt, which ends every command that follows the simulation. Cancelling first does the same by hand. And while it runs, its last heads have seldom crossed, so it would have to take back certified steps.
- Time steps in a batch, and those of `simulate --send`. Nothing was built.
- A job with over 16 KiB of edits, some of them to the matrix. Its edited model has no twin until its submission is repeated. Nothing was built.
- A right-hand side that had not crossed. Its only copies were at the lost site.

**What was tried for steps under way.** They need no other key after all. The coordinator had each submitted again on the twin, in their order and as the same jobs, and took it only if its forcing and its past had the same hashes. A step was handed its past only once both were on one model.

In 6 runs of 6, a simulation with queued steps went on after a site was destroyed. The moved steps verified, and the heads were within 1e-4 of an undisturbed run's. 30 seeds of `--chain` were clean.

It is left out. `test_a_simulation_stays_and_its_advice_works` had to be rewritten for it, and the batch's test after that one then timed out in 1 run of 4, on a crowded machine. That was not traced.
