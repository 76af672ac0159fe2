# What a fault costs, in the forecast

**The problem.** One ordinary machine destroyed took a full-size night from 15 s to 23.7. The forecast could not say why: it had no faults, and [ran the wrong method](bugs/T1502-the-forecast-ran-the-wrong-method.md).

**The method.** `bench/nights` simulates 54 machines of 4 threads, a water table and 2,160 blocks of full size, with the set-up kept and the spares made. A fault strikes at 3.5 s, in a copy of the process.
Every figure is **simulated**, and of one run. The protocol's own work is timed, and the machine was crowded: the calm night took 7.0 to 8.3 s from run to run.

| Times the calm night | Before | After | After, in a run that also excused growth (below) | Mark |
| --- | --- | --- | --- | --- |
| A worker is killed | 1.72 | 1.26 | 1.28 | 1.15 |
| It falls silent | 1.97 | 1.33 | 1.37 | 1.15 |
| It pauses for 2 s | 1.72 | 1.13 | 1.17 | 1.15 |
| It gets a fifth of its processor | 1.53 | 1.13 | 1.23 | 1.15 |
| It is five times slower, and its vitals do not show it | 2.11 | 1.14 | 2.04 | 1.15 |
| A lead falls silent | 1.77 | 1.40 | 1.44 | 1.3 |
| The coordinator does, with etcd's leader | 1.67 | 1.46 | 1.45 | 1.3 |
| The calm night, in seconds | 7.31 | 7.70 | 7.01 | |

The fifth row is a matter of luck: in the slow run none of its blocks was moved.

## The mends

| Mend | What it does | By itself |
| --- | --- | --- |
| [T1501](bugs/T1501-a-lost-machines-blocks-go-to-the-slow-ones.md) | A lost machine's blocks pass over the slow holders of their spares | None of 57 blocks goes to a slow machine, where 18 did. The other mend does not touch a dead worker, so the first two rows are its gain, with that of the gap below |
| [N820](bugs/N820-undoing-a-wrong-suspicion-throws-the-job-back.md) | A host that gets its units back writes its live values again | In the simulator a pause of 1 s costs 0.4 s, where it cost 3.3 |

## What was left out

**Excusing a successor's residual.** A live residual that has grown ten thousandfold calls a snapshot, and a takeover used to do that. Forgetting the least estimate at each takeover (`least_estimate = ∞` in `Coordinator::observe`, while not all blocks have swept) was to spare it.
With the two mends no run called such a snapshot, with it or without, in the forecast or in six seeds of the simulator. It gained nothing, and would blind the watch for runaways during faults.

**Holding back new copies of rows** for up to 20 s while a job runs, so that the result's copies have the network. The three cases that were run took 10.0, 10.5 and 10.9 s against a calm 8.3; without it, 9.0, 9.6 and 10.1 against 7.0.
So its ratios were better and its seconds worse, and both are within the noise. The wait for the result's copies, which it was to remove, was 0.64, 0.44 and 0.02 s, against 0.45, 0.38 and 0.65.
It would leave blocks on one machine for longer, where the guarantees say that repair does not wait for jobs. It was two lines in `Lead::repair`: skip a short blob whose dataset is not awaited, while any work is running.

## Pacing rings

A lead relays all of its site's rings on one thread. Blocks with cores to spare sweep up to 60 times a second, and at 216 machines their rings arrived a quarter of a second old.
They were held back only above 400 members a site. But the relay's load is the number of blocks on the border times their rate, whatever the number of members.
So the gap between two rings of one slot now goes by the root of the site's units: none up to 400, 17 ms at 720, and 80 ms at 2,700. It binds only on blocks that sweep faster than that.

| Two billion cells in 8,000 blocks, cold, on machines of 16 cores | Without the gap | With it |
| --- | --- | --- |
| 54 | 6.7 s, 22 sweeps | 5.8 s, 18 sweeps |
| 216 | Not certified when stopped, in the study that found this | 4.5 s, 54 sweeps |

768 and 3,000 machines were not run again. The latter had a gap of 96 ms, and now has 80. The root understates the border of a graph that is not flat, which is then paced too little, as it was.

## What is left

A lost worker is mostly its successors' set-up: of 3.2 s from the fault until all have joined, 0.7 is noticing, 1.7 reading and setting up, and 0.8 settling. [Standbys](standbys.md) have since been built.
A worker that is slow without showing it in its vitals is not always relieved, and may then hold the last snapshot for 4.4 s. The lost coordinator at full size was not traced.
