# The check of the promises, in the project

**The problem.** An independent check judged 135 promises, and `bench/faults` a quarter of those. Only the second was in the project, so nothing kept the first working. On `9483ac90` it broke T11, US3, US4, RL4 and Y6.

**One command, two judges.** `bench/audit` is that check, and runs the trials of `bench/faults` too, whose breaches it reports under the same IDs. Making one judge of the two was weighed and not done.
They share no code, which is worth keeping. And only `bench/faults` can record a cluster of real machines, or drop unsynced writes on real file systems.

## Where the product was wrong

| Promise | Bug |
| --- | --- |
| RL4, US4 | N582: `--keep-last` on a twin deleted the old model's results |
| T11, and Y6 in `growing` | N583: a killed reader held discarded members |
| T11 | N584: a member that could not be observed stayed |

## Where the check was changed

| Promise | What was wrong | What it does now |
| --- | --- | --- |
| US3, and then G1, G18, G23, NI3, US4 and more | It sent another user's key and expected 403. Since J85 that makes a job of one's own, which the judge took for the first and held to the wrong equations | It knows a job by key and user. The borrowed key must give the borrower's own job, which is recomputed too. A key that the cluster made up must still be refused |
| Y6 in `lost-racks` and `lost-sites` | It counted the plan of a command that was killed before it saved a step | Such a plan leaves the steps that were not saved. All earlier ones must still go |
| CP3 in `lost-sites` | Its user deleted a model's store and wrote it anew, while `heads` needed its coordinates. This is from reading: the record was not kept | The user writes beside the store, and renames |
| G15 in `stall` | Its Krylov job reached the floor of rounding before the pause was over. Seed 52090003 was clean when run again, on a busier machine | The grid's side is 900, where it was 600 |
| S11, Y6 | A result now stays until its successor has crossed, which the last census did not wait for | It waits up to 30 s while `status` says so, and then judges as before |
| S11 in `known-bugs`, now `replacement` | Its second night had edits, so it is now a what-if and replaces no night. And once that night was lost with its site, the judge still wanted the older one gone | It has another right-hand side. A result that was lost replaces nothing |
| RL1 in `twins` 4013 | The same user's next night, with `--keep-last 1`, rightly replaced the probe's before it was fetched | The probe has a user of its own |

**Keys.** Refusing another's key only on the same model would pass both J85's case and the old probe. But the probe expects even a model's owner to be refused, so anybody could stop that owner's next night by taking its date. One user's keys must never decide another's answer, so the probe gave way.

## The forgeries that were missed

Their records were not kept, so these causes are those that could be found. Each forgery had left a record that was still true.

- **RL3** moved one head by 1e-4, and was missed again in `relocation` 4105. The job was on a basin, whose residual became 3.9e-4 under a limit of 2.2e-3. A loose `reduction` passes that too. It now takes neither.
- **Y7** could take a simulation that a namesake on a twin had replaced, or one whose store was spoilt. The judge reads neither.
- **T8**, missed in a new run, could take a batch that had moved, which the judge counts as another.
- **G36 and B15**, missed in new runs, took records with no result before the drain, and with no night.
- **S3 and O4** had no record because `stall` had ended early.

## Runs

With the fixes, these were clean: `out-of-reach` 4010, `growing` 4014, `last-replicas` 4020, `custody` 4030, `stall` 4031, and from 4100 `lost-racks`, `lost-sites`, `twins`, `replacement`, `modellers`, `relocation` and `trial-varied`.
`replacement` 4012 and 4021 and `twins` 4013 met the check's mistakes above. `custody` 4001 and a first `sampler` wanted a model with mixed units to load, which is rightly refused.
`last-replicas` 4011 gave `restore` a cluster file that listed no workers. It could not see that the cluster answered, so it stopped them all, and then refused. The scenario now lists them.

At `681f096c`, on a machine under a load of over 100, 14 of 16 scenarios were clean, on seeds 27010960 to 27010975. `usurpers` broke T11 ([N654](bugs/N654-a-reader-that-died-unseen-holds-members.md)).
`lost-racks` broke G36: the `verify` of an adjoint, whose values were read, had no answer in 30 s. That is not traced.
At `e97dacf5`, 14 of 15 runs were clean, on seeds 27010980 to 27010994. Of its three of `lost-racks`, none broke G36, and one broke T11.

## Guests in `bench/disasters`

Seed 680474 failed because a guest exits with 1 after a restore, as documented, and the harness took that for a crash. An exit is now excused only with status 1, with the restore as its last words, and if the guest began before that restore was over.
A guest that had crashed used to be lent again unseen. That is now a breach.

## What is still held only by tests

Dates and shortfalls of a job; MODFLOW, PETSc and object stores; projections and checksums; upgrades; short disks and rot in the catalog's replicas; a gap in a batch's table; floods by one user; names that stop resolving.

