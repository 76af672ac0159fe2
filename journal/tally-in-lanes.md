# Tallying a tile many rows at a time

At full size the tally took 204 ns a cell, gauging the outer flows twice 121, and the residual of zero most of the 52 that a block took to begin.
That was a third of what a ten-second job may spend. Each row with terms was unfolded, and evaluated three times through its kind.

| Option | Verdict |
| --- | --- |
| The solver's laws, with a bound of so many roundings of a cell's flows, as the prototype had | Not built. It is the quickest, but a film on high ground and the peak of a capped face need their own proofs, and the floor of every tolerance would move |
| **The same terms in the same running error analysis, summed in the same order, over arrays** | Each row has the same bits as before, so there is no new bound to prove, and a test can ask for equality. `verify` keeps the scalar code |

`Rounded` has no branch that the compiler cannot turn into a choice, so a loop over faces with no barrier and no cap runs in vector instructions. The other faces, and the lists of boundaries, go one at a time.
A row that may show something of free levels, or may be at rest, is read again by the scalar code. Estimates read only the lists.

| ns a cell, province of side 480 | Tally | Outer flows | Residual of zero |
| --- | --- | --- | --- |
| Row by row, from folded terms | 312 | 83 | 69 |
| Batches of 128, each cell gathered by itself, a whole layer at a time | 140 to 170 | 50 to 60 | 30 |
| Bands of 16 rows, gathered by runs; estimates from the lists | 115 to 140 | 20 | 16 |

These are from a crowded 2.1 GHz machine, on which a loop of AVX2 in the first cache took 1.1 ns a vector. Its profile is flat, and copying is the largest part, at a fifth.
[The runs at full size](ten-seconds.md) have the figures that count.
