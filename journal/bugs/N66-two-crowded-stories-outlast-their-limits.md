# N66 Two crowded stories outlast the limits of their checks

Status: open

Found by: the simulator, on new seeds.

Tests: `crates/simulator/tests/seeds.rs::a_crowd_on_two_slow_machines_ends_within_its_story`

**How it showed.** `--crowd` 96658840 fails since its jobs are still advancing when the story's 400 s are up. Given longer, the last ends at 495 s, and the seed is clean. It fails at `6d137ec4` too.
In `--crowd` 96662020 a job that names `plain` outlasts its user's minute, and is certified. Alone and in peace it takes up to 59.95 s. Only the first is in the suite, since each takes 15 to 20 s.

**Cause.** The checks have fixed limits, and these stories' work is near them even in peace. No defect of the system has been found in either.

**Fix.** None has been tried. The limits were left as they are. A check that asked for a steady gain in place of an end by some time would have to be shown to be as strict.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
