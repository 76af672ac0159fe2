# N900 After a lead's silence, a few blocks hold a water table's night for ten seconds

Status: open

Found by: the forecast.

Tests: none. `bench/nights --faults silence:lead:3.5` shows it.

**How it shows.** It costs time only. In the forecast a night of 7.4 s takes 24 s on `f0ce2ffa`, and 18.5 to 23.6 s with [standbys](../standbys.md). Before the blocks had local solves it took 10.
All successors have joined 1.8 s after the fault. The job then gains 0.4 digits a second, for 2.

**Cause.** While no rings cross between sites, a few blocks on their borders sweep 40 times a second and gain nothing. Afterwards the same three to five blocks hold nearly all of the estimate, for hundreds of sweeps, each with a discord of 0.5 beside a residual of 1e-5.
The median block is done by then. It is the same with no relief after the fault.

By reading, a block blames those sweeps on its own ground, `is_on_hard_ground` never turns off again in the run, and its ties or its inertia then hold its coarse points. That was not tested.
