# N97 An island that was cut off during a simulation went on rising

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_pasts.py::test_an_island_that_is_cut_off_while_it_rises_then_stays`

**How it showed.** A group of cells with no storage lost its last tie while it rose. It then gained 1.17 m in every certified step.

**Cause.** A step starts from the last heads plus their last change, and an island stays at its start.

**Fix.** An island's rows start from the last heads alone. The test fails on `dd2d9d99`.

**Cost.** None known.

**Attempt to break it.** An independent tester ran the first case again, and 18 simulations in which an island lost a face, a general head or a fixed head: confined and convertible, of up to 145,000 cells, and by all three routes. Every island stayed at its level. For a sent step that loses its start, see N96.
