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

No term of any budget differed by more than 1e-4 of the largest. No solve was given back to MODFLOW. No run took more than 1.5 times MODFLOW's time plus a second; the nearest was `maw-p02`, at 4.2 s against 2.6.
