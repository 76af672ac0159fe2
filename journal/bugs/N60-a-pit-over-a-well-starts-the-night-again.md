# N60 A pit over one of the province's wells starts its night again, by Newton's steps

Status: open

Tests: `tests/test_several_solutions.py::test_nor_does_a_cell_that_one_of_its_wells_must_dry`

**How it showed.** An independent review took 60 wells near the cliffs of the province at full size, on 25 seeds, each on the night of 1,500 on which it pumps most. Eight windows ended by `grid-tiers`, six of them by the rule of steep pits.
It also happened on 2 of about 65 nights that were not chosen (seed 4, night 2, and seed 9, night 0), with wells of 841 and 271. The wells inland were not searched.
The answer is sound: in the nine that were compared, it is that of 9350df9 to a centimetre. But it takes four to ten times as long, and each step waits for every block.

**Cause.** [N36](N36-a-cell-over-a-well-was-certified-dry.md)'s rule doubts every pit over a well in confined rock. Whether a pit could be wet depends on how much the rock around would carry away, which the dry cell's row does not show.

**What was tried.** No threshold parts the two. The pits that must be dry are as steep as 1.9 of the cell's thickness, and those that were wrongly dry as gentle as 0.3. Nor does the ratio of what the cell would gain from its sides to what it would lose beneath:
worked by hand, it is higher in the province than in N36's valley. Dropping the rule would bring back answers that are 140 m out, which is worse, so it stays.

**What may work.** The tiers could lift a pit with the rock beneath it, as the last resort lifts a cell, and be trusted once its chances are spent. That was not built.

**Cost.** None.

**Attempt to break it.** There is no fix to attack.
