# N104 The solver object lost a closed part's level when multigrid stalled

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_solver_object.py::test_a_closed_part_keeps_its_level_though_multigrid_stalls_on_rows_in_uneven_units`

**How it showed.** In 2 of about 29,000 random closed systems, with rows in uneven units, the part's mean moved by over 15. The residual was as certified.

**Cause.** The mean was taken out of each direction, but not of their sum, in which a stalling pass magnifies its rounding.

**Fix.** It is taken out of the whole correction too. The test fails on `dd2d9d99`.

**Cost.** One more pass over a closed part for each restart.

**Attempt to break it.** An independent tester solved 400 variants of that system, with other guesses, units of rows and tolerances. All were certified, and the part's mean moved by under 1e-13.
