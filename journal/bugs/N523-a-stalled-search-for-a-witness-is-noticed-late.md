# N523 A stalled search for a witness is noticed late

Status: open

Found by: the simulator's seed 49910, which had passed until the timing of other work changed.

Tests: `crates/simulator/tests/seeds.rs::a_witness_at_the_floor_of_rounding_is_found_in_time`

**How it shows.** A job with `--max-error` on a wet basin takes 74 simulated seconds under faults, which is over the simulator's limit. In peace it takes 30 to 60. It is certified.

**Cause.** The tiers reach their rounding on the witness within seconds, but are found stalled only after 12 to 51. Plain relaxation then starts from zero and fails too, and the Krylov step finds it.
[That was left undone before](../bugs-found-by-the-simulator.md).

**Tried.** Nothing yet. The seed passes again since the timing of copies changed, which mends nothing of this.
