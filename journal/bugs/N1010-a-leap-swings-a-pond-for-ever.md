# N1010 A leap swings a pond for ever

Status: fixed

Found by: [two billion real cells](N959-two-billion-real-cells-are-not-certified.md).

Tests: `crates/iteration/tests/hard_ground.rs::a_leap_does_not_swing_a_pond_across_its_level_for_ever`

**How it showed.** One block's residual stood still, each of its sweeps took over a second, and the job was not certified.

**Cause.** A leap's steps may raise the imbalance. These went round a cycle, and the next sweep began the same again.

**Fix.** A step that turns back after a futile one goes half as far. [The journal](../slow-places-at-full-size.md) has the measurements.
