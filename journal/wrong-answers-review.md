# A second hunt for wrong answers

A certificate is of stored equations and a stored vector. An earlier review found seven ways in which a user got a wrong answer all the
same. After those were mended, an independent review ran each again, and then looked for more between the user's input and the stored
equations, and between the certified vector and the user. It judged answers by its own arithmetic, in long doubles or in fractions.

## The seven

| Case | Now |
| --- | --- |
| MODFLOW heads that broke their certificate | The model of 10 x 3 has 1.633e-9 in fractions, and reports 1.634e-9. That of 40 x 3 is certified at the defaults. |
| Two blocks that own one row | The job ends uncertified, and says why. |
| A repeated key with another guess | Refused, also when the first job is in the archive. |
| 64 awkward MODFLOW inputs | 46 match to 1e-6, 3 differ with a warning, and 15 are refused by name. |
| A lost chunk, or a stale copy | Refused, in Zarr 2 and 3. Without a seal, a lost chunk of a mask or a boundary is still taken for an empty one. |
| A lost site, or a rotten result | The job pauses and names its blocks, and a load cures it. The result is reported as lost. |
| `b = 0` with a guess, and `inspect` | The answer is 0. An M-matrix is no longer called guaranteed. |

## Found and mended

Each left a test that failed before.

| What a user did | What happened | Cause |
| --- | --- | --- |
| Held `active` or `recharge` as a coordinate of a dataset, for `layered.solve` | Heads 0.9 m off, with the mask drawn on them as if it had counted | Python dropped every extra coordinate before it wrote the store. It now drops only those that are not numbers. |
| Gave `missing_value` as a list, as the CF conventions allow | -9999 was taken for the level of a lake, and heads were 10 km off | Only single numbers were read, and any other attribute passed for absent. |
| Stored bytes with the attribute `_Unsigned` | Recharge of 200 was read as -56, and heads were 7 m off | It was ignored. It is now refused. |
| Numbered the layers of a night's store from 0, and the model's from 1 | The wells pumped from another layer | Only `y` and `x` were compared. |
| Wrote the model over its store with `y` the other way up, and asked an old job for a well's head | The head of another cell | Only the grid's size was compared. |
| Repeated, under its key, a night that changes a well in a water table | Refused as another job. So **a simulation with such wells failed when its coordinator died** | The first job is on a model made for its key, and the repeat was compared on the original. |
| Edited a fixed head with `set` | 26 gave 1.625 | That row is scaled by a power of two. Knowing the scale would not do, since the neighbours' equations hold the old head as a constant. The edit is now refused. |
| Asked for a night's budget after tomorrow's stresses were written over its store | It had tomorrow's recharge (18,184 for 7,274), and the difference as `edits` | The job knew only the store's path. It now records the hash of its stresses, and the budget is refused if they differ. The model's own unsealed store was then guarded in the same way. Since then a budget reads no store at all. |

## Found, and mended after the review

**The default tolerance could give way too far** (mended after the review). It settles for twice the bound on rounding, which is one norm over all cells. Take the
plain of `tests/test_zarr.py` at side 200, raised by 1,000 m, and give its lake a huge conductance, as modellers do to hold a level. Then solve a
night with half as much recharge again, starting from the first night's heads.

| The lake's conductance | The night's relative residual | Largest error in a head |
| --- | --- | --- |
| 1e12 | 1.8e-4 | 1.6 mm |
| 1e15 | 3.0 | 2.8 m |

Both jobs converge. Their certificates are true, and show the `atol` that they settled for, but nobody asked for that. The lake's rounding
has excused real imbalance in every other cell. From a cold start the heads happened to be right. This has since been mended, with a sum that the tally
already had. A job that settles for rounding must also have each row's residual, over its diagonal, within 10,000 roundings. We first asked for 100, which the tiers
did not reach: with 1e15 the job stepped down for three minutes and ended not certified. Both nights are now right to 1e-5 m.

**An island that nothing holds, and that gets no water, had heads of 0** in a layered model, with no warning (mended after the review). Any level balances it, so its job converges and never looks at the matrix.
Looking in every job would slow the main job, so a load does it. Each block labels its connected pieces while it is assembled, and reports only those with no boundary, each with the runs of faces by which it
leaves the tile. The client joins pieces that share faces. It is a warning and no refusal, because real grids have stray cells by the hundred. A group that only a drain holds is still not found.

## Tried, with nothing found

- 24 matrices with removed cells, in three orders, on a cluster. Some had entries that differ from their mirror images by one bit or by half, one-way
  or positive couplings, or a coupling that no grid has. Each was fetched whole, by range and by zone, and given another `b`, a guess with `--reduction`, and edits.
- 8 ragged layered models with pass-through cells, uneven widths, fixed heads and drains, against an assembler written for the review. Half took a
  night with moved wells. Half took steps of two lengths, some with fixed heads that come and go.
- Archived jobs: repeated keys, a guess whose job is deleted, and fetching after every worker was killed and one disk was emptied.
- A night that was queued when a site was lost. A job whose `--reduction` is of a guess that was partly lost pauses, as it should.

Not tried: water tables against an assembler of the review's own, `aquifer.npz` beyond reading its code, and anything large.
