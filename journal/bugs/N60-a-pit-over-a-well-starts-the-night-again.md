# N60 A pit over one of the province's wells starts its night again, by Newton's steps

Status: fixed

Found by: an independent review of the province at full size.

Tests: `tests/test_several_solutions.py::test_nor_does_a_cell_that_one_of_its_wells_must_dry`, `tests/test_several_solutions.py::test_nor_does_one_that_is_near_another_block`, `tests/test_several_solutions.py::test_nor_does_one_on_the_border_of_a_large_tile`, `tests/test_capped_faces.py::test_a_night_keeps_the_heads_of_the_last_though_cells_are_dry_beside_water`

**The fix.** [Capped faces](../capped-faces.md) leave one solution, so no job starts again for its dry cells, cold or warm. The rest of this page tells of the time before that.

**How it showed.** An independent review took 60 wells near the cliffs of the province at full size, on 25 seeds, each on the night of 1,500 on which it pumps most. Eight windows ended by `grid-tiers`, six of them by the rule of steep pits.
It also happened on 2 of about 65 nights that were not chosen (seed 4, night 2, and seed 9, night 0), with wells of 841 and 271. The wells inland were not searched.
The answer is sound: in the nine that were compared, it is that of 9350df9 to a centimetre. But it takes four to ten times as long, and each step waits for every block.

**Cause.** [N36](N36-a-cell-over-a-well-was-certified-dry.md)'s rule doubts every pit over a well in confined rock. Whether a pit could be wet depends on how much the rock around would carry away, which the dry cell's row does not show.

**What was tried.** No threshold parts the two. The pits that must be dry are as steep as 1.9 of the cell's thickness, and those that were wrongly dry as gentle as 0.3. Nor does the ratio of what the cell would gain from its sides to what it would lose beneath:
worked by hand, it is higher in the province than in N36's valley. Dropping the rule would bring back answers that are 140 m out, which is worse, so it stays.

**Fix, in part.** At a snapshot of `nonlinear-tiers` the block takes Newton's steps from above itself, on its rows within 16 links of the pit, with all others held (`crates/certificate/src/dry_rows`).
A pit whose every cell dries again casts no doubt. The ten windows above now keep to `nonlinear-tiers` in one block, take 0.2 to 0.4 s for 1.0 to 2.3, and end within a millimetre of Newton's heads. The first test fails without that.
None of N36's 156 runs is drier than by Newton's steps. Lifting a pit within the tiers was not built: a tally could not tell whether its chances had been spent.

**Across blocks.** To hold rows where a dry pit has drawn them down could clear a pit that would fill. So a pit within 6 links of another block started the job again: of 162 windows round the wells nearest to drying, none did in one block, and 11 in four.
The trial now [goes on into the block's overlap](N36-a-cell-over-a-well-was-certified-dry.md), which for a tile of 128 cells a side or more is 15 links deep. Of 68 windows with such a well on the border of two such tiles, 2 start again, for 6.

**What is left.** A smaller tile sees 3 or 7 links into its neighbours. A pit within 6 links of where its block's sight ends still starts the job again, and so do a block's pits if together they need more than about 0.2 s of work.
The second test is expected to fail. How many of the province's nights that leaves was not measured.
A few windows of the coast start again in large tiles too, for causes that were not traced: see [N36](N36-a-cell-over-a-well-was-certified-dry.md)'s cost.

**Cost.** In the province a pit took 6 to 57 ms at each snapshot of its block. In deep rock a trial takes up to about 0.2 s, and a block makes one for its steep pits, up to 16 for gentle ones, and up to 16 for other cells. That the heads 16 links away do not depend on the pit is a rule of thumb. Nothing changes on the wire or in a store.

**Attempt to break it.** An independent review found no panic and no false certificate in 300 seeds of `bench/aquifers`, and no drier answer in 233 valleys at the edge of drying. The changed test is stricter.
**But it found a cost.** With the valley's confined rock split into 5 to 14 layers, and wells that dry cells, five solves took 7 to 24 processor seconds, for 0.2 to 1.2 at `6d137ec4`.
One tally took 3 s, in which no sweep was made, so the coordinator took it for a fault, and such runs started again once more than they should. One with a tolerance that cannot be met ran until its time limit.

**The mend.** The trial's linear systems are now solved with an incomplete Cholesky factorisation, which is exact along a column of thin layers. Its steps end once they have settled, and its work is bounded.
A block's steep pits are solved together, since one that was held dry could clear another. The five now take 1.3 to 3.4 s, mostly to start again by Newton's steps, and none is taken for a fault. The hopeless one ends in a second.
While a tally of `nonlinear-tiers` is awaited, the coordinator also allows twice the last one's time before it takes the lack of sweeps for a fault. So on a slow machine the first long tallies still count as faults, but not all.
That costs this: a stall of a worker that short, during such a tally, is not noted as a fault. The rule has a unit test, and no run was seen to need it.
An independent review stalled, froze or killed one of four workers early in each of 6 jobs on a deep valley, and all were certified. The faults were not aimed at a tally, so it only read that rule. The bound on the work counts rows, and not seconds.
