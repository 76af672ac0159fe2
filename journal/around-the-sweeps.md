# What a large job waits for around its sweeps

**The problem.** At 2 billion cells, 6 to 7 s pass before the first sweep and 3 to 4 after the last call, where [the budget](ten-seconds.md) is 2 for each. A warm night waits 2.5 to 3 s to begin.

The lab's profile is flat: no function of set-up is over a seventh of it. So we read the logs of the runs at full size instead. These are of three quick machines with about 200 blocks each:

| Phase | What it waited for |
| --- | --- |
| Set-up | A block takes 105 to 190 ms. Its instructions take 40 ms in the lab, or about 68 at those machines' pace. We take the rest for first touch. The upper tiers end 1.1 s after the slowest machine |
| The end | Freezing and tallying are over after 0.8 to 1.2 s, and the own disk after 0.5. Then the second copies arrive at about 120 MB/s a machine, until 1.5 to 2.5 s. **It is the network, and not the disks or the tally** |
| A warm night | Making 200 forcings is 0.1 s of the machine, and took 2.2. Fifteen were under way at a time, in order, and each kept its turn until its mirror had synced it |
| The load | Making takes 9 to 13 s, and up to 21 on the slowest. The others then idle for 5 to 10 s |

## What was changed

Figures are processor-ns for an active cell of the province, from `perf` on two workers of two threads. The machine's load was over 100, and each is one run, so they are good to about a fifth.

| Change | By itself |
| --- | --- |
| After a large load a worker touches its first job's memory, and frees it into its heap | At 29 million cells the cold job touches 40 new bytes a cell, for about 117. **The work is moved into the load's idle end, and is not saved.** A job that comes 20 to 40 s later finds it given back |
| `x`, `r` and the slopes are made after the coarse part has gone up | By count, 130 of a column's 366 new bytes are no longer awaited by the upper tiers |
| A small block gives up its turn once it is made, and blocks end in any order | Not shown in the lab, whose mirrors answer at once |
| Fresh rows go straight to the worker, which read them back, hashed them and unpacked them | The load's disk threads: 114 to 64 |
| Faces are joined from a table of widths, one axis at a time | 45 to 10 |
| A load reads its wells once, and not for each block | Nothing in the lab. We reckon 60 at full size, which has 60,000 |
| Heads are copied by columns | Two gauges and a freeze: 20 to 11. The rest waits for `x`, which is now fetched ahead: 2.5 for each copy, for 3.3 |
| The outer flows have a loop for each list | 18 to 9 |
| Neither the trimmer nor the tally leaves a table of neighbours behind | 3.6 bytes a cell, by count |
| The trimmer sums by columns, in lanes. So no task provides for the first freeze any more | 11 to 4 |
| Carrying the ground down selects with no branch, and fetches its weights and links ahead | 98 to 85 at 6 million cells. **None seen** at 29 million, in a run that also moved blocks |
| The tally fetches its faces ahead, and sums a row's entries in registers | 57 to between 38 and 44 at 6 million cells. At 29 million, 10 less in the cold job and none in the warm |
| Large blocks of the heap come in multiples of 16 KiB | The allocator's search at 29 million cells: 7.6 to 4.2 |
| The gallery's noise hashes each lattice point once | About 14. A store that is a formula still costs 240, a third of the load |
| A window's fetch asks where its values lie while it waits for the rows' numbers, which come from rows in memory | 1.33 and 1.34 s to 1.05 and 1.24, on Riverbend's links |
| A worker that is half full turns thrifty only once it has under 6 GiB left | Not measured. A machine of 32 GB with 59 million cells was at that edge, beyond which every sweep maps and touches its temporaries anew |

The sweep itself was not changed. Half of the finest smoother is its ladder's chain of divisions, and two fifths is its first read of the conductances.

**Moves make the peak.** At 29 million cells the workers peaked at 205 bytes a cell, and 221 after a warm night. With one relief that was 227 and 236, and with a worker set aside and several reliefs 287.

**Admission.** `valleys` took 0.74 to 0.98 as the estimate over its use, on four seeds. Its water thins to sheets since no confined layer lies beneath, and a layout does show that.
So a model whose layers are all convertible is charged 50 bytes more for each column. The constant rests on that one family. Three new seeds then gave 0.84, 0.90 and 0.98. One seed of each other family gave 0.86 to 1.18.

## What failed

| Guess | Result |
| --- | --- |
| Predicting each head from its neighbours would shorten the end | A result takes 40 to 42 bits a head. From the cell before, 38 to 41; from the two columns before, 34 to 37; with a code of variable length too, 32 to 35. Those three lack 2 bits of headers. The quantum is about 2⁻³⁶ m and the ground is rough at 2⁻⁵, so the rest is noise. A new stored form for an eighth was not built |
| Rings and inlets wait for scattered columns, so fetching ahead would halve them | Exports 6.3 and 7.0, inlets 7.2 and 7.9. Taken out |
| Loops of a known length would speed the copying of heads | 3.7 and 3.3 for each copy. It waited for memory |
| The new trimmer made first snapshots miss, as 4 of 7 did on one province of 24 blocks, where none had | A build with the old trimmer and the same cut missed alike, in 1 of 2. The runs that never missed had the other cut |
