# Tallying real ground

## The problem

[The tally in lanes](tally-in-lanes.md) was made for the province, where one cell in eight has a boundary. Real ground has a drain or two in every column, and a time step has storage in every cell.
There a tally cost 490 to 870 ns a cell. Each list of boundaries was read three times, an item at a time: for the diagonal, for the balance and for the budget of its body of water.
The search for those bodies numbered every cell and visited most faces. Rows that might show free levels were unfolded one by one.

The example `snapshot` of `crates/certificate` times each phase on one thread.

## What may change, and what may not

**No row's residual, bound on rounding, diagonal or outer flow changes by a bit**, so there is no new bound to prove. The terms and their `Rounded` arithmetic are the same functions, and a cell's terms are added in the same order.
`a_tile_has_the_tally_of_its_rows` asks for equality of all that is one row's. Four things did change, and each needs an argument.

**A term that is exactly zero is counted out of turn.** A cell's extent, and at heads of zero each of its faces, add `+0` to a sum, its error and its magnitude, and 1 to its count. The count is a small integer, so its order does not matter.
Adding `+0` changes only `−0`, which a sum that began at `+0` never is.

**Sums over rows have another order**: sixteen lanes and then a tree, and a body's budget in 128 lanes. Every such sum could already be merged in any order, and blocks arrive in any.

**Fewer rows are read for free levels.** `Levels::include` changes at most three things, and a row is passed over only if it can change none.

| It may set | Only if | So a row is read if |
| --- | --- | --- |
| `has_closed_face` | a side is not clear of its sill, or may be capped | that is so, and no closed face is known |
| `has_unfed_cell`, by a support | the cell is dry and has one | that is so, and no unfed cell is known |
| `faintest_supply`, and `has_unfed_cell` if that is 0 | no open face leads to an earlier row; one to the cell above always does | no unfed cell is known, which would drop the faintest; `least_rain` has not counted it; and its bound is under the faintest so far |

The bound is `|b|`. `Ties::of` gives infinity or `|source|` plus what leaks, and `source` is `b` unless the cell has a store. With one it gives infinity unless `b + past` is 0, where the bound is 0. A cell in the rain has `b` or more.
A linear row whose entries sum to over half of their sizes surely has a boundary, and its supply is infinite.

**Fewer faces are joined.** The members of the forest are *stacks*, which vertical faces join at any heads. A face is passed over only if its two stacks are known to be joined: by a face in a higher layer, or round the other three sides of a square.
Both are forgotten when either column begins a new stack. Every face of a water table is still tested for being a shore. `verify` had shared the old search. It now reads every face, by plain code that the test holds the quick one against.

## The design

- **Rounds.** A list's items are spread over the batch once: each cell's first in one set of arrays, its second in the next. Diagonals, balances, budgets and the gauge of the flows all loop over those. A round with under twelve cells goes one by one, and so do faces to fixed heads, whose cap is a loop.
- **Budgets in the same pass.** Bodies are labelled first. The body that has most of a batch sums in lanes, and the other cells one by one.
- **Pieces.** A band is unpacked once a layer, and cells are copied into a batch sixteen at a time, each piece over the last one's surplus. Runs had been copied by `memmove`, which is slow where a cover is patchy.
- **Runs** of columns come from the rows' own `x` by galloping. A table of neighbours had been built three times a snapshot.
- AVX-512, aligned batches, and fetching the next layer ahead.

## What it gained

Nanoseconds a cell, at best of seven, for about a million cells in four blocks at their solved heads. The machine was a Xeon of the Sapphire Rapids kind with two or three busy threads a core, so single figures scatter by a quarter.

| Province; Europe with a water table; a daily step of confined Europe | Before | In lanes | And fetching ahead; trimming and packing in vectors |
| --- | --- | --- | --- |
| The tally | 138; 687; 490 | 78; 228; 163 | 60; 235; 165 |
| Gauging the outer flows | 6; 93; 91 | **10**; 43; 34 | **7**; 39; 47 |
| The residual of zero, as a block begins | 5; 73; 85 | **11**; 50; 38 | **7**; 54; 47 |
| The trimmer's set-up | 12; 55; 36 | 10; 23; 20 | 9; 24; 24 |
| Copying and trimming | 6; 20; 4 | 6; 16; 4 | 3; 12; 2 |
| Packing, which Europe's heads are too rough for under a water table | 6; 0; 8 | 6; 0; 6 | 5; 0; 5 |

Fetching ahead shows only on the province. Its gauge is a little slower than it was, since `b` is now gathered layer by layer. Hashing takes 2, and checking a packed copy 5, both as before.
The checksums of ownership take 8 to 10 whenever a block begins, since they list every row's number. That is left.

The parts of the first change were not built apart. By the profiles of real ground, roughly: the lists fell from 350 to 70, the search for bodies from 150 to 50, and the rows that are read one by one from 130 to under 20.

## Against the roof

A tally reads about 75 bytes a cell of the province, and 110 of real ground: 6 and 9 ns at 12 GB/s. A face of a water table has three divisions if it is weighted upstream and nine if not, and a row three more, at about 1 ns each.
So the roofs are near 10 ns for the province and 20 for real ground, and **the tally is still six to twelve times those** on this machine. Its profile is flat: spreading the lists, widening and copying arrays, the divisions, the labels.

## Admission's estimate

We expected it to be stale. Six workers had one block each of models of three million cells, with no spares. The estimate over their peak growth was 1.17 on the province, 1.02 on Europe and 1.10 on confined Europe, in single runs of the last build of format 12.
So it stays. On nine workers with spares it was 0.74, 0.79 and 0.62, since each worker then takes 40 to 90 MB more, which is not counted. A simulation's forcings in the making were not measured.

## Weighed and left

| Idea | Verdict |
| --- | --- |
| Keep labels between snapshots | Not built. They now cost a fifth of a tally, depend on the heads wherever there is a water table, and would be state that an audit must trust |
| Skip the budgets where storage holds every cell | No. A part's budget must close to its own tolerance even then, and we have no proof that it would |
| A dense rectangle with masks, in place of batches | Not built. A thin or hollow tile would pay for its box |
| Each face once, and not from both sides | Not built. A standard face has the same bits from both sides, but an upstream one's bound differs between equal heads |
| A bound of so many roundings, with no running error | Not built. It would save two divisions in three, and needs a new proof |
