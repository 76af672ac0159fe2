# N74 `scale_couplings` passed over the faces of a fixed head

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_edits.py::test_couplings_are_not_scaled_where_the_face_of_a_fixed_head_would_be_passed_over`, `tests/test_edits.py::test_an_aquifer_from_tables_scales_couplings_past_an_inactive_cell_but_not_at_a_fixed_head`

**How it showed.** A wall between a fixed head and its neighbour gave the certified heads of the unedited model, 7.2 m from those of a store with that barrier. A tenth of every coupling was 3.5 m from a tenth of `k`.

**Cause.** Such a face is no entry of the matrix. It is in its free cell's diagonal and `b`, and only entries were scaled. [G7](G7-edits-miss-wells.md) mended the other edits.

**Fix.** The edit is refused, with the cell's number (`model/src/edit/faces.rs`). A layered model refuses only a zone that holds a fixed head and a free cell that touch. An `aquifer.npz` does not know which touch, and refuses any zone with a fixed head, but not for an inactive cell.
To tell those two apart, a head that is fixed at 0 there no longer has a diagonal of 1. Models with scaled couplings have new names and series a new edition, so that no earlier answer is given again, but to a repeat of its key.

The face is not scaled instead, because its conductance is stored neither by neighbour nor for a block's overlap. Storing it would change every layered model's hash, and a `conductivity` already gives that answer.

**Cost.** Such an edit takes one more request. Every batch and every series of steps is solved once more when it is run again after the upgrade.
An `aquifer.npz` with a head fixed at 0 in a cell whose transmissivity is from 1 to 2 has another hash, and must be loaded again under another name for the refusal to see that cell.

**Attempt to break it.** An independent tester made 590 random edits on 59 layered models: all 407 that were accepted gave the heads of a matrix assembled apart, and 182 of the 183 refusals had such a face. A fixed head and a free cell with an inactive cell between them are refused too, though they do not touch.
