# One assembler of the groundwater equations

A face's conductance was written five times, in two languages: for Zarr, for MODFLOW's files, and three times in the gallery. Worse, the copies disagreed
about a dry cell. Python took it out and solved again, and the workers left it in. Now `model/src/groundwater` makes every row. A grid only describes
its cells, faces and stresses to it, and Python writes those as tables.

## Which rule for dry cells

| Rule | For | Against |
| --- | --- | --- |
| Take the cell out and solve again | It is what MODFLOW's standard formulation does | A loop round the job, on the client. The answer depends on the order of drying, and even so MODFLOW's differed in 14 of 96 aquifers |
| **Leave it in, with a millionth of its thickness** | One job, one certificate, any size. It is what MODFLOW's Newton formulation does | A model in the standard formulation with dry cells may differ from MODFLOW's |

The price showed on one of the 64 awkward models, which starts with dry cells: it matched, and now warns. Another that had been refused now runs, and warns.

The rule had a consequence that we had not foreseen. MODFLOW's formula for perched water is `C (h − bottom)` whatever the upper head, since a dry upper cell is gone.
Left in, such a cell drew water *up* from an unsaturated one beneath, and one random aquifer in 600 had no solution. A dry upper cell now passes nothing.

## Upstream weighting

We did not copy MODFLOW's rounding of the corners of the wet part. It spans a millionth of a cell, as our floor does, and the heads agree to 1e-4 m or better
([the table](../docs/groundwater.md#against-modflow)). Its true derivatives are not symmetric, and we raced them against Picard's symmetric ones on small random aquifers:

| Slopes of Newton's steps | Mean steps | Missed |
| --- | --- | --- |
| True | 6.2 | 2 of 91 |
| **Picard's, with Newton's part on the diagonal where the face is steep** | 10.9 | 6 of 100 |

The samples differ, and the true slopes are plainly better. We kept Picard's all the same, because only symmetric slopes can use the grid's multigrid. The true ones
serve [the last resort](hard-aquifers.md) instead.

## What it cost

Assembling from Zarr takes as long as before: 3.4 s of processor time to inspect the province at side 700, against 3.2 to 3.8. The gallery's basin is dearer, at 1.15 s against 0.8 for
4 million cells, since each face now takes three divisions where it took one. That falls in the load, and not in the job. Both were measured on a loaded machine.

A fixed head's row used to be `1 · h = head`. Its rounding is then in metres and is summed with flows, and where flows are tiny it would swamp them.
The row is now scaled by a power of two near the cell's transmissivity.
