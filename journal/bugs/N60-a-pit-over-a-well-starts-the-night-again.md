# N60 A pit over one of the province's wells starts its night again, by Newton's steps

Status: open

Tests: `tests/test_several_solutions.py::test_nor_does_a_cell_that_one_of_its_wells_must_dry`, `tests/test_several_solutions.py::test_nor_does_one_that_is_near_another_block`

**How it showed.** An independent review took 60 wells near the cliffs of the province at full size, on 25 seeds, each on the night of 1,500 on which it pumps most. Eight windows ended by `grid-tiers`, six of them by the rule of steep pits.
It also happened on 2 of about 65 nights that were not chosen (seed 4, night 2, and seed 9, night 0), with wells of 841 and 271. The wells inland were not searched.
The answer is sound: in the nine that were compared, it is that of 9350df9 to a centimetre. But it takes four to ten times as long, and each step waits for every block.

**Cause.** [N36](N36-a-cell-over-a-well-was-certified-dry.md)'s rule doubts every pit over a well in confined rock. Whether a pit could be wet depends on how much the rock around would carry away, which the dry cell's row does not show.

**What was tried.** No threshold parts the two. The pits that must be dry are as steep as 1.9 of the cell's thickness, and those that were wrongly dry as gentle as 0.3. Nor does the ratio of what the cell would gain from its sides to what it would lose beneath:
worked by hand, it is higher in the province than in N36's valley. Dropping the rule would bring back answers that are 140 m out, which is worse, so it stays.

**Fix, in part.** At a snapshot of `nonlinear-tiers` the block takes Newton's steps from above itself, on its rows within 16 links of the pit, with all others held (`crates/certificate/src/dry_rows`).
A pit whose every cell dries again casts no doubt. The ten windows above now keep to `nonlinear-tiers` in one block, take 0.2 to 0.4 s for 1.0 to 2.3, and end within a millimetre of Newton's heads. The first test fails without that.
None of N36's 156 runs is drier than by Newton's steps. Lifting a pit within the tiers was not built: a tally could not tell whether its chances had been spent.

**What is left.** A block has only the first ring of its neighbours' values, and holding those where a dry pit has drawn them down could clear a pit that would fill. So a pit within 6 links of another block still starts the job again,
and so does a block with more than 16. The second test is expected to fail. How many of the province's nights that leaves was not measured.

**Cost.** In the province a pit took 6 to 57 ms at each snapshot of its block. In deep rock it takes far more, as below. That the heads 16 links away do not depend on the pit is a rule of thumb. Nothing changes on the wire or in a store.

**Attempt to break it.** An independent review found no panic and no false certificate in 300 seeds of `bench/aquifers`, and no drier answer in 233 valleys at the edge of drying. The changed test is stricter.
**But it found a cost, which is not mended.** With the valley's confined rock split into 5 to 14 layers, and wells that dry cells, a solve took 10 to 23 processor seconds, for 0.3 to 1 at `6d137ec4`. Each pit gets up to 40 steps, with no early end.
One tally took 3 s, and such runs started again once more than they should, as after a fault. By reading, the long tally is taken for one, so such a job that also stalled might go on until its time limit. That was not seen.
