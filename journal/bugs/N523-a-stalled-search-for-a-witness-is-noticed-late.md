# N523 A stalled search for a witness is noticed late

Status: fixed

Found by: the simulator's seed 49910, which had passed until the timing of other work changed.

Tests: `crates/simulator/tests/seeds.rs::a_witness_at_the_floor_of_rounding_is_found_in_time`, `crates/strategy/tests/jobs/bounds.rs::a_witness_that_stays_rough_at_the_floor_is_soon_polished_from_its_best_attempt`

**How it shows.** A job with `--max-error` on a wet basin takes 74 simulated seconds under faults, which is over the simulator's limit. In peace it takes 30 to 60. It is certified.

**Cause.** The tiers reach their rounding on the witness within seconds, but are found stalled only after 12 to 51. Plain relaxation then starts from zero and fails too, and the Krylov step finds it.
[That was left undone before](../bugs-found-by-the-simulator.md).

**Fix.** A witness whose worst rows stay rough near the floor for six rounds is polished by Gauss-Seidel, as a solution is. Every search now stores its best attempt, tailored or not, so that nothing starts from zero again.
The witness is then found in 1 to 4 s.

That uncovered the same wait in the solution, which had passed by luck. It too is now polished where only the bound on its error misses. The worst of its rounding may move about without hiding a standstill,
and polishing that drifts off the floor is not given a last resort's thousand rounds.

**Wrong guess.** That the solution missed only by its rounding. It missed by a factor of 8,000, in rows that the tiers never changed.

**Cost.** One more stored vector while a search is in trouble.
