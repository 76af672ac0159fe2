# N6 `gauss-seidel` stands still on a valley in several blocks

Status: open

Tests: `tests/test_several_solutions.py::test_the_last_resort_solves_a_valley_in_several_blocks`

**How it showed.** While [G9](G9-a-night-kept-yesterdays-dry-wells.md) was being fixed. A valley whose wells take half of what they could, in 4 blocks by `--method gauss-seidel`, often stays at a relative
residual of 4.0e-2, and ends as not certified. So it does on 9350df9. No wrong answer was seen, and one block solves it.

**Cause.** Not found. It looks like [H1](H1-the-province-stood-still.md): these blocks too solve their own copy of the overlap, and hear only their ring.

**Fix.** None has been tried. `tiers/block/disputes.rs` could serve these blocks too.

**Cost.** None.

**Attempt to break it.** Not yet made.
