# N295 Two workers stood idle while etcd was paused

Status: not a bug

Found by: the outside check of the promises at `31f026e1`, in `stall` 27108603, with workers of three threads.

Tests: `crates/simulator/src/story/scenes/store.rs::blocks_iterate_on_while_nobody_can_reach_a_majority`

**How it showed.** Promise G39 is that iteration carries on without a majority of etcd. The check notes which workers have blocks, pauses two members, and wants each of those workers to use 0.1 s of a processor in 3 s.
Two of ten used 0.07 s, and the others 0.7 to 1.2 s.

**Cause.** Their blocks had moved. About 1.4 s into the pause their site's lead had set both aside as slow, and gave their four blocks to a third worker, which had none and so was not measured.
The cluster's status just before and just after the pause shows that it made 390 sweeps, 67 to 90 of each block. So iteration did carry on, and the check is wrong to assume that blocks stay where they are.

**What was done.** Nothing was changed, and the seed was not run again, so the run counts as failed. A check as strict would excuse a worker only if it has no blocks afterwards, and demand sweeps of each block that it had.

**Why they were set aside** is not proved. That run had 36 computing threads on three cores, under a load of up to 237. On three or four cores, 18 runs with three threads a worker set a worker aside as slow 500 times, and 13 runs with the default 29 times.
One run without faults, with three threads a worker on 20 cores, did so never.
