# Free levels: a survey of the solution

**The problem.** No equation holds the level of an island, or of a hollow that no water reaches. Each method had its own rules for islands: a census, pins that held and let go, rows that were taken as solved,
and a restart by another method. Hollows had none. Heads differed by metres with the guess, the method and the number of blocks ([Q1](bugs/Q1-a-hollow-filled-from-nowhere.md), [N73](bugs/N73-an-island-drifts-by-centimetres.md), [N92](bugs/N92-a-guess-that-is-set-aside-loses-levels.md)).
[The rule](../docs/free-levels.md) is that such water stands at its initial head, or as near as it can.

## Options

| Option | Outcome |
| --- | --- |
| A weak leak from every cell to its initial head | 4 of 4 models still differed, by up to 33 m. What is too weak to spoil the balance is too weak for the tolerance to see |
| Label everything at the load, and anchor it | 32 of 40 differed. Which cells a night's water reaches depends on the solution |
| Flood inside each snapshot | Not built. It would hold up every snapshot, and would set cells of vectors that are far from a solution |
| **Solve, store, survey, and run again** | Chosen. The survey's input is a stored vector, so a successor repeats it exactly, and the methods know nothing of it |

The level at which water would come to rest needs no knowledge of where water reaches: fed water always has a way out that is lower than itself. So all three marks spread in one flood, with one test for its end.

For an uneven initial head the lowest was chosen over the mean. It is a minimum, so it spreads in any order, ponds that part need no tree of depressions, and heads that are a solution already stay as they are.

## Wells that balance, and cannot stand at their initial head

The first design replaced an anchor that carried water by a hundredth of that water, again and again, to bring the body to its brink from the side that is held. It **certified an island at -3.6 m whose drain was at 12**:
with a millionth left, nothing stops a method from carrying it off. Bisection on the stage of a firm anchor takes about 20 runs for 4, but each is of equations that are not singular.

## Dry slopes

Deleting the rule that a row at rest is solved showed why it was there. A dry cell's slope is a millionth of its slope under the thinnest film. So the trickle through a sealed face made a film of 1e-8 m, that made 1e-3 m in the next cell, and so on down.
That happens on any rainless slope, island or not. Of 32 aquifers of `bench/one-answer`, in a model of Newton's steps with exact linear solves:

| Change | Settled | Median steps |
| --- | --- | --- |
| None | 8 | 44 |
| A dry cell takes its slope from just above its bottom | 15 to 19 | 44 |
| **A step that wets a dry cell ends at its bottom** | 26 | 43 |
| That, and only the lowest cell of a stack is restrained | 30 | 32 |
| True derivatives, with the cells kept above their bottoms | 16 | 20 |

The fourth gained `tiers` 3 of 16 in the product and `nonlinear-tiers` none, and would also free the province's top layer, so it was left out.

`nonlinear-tiers` by name, on 16 of them in one block, with 3 s each:

| Added | Certified |
| --- | --- |
| Nothing | 5 |
| A step ends at a dry cell's bottom | 7 |
| A dry stack is balanced by 48 halvings, where 24 left films of 6e-7 m | 10 |
| A run that gains no more is surveyed early, and its still cells are anchored | 14 |

## The mark

`bench/one-answer --runs 4 --time-limit 5`, on 500 aquifers, with a load of 110 to 215 on 32 cores. The full twelve runs for each were not made.
**No two certified runs differed by over 5.1e-5 m in any cell**, nor did a steady one from the rule as NumPy computes it. But 73 aquifers had at most one run certified, and so no other to compare with.

| Method | Certified | Not |
| --- | --- | --- |
| The default | 1,021 | 166, all out of time; 8 of them in one block |
| `nonlinear-tiers` | 81 | 52; in 51 the tiles were too small for it |
| `grid-tiers` | 63 | 80; 40 likewise |
| `tiers` | 59 | 69 |
| `plain` | 60 | 72 |
| `krylov` | 60 | 80 |
| `gauss-seidel` | 75 | 62 |

So every method gives the same heads when it gives any. The misses are [N134](bugs/N134-rainless-slopes-in-tiny-blocks-are-slow.md). `simulate --hollows` kept both levels in 200 storms.

## What it costs

One run of each, in 16 blocks, on that machine:

| Model | Sweeps | Surveys | Peak memory, MB | The same at `c3f1440b` |
| --- | --- | --- | --- | --- |
| The province at side 400 | 38 | 0 | 503 | |
| A million cells, a fifth of them with no rain | 30 | 0 | 413 | 391 |
| The same with an island | 35 | 1 | 510 | 521 |
| 250,000 cells in one layer | 45 | 0 | 240 | |
| The same with a hollow of 40,000 behind a ridge | 290 to 510 | 3 | 288 | |

An island still costs 23% more memory, for 33%: by reading, every block holds its marks and their queues at once.
**A large hollow is slow.** The method drains it over its ridge from above, ever more slowly, until a snapshot has it set, and status snapshots are far apart. Not tried: asking for one as soon as a spell gains less than a factor of four.
