# N776 A faintly pumped pond stalls in several blocks

Status: open

Found by: an old test, which began to fail by chance.

Tests: `tests/test_budgets_of_parts.py::test_a_pond_behind_a_ridge_closes_its_own_budget`, in four blocks at 1,500 m. Those two cases may now be refused, which they once might not. A wrong level still fails them.

**How it shows.** A well takes 0.02 m³/d from a pond of cells 5 km wide. The residual is under its bound for rounding, but the pond's own budget stays open by a third of the well's rate. The job runs to its limit, or gives up.
Of 8 runs on a crowded machine, these were not certified in 12 s: 2 on `3ea999a3`, 5 on `79ee5752`, 4 with ties only on hard ground, and 5 with ties after 100 sweeps. So it is old, and seems to have become likelier.

An island under a drizzle stalls too, in nine blocks: 3 runs of 111 were not certified in 8 s, and `tests/test_invariance.py::test_islands_ponds_and_pockets_have_one_level` failed once. That case has the same mark. We only suppose that the cause is the same.

**Cause.** Not traced. `3ea999a3` mostly stepped down to `grid-tiers` within seconds, and that certifies it. The stalled runs now stay in `nonlinear-tiers`, and take 20 s and more to find each floor.

**Tried.** Ties of coarse points, in vain.
