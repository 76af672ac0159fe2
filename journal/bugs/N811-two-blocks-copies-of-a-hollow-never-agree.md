# N811 Two blocks' copies of a hollow never agree

Status: fixed

Found by: traces of a drought on real ground.

Tests: `crates/iteration/tests/hard_ground.rs::four_blocks_copies_of_a_hollow_on_their_corner_come_to_agree`

**How it showed.** The blocks reported a residual of 1e-9 while the joined vector's stayed at 3e-3, for dozens of sweeps.

**Cause.** A ring follows the top's values. Where their owner's local solves undid them, the ring was some centimetres off, in a film. That changed what fed the hollow below, and the difference between its copies kept the top's values off.
Nor did a block leap for a well in its overlap.

**Fix.** Leaps go by the residual of the whole frame. [The journal](../real-ground-solves.md#bodies-of-water-on-borders) has what else was tried.

For a while the owner also tied such a point. [On 94 windows of real ground](../water-on-borders.md) that held up as many as it helped, and it was taken out.
