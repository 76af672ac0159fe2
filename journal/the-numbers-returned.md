# The numbers that the user gets

An independent review found four ways in which what we said was not true of what a user gave or got.

## The datum

`modflow.run` solved for heights above a datum, and added the datum after certifying. That addition rounds. On a model of
10 × 3 cells at 512 m the certificate said 2e-9, and the heads returned had 4e-7 in exact arithmetic.

| Option | For | Against |
| --- | --- | --- |
| Return a datum and heights, openly | The smallest residuals | Everybody reads `heads` or the head file, and neither would be certified |
| Solve for heights, then certify the heads in a second job | Heads right to the last bit | Two sets of equations, and the certificate is no better than the next option's |
| **Solve for the heads themselves** | One set of equations, and nothing after the certificate | Rounding grows with the height |

We took the last. It costs what the old figure hid. On twelve random models of two layers, with recharge from 1e-8 to 1e-4:

| Height of the model | Relative residual claimed before | Certified now, at the default 1e-8 |
| --- | --- | --- |
| 0 m | 1e-11 to 3e-8 | 3e-9 to 3e-8 |
| 500 m | 4e-11 to 1e-9 | 6e-9 to 2e-6 |
| 3,000 m | 3e-10 to 5e-8 | 3e-7 to 1e-4 |

The largest are models that barely flow, whose heads differ from cell to cell in their last eight digits only.

A model of 40 × 3 cells ended `NotCertified` for another reason: the floor was worked out from the starting heads, and the
answer lay far above them. Now a rough solve always comes first, and the floor is three times its certificate's own bound on
rounding. That is one more solve for a confined model, some 0.4 s at 45,000 cells on a loaded machine. We did not retry with whatever floor a
failed job reports. A model with no steady state runs away, its floor rises with it, and it would in the end be "certified".
That loop has since gone, because [a job now measures its outer flows and its floor itself](../docs/accuracy.md#in-a-groundwater-model).

`tests/test_exactness.py` checks every other door in rational arithmetic. None was at fault.

## MODFLOW input that was misread

Of 64 small simulations with unusual input, five were silently wrong by 2 to 10 m, and one gave a traceback. Now 47 match
MODFLOW to 1e-6 m, one warns, and 16 are refused with the file or the cell. ([One rule for dry cells](one-assembler.md) has since made that 46, 3 and 15.) MODFLOW itself gives no heads for three of those.

- FloPy's reader for pandas swallows the line after `END PERIOD`. We use its other reader, which also reads `1.5d2`.
- FloPy skips an OPTIONS block or a period of STO that is given by `OPEN/CLOSE`, and multiplies by a `FACTOR 0` that MODFLOW
  takes for 1. We look for those in the files and refuse them. Mending each would be writing our own reader by instalments.
- One model has two valid answers. MODFLOW's first iteration overshoots and dries 27 cells for good, where we keep a thin
  perched sheet of water. We warn wherever a wet cell stands over a head that is below its bottom. That is a sign and not a proof:
  MODFLOW can dry other cells in the same way.

## No sources, and a guess

With `b = 0` a relative tolerance allows no residual at all. From a guess, a job of 1,600 unknowns spent 156 s driving its
values down to 1e-305, and then gave up. No block can know that `b` is 0 everywhere, but the first snapshot does. The job then starts again
from zero. It keeps its guess under `--atol` or `--reduction`, since that is how people measure a method's rate.

## "Guaranteed"

`inspect` said so of every M-matrix, and one may have a condition number of 1e18. We thought of bounding the condition from the
rows' sums, but a walk that drifts away from its exit has ordinary sums and takes 2⁶⁰ steps to leave. Only a solve can tell. So
`guaranteed` is now kept for what limits the amplification of rounding too, and the rest says `in exact arithmetic`.
