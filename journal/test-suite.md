# The time that `make test` takes

**The problem.** It must pass on 2 cores, and stay under 15 minutes on 32. It had never been run to its end on 2.

All figures are single cold runs on a shared machine whose load was between 20 and 300, so only the large differences
mean anything. The tree gained Zarr and half as many tests again between the two runs on 2 cores.

| Minutes | Before, 2 cores | After, 2 cores |
| --- | --- | --- |
| Lint | 3.5 | stopped early, at a lint since mended |
| Compiling the tests | 11.5 | 18.9, with the programs |
| Compiling the programs again | 6 | 0 |
| Rust's tests | 1.8 | 2.5, stopped at a failure since mended |
| Tests on real processes | 9.8, for 237 | 16.7, for 348 |

On 24 shared cores the 348 took 4.9 minutes, four at a time. Of that, 3.4 were one test's compiling; see the last point.

- **Compiling is most of it.** Tests cannot be built with `panic = "abort"`, so every library was compiled twice. The
  programs now abort from a hook.
- **One feature is enough to undo that.** The tests' own libraries turned on features of `getrandom` and `rustix`, which lie
  under all our crates. The command's manifest now asks for the same ones.
- **The tests on processes mostly wait**, so they run side by side, one on every five cores.
- **The first run on 2 cores failed**, and not for want of cores. It was started in the background, where a shell ignores
  Ctrl-C for all its children, and two tests send one. The suite now restores the signal.
- The same run left 8.6 GB of etcd's logs. Folders are now kept only for tests that fail.
- It happened again within the hour, with `num-rational`: the test of `pip install` then compiled for 259 s where it had
  taken 49. That was mended after the second run. If it is slow again, compare `cargo tree -f '{p} {f}'` for the command
  with that for the workspace and its tests.

Not tried: a lower level of optimisation for the tests, since then they would not test the program that is shipped.

## From 22 minutes to 10, on 32 cores

The tests on processes came to 6,700 s in all on a crowded machine, but used well under a core each. Six ran at a time, in the order of how many tests a file had, after the lints and Rust's tests.
Now twelve do, the longest files first, and `.ci/stages` overlaps the stages. The changes were not timed one by one. One cold run, beside other builds, with 2,100 such tests:

| Stage | Seconds | Ended at |
| --- | --- | --- |
| Python's packages; then the tools | 122; 84 | 207 |
| Compiling | 245 | 246 |
| Lints, in a build folder of their own | 171 | 294 |
| Rust's tests | 303 | 549 |
| Tests on processes | 380 | 626 |

On a quiet machine it all took 523 s. One file, `test_passing_over_disks.py`, takes 303 s, so more processes would gain little until it is split.

## Two tiers

The suite had grown to 3,500 cases on processes: twenty minutes on 32 cores, hours on a laptop, and Slurm, Chromium and PETSc installed with `sudo`. And tests with faults failed by chance.

- `make test-all` is that whole. `make test` leaves out the simulator's long searches, the iteration's rehearsals, and every file of tests on processes that is not in `tests/quick.txt`.
  Those 46 files have 906 cases. They took 12 minutes of processor time, and as long by the clock on three cores of a machine with a load of 150. Rust's part was not timed.
- **CI made its own load.** The longest tests with faults start first, just as Rust's tests take every core, and the product judges machines by the clock.

| Option | |
| --- | --- |
| Rust's tests first | Adds their five minutes |
| A quarter of the cores for them | They would end last |
| **The scheduler's idle class for the crates that read no clock** | They give way at once to any worker that wakes, and use what the waiting tests leave. `.ci/rust-test` does this |
| Two or three cores of its own for each process of tests | Not tried. Workers count their threads from it, and clusters of a dozen would share two cores, so every such test would change |

Expected failures are strict by default. Those that are not say so, and are of bugs that show only by chance.

## What tests that run at once share

A run of CI failed where a disk was mounted again after a power cut. Another test had made a mount namespace meanwhile, which kept the dead file system, and so its loop device.
With such a namespace staged, the test gave the same input/output error. The lab's power cuts already mounted a copy in that case, and the test now uses their code. That led to a search for all else that tests share.

| Shared | Finding |
| --- | --- |
| The cores that labs pin their workers to | A lab took the idlest, and of equals the lowest. Under Rust's tests none is idle, and a lab that waits looks idle, so labs piled on the same few. Each now claims its cores |
| The processor | Lints overlapped the first 90 s of the longest tests with faults, and the forecast's and the aquifers' Rust tests took every core. They now run in the idle class too |
| Threads | Workers with the same affinity divide its cores between them, so beside other tests each has one thread, and late in a run several. `solve` takes a thread for each block, up to the cores: **a solve in twelve blocks is another computation on 32 cores than on four** |
| Ports, control groups, folders | Each test claims or draws its own. Four files use fixed loopback addresses, each different ones, so only two runs on one machine collide |
| Process ids | They are used again within a minute. Whatever signals one that may be dead looks at its command line first |

Cores of its own for each process of tests was weighed again, and left. Eight sets of four would make the run half as long again. Twelve sets of two or three would put a cluster of nine workers and three members of etcd
on fewer cores than it can borrow now. Either changes the threads of every test, and no failure in CI has been traced to a want of cores.

Then 3,150 cases ran five at a time on four cores of a machine with a load of 100 to 190, and those of hard aquifers twice more with a thread for each block. Three failed.

| Failure | Cause |
| --- | --- |
| The deep aquifer in twelve blocks | The product: N890. It showed only with a thread for each block |
| A hand-made upload got 410 | The coordinator changed just then, and drafts are only in its memory, as documented. The logs were lost; by reading, a starved lead gave way to its heir. The test is unchanged |
| `test_pins.py` waited 90 s for progress, in a later run | Its workers had a tenth of a core each, and the residual was falling steadily. The test is unchanged |

The voters brought two more. [N920](bugs/N920-a-restart-moves-most-voters-to-the-other-site.md) failed three tests by chance. And the tests' helpers killed several workers in turn, so a coordinator could miss the first and
begin a change of the voters before it died itself: etcd had the joint set. They now pause all, and then kill all.
