# A worker is a whole machine

**The problem.** With a process for each core, a site's lead held a connection to every core, halos between two cores of one machine went through TLS,
the protocol's thread took 10 to 16% of a job, and workers took 78 to 170 bytes a cell more than their units did. A review of the fleet put the wall at 256 machines of 32 cores a site.

Timings are from a quiet virtual machine of 32 cores, as medians of three: the province with a water table, 24 million cells in 96 blocks, at three emulated sites.
Figures of memory on 5.9 million cells are single runs on a busy one.

## Who hands out the tasks

| Design | Verdict |
| --- | --- |
| The protocol's thread takes each result and hands out the next task | Kept for a worker of one thread. With more, a core idles for two wakes between tasks, and for as long as that thread is encrypting. Not built for them |
| A queue of tasks that are chosen ahead | Not built. A task takes its letters when it is chosen, so each would sweep on older news |
| **The worker is under a lock, and a thread that ends a task takes the next itself** | Chosen. No wake, no staleness, and sockets are served outside the lock. Scheduling and posting on the computing threads took 0.4% of their time |

A computing thread does only `Worker::poll_tasks`. We first meant it to do a whole poll. But then beats would go on while the protocol's thread stalled, no lapse would be
noticed, and a lead would blame its members for frames that it had not read. It also leaves deletions to that thread, whose order keeps a deleted blob from passing for saved.

A unit remembers the number of its task. A result counts only if the unit still has that number, which replaced three places that had to cancel the one outstanding task.

**Express threads.** A middle block or a top that is urgent while all threads are busy goes to a further thread, which is not niced and has a short slice. No new block begins until
the count is back under the cores. Its gain by itself was not measured. A worker of one thread has none.

**Blobs** have threads of their own. A worker sent one large blob at a time, so one of eight cores would have stored a result at an eighth of the pace of eight workers. The limits on
transfers now go by the threads, and by a gigabyte of memory for each. This was found by reading, and not measured by itself.

**Placement.** A worker's speed is a thread's, probed on all threads at once, and it says how many it has. A sweep takes the greater of all its weight over all its speed, and one block on one thread.
Without the second term, 32 cores at a fifth of the speed would be the best place for a lone block.

## Several workers on one machine

Scripts and tests start many workers with no flag, and each would take every core. The lead cannot share them out: the workers of `cluster up` claim different machines, at different sites.
A folder of lock files needs a place that all can write, and the systemd unit hides `/tmp`. The program's own file may be on a file system that several machines share.
So each takes a read lock on one byte of `/sys/devices/system/cpu/online`, and counts the others five times a second. Only workers with the very same cores are counted.

## Taking over folders

A worker with no `--slot` links the blobs of the other slots into its own folder, keeps the longest lineage, joins, takes the former workers off the roster, and empties their folders.
They must leave the roster without the coordinator's help: after a stop of the whole cluster, a machine on which one of 32 workers has started does not count as present.
`tests/test_whole_machines.py` passed with `c3f1440b` and with `dea0063c` playing the earlier workers.

## Where the memory went

By heaptrack, the post holds 3 bytes a cell, and transfers under 1. The rest was **memory that had been freed, and was not used again**. Of 3,260 MB in six workers, 540 lay free in mimalloc and 260 in the
system's heaps of single threads. Set-up took fresh pages while the load's lay idle, so this cost time too.

| 5.9 million cells, 6 workers of 2 threads | Peak, bytes a cell | First touched, MB: in all; after the load |
| --- | --- | --- |
| Arrays over 512 KiB in mimalloc | 607 | 3,470; 840 |
| It gives back at once | 533 | |
| One heap of the system's for the rest | 565 | |
| All over 80 KiB, 16 KiB or 1 KiB in mimalloc | 602, 598, 613 | |
| **All in one heap of the system's** | **525** | 2,790; 290 |

We had guessed that one pool for all sizes would do, whichever it was. mimalloc does not prefer what has been touched, and the system's best fit does. Blocks of up to 16 KiB stay with mimalloc where there are several threads, so that those do not queue for the heap.
The heap is trimmed only after 20 s without a task.
On the main job, with the stored tile, that took the peak from 348 bytes a cell to 309, and the time from 6.35 s to 5.92, which is within the scatter.

## What it gains

| The main job, a quarter of the cores five times slower | First night, s | Second, s | Sweeps | Bytes a cell | The protocol's thread |
| --- | --- | --- | --- | --- | --- |
| 24 workers of one thread | 6.42 | 5.77 | 34.6 | 342 | 12.1% |
| 6 workers of four | 5.92 | 5.55 | 31.2 | 309 | 5.6% |

A site's two slow cores are in one of its two machines, as a quota of 2.4 cores. The job keeps the cores busy for 88% of what they can give, so it is bound by its arithmetic, and the messages were all there was to save.

| `solve basin:side=1732 --blocks 96` | 1 thread | 16 | 32 |
| --- | --- | --- | --- |
| Solving, s | 14.3 | 1.65 | 1.67 |
| Sweeps | 13.7 | 15.1 | 18.7 |
| Making the model, s | 3.59 | 0.35 | 0.35 |
| A triad on this machine, GB/s | 25 | 90 | 108 |

That is 8.5 times, where the machine's bandwidth grows 4.3 times. 32 threads take a third more sweeps than one. We take it that with three blocks a thread, blocks sweep again before the tiers above have answered. The bytes that a sweep moves were not counted.

The profile of the protocol's thread is flat: on a smaller job a third of it was the kernel, with the lab's routing, 9% copying and 7% encryption. It goes by wakes, and we found no one thing to remove.

## What is open

**At full size, 10 to 14% of a machine's eight cores idled**, although 7.9 tasks were outstanding all through the sweeps. So it is not the schedule. The threads were either asleep on the worker's lock, or
stacked on one core after a wake. The two were not told apart; `schedstat` of each thread would. The protocol's thread took 42% of a core there, and it decodes and copies letters under the lock.

**One simulated seed in 4,790 with several threads was too slow** (`--sick`, 1000001467, on the code of `5256ed65`). An audit that runs down to the rounding floor took 66 s beside a crawling worker, for 24 s in peace. Its answer was right. The cause was not found.
