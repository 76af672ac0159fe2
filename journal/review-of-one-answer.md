# An independent review of "one aquifer, one answer"

The claim is that an aquifer has one solution, whatever the method, guess, cut or fault, and that the default method finds it. The reviewer wrote none of the code.

**The proof and both bounds hold, with one unstated assumption, which is now enforced.** No valid model got a wrong answer. Three bugs were fixed, and three that give no wrong answer stay open.

## The proof and the bounds

| Part | How it was checked | Verdict |
| --- | --- | --- |
| Each term is monotone and continuous | Each branch of faces, barriers, falls, wells, evapotranspiration, storage and supports was read | True, but for a perched face whose upper bottom is the lower: [N173](bugs/N173-a-perched-face-upside-down-made-water.md) |
| Both cells see one flow | The assembler was read: both sides do the same operations on the same numbers | True. A linear row's diagonal is a rounded sum, which is now among the limits |
| The sum over `S`, and the induction | Read | Sound. It says nothing of flows inside free water, and does not claim to |
| `q` is concave, and the bound at its peak | Derived again, with the peak above the lower cell's top, a sealed cell, and no resistance on one side | Sound |
| The certified residual | [A balance in extended precision](../bench/terrains/balance.py) with no supports or pins, which finds the peak with no derivative | Within its tolerance in every certified job |
| `--max-error` | One of Newton's steps on that balance, from each of 36 answers | The error was always under the bound, mostly 10⁴ times or more |

Four models of terraces with dry, rainless ground got no bound of 1 mm: two named 0.4 and 1 m, and two ran out of 8 s. `PERCHED` was read, and tried only on two cells.

## Other families

`bench/other-terrains` draws karst, atolls, polders, mines, desert basins, thin soil, fault blocks, thin beds, terraces and building pits, in metres or feet, days or seconds, at datums from −400 to 4,000.
The machine was very busy, so the sweeps are a little high, and no times are given.

| Trial | Outcome |
| --- | --- |
| 96 of 20,000 cells: in two cuts, from a guess, and in three time steps | 95 needed no restart in any job, and their steady heads agree to 1 mm. The median is about 25 sweeps, and a tenth take over 50. The other is [N177](bugs/N177-the-default-method-is-slow-on-some-thin-beds.md), open |
| Among those, 24 that were run twice | At first 23 ran out of 15 s at the lowest priority, some in up to 39 blocks. Three differed between runs, before still water had its rule. The second run had that rule, 40 s and up to 16 blocks |
| 10 of 200,000 cells | 9 took 24 to 63 sweeps. The other is N177 |
| 40 of 2,500 cells, in 1 to 4 blocks | 7 stepped down: [N174](bugs/N174-a-small-model-in-a-few-blocks-failed.md). 2 are beyond the default tolerance: [N176](bugs/N176-a-high-model-with-only-rain-is-not-certified.md), open |
| The same by `tiers` | 13 failed: [N175](bugs/N175-newtons-steps-fail-on-deep-dry-ground.md), open. The others agree with the default to 1 mm |
| 36 craters of still water, three ways each | No wrong level. Four jobs ran out of 6 s. A pair of balanced wells in an overfull hollow takes over 1,200 sweeps |
| 4 models that `c3f1440b` loaded on a cluster: upgraded, loaded again, with a worker killed, a dry night and back | All certified by the first method, and alike to 1e-7 |

One karst was refused though it was solved: [N172](bugs/N172-a-high-aquifer-under-idle-drains-was-refused.md).

Two wrong guesses. Jobs that seemed to hang after a kill were waiting for a second machine at their site, and said so. And N174's first fix broke loading an old model again, whose cut it changed.

## The old tests that were changed

| Tests | Verdict |
| --- | --- |
| `wetting.rs`, `lifting.rs`, 8 of `descent.rs`, the unit tests of dry rows and long tallies, the auditor's `settled` vector | They held only deleted code. The other 4 of `descent.rs` are in `guess.rs`, less one assertion about doubt |
| `newton.rs` | Reversed, and stricter |
| `reach.rs` | Stricter, but it looked for a drying fall's jump at the lower top, and the switch has moved to the lip. **Restored:** it looks at both |
| `exact/formulas.rs`, and the three checkers in `bench/` | As strict. They find the peak by bisection, unlike the solver |
| `test_several_solutions.py` | Stricter |
| `test_pasts.py`, `test_dry_cells.py` | As strict. Each new value has a separate balance. N34's limit of 10 s, now 60, only bounded an expected failure |
| `test_islands.py`, `test_solver_object.py` | Reversed with the rule, at the same tolerances or tighter |
| `test_modflow.py`, `test_import.py` | Stricter for MODFLOW's heads. Two tests had stopped covering our own equations. **Restored**, with the capped flow for the failing well |
| `test_upgrading.py`, the repeated key of format 3 | **Weaker**, by decision: the repeat is refused, and names the job. No data is lost |
| `tiers.rs`, the accord | Its median gain of 3 is now 1. But it tests the step itself, on every occasion, so it is as strict for what it names |
| `pace.rs`, three tests | Stricter about failure, as noticing one in 50 sweeps demands. **Lost:** a run that dwells for 80 sweeps was left alone, as the province's coast once needed. It now starts again, and steps down if it dwells twice. Only a run at full size can show that this is safe |
