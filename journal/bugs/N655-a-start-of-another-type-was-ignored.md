# N655 `layered.simulate` ignored a start of another type

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_misread_input.py::test_a_simulation_starts_from_what_it_is_given_or_refuses_that`

**How it showed.** With a job's number from NumPy or pandas, an array of heads or a list of states as `start`, the steps were certified from `initial_head`: 20.13 m for 24.22.

**Cause.** Each of two options took the types that it knew, and nothing took the rest.

**Fix.** NumPy's integers are numbers, and any other type is refused.

**Cost.** None.
