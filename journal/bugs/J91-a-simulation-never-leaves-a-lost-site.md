# J91 A simulation never leaves a lost site

Status: open

Found by: an independent reading of the manual.

Tests: `tests/test_rebalancing.py::test_a_simulation_with_statistics_leaves_a_lost_site`, `tests/test_rebalancing.py::test_a_simulation_under_way_leaves_a_lost_site_by_itself_from_its_last_heads`, `tests/test_rebalancing.py::test_a_simulation_moves_in_the_middle_of_a_step`, `tests/test_rebalancing.py::test_a_simulation_goes_on_from_the_spares_of_its_last_heads`, `tests/test_rebalancing.py::test_a_daily_store_of_heads_grows_on_without_a_site`, `tests/test_rebalancing.py::test_jobs_whose_requests_are_not_kept_move_with_the_spares_of_their_right_hand_sides`

**How it showed.** Once a site was lost, a simulation had to begin anew, even if its last heads had spares at the other sites. A job with `--rhs`, or with over 16 KiB of edits, waited for a person too.

**Cause.** A job moved only if the cluster had its request, to make its right-hand side again. That of an unfinished job had no spares. A chain was tied to the sites of its first model.

**Fixed in part.** Such a job's right-hand side now gets spares at other sites, and is copied from them to the twin. It costs the links that vector, which a result would have sent later anyway.

A simulation with no step under way, such as one that grows daily, goes on. Its record stays with its first model, so its store of heads still grows. The attempt moves to the twin as a batch does, and its first step copies the last heads. A later attempt goes back in the same way if the site has returned.

A simulation that is under way moves too, if its last certified heads are whole without the site. Its unfinished steps are deleted and made again on the twin, in the same attempt, so commands that follow it go on.

**What is left.**
- A simulation whose last certified heads had not crossed. It would have to take back steps that it has reported. It waits, and says how to begin anew.
  This is the usual case while steps are quick: an independent test lost a site twice under 274,000 cells, and the simulation stayed both times. Its newest heads had no spares in 16 polls of 16.
  A cure would keep the last step that has crossed, and solve those after it again. That certifies reported steps twice, with other bits, so it could only be at the user's word.
  Reporting a group only once it has crossed keeps the promise, but ties the steps to the links. A group of ten seconds sends up to 16 bytes a cell, so 200 Mbit/s would hold back a site with over 16 million cells. Neither was built.
- One with statistics. Its sums have no spares.
- Time steps in a batch, and those of `simulate --send`. Nothing was built.
- A job with over 16 KiB of edits, some of them to the matrix. Its edited model has no twin until its submission is repeated. Nothing was built.
- A right-hand side that had not crossed. Its only copies were at the lost site.
