# N66 Two crowded stories outlast the limits of their checks

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/tests/seeds.rs::a_crowd_on_two_slow_machines_ends_within_its_story`

**How it showed.** `--crowd` 96658840 fails since its jobs are still advancing when the story's 400 s are up. Given longer, the last ends at 495 s, and the seed is clean. It fails at `6d137ec4` too.
In `--crowd` 96662020 a job that names `plain` outlasts its user's minute, and is certified. Alone and in peace it takes up to 59.95 s. Only the first is in the suite, since each takes 15 to 20 s.

**Cause.** The checks have fixed limits, and these stories' work is near them even in peace. No defect of the system has been found in either.

**Fix.** Of the checks, not of the system. The usual limits stand, and work that passes one is held to 1.25 times its own time without faults.
- A crowd that is overdue is told again with no storm, where it has 800 s. It is then told with the storm once more, with the limit that follows, and never less than 400 s.
- A job that outlasts its minute was already excused if it did so in peace too. It is also excused if in peace it takes four fifths of the time that it took.

A story that takes under 320 s in peace, and a job that takes under 48 s, are judged just as before. Nothing that hangs is excused. What is given up is that a crowd which is slow even in peace fails only from 800 s.

**The yardstick was one noisy run.** The seed failed again at `e97dacf5`, with about 480 s in the storm and 377 s in peace. With its users 0 to 7 ms late it took 377, 431, 645, 467, 549, 480, 420 and 482 s in peace,
and 483, 418, 447, 416, 473, 630 and 525 s in the storm, so the faults cost nothing that shows. At 4 ms the storm failed, which was [a defect of the system](N693-a-fence-waits-for-a-lucky-step.md).
The time in peace is now the median of five. The seed, the storm and the factor are the same.

**Cost.** An overdue seed is run seven times.
