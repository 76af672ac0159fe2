# N776 A faintly pumped pond stalls in several blocks

Status: fixed

Found by: an old test, which began to fail by chance.

Tests: `tests/test_budgets_of_parts.py::test_a_pond_behind_a_ridge_closes_its_own_budget`, `tests/test_invariance.py::test_islands_ponds_and_pockets_have_one_level`

**How it shows.** A well takes 0.02 m³/d from a pond of cells 5 km wide. The residual is under its bound for rounding, but the pond's own budget stays open by a third of the well's rate. The job runs to its limit, or gives up.
Of 8 runs on a crowded machine, these were not certified in 12 s: 2 on `3ea999a3`, 5 on `79ee5752`, 4 with ties only on hard ground, and 5 with ties after 100 sweeps. So it is old, and seems to have become likelier.

An island under a drizzle stalls too, in nine blocks: 3 runs of 111 were not certified in 8 s, and `tests/test_invariance.py::test_islands_ponds_and_pockets_have_one_level` failed once.

**Cause.** The pond's rounding makes it loose, so a survey that was to calm the method anchored it, at a level that came of rough heads and was up to 6 cm off. The anchor then carried 1e-5 to 6e-4 m³/d.
That is far under the rounding of the rows beside it, so nothing saw that it was held amiss, and no method could close the budget. Only an island's anchor was watched for that.

The island stood under its drain, where its matrix is singular, and its rain was too faint to lift it. A survey would have set it at its brink, but only of a vector that had passed already.

**Fix.** A vector that may have free water, and misses nothing but a budget, is surveyed as a solution. And a survey that calms the method fills a hollow that is fed at any heads: one with a source of its own, and what that must spill into.

With one thread for each block on three loaded cores, 30 ponds of 30 were certified, in 200 to 1,960 sweeps, where 3 of 8 had been in 3 s. So were 70 islands of 70, in 43 to 990 sweeps. Without the second change, 3 islands of 12 took over 2 s.

**Wrong guesses.** Ties of coarse points did nothing. Nor did resting the local solves at the floor of rounding: 3 of 8 were certified in 3 s without it, and 4, 4 and 2 with it at 3, 30 and 1,000 roundings.
Calling such a run stalled after six rounds made the job step down sooner, but every method had the same anchor, and 6 of 20 were certified in 8 s.
