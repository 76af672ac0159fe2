# G14 A night that was a whole model kept a boundary which it no longer had

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_changing_data.py::test_a_night_that_is_a_whole_model_must_have_every_boundary`

**How it showed.** A whole model without its general heads was given as a night. They stayed: 17.5 m for 21.3 m.

**Cause.** Only the variables that the night had were compared.

**Fix.** A night that has `top`, `bottom` and `k` must have every variable of the aquifer that a steady model uses. The test fails on `9350df9`. The review's reproduction
is refused, with the variable's name.

**Cost.** None.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. It dropped `active`, `convertible`, `k_vertical`, `fixed_head` and the drains from a whole night in turn.
Each was refused by name.
