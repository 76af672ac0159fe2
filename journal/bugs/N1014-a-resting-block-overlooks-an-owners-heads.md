# N1014 A resting block overlooks an owner's new heads

Status: fixed

Found by: [a warm night of two billion real cells](N959-two-billion-real-cells-are-not-certified.md).

Tests: `crates/iteration/tests/hard_ground.rs::a_block_is_disturbed_by_an_owners_new_heads_though_no_ring_shows_them`

**How it showed.** Three snapshots missed, with 0.14 to 0.21 for an aim of 0.133, while the live estimate was under 0.01. The worst row was on a border, and the block across it had rested for up to 14 s.

**Cause.** A resting block weighed only its rings and its coarse values. The owner of a [joint solve](../joint-solves.md) could move a pond on their border without waking it.
That is inferred from the two blocks' logs: on waking, its discord was 0.5 and 0.3.

**Fix.** The heads of a core count as news too, by the flow that taking them stands for.
