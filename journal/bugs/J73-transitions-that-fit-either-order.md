# J73 With as many actions as states, transitions fit either order

Status: not a bug

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_misread_input.py::test_transitions_whose_shape_fits_either_order_are_taken_as_documented_and_say_so`

**The suspicion.** Three matrices, one for each of three actions in three states, are solved as another process.

**What was run.** An array of 3 by 3 by 3 is solved in the documented order. With its first two axes exchanged it is another valid process, so no check can tell which was meant.

**What changed.** Such an array gets a warning that names both orders, and the form that needs none. To refuse it would break programs that follow the manual.
