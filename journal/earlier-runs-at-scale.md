# Earlier runs at full size

## Two billion active cells with a water table

On 1,026 workers on 54 virtual machines of 8 cores, in 8,000 blocks and three sites, as [described below](#two-billion-unknowns-on-earlier-code). The province has side 21,400 and about 2 billion active cells.
Its arrays were [computed as the workers read them](province-at-full-size.md#getting-2-billion-cells-there), and then went through the same assembly as any store's.
These are all the runs at `20b066b`, one each, with `bench/fleet` on new seeds. Every answer was recomputed square by square within its site, by code that shares nothing with the solver.

| Model and seed | Load | **Submit to certified and stored** | Mark | Sweeps | Certified residual | Recomputed |
| --- | --- | --- | --- | --- | --- | --- |
| Province, `table`, 9202 | 50 s | **64.5 s** | 45 s: **missed** | 48 | 7.389e-9 | 7.389e-9 |
| Its next night, from those heads | | **57.5 s** | 15 s: **missed** | 59 | 5.339e-9 | 5.339e-9 |
| Basin, 9211 | 14 s | **20.6 s** | 10 s: **missed** | 56 | 6.597e-9 | 6.597e-9 |
| Basin, 9212 | 13 s | **20.9 s** | the same | 56 | 5.319e-9 | 5.319e-9 |

**Both jobs on the province stood still**, near 7e-4, until they were started again from their best vector. That cost each about half of its time, and its sweeps count only the run after it.
A window of that province stood still in the same way, for [a reason that is now mended](bugs/H1-the-province-stood-still.md). The whole has not been run since.
**The basin is slower than it was on the earlier code**, where it took 12.5 to 16 s on another fleet of the same shape. Snapshots took 7 to 16% of the compute, against a mark of 3.
No machine was destroyed in these runs. [The journal](province-at-full-size.md) has the causes as far as they are known, and the earlier runs, of which two were not certified.

### From files to files

The province at side 7,600, about 270 million active cells with a water table, through twelve months. It ran once, on 126 workers on 9 machines of 6 cores, behind the same links. Each site had a server of S3's protocol
on another machine, with its own copy of the 12 GB store. The build also logged each sweep's residual.

| | Seconds | Between sites, by the protocol's count |
| --- | --- | --- |
| Load | 46 | 4 MB |
| Twelve steps | 112 | 1,796 MB |
| Twelve budgets | 25 | 2 MB |
| Writing twelve months' heads as Zarr, each site to its own server | 56 | 13 MB, and the pieces of chunks on borders, which were not counted |
| **All, one after another** | **239** | |

The last month's heads were read back with xarray, along with those of the month before, and balanced to 2.03e-9, as certified. The other months were not recomputed.

## Two billion unknowns, on earlier code

The basin of side 15,812 in 8,000 blocks, on 1,026 workers: 54 virtual machines of 8 cores in three sites, with an 80 ms round
trip and 200 Mbit/s shared by each pair of sites. Four of each machine's 19 workers were five times slower. All figures are measured, with
`bench/fleet` at commit `052c589`, on seeds never run before and with no system setting changed. The machines' traffic goes through tunnels that use their cores, and their processors differ.

| Seed | Load | **Submit to certified and stored** | Re-solve | Sweeps | Certified residual | Recomputed |
| --- | --- | --- | --- | --- | --- | --- |
| 151 | 29.0 s | **14.7 s** | 10.7 s | 39 | 1.467e-9 | 1.467e-9 |
| 152 | 30.1 s | **12.5 s** | 9.5 s | 34 | 1.628e-9 | 1.628e-9 |
| 153 | 33.2 s | **16.0 s** | 11.6 s | 40 | 3.606e-9 | 3.606e-9 |
| 153, with a machine of 146 units destroyed after 6 s | 21.8 s | **15.8 s** | | 42 | 1.393e-9 | 1.393e-9 |

Every result in the table, the re-solves' too, was recomputed strip by strip within its site, by code that shares nothing with the solver.
The three undisturbed seeds were run twice, because one strip's figures from the first time were lost with the destroyed machine. Those runs took
15.7, 12.5 and 15.0 s, and their re-solves 11.2, 10.7 and 8.9. Nothing moved and no lead changed in any of the twelve jobs.

An earlier commit, `2db9c78`, took 12.9 to 14.6 s on 63 such machines, and 23.9 s when one that hosted a site's top was destroyed.
[The journal](full-size.md) has those runs and the slower ones before them.

![Residual against time](scale/residuals.png)

| | |
| --- | --- |
| Until every block has swept | 4.4 to 4.8 s, or 1.5 s for a re-solve |
| From the passing snapshot's call to the client's answer | 2 s; but 4.1 and 4.9 s in two jobs of thirteen, whose storing was slow |
| Memory, summed peaks | 300 bytes an unknown |
| Bytes on a slow link in one job, each way | 13 to 57 MB |
| Fetching 80,000 heads from a far site | 1.6 to 2.0 s |
| Share of compute spent on snapshots in so short a job, by the workers' own count | 5 to 10% |

| Mark | Limit | Measured | |
| --- | --- | --- | --- |
| Submit to result | 60 s | 16.0 s at worst | met |
| Re-solve | 30 s | 11.6 s at worst | met, though it is 59 to 86% of our own solve and not half |
| A machine destroyed halfway | 1.5 times | 1.05 times the quicker undisturbed run of that seed; one run | met |
| Sweeps at 8,000 blocks | 1.3 times those at 96 | 34 to 40, against about 23 at 96 blocks in [the lab](earlier-results.md): 1.5 to 1.8 times | **missed** |

The sweeps grow because a basin 83 times as large always has some [slow places](slow-places.md), and their neighbours must keep answering them.

## A thousand workers on one machine

`bench/nightly --workers 1000 --blocks 8000` puts 37 workers on each of 32 cores, and all on one disk. That shows the protocol at size, and is no way to use a machine.
These are all the runs on a quiet machine since it first certified, in order. [The journal](a-thousand-processes.md) has what held each back.
Only where it says so were the answers recomputed.

| What had changed | Load | Job | Re-solve | |
| --- | --- | --- | --- | --- |
| A worker is killed | | 98.6 s | 29.0 s | Both answers checked. Four wrong suspicions, and three changes of coordinator |
| Nothing, and no kill | 17.5 s | 29.1 s | 20.8 s | |
| The data in memory, as a trial | 6.0 s | 22.7 s | 15.1 s | |
| Letters bundled, since given up | 35.4 s | 31.8 s | 24.2 s | etcd timed out twice, and the coordinator changed |
| Small blobs share a file (`bench/detection`) | | 27.5 s | 21.7, 20.5 s | 13 rounds of needless moves in the whole benchmark |
| Blobs written in place; a worker is killed | 14.7 s | 29.9 s | 20.8 s | |
| The same, with no kill | 30.7 s | **not certified in 90 s** | | Three wrong suspicions, and etcd timed out. Probably a lead with no core of its own |
| Leads get their cores later, and a slow path is not starved; a worker is killed | 16.0 s | **29.2 s** | 19.9 s | Both answers checked |
| The same on seed 2, with no kill | 15.0 s | **21.9 s** | 18.4 s | etcd timed out once, and the coordinator was chosen anew |
| The same on seed 3; a worker is killed | 14.7 s | **21.9 s** | 17.3 s | |

| | Median worker | A lead of 333 |
| --- | --- | --- |
| Idle, share of a core | 0.02% | 3.5% |
| Idle, own memory; with the shared program | 3 MB; 21 MB | 20 MB; 38 MB |
| Sockets, idle; after two jobs | 9; 55 | 690 |

| Mark | Limit | Measured | |
| --- | --- | --- | --- |
| Snapshots' share of compute | 2% | 0.5%, from what a snapshot costs; 1.8% directly, with a noise of 5% | met |
| From when a job could end until it does | 1 s and a sweep: 1.3 to 2.4 s | 3.7 to 4.3 s | **missed** |
| An idle worker's memory | 20 MB | 3 MB of its own, 21 MB resident | met only by its own |
| An idle worker's share of a core | 0.2% | 0.02% | met, but not by leads |

[The journal](detection.md) says how the first two are measured.

## Three thousand machines, simulated

**Simulated, not measured:** Riverbend's 3,000 machines of one core, a quarter of them five times slower, certify in **7.2 s**, and another night in 4.7 s.

**The forecast is optimistic.** For our earlier fleet of 504 cores it gives 9.3 s and 6.8 s, where the medians were 13.3 s and 10.9 s: it is 30%
and 38% too short. Its prices come from an earlier run on that fleet. Scaled by that error, Riverbend would take about 10 s, and 7.5 s for another night. Each figure is one run.

1,500 machines do as well, at 6.4 s and 4.6 s. Beyond that blocks only sweep more often on the same news, and a larger site's lead takes longer to start a job.

![The parts of a job on each fleet](scale/fleets.png)

![Seconds and sweeps against size](scale/growth.png)

The forecast runs the real workers, all 3,000, on a simulated clock. They solve a miniature of the basin, with the same 8,000 tiles at
16 cells wide for 176. Each step, message and write is charged at its full-size cost, as read from the logs of a real run.
It has no stalls, no failures and no TCP, and a miniature is an easier problem. [The journal](forecast.md) says more.

```sh
bench/scale forecast --workers 3000 --re-solves 1   # 15 GB, and ten minutes of processor time
bench/scale calibrate LOGS                          # new prices, from your own fleet's logs
bench/scale record JOB.json --seed 1                # a job that bench/fleet has run
bench/scale plot                                    # these plots, from the two tables in journal/scale
```
