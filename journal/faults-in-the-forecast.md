# What a fault costs, in the forecast

**The problem.** One ordinary machine destroyed took a full-size night from 15 s to 23.7. The forecast could not say why: it had no faults, and [ran the wrong method](bugs/T1502-the-forecast-ran-the-wrong-method.md).

**The method.** `bench/nights` simulates 54 machines of 4 threads, a water table and 2,160 blocks of full size, with the set-up kept and the spares made. A fault strikes at 3.5 s, in a copy of the process.
Every figure is **simulated**, and of one run. The protocol's own work is timed, and the machine was crowded: the calm night took 7.0 to 8.3 s from run to run.

TABLE

## The mends

| Mend | What it does | By itself |
| --- | --- | --- |
| [T1501](bugs/T1501-a-lost-machines-blocks-go-to-the-slow-ones.md) | A lost machine's blocks pass over the slow holders of their spares | None of 57 blocks goes to a slow machine, where 18 did. The other mend does not touch a dead worker, so the first two rows are its gain |
| [N820](bugs/N820-undoing-a-wrong-suspicion-throws-the-job-back.md) | A host that gets its units back writes its live values again | In the simulator a pause of 1 s costs 0.4 s, where it cost 3.3 |

## What was left out

CALM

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

A lost worker is mostly its successors' set-up: of 3.2 s from the fault until all have joined, 0.7 is noticing, 1.7 reading and setting up, and 0.8 settling. `--free blocks,uppers` shows what standbys would gain.
A worker that is slow without showing it in its vitals is not helped, and holds the last snapshot for 4.4 s. The lost coordinator at full size was not traced.
