# Following MODFLOW where cells dry

**The problem.** Without `NEWTON`, MODFLOW takes out any cell that an iteration dries, so its answer depends on its path. We kept every cell,
and certified other heads ([Q2](bugs/Q2-other-heads-than-modflows.md)). The cap on our faces adds a second difference, even where nothing dries.

## Which cells are wet

| Option | Result |
| --- | --- |
| Accept our solution if no cell is dry and no face is capped | 22 of 297 runs still differed, in the study that found the bug |
| Repeat Picard's steps, and refuse once a cell dries | None differed there, and 113 were refused |
| **Repeat them, and take the cell out** | Chosen. See below. |

Taking cells out needs all that shapes the path: the three kinds of under-relaxation, backtracking (which dries cells *before* it shortens the step),
the closure, rewetting in MODFLOW's order of cells, and recharge that passes down. `modflow.solve` has to work without libmf6, so it assembles Picard's
systems in NumPy. That second assembly only picks the wet cells and the guess. `import` has libmf6, and lets it do the iterations.

Each route keeps two sets of heads from step to step. MODFLOW's, with their error of closure, decide what dries next. The solution near them is what is returned.

`bench/against-modflow`, on 14 x 14 columns of 1 to 3 layers, half of them with time steps. *Same* means the same dry cells, and heads within 1 mm in every step.

| Route | MODFLOW, and seeds | It finished | Same | **Other heads** | Refused or failed |
| --- | --- | --- | --- | --- | --- |
| `solve`, before | 6.7.0, 2000 to 2399 | 378 | 148 | **182** | 48, of which 45 for `REWET` |
| `solve` | The same | 378 | 364 | **0** | 14 for water that is cut off |
| `solve` | 6.2.1, 3000 to 3499 | 485 | 471 | **0** | 14, likewise |
| `import`, before | 6.7.0, 2000 to 2399 | 378 | 120 | **121** | 137 |
| `import` | The same | 378 | 293 | **0** | 45 for `PERCHED`, 33 for drying in a later step, 7 cut off |
| `import` | 6.2.1, 3000 to 3499 | 485 | 373 | **0** | 48, 56 and 8 |

With 6.7.0, none differed either on 191 variants with holes, uneven cells, segments and specific storage, or by `solve` on 97 as DISU.
With `OUTER_DVCLOSE` at 0.01, none of 194 was out by 20 times that, and one was refused because MODFLOW had stopped where no solution was near.
The 13 third-party models that were solved before are as close to MODFLOW as they were, and four more are solved, to 1.2e-5 or better.

## Faces past their peak

Drains and wells hold the water thin in many of these models, so refusing such a face would have refused models in which nothing dries.

- **An uncapped formulation** would certify MODFLOW's very equations. But those have several roots, so a store's heads would again depend on the method and the guess.
  With the uncapped solver, one of 78 imported stores ended 4.5 m from MODFLOW. The same model matches with the cap.
- **Throttling the face** until its capped flow is MODFLOW's keeps one solution, and that is MODFLOW's. We chose this. The price is a store that suits only its own
  stresses, and no `max_error` in `solve`.

## Wrong guesses

- We took it that rain returns to a rewetted cell. One of 188 runs was out by 6 cm. In 6.7, a period's block with no `IRCH` starts from wherever the rain had
  passed down to. In 6.2.1 it does not. `solve` follows the later version.
- We copied 6.7's rule for a cell with no neighbours and an idle drain, and 6 of 387 runs differed from 6.2.1, which dries such a cell where 6.7 fills it.
  `solve` refuses those. That doubled its refusals against 6.7, from 7 to 14. Refusing only those that end wet spared none of them.

## Cost

One run each, on a busy machine, of 270,000 cells with drains and no dry cell: `modflow.solve` went from 5.3 to 11.0 s, and an import with its solve from 1.7 to 10.9 s.
Confined models, those with `NEWTON`, and `own_equations` skip the iterations.

## Not built

A store cannot make a cell inactive part of the way through, so `import` refuses 9 to 12% of these models. That needs `active` to vary in time.

## Heads beside MODFLOW's

Against heads from MODFLOW 6.7, with the default `rtol`:

| Model | What it has | Its `OUTER_DVCLOSE` | Largest difference |
| --- | --- | --- | --- |
| Nested grid | DISU, CHD, RCH | 1e-8 | 2.8e-10 |
| Freyberg | Water table, CHD, RIV, WEL, RCH | 1e-8 | 2.2e-8 |
| TWRI | Five layers, water table, HFB, CHD, DRN, WEL, RCH | 1e-3 | 4.5e-4 |

MODFLOW's heads for Freyberg are themselves 5.1e-8 from the exact solution, so [no right answer is within its closure](nonlinear.md). All three are steady.
DISV and perched flow are tested against closed forms.

Heads from MODFLOW 6.7, and ours at the default tolerance:

| Model | What it has | Dry cells | Largest difference in a wet cell |
| --- | --- | --- | --- |
| Five [hillsides](../tests/modflow_cases.py), which the tests run | Newton, cells that dry and wet again, a barrier, evapotranspiration as arrays and in segments | up to 106 of 216 | 6e-6, in dry cells too |
| MODFLOW's example `zaidel` | Newton, down a staircase | 0 | 5e-6 |
| `bcf2ss-p02a` | Newton, two layers, wells | 52 | 1e-4 |
| `bump-p01a`, `bump-p01c` | Newton, round a dry hill | 416, 129 | 1e-4, 2e-6 |
| `nwt-p02a` | Newton, a mound that rises through dry layers, in 30 steps | 11,594 | 3e-5 |

MODFLOW rounds off the corners of a cell's wet part over a millionth of its thickness, and we do not. A dry cell with nothing beneath it
has no one head in MODFLOW, so there the two may differ by metres.
