# U3 Boundary rows swamped the tolerance

Status: fixed

Found by: an independent review of other people's files and programs at `c3f1440b`.

Tests: `tests/test_row_scales.py::test_the_error_at_the_defaults_is_that_of_the_system_well_scaled`, `tests/test_row_scales.py::test_a_guess_that_is_right_only_where_it_is_held_does_not_pass`, `tests/test_row_scales.py::test_a_reduction_is_not_met_by_the_penalties_alone`, `tests/test_row_scales.py::test_a_penalty_does_not_hide_a_part_that_has_no_solution`, `crates/solver/tests/solves.rs::a_penalty_excuses_neither_another_row_nor_a_part_that_has_run_away`

**How it showed.** With heads fixed by a penalty of 1e10, heads of 120 to 124 m were certified 120 m out. Beside a penalty, even a part with no solution was certified.

**Cause.** Those rows were all of `‖b‖`, so `rtol · ‖b‖` asked nothing of the others.

**Fix.** A relative tolerance must also hold with each row divided by its largest entry. [row-scales.md](../row-scales.md) has the design and the measurements.

**Cost.** Such systems take the steps that they need. An `atol` that the user names still means what it says.

**An independent attempt.** 48 systems, most from scikit-fem with fixed values condensed, enforced or penalised up to 1e30, were solved in process, from a guess and in four blocks, against a refined direct solve. In process the worst error was 2e-6 of the largest value, where `c3f1440b` had 1.
Nothing that it solved rightly was lost or much slower. A mesh graded by 1e6 and a network with weights over twelve decades are not certified in four blocks within 6 s, as before.
