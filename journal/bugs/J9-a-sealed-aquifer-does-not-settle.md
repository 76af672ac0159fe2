# J9 An aquifer that is sealed in tight rock does not settle

Status: open

Found by: an independent review of [N520](N520-a-link-rounds-a-tight-clays-residual-away.md)'s limit.

Tests: `tests/test_hard_ground.py::test_an_aquifer_that_is_sealed_in_tight_rock_settles_in_many_blocks`

**How it shows.** Under gravel of 300 m/d, an aquifer of 30 m/d lies in rock of 3e-13. With 96 × 96 × 4 cells in six blocks at two sites, two jobs of two stepped down, and were not certified after two minutes on a loaded machine.
One block takes 29 sweeps. The test's smaller model needs no second site: in 16 blocks it took from 300 to 2,000 sweeps, or came down to `gauss-seidel`.

**Cause.** Not traced. The worst rows are in the sealed aquifer, and it is the equilibrated residual that misses. What holds that aquifer's level is about as small as the rounding of its own rows, so the tiers above may be moving it by rounding.

**Tried.** In six blocks the smaller model takes 194 sweeps, and 85 with rock of 3e-10. In 25 blocks it took 51 and 178.

Each block was made to report more ground to the tier above, as a part of each coarse point's sideways links. None of 21 jobs in 16 blocks was certified, in 2 to 4 s on a loaded machine.
With 1e-11 and 1e-10 some still diverged or stood still. With 1e-9 and 1e-7 none of 11 diverged, and they came to relative residuals of 1e-11 to 4e-9, but the six that had 550 to 1,100 sweeps were not certified either.
That fits the guess above, but such a tie may be too stiff to let the level settle. It is not in.

**Since format 13** it shows less often: the test's 30 runs all passed in one try of two, so its expected failure is no longer strict. We did not trace why.
