# The marks that we missed

We set hard marks before building. Those that were met are beside their measurements. These were not, and each page says what was run.

## Since `3ea999a3`

| Mark | Limit | Measured | Why |
| --- | --- | --- | --- |
| [New cascades](exact-levels.md): wrong; refused | 0; 1% | 0; 0.8% in one block and 0.7% in several, on seeds 27015000 to 27015999 | Met, after the thousand before had shown [one more wrong level](bugs/N1016-rounding-was-taken-for-a-loose-tolerance.md) |
| Real ground with a water table: processor µs a cell; sweeps | 10; 35 | 17 to 18; 34 to 39 | The profile is flat. Beside ponds the discord only halves in a sweep, and [a coarse start](futile-sweeps.md) is not built |
| In a drought; confined | 12; 3 µs | 20 to 25; 5.0 to 6.8 | Dry plains take 50 to 100 sweeps of their whole blocks |
| Peak bytes a cell: with a water table; confined | 400; 300 | 610, and 430 to 460 on a fleet; 400 | |
| The next night over a cold one | 0.6 | 0.7 to 0.9, and 1.15 at full size | It meets the same hard places |
| 300 nights | All | All, but only to 2 million cells, and none behind slow links | |
| [Our own landscapes](other-ground.md), over the province | 3; 5 for `valleys` | `mountains` 2.2, `valleys` 2.9, `coast` 3.6, `delta` 3.6, `deep` 8.2 | Local solves build their levels anew for each step. Relaxation along lines is not built |
| [Two billion real cells](where-the-time-goes.md#11-is-the-next-night-certified-once-resting-blocks-wake) | 60 s | 104, 112 and 113 cold; 130 warm. Two earlier builds did not certify the warm night | The bulk takes 80 s, in 22 sweeps of 0.3 to 0.5 µs a cell. A few places take the rest |
| [A warm night of the province](where-the-time-goes.md#10-are-both-nights-of-real-ground-certified) at two billion | 5 s | 11 to 12 on one fleet. On a slower one 15 to 19, where `3ea999a3` took 22 | The iteration is two thirds of it, and the end a fifth |
| The load and the first night | 18 s | 39 and 50, for 71 on the slower fleet | |
| Snapshots' share; bytes a cell | 3%; 130 | 10 to 14%; 280, and 170 at ten billion | Standbys take memory where there is room |
| Nights whose first snapshot fails; the worst of 20 nights; the basin over the lockstep solver | 1 in 20; ; 0.33 | Not measured | |
| [Ten billion cells](where-the-time-goes.md#9-do-ten-billion-cells-run) | 20 s | 40 and 41 cold; 27 and 28 warm, but 90 and 64 on a second fleet | A cell costs what it does at two billion |
| 24 million cells in the lab: cold; warm | 2.0; 1.4 s | 3.6 to 3.8; 2.6 to 2.8, for 3.8 to 4.2; 2.5 to 2.9 | |
| [Simulated](standbys.md), over a calm night: a worker is killed; falls silent; pauses; slows | 1.15 | 1.09; 1.08; 1.10; 1.09, one run each | Met. Among 216 real machines it was 1.0 |
| [Simulated](more-machines.md): a silent lead; a slow one; the coordinator with etcd's leader; a worker in the last snapshot | 1.3 | 1.25 to 1.36; 1.31; 1.40 to 1.57; 1.32 to 1.45 | Among 216 real machines a lead's loss took 2.1. Its cure has not run there |
| The worst of 100 nights of weather | 1.5 | 1.62 of 30, and 1.77 of 31 | |
| One of a site's two machines dies | 4 | 5.1 | |
| A night beside 200 what-ifs | 1.5 | 1.6 to 1.9, for 3.2, on 16 shared cores | Fair shares are not built |
| 216 machines over 54; 768 | 1 | 0.7 to 1.2, by the fleet; only simulated | The relay is still one thread |
| 1,000 processes with one killed | 10 s | 20.1, at `a598f807` | The machine's cores are full |
| Time steps: peak bytes a cell; a step behind the slow links | 400; 0.15 s | 720 to 780; 0.31 to 0.33 | The allocators keep 300 of those bytes |
| [A step of 400 cells](marching.md) | 2 ms | 1.7, but 4.7 to 6.6 if each is kept | |
| Twelve months of the province | 10 s | 29.8, for 29.6 | Not profiled |
| A year of days on 25 million cells, with two kills | Checked | Stopped unchecked after 13 minutes. Whether it was stepping, stalled or being checked is unknown | 130 days of 0.2 million cells passed |
| A batch of 300 by 240 months; flows by catchment | | Not built | Its 5.8 GB of values need a new stored form |
| [A coupled exchange](coupling.md), over a step | A fifth | Met for recharge and wells. New storage doubles a step | |
| Routed streams; wells that share their rate | | Not begun | The main job took the time |
| The redesign | Steps 0 to 7 | Steps 3 and 4 in part, and neither 5 nor 6 | Leads make every recipe, but the asker still reviews and submits |
| A night's acknowledgement at full size | 1 s | 0.6 to 0.9 cold; 2 to 6 warm, and 24 on real ground | It waits for two copies of the forcing |
| [The recorded check](audit.md) | All clean | 28 of 29 on `1dd066cb`. Its page has the earlier runs | Nothing was lost or wrong |
| `make test` on four cores; CI runs in a row that pass | 10 minutes; 5 | Not measured; not reached | Some expected failures depend on timing, and are not strict |

## Earlier

| Mark | Limit | Measured | Why |
| --- | --- | --- | --- |
| [The main job](earlier-results.md) when two workers turn slow | 1.4 times | 1.05 to 1.39 times on three seeds, and [1.7 on a fourth](sick-machines.md#on-a-quiet-machine) | There a second move came a second after the first |
| [The next job](sick-machines.md#on-a-quiet-machine) while two sites are cut apart | 1.3 times | 1.36 and 1.0 times, on two hosts | The detour doubles each crossing between them |
| [Undisturbed runs](sick-machines.md#busy-is-not-sick) that change a lead | 0 of 20 | 2 of 20, before a mend; not run again | A slow first lead handed over half a minute late |
| [An outside check](sick-machines.md#the-reviews-own-scenarios) with sick machines | all 15 scenarios | 13, with jobs run strictly in turn | One asks a job to converge in a fifth of its memory; one takes a hand-over between methods for a step down |
| [A new coordinator](archive.md#with-8000-blocks-a-job), with 10,000 kept jobs of 8,000 blocks | 2 s | 0.65 s with 10,000 jobs of 6 blocks; 1.7 s with 16 of 8,000 | Both at once do not fit on one computer |
| [Its re-solve](earlier-results.md), on a basin with a slow place between sites | 3.8 s | 3.9 s (one run, on earlier code) | Each step on that place cost a crossing |
| [The province](earlier-results.md#real-aquifers) with drains, and with a water table | 1/25 of 131 and 179 s | 7.8 and 7.3 s, one run each: 1/17 and 1/25, just short | 33 to 39 sweeps, of which those that turn switches cost about three linear ones. [A coarse start](ground-in-shares.md#the-race-with-nested-newton) is not built |
| [Its memory](folded-terms.md#memory) with a water table | 450 bytes an active cell | 510 to 520, and 460 to 500 with drains (a quarter of the province, two runs each) | 400 are in use; the rest is transient, or freed by the load and kept by the allocator |
| Its next night, from the last heads | half of the first | 0.58 times with drains, and 0.69 with a water table | It must still gain eight digits, in 24 sweeps |
| [Twelve monthly steps](transient-runs.md#measured) | 5 times one steady solve | 6.3 and 7.1 times (49 and 48 s), on two seeds | A step must gain seven digits, which takes half the sweeps of a steady solve |
| [`layered-wan`'s time over ours](earlier-results.md#thirty-seeds-the-best-rival-harder-ground-and-faults) | 2.5 times | 1.56 times | Our 19 sweeps [wait for memory](frame-set-up.md), and the answer comes 0.5 s after the last snapshot is called |
| [The basin on the ideal fleet](earlier-results.md#thirty-seeds-the-best-rival-harder-ground-and-faults) | 0.65 of `55860e6` | 1.90 s against 2.61: 0.73, and 1.15 on a seed with no slow place | The same; columns cost more than the stencils that they replaced |
| [The coordinator killed](earlier-results.md#thirty-seeds-the-best-rival-harder-ground-and-faults) during the basin | 0.7 s more | 0.9 s, at worst 1.2 | Not profiled; such runs make 8 to 14 more sweeps |
| [The linear province's memory](earlier-results.md#thirty-seeds-the-best-rival-harder-ground-and-faults) | 350 bytes an active cell | 349 to 375 | Not profiled again; [the load's windows](inactive-cells.md#where-it-ends) were the next saving |
| [`contrast`](earlier-results.md#thirty-seeds-the-best-rival-harder-ground-and-faults), over the basin | 3 times | 3.5 times (one run) | It is [too full of lenses for whole columns](thin-channels.md#who-still-takes-the-algebraic-path). `channels` meets the mark |
| [`mesh`](earlier-results.md#thirty-seeds-the-best-rival-harder-ground-and-faults) at 10 million unknowns | 0.6 of `55860e6`; 550 bytes | 0.82; 648 bytes (one run) | Its cheaper hierarchy takes 34 sweeps for 22 |
| [Scenarios an hour](sharing.md#measured), over `55860e6` | 5 times | 1.5 times | Sweeps fill the workers. No pass over the matrix serves several right-hand sides |
| [100 members with their own conductivities](sharing.md#measured) | 40 solves | about 140, from 8 small members on a loaded machine | Each is assembled, stored, set up and solved in full |
| [An urgent job beside a batch](sharing.md#measured) | 1.3 times | 1.32 times (two runs each) | Not profiled |
| [The province at full size](earlier-runs-at-scale.md), and its next night | 45 s; 15 s | 64.5 s; 57.5 s (one run each) | Both stood still until they were started again, most likely by [a bug that is now mended](bugs/H1-the-province-stood-still.md) |
| [The basin at full size](earlier-runs-at-scale.md), and the compute that its snapshots take | 10 s; 3% | 20.6 and 20.9 s; 8% | Its last digits come slowly with four tiers, and its first snapshot fails |
| [Sweeps at 8,000 blocks](earlier-runs-at-scale.md), over those at 96 | 1.3 times | 2.9 times | The same |
| [From when a job could end until it does](earlier-runs-at-scale.md#a-thousand-workers-on-one-machine), with 1,000 workers on one machine | 1.3 to 2.4 s | 3.7 to 4.3 s | Freezing, tallying and storing, at 37 workers to a core |
| [An idle worker](earlier-runs-at-scale.md#a-thousand-workers-on-one-machine) | 20 MB, 0.2% of a core | 21 MB resident, 3 of them its own; a lead 38 MB and 3.5% | The program's shared code counts; a lead hears from its whole site |
| [A flooded link](pacing.md#on-new-seeds): fresh values, and their age | 80%; its mark | 78 to 82%; 0.4 to 1.6 times the mark | The link is 92 to 98% busy, and at times overfilled |
| [Transport](other-systems.md) against PETSc, where it recirculates or dispersion rules | no slower | 1.5 times | Met where it passes through, in two seeds of three |
| [PageRank](other-systems.md#pagerank) against the power iteration, on graphs with no communities | no slower | 2.2 to 2.7 times | Reading, cutting and set-up take as long as its 20 steps. Met on crawls |
| [An error bound](../docs/tolerances.md#witnesses) on the basin | one more solve | 1.8 times the sweeps, about twice the time; 4.2 times on one basin of 22 | The witness meets the same slow places |
| [Sweeps on real systems](other-systems.md) | twice the basin's 34 | `keating` 74, `freyberg` 224 | Their blocks sweep faster than a message travels |
| [Small random aquifers](hard-aquifers.md) that certify | 99.9% | 99.7% on 2,000 new seeds; all with upstream weighting | The standard formulation can swing for ever on steep ground; perched water is not yet explained |
| [MODFLOW's examples](under-modflow.md#modflows-examples) whose heads match its own to its closure | 56 of 58 | 40; 17 more are within 2e-5, and one is 0.015 off | Its closure bounds its last step and not its error. In the worst case the error is shown to be MODFLOW's |
| [100 right-hand sides](library.md#rent-or-buy) against PyAMG | a third | 0.20 to 0.41 on a loaded machine; 0.20 to 0.32 in the last three pairs | Not measured on a quiet one |
| [`freyberg` against MODFLOW](../docs/modflow.md#solving-without-modflow) | 1e-8 | 2.2e-8 | MODFLOW's own heads are 5.1e-8 from the exact solution |

[promises.md](checks-of-the-promises.md#the-outside-check) lists the fault runs that were not clean.
