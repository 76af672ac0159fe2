# N116 Under Newton's steps, a line of wells that ask just too much creeps

Status: fixed

Found by: the author of [the capped face](../capped-faces.md).

Tests: `tests/test_capped_faces.py::test_so_does_a_line_of_wells`

**How it showed.** Twelve wells side by side each ask 0.1% more than can reach them. `--method grid-tiers` ends with "Newton's steps did not settle". At 1% it is certified.
`nonlinear-tiers` and `gauss-seidel` certify both. No wrong answer is given.

**Cause.** The steps use symmetric slopes, in which a cell behind a capped face seems to gain water as it falls. It gains none, so each step takes it down by only its deficit over that slope, and the residual stays as it is.
One such cell is relaxed by its true derivative after each step. In a line, its neighbours hold it up.

**Fix.** A cure must solve the cells together, with true derivatives, as the last resort does. So where an aquifer's job cannot step down and its steps do not settle, that polishes their vector. The job keeps its method, and has an event that says so.
The steps themselves are as they were. Mending each step inside its block [had failed](../dry-ground.md#what-failed).

**Cost.** A named method takes longer to give up on an aquifer with no solution.
