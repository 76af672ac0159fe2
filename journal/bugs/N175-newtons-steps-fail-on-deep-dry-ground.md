# N175 Newton's steps fail on deep, dry ground

Status: fixed

Found by: [an independent review](../review-of-one-answer.md).

Tests: `tests/test_terrains.py::test_newtons_steps_solve_a_desert_basin`

**How it shows.** `--method tiers` ended with "Newton's steps did not settle" on 13 of 40 small models: desert basins, thin beds, and gravel terraces with no rain between the fields.
`c3f1440b` fails on 12 of those too. No wrong answer is given.

The default method solves them. But it needs a layered grid, so an aquifer in which none is found has only Newton's steps, and then Gauss-Seidel. Two stacks of beds that pinch out, given as `aquifer.npz`, took 4,000 and 6,000 sweeps that way.

**Fix.** As for [N116](N116-a-line-of-overdrawn-wells-creeps.md): the last resort polishes what the steps do not settle. Of twelve terrains of 2,500 cells, `tiers` and `grid-tiers` now certify all within 5 s, four of them so.
The steps still have no trust region, so an aquifer with no grid is as slow as it was.

**Cost.** As for N116.
