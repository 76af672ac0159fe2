# The lab: Riverbend on one computer

**The problem.** Every claim about slow links, slow machines and faults needs real processes, real TCP and real syncs,
hundreds of times a day, and on the same terms as the lockstep rivals. The kernel at hand has no netem. The product
must not know that it is being tested, or we would be measuring a test mode.

## Decisions

**A link emulator of our own, in user space** (`crates/lab`). Each ordered pair of sites has a drop-tail queue of one
round trip, a transmitter of fixed rate and a delay. All three keep order, so a packet's arrival time is known when it
is offered, and the model is one function. Shaping inside our transport would have been less code, but would not have
shown what TCP does to a full queue, and would have left etcd and the client unshaped.

**A namespace for each machine, not for each site.** With a site's workers in one namespace, nothing tells one worker's
outgoing packets from another's, so a single machine cannot be cut off without the product's help. Now it is two
routing rules. The price is start-up time: 1,000 machines took 18.6 s to wire one after another, and 6.5 s from 16
threads. (That try made `ip` complain of interrupted dumps, so each router is now configured by one thread at a time.)

**Nothing has a name, and a janitor outlives us.** Namespaces are held by descriptors and die with their last process.
A shell waits on a pipe, then kills the lab's process group and removes its control groups and gigabytes of data. A
`finally` would not survive SIGKILL, which is how test runners end what hangs. `tests/test_lab.py` kills a lab three ways.

**Quota and weight together.** A slow worker gets 1 ms in every 5, as the rivals' slow ranks do. On a core shared by
five or more that limit is never reached, so it also gets a fifth of its peers' weight, and every shared core gets the
same mix of fast and slow. The code for cgroup v2 has not been run: the machine at hand binds the controller to v1.

**The checker forms no matrix** (`bench/basin.py`). It sums flows through faces in extended precision, so it shares
neither code nor formulation with the solver, and can check a tile where it lies. Against the reference model's matrix
it agrees to 1e-14 of |A||x| in every row, for two seeds, both climates and two nights.

## What `bench/probe` measures

One 32-core virtual machine, shared with others who were compiling. The rivals' own probe ran in the same quarter hour.

| | Rivals, as published | Rivals, that day | The lab, 24 workers (5 runs) |
| --- | --- | --- | --- |
| Round trip between sites, ms | 80.6 | 80.55 to 80.91 | 80.9 to 81.3 |
| Round trip within a site, ms | 0.04 | 0.04 | 0.02 |
| One stream of 64 MiB, Mbit/s | 180 | 180 | 175.9 to 176.6 |
| Eight streams of 8 MiB, Mbit/s | 157 | 169 | **104 to 134** |
| A full link, with headers, Mbit/s | | | 200.0 (one run) |
| Slow workers' median slow-down | 5.0 to 5.3 | 5.06 to 5.17 | 4.6 to 5.3 |
| The emulator's worst lateness, ms | 10 to 30 | 8.4 | 1.2 to 6.3 |

| Other labs | Round trip, ms | One stream, Mbit/s | Slow-down: least, median, most |
| --- | --- | --- | --- |
| 6 workers on 2 cores, 22 Mbit/s | 80.8 | 20.2 | 5.0, 5.3, 5.5 |
| 24 workers on 2 cores, 22 Mbit/s | 81.3 | 20.2 | 4.6, 5.2, 5.4 |
| 1,000 workers on 30 cores | 81.1 | 176.6 | 2.7, 5.2, 6.8 |

**One figure does not match, and it errs against us.** Eight streams that start at once put 3.6 MB into a 2 MB queue.
Those that lose most never regain their share: they finished between 1.3 and 4.6 s, and the link was a third idle, with
no retransmission time-outs. We guessed at staggered starts, at separate addresses and at segmentation offload; a
barrier, a single pair of machines and single-segment sends gave 132, 132 and 133 to 140. Why the rivals' MPI streams
share better is not known. The lesson for the product is to keep few connections on a slow link, and not to burst.

Two more things that the probe showed:
- Counting bytes as they were queued read 207.8 Mbit/s on a 200 Mbit/s link. They are now counted on delivery.
- Fast workers are not equal either: in every run of 24 on 32 cores, some counted 1.4 to 1.8 times as fast as the median.
  We suspect that the virtual cores are hardware threads. It is one more reason to place work by measured speed.

## What `bench/nightly` times

The client is a process at site 0, and the clock runs from before it starts until its last line is read, so its TLS
handshake counts. Which site gets the coordinator and etcd's leader is left to chance, and reported. Memory is the sum
of the peaks of workers and etcd. A fault strikes a worker from the busier half, by processor time seen from outside,
when the client first hears of a residual under 1e-4; if the job ends first, the run fails. One window of heads is fetched
across the slow links and timed. The links are then opened, because the rest is fetched only to be checked.
