# J9 An aquifer that is sealed in tight rock does not settle

Status: open

Found by: an independent review of [N520](N520-a-link-rounds-a-tight-clays-residual-away.md)'s limit.

Tests: `tests/test_hard_ground.py::test_an_aquifer_that_is_sealed_in_tight_rock_settles_in_many_blocks`

**How it shows.** Under gravel of 300 m/d, an aquifer of 30 m/d lies in rock of 3e-13. With 96 × 96 × 4 cells in six blocks at two sites, two jobs of two stepped down, and were not certified after two minutes on a loaded machine.
One block takes 29 sweeps. The test's smaller model needs no second site: in 16 blocks it took from 300 to 2,000 sweeps, or came down to `gauss-seidel`.

**Cause.** Not traced. The worst rows are in the sealed aquifer, and it is the equilibrated residual that misses. What holds that aquifer's level is about as small as the rounding of its own rows, so the tiers above may be moving it by rounding.

**Tried.** In six blocks the smaller model takes 194 sweeps, and 85 with rock of 3e-10. In 25 blocks it took 51 and 178. No fix was tried.
