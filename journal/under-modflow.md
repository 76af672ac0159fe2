# Under MODFLOW

Times are processor seconds on a shared 32-core virtual machine, at a load of 45 to 70. MODFLOW is 6.7.0.dev2, built by gfortran 12.

## The problem

Our own reader ran 24 of the 231 models of MODFLOW's test suite. The rest have lakes, streams, subsidence and options that we will not write again. So MODFLOW should keep all that, and give up only its linear solves.

## Three ways in

| Way | What we knew of it | |
| --- | --- | --- |
| Public calls only: allow MODFLOW no inner iterations, and solve between its outer ones | An earlier experiment lost its under-relaxation, and one Newton model of nine | Not built |
| Export a function with the private name of its solver, for the dynamic linker to prefer | The same experiment matched 216 of the 231, and the others ran out of time. It needs flags at the link of every program that hosts MODFLOW | Not built |
| Overwrite the addresses by which the loaded library calls that routine | The same effect, with no flags | Built |

MODFLOW's own solver stays callable. A system on which we stall is given back to it, untouched, and the report says so.

## When to stop

`INNER_RCLOSE` alone will not do. It is often loose, the last heads may meet it already, and MODFLOW takes a solve that changed nothing for convergence. So a solve also goes on until its step is under `INNER_DVCLOSE`.
The opposite occurs too: two examples ask for a residual that is under its own rounding, which MODFLOW reaches only in its running estimate. Those solves end at the floor, and are counted apart.

## MODFLOW's examples

`bench/modflow` ran the 58 simulations of MODFLOW's examples, and 64 small ones with unusual input, saving every head and every step's budget.

| | Examples | Unusual input |
| --- | --- | --- |
| Heads within `OUTER_DVCLOSE` of MODFLOW's | 40 | 61 |
| Beyond that, but within 2e-5 | 17 | 0 |
| Further: `toth`, by 0.015 | 1 | 0 |
| Refused by MODFLOW itself | 0 | 3 |

No term of any budget differed by more than 1e-4 of the largest. No solve was given back to MODFLOW. In that pass no run took more than 1.5 times MODFLOW's time plus a second; the nearest was `maw-p02`, at 4.2 s against 2.6.
In a later pass, at a load of over 100, `csub-p03a` just did: 14.6 s against 9.0, where it had taken 10.3 against 12.4. Our solves are 0.4 s of that run, so the rest is this machine's noise.

MODFLOW's closure bounds its last step, and not its error. `toth` has a loose one: with its inner closure tightened to 1e-9, MODFLOW's heads come within 9e-7 of those that we gave for the unchanged input. We did not
repeat that for the 17. MODFLOW's own test suite of 231 models was not to be had, so it has not been run.

## Random models

Ninety small ones had holes, islands, drains of conductance up to 1e8, rewetting, XT3D, and solver settings drawn at random. MODFLOW alone failed on 44, and under us it finished 32 of those.
Of the 46 that it finished, 37 matched. Of the other nine:

- In five its own budget was out by 26% or more, although it reported convergence. Under us three of those balanced, and two, which have islands, ended as not converged.
- Two have the same heads to 3e-10, and budgets that differ, probably because nothing flows. One differs by 5e-4 under a closure of 1e-4.
- One Newton model balances both ways, but MODFLOW's heads reach 320 somewhere where ours stay under 52. We did not find out why.

They also showed a fault of ours. The heads of a rained-on island run away, and their rounding then covers any residual, so a solve ended *at rounding* with a residual of 2,600. A floor now counts only if it resolves the heads.

## After the fixes

An independent review ran 9350df9 and 6d137ec4 against MODFLOW 6.7, on the 125 simulations that we have. `freewheel modflow` matches 121 in both, `toth` differs as above, and MODFLOW refuses three.
`modflow.solve` and `import` still match all that they matched. `modflow.solve` reads three more, and now fails on one that it had 2 m out. Only `lak-p01`, whose 8,192 solves all end at rounding, is slower: 10.9 s for 7.0.

