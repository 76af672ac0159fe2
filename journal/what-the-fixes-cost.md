# What the rounds of fixes cost

Timings of the main job before and after [the bugs](bugs/README.md) were fixed, and the tests that failed by chance meanwhile.

## What the fixes since `c0bd6c09` cost

`bench/nightly --model province --physics table --warm --workers 6 --threads 4 --seed 27010901`, on a quiet machine of 32 cores, in turns. Every answer was checked.
The store was sealed first, untimed, since `966bbbd4` refuses it as the benchmark then wrote it (J50). The figures are seconds.

| | `c0bd6c09` | `966bbbd4` |
| --- | --- | --- |
| Job | 3.97, 3.71, 3.99, 3.81, 3.73 | 4.10, 4.06, 3.86, 3.55, 3.87 |
| Load | 3.13, 3.38, 2.91, 3.20, 3.30 | 3.58, 3.37, 3.28, 2.96, 3.65 |

At `e97dacf5`, on seed 27010990, only the newer build's store was sealed. A job is about a tenth slower. We did not find the cause; each snapshot now labels an aquifer's parts.

| | `c0bd6c09` | `e97dacf5` |
| --- | --- | --- |
| Job | 3.34, 3.37, 3.56 | 3.63, 3.98, 3.71 |
| Load | 3.28, 3.37, 3.44 | 3.33, 3.22, 3.05 |
| Next night | 3.27, 3.36, 3.52 | 3.49, 3.64, 3.95 |

At `16762a75`, on the same seed and in the same way, the job's median is 15% above the older build's, and the job was slower in all three pairs. Its workers' processor time is 4% higher. We did not look for the cause.
The medians of the load and the next night lie within the older build's range. The figures are the median of three runs, and the range.

| | `c0bd6c09` | `16762a75` |
| --- | --- | --- |
| Job | 3.38 (3.33 to 3.83) | 3.87 (3.53 to 4.16) |
| Load | 3.43 (3.15 to 3.47) | 3.39 (3.22 to 3.55) |
| Next night | 3.70 (3.53 to 4.24) | 3.61 (3.50 to 3.86) |

`bench/nightly --workers 1000 --blocks 8000 --kill worker --no-resolve --seed 27010990` ran once, on `16762a75` alone. The basin loaded in 7.1 s and was certified in 22.6 s, and the answer was checked.

At `a1239967`, on seed 27012290, in turns, and without `--warm`. The province's job is 12% slower by the median, and its next night 23%. We did not find the cause. The run that failed is [N742](bugs/N742-a-client-of-a-thousand-workers-gave-up.md).

| | `c0bd6c09` | `a1239967` |
| --- | --- | --- |
| Job | 3.18, 3.02, 2.90 | 3.20, 3.38, 3.67 |
| Load | 2.89, 3.33, 3.35 | 3.07, 2.99, 3.33 |
| Next night | 2.99, 2.73, 2.91 | 3.58, 3.82, 3.31 |
| 1,000 workers with one killed | 18.8, 20.0, 27.1 | 19.4, failed, 19.2 |

At `b0c40738`, on seed 27013190, in the same way. By the median the job is 15% slower, and the next night 8%. The night of 68 s was [N767](bugs/N767-a-night-is-not-admitted-for-a-minute.md), which was fixed afterwards.

| | `c0bd6c09` | `b0c40738` |
| --- | --- | --- |
| Job | 3.89, 4.02, 3.89 | 4.47, 4.48, 4.19 |
| Load | 3.62, 3.52, 4.02 | 2.92, 3.94, 3.66 |
| Next night | 3.32, 3.80, 4.12 | 68.2, 4.10, 4.09 |

## What the fixes cost the main job

`bench/nightly --seed 27010501`, the basin of 24 million unknowns in the lab, on a quiet machine of 32 cores. The two builds ran in turns, three times each, and every answer was checked.
The figures are seconds: the median, and the range.

| | `9350df9` | `d5e3a1f` |
| --- | --- | --- |
| From submit to a certified, stored result | 2.48 (2.28 to 2.84) | 2.39 (2.36 to 2.55) |
| The next night | 1.93 (1.88 to 1.97) | 1.87 (1.86 to 1.94) |
| The load | 2.26 (2.04 to 2.48) | 2.50 (2.08 to 2.56) |

The same on seed 27010502, after the later fixes:

| | `9350df9` | `e4abc1b` |
| --- | --- | --- |
| From submit to a certified, stored result | 2.22 (2.19 to 2.89) | 2.55 (2.34 to 2.63) |
| The next night | 1.84 (1.83 to 2.03) | 1.89 (1.85 to 1.91) |
| The load | 2.05 (2.02 to 2.25) | 2.33 (1.84 to 2.33) |

The first night's median and the load's are about 15% higher, but each lies within or beside the other build's range, and three runs cannot tell that from noise.

The province with its water table (`--model province --physics table --seed 27010503`, 24 million active cells), in the same way:

| | `9350df9` | `399ba99` |
| --- | --- | --- |
| From submit to a certified, stored result | 7.61 (7.42 to 9.13) | 7.46 (7.44 to 7.54) |
| The next night | 7.41 (7.34 to 9.43) | 7.95 (7.55 to 8.06) |
| The load | 5.82 (5.37 to 6.35) | 6.48 (5.55 to 6.54) |

