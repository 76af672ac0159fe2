# N6 `gauss-seidel` stands still on a valley in several blocks

Status: fixed

Found by: the author of the fix of [G9](G9-a-night-kept-yesterdays-dry-wells.md).

Tests: `tests/test_several_solutions.py::test_the_last_resort_solves_a_valley_in_several_blocks`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** While [G9](G9-a-night-kept-yesterdays-dry-wells.md) was being fixed. A valley whose wells take half of what they could, in 4 blocks by `--method gauss-seidel`, often stays at a relative
residual of 4.0e-2, and ends as not certified. So it does on 9350df9. No wrong answer was seen, and one block solves it.

**Cause.** With no guess, a block began with its own cells full, and with zeros on its overlap and ring. That drained its border, and dried its copy of the overlap. Nothing then compared the copy with the owner's, as in [H1](H1-the-province-stood-still.md).

**Fix.** A block hands its neighbours the kind's start as it would a guess, and they relax only their interiors until they have it. And these blocks settle disputes as those of the tiers do, by the same code (`nonlinear/disputes.rs`).
Of 12 runs in 4 and 9 blocks, on two valleys at 0.5, 0.9 and 2 of the most, 1 was certified before. Now all are, with as many dry cells as in one block.

**Cost.** Each sweep looks at every row for dry cells. A block solves its border only once each neighbour has spoken, as it already did from a guess.

**Attempt to break it.** An independent review tried three new valleys at 0.9, 1.3 and 3 of the most, in one layer and under a dry one, in 3 and 7 blocks. Of 12 runs 10 were certified in 15 s, and those at 0.9 were wet.
The other two, in 7 blocks on crowded cores, were not certified by then. None said that it had stood still.
