# N158 An edit's well in an inactive cell was passed over in silence

Status: fixed

Found by: trying the siblings of V3.

Tests: `tests/test_requests.py::test_an_edits_well_in_a_cell_that_does_not_exist_is_listed_as_getting_nothing`, `tests/test_requests.py::test_so_is_one_that_lies_in_no_block_beside_one_that_runs_dry`, `tests/test_requests.py::test_a_key_is_refused_with_another_well_in_a_cell_that_does_not_exist`

**How it showed.** A scenario whose well was one cell off the coast was certified with no drawdown, and no shortfall.

**Fix.** As a job is submitted, the blocks are asked whether its wells' cells are active. Its record keeps those that are not, and its `shortfall` lists them as having got 0.
A well is an `add` or `set` within one column of cells. A wider zone is an area, and is not listed. A well at a fixed head gets all its water from that boundary, as in a store.

| Other designs | Why not |
| --- | --- |
| Refuse the edit, as a store's own well is refused. Built first, in the block that makes the right-hand side, and it passed its tests | The manual promises that edits pass over inactive cells, so a program that tries a well in each cell, or edits a raster cell by cell, would have stopped working |
| List them in the right-hand side's annex. Not built | It changes the hash by which a repeat is known, and every result would have to ask every block |

**Cost and limit.** A job with wells on a model with inactive cells makes two more requests in turn, which were not timed. The record lists the largest 1,000, and counts and sums all.

**An independent attempt** at `67acd9d7` gave such wells by cell, column, span and unknown, twice over, beside a sound well and in scenarios, in confined ground and a water table. All were listed.
**But a key took another such well for a repeat.** After `submit --key k` with `{"row": 10, "column": 3, "add": -100}`, the same key with `{"row": 11, "column": 3, "add": -900}` gave the first job, with the first well's shortfall. Both cells were inactive, so the right-hand sides and the heads were the same.
Such a key is now refused. The wells are compared only when both submissions list some.