At `f718bd0b`, on seed 27010504, the three medians were 8.43, 8.27 and 6.46, against 7.94, 7.91 and 5.55. So the nights may be 5% slower, and the load 15%.
Every night ended by `nonlinear-tiers`. One on which [N60](bugs/N60-a-pit-over-a-well-starts-the-night-again.md) strikes takes several times as long, and [G9](bugs/G9-a-night-kept-yesterdays-dry-wells.md) nearly triples the sweeps of a warm start on the coast.

At `e6199b36`, on seed 27010505, in the same way. The medians, each with `9350df9`'s in brackets:

| | Basin | Province |
| --- | --- | --- |
| From submit to a certified, stored result | 2.48 (2.43) | 7.68 (7.75) |
| The next night | 2.05 (1.87) | 8.99 (7.58) |
| The load | 2.45 (2.35) | 5.68 (5.22) |

The province's next night was slower in every run, by about a fifth, with 41 to 44 sweeps against 33 to 35. So was its load, by about a tenth.

At `cd028ee2`, on seed 27010506, in the same way:

| | Basin | Province |
| --- | --- | --- |
| From submit to a certified, stored result | 2.56 (2.45) | 8.26 (8.06) |
| The next night | 2.20 (2.05) | 7.39 (9.17) |
| The load | 2.39 (2.14) | 6.00 (5.42) |

The loads are again about a tenth slower. The province's next night was faster on this seed, which does not show that the cost on the last has gone. The other ranges overlap.
The last rule of [N36](bugs/N36-a-cell-over-a-well-was-certified-dry.md) came after this, and started one province of 30 again at a window of its coast.

At `67acd9d7`, with the capped face, the local solves and the second tolerance, in turns with `c3f1440b` on seeds 27108021 to 27108023. Each figure is one run, with the older build's in brackets:

| Seconds | 27108021 | 27108022 | 27108023 |
| --- | --- | --- | --- |
| Basin | 2.44 (2.74) | 2.97 (2.67) | 2.56 (2.53) |
| Province | 7.30 (none) | 8.22 (10.03) | 6.71 (7.83) |
| Its next night, from no guess | 7.18 (none) | 9.23 (9.38) | 8.63 (8.00) |
| Its next night, from those heads | 4.35 (none) | 5.20 (5.10) | 5.86 (11.94) |
| Its load | 5.71 (none) | 5.76 (6.54) | 5.33 (6.00) |

The older build's first province gave no figures, and its message was not kept. An earlier comparison, of `5eaa2fd5` on seeds 27108001 to 27108003, gave 7.9, 8.5 and 7.9 s against about 9.2, 7.9 and 6.6, and warm nights of 5.2, 5.7 and 6.2 s against 14.3, 12.1 and 4.3.
So a cold night is within the noise of what it was, and a warm one is no longer started again. [The families](../docs/results.md#24-million-cells) ran at `6c3df5b8`, on seed 27108011. The three slow ones ran again at `f5dfb99d`, in 47, 65 and 26 sweeps: their time goes to the cost of a sweep.

## Tests that failed by chance

The process tests were run over and over on 32 cores under a load of 100 to 200. That found [N73](bugs/N73-an-island-drifts-by-centimetres.md) and a hole in [H3](bugs/H3-admitted-at-a-tenth.md), and these faults of the tests themselves:

- A killed etcd was taken for gone once it had lost its command line, while it still had its ports.
- Two trials of a series started from two rough solutions, and were compared to ten micrometres.
- A time step was held to the steady state more closely than its own tolerance asked.

Two tests failed only at a load of about 200, or beside six busy loops a core, and are unchanged. Three copies of each pass together on two cores.

- `test_with_the_queue_full_a_coordinator_takes_office_and_the_work_goes_on` lost a connection, twice. That was [N450](bugs/N450-a-busy-worker-resets-its-users-connections.md).
- `test_a_job_runs_beside_an_endless_one_and_a_cancelled_job_has_no_result` had no first report in 60 s, once, while workers were set aside one after another. Its job was then left running, and two later tests on that cluster waited in vain, presumably behind it.
  Beside ten busy loops on its two cores the same job made no report in 60 s at the first try, and its workers were set aside for hardly computing. Their numerical threads lower their own priority, so they give way to any other program.

`test_a_worker_that_fails_while_it_drains_does_not_say_that_it_has_drained` failed CI on `f80abde8`, and then 5 runs of 36. Since N727 the last two drains are put off, and it waited for all six to begin. It now counts those, and passed 48 of 48.
`test_a_job_survives_a_killed_worker` killed too late in 5 runs of 90 under load, where the first snapshot can be the last. It now kills by the twentieth sweep, and passed 80 of 80. An independent check calls it slightly weaker, since the kill may come before any snapshot.
The same kind of check calls the rainless bowl's limit of 50 reports looser than its 100 sweeps were, though it now holds the heads too.
At a load of 130 on 32 cores, `test_a_job_that_moves_keeps_the_vectors_of_its_audited_reports`, `test_nor_if_the_job_steps_down_from_the_tiers` and `test_guests_are_shown_follow_a_new_lead_and_are_no_copies` each ran out of time once. Each passed 9 of 9 at a load of 20, and none was changed.
`test_every_step_and_scenario_is_right_while_workers_fail` and `test_a_crowd_looks_at_a_long_queue_of_large_jobs` each failed once under heavy load. The second needs a gauge that `/metrics` leaves out when its read fails. Neither was changed.
