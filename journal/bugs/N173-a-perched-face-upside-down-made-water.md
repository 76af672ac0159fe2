# N173 A perched face that was given upside down made water

Status: fixed

Found by: [an independent review](../review-of-one-answer.md) of the proof, which assumed that the upper cell's bottom is the higher.

Tests: `tests/test_terrains.py::test_a_perched_face_that_is_given_upside_down_is_refused`, `crates/model/tests/reach.rs::a_fall_that_is_written_upside_down_jumps_and_so_has_no_reach`

**How it showed.** In an `aquifer.npz` with the `perched` formulation, a vertical face named the lower cell first. Two cells whose only boundary was a general head of 2 m were certified at 5.95 m, to a millimetre.

**Cause.** The dry cell gave water through that face, and its support supplied it. Under a confined cell the flow also jumped, which fences do not allow for.

**The fix.** Such a face is refused. A row written by hand whose fall jumps has no reach, and so gets no bound on the error.
