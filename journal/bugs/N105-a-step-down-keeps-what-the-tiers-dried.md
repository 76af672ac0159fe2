# N105 A step down keeps a cell that the tiers dried

Status: open

Found by: a search of random valleys, made to check the fix of [N36](N36-a-cell-over-a-well-was-certified-dry.md).

Tests: `tests/test_several_solutions.py::test_nor_if_the_job_steps_down_from_the_tiers`

**How it showed.** In a valley with deep drains and cells 1,500 m thick, in nine blocks with an overlap of 17, `nonlinear-tiers` stalled and the job stepped down to `grid-tiers`.
That certified one more cell dry than it does from above, 10 m low. It did so in 2 of 2 runs at `dd2d9d99`, and in 3 of 9 since N36's fix. No other of some 600 valleys showed it.

**Cause**, by reading. Newton's steps go on from the tiers' best vector, and so keep what those had dried. But only a tally of `nonlinear-tiers` weighs N36's presumptions and makes its trials.

**A fix that has not been tried.** Treat the vector that a step down inherits from `nonlinear-tiers` as a guess, in `Strategy::distrusts`: any dry cell beside higher water would then start the job again from above.
The province has such cells every night, so a night that steps down would be solved once more. Making the trials at those later tallies too would spare it that, and needs a field in the run's order.