It then drew 420 small models, which showed [N45](bugs/N45-an-idle-outlet-leaves-an-island-at-any-level.md) and [N46](bugs/N46-an-island-at-rest-was-refused-in-its-second-step.md), and after their fixes 360 more.
They have dry layers over tight rock, perched water, closed parts, ground up to 5,000 m and lakes of contrast up to 1e12, in three units of time, and half are transient. MODFLOW finishes 307 of the 360:

| | `freewheel modflow` | `modflow.solve` | `import` |
| --- | --- | --- | --- |
| Wet heads within 2e-3 m, and closed parts at their levels | 300 | 210 | 223 |
| Refused, failed, or out of its 3 s | 4 | 76 | 74 |
| MODFLOW took out cells that are wet here, as we warn | | 20 | 4 |
| Differ | 3 | 1 | 6 |

- `modflow.solve` refuses every closed part that has flows and no boundary, which is 59 of its 76. Most of what `import` refuses is by name.
- One model differs by 3 mm by all three routes, which agree with each other. In one MODFLOW's own budget is out by 5%, and its heads by 10 m.
  In two a closed water table has a slightly different level, and so a different shape.
- Two imports are of what was then left of N45, or close to it: a part with next to no storage. One has a closed part 17 m low, whose heads span 50 m, since it is fixed at its lowest cell.

With XT3D, rewetting, transport and other closures added, `freewheel modflow` matched 877 more models in both builds, and 164 only in the later one. Two that 9350df9 matched no longer converge.
About 50 differed, mostly in both builds alike, and 40 of those matched once MODFLOW's own closure was tightened. The worst of the rest was 0.28 m out in both builds, under Newton with MODFLOW's default inner closure.

Of 1,800 random mutations of files and 400 of FloPy's objects, 1,077 gave MODFLOW's heads, none gave others, and none hung. We refused 1,081, of which MODFLOW takes 13, and FloPy failed on 13.
We solved 29 that MODFLOW refuses, mostly for a spare `END` or a fault in naming IMS or OC.

## The province

At side 500, seed 9301, it has 1.17 million active cells (`bench/province_modflow.py`). One run each, at a load of 80 to 120.

| Processor seconds | Confined | Water table, rivers and drains |
| --- | --- | --- |
| `mf6` | 480 | 666 |
| `freewheel modflow` | 8.6 | 41 |
| `import`, and then `simulate` (by the clock, on 6 cores) | 4.5 + 4.3 (8.3) | 4.4 + 8.6 (10.7) |

On the confined one, against heads that were proved to 1e-5, MODFLOW was out by up to 0.059, `freewheel modflow` by 4e-8, and `simulate` at its default tolerance by 0.003.
MODFLOW had conjugate gradients under ILU(0) with a relaxation of 0.97. At side 160, 0.99 took a tenth fewer iterations and 0 a tenth more; 1 did not converge, and two settings of ILUT were stopped after five times as long.
We need twice MODFLOW's memory: 1.9 GB against 0.95.

## Importing

MODFLOW reads the input and we take its arrays, so the oddities of its input language stop mattering. Of the 61 unusual cases that it runs, 47 are imported and match its heads to 1e-7, and 14 are refused by name.

- **Its memory is no public format.** 6.2.1 keeps a package's values in one table, already multiplied and turned into volumes. 6.7 keeps named arrays, and multiplies late. Our first reading of 6.7 took the multipliers
  from an array that it allocates and never fills, which turned two wells off and raised the heads by 0.7 m without a word. So each entry is now held against the flow that MODFLOW assembles for it. That check caught our second wrong guess at once.
  It sees only the branch that the initial heads select, and does not cover conductances or storage.
- **Nearly every transient model begins with a steady period**, which a layered model cannot have. Refusing those left 3 of the 61. Now MODFLOW solves that period during the import.
- **MODFLOW empties its files of output as it starts**, so it is given a copy of the folder.

Python's reader through FloPy stays for now, as `modflow.solve`. It makes no equations of its own, but it is still the only way into ours for DISV and DISU grids, perched water and segments of evapotranspiration.
It can go when `import` writes `aquifer.npz` for those.