## Runs on `95704dc2`

An independent test ran 21 of the scenarios that had been run least, on seeds 27011001 to 27011021. Nineteen were clean.

| Run | Broke | Cause |
| --- | --- | --- |
| `coordinators` 27011012 | S1: one list had seven jobs running on a model | Probably that a list of jobs mixed records of different moments, which the same test showed with no fault |
| `power-cuts` 27011007 | G32: after three blackouts in a row, every worker got EIO from its label | The lab's. A mount namespace that another process makes keeps the shut-down file system alive, and mounting its file again gives that one. `unshare --mount sleep 30` beside a cut gave the same error. The lab now mounts a copy then |

## Periods, statistics, coupling and large blocks

| Scenario | What the judge does |
| --- | --- |
| `marching`, `periods` | It takes all 40 steps itself, and compares the heads and all eight statistics of each kept step. Periods recur or end in mid-month. Faulty ones must be refused, and store nothing |
| `coupling` | It recomputes every solve, trials too, from what had been set until then. One step has no solution, and must leave all as it was |
| `large-blocks`, `large-rot` | Warm nights on three blocks of 130,000 rows, which keep their results in memory. In the second, with no spares, a host's disk rots under such a result. Then that host is killed, and another's disk wiped |

**The judge's own steps** took a new factorisation each, in long doubles, so `marching` had no verdict in six minutes. They now keep their factors, in doubles, with Anderson's acceleration.
At 5,500 cells that is four to eight times as quick, and the heads are within 3e-9 m of the former ones, where 1e-5 is allowed. Simulations are also judged side by side.
Drawing them from a few models would have been quicker still, but would have hidden a step that was taken from another simulation.
Half of the time of any residual went on NaN in long doubles. It now passes over those, to the same bits.

## Every scenario, on `a598f807`

Seeds 27011401 to 27011461, at a load of 50 to 180 on 32 cores. Of 47 scenarios 42 were clean at their first run, and `sampler` on its usual seed.

| Run | Broke | Cause |
| --- | --- | --- |
| `lost-sites` 27011404 | A4: `heads` hung | [N1073](bugs/N1073-reads-that-wait-for-a-site-held-up-others.md), now fixed |
| `modellers` 27011403, `twins` 27011406 | Y6; T11: discarded members stayed | By their records, [N654](bugs/N654-a-reader-that-died-unseen-holds-members.md), which is open |
| `dwindling` 27011416 | CP3, CP4, CP13, B15: nothing answered after the second site was destroyed | The check's. It is older than the voters, of which most were gone. Its operator now forgets the site then, and only then. 27011446 and 27011447 were clean |
| `full` 27011426 | G37: a job was taken though a site's disks were full | The check's. The model had moved to the other sites in 6 s, as it now should. The scenario keeps the former wait of 300 s, and 27011461 was clean |
| `lost-sites` 27011471, on `e7bd37eb` | Y6: a discarded step stayed | The check's. The step that was to replace it was lost with its site, so promise DL6 keeps it. The newest that is left may now stay in that case alone |

On `e7bd37eb`, the five newest scenarios were clean again, on seeds 27011472 to 27011476.

`exile` 61190031 had broken CP13 on `3ea999a3`. The check asked for a right-hand side back that had never been said to have crossed. It now asks for that only if it was, and has a forgery for the heads and one for the equations.

## On `1dd066cb`

Of 30 scenarios that had a verdict in the time there was, on seeds from 27011501, 29 were clean. The five newest, `lost-sites`, `memory`, `dwindling` and `full` were among those.
`stall` 27011522 broke S3, at a load of 160: beside a job of high priority, the mean sweeps of a low one fell from 57 to 52 in 8 s. A block that moves counts from 0, which would do that. It was not traced, and not run again.

Of the reviews' scripts, the 46 on heads and on nights that never end ran again. None had changed its verdict: 44 were gone, and M6 and M9 need a later MODFLOW.

## An operator's month

A study's script runs nights, four users and sixteen kinds of fault on twelve machines, and recomputes every answer. Our copy runs `init` and consolidates its stores. It also leaves out the script's `rebalance` after a site returns, so that the operator mends nothing by a command but `forget`. A planned replacement still has its `drain`.
On `38c71bec`, its hour had 854 nights and 104 faults. No night failed, and none of 2,775 answers was wrong. The median night took 1.9 s, and the slowest 40. The daily simulation was refused seven times while a site was away ([J91](bugs/J91-a-simulation-never-leaves-a-lost-site.md)).

## What `3ea999a3` wrote and said

On `38c71bec`, its three recorded clusters open: one site, two sites with spares, and two with a simulation under way, which goes on to the right heads. Its README and nine pages of Python run as they are written.
Its two tutorials for operators need the line `freewheel init`, as the changelog says. With that their commands are today's, which the tests run.
