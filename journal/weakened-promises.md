# Promises that had been weakened, at `c0bd6c09`

An independent check drew this up with [the list of promises](../bench/promises/audit/LIST.md), whose IDs it uses. It is not kept up to date.

## Weakenings

From the history of docs/guarantees.md, accuracy.md, known-issues.md, guests.md, users.md and copies.md, with a few from other pages. They were judged by reading, not by new runs.
The fault model of the first version, `6768c00`, stands: one machine of a site loses data at a time, with time for the repair; a site needs two live machines; disks honour `fsync`;
etcd needs a majority; workers are trusted; convergence is not guaranteed for every matrix.

A **true limit** comes from physics or mathematics. A **choice** could be otherwise, at a cost. A **bug** is a defect, even if it is written up as a limit.

### From before `c3f1440b`, and still standing

| | Commit | What was written | It narrows | What it is |
| --- | --- | --- | --- | --- |
| W1 | `9d022a1`, `575990a` | A step of the Krylov method needs every block, and the residual stands still meanwhile. So does a step of Newton's. | B4, B9, G13 | True limit of those methods. Using them is a choice. The others must still sweep. |
| W3 | `1108cb3` | A step of Newton's is taken again if the coordinator changes. | Time only | Fair. The step down that it once excused is no longer excused. |
| W7 | `d846717`, `24b19659` | Only jobs on one model and of one priority start in order. A later job may tailor a witness after all. | G26, G30 | Choice. The old order is S9. |
| W8 | `8f882e7a` | After a full stop, nothing runs or answers until most machines of some site have started. | O1 | Choice, for B14's sake (X9). |
| W9 | `f1cd50ba`; changed in `9165ae2c` | One sick disk can count as most of its site, if sick since the cluster was smaller or since an upgrade. Now also "since a restore", and every site waits for a site's only machine. Adding machines does not help. | B9, G34, G47 | **Bug** written as a limit: a cost of the fix of X9. That commit also eased the rest, from one sick site to all. |
| W10 | `bd61f166`; repeated in `c8fa9178` | Simulations, jobs with `--rhs` or over 16 KiB of edits, and some with `reduction` do not move off a lost site. A new coordinator counts the five minutes afresh. | O5, RL1 | Unfinished work. A true limit only where the sole copy was at that site. |
| W11 | `02b1e214`, `5eed5b61` | An aquifer of format 4 or earlier cannot be repaired in place. | G12 | Choice: fixes changed its rows. |
| W30 | `1b893504`; extended in `e7d082b2` | A member of etcd with an old or empty disk must never be restarted: it may break the others' agreement. Workers with empty folders must stay stopped before a restore, or they begin a new cluster. | B14 | **Gap** against the brief's rule. The documents leave it to the operator. A rollback cannot be seen from that disk alone, but the peers can be asked. |
| W31 | `9bc22fbf`, `cf90f0e4` | A settled budget may be open by 5% under a very stiff boundary. It was 1e-4, then 1%. | K11 | The rounding is a true limit. Certifying in spite of it is a choice. |

No longer in the documents: W2 (timing decides how a job ends), W4 (a late repeat makes a new job; but see W22) and W6 (a hung disk blocks a submission). W5 lives on as W15 and W16.

### Since `c3f1440b`

| | Commit | What was written | It narrows | What it is |
| --- | --- | --- | --- | --- |
| W12 | `2c3e56a6` | The default tolerance may give way up to 1e-4 of the outer flows. It was "never more than `1e-8·‖b‖`". | K2, B1 | **A promise was loosened to close a failing case** (N176, whose page says so). Rounding is a true limit, but those two models needed only 3e-8. It still gives way only to twice the bound on rounding. |
| W13 | `3971eb53`, `64cfecff` | An aquifer's equilibrated residual is held only to `100·rtol`; then also "or to ten times its rounding". Older results are exempt. | G42 | The second came after a failing run (N172). Rounding is a true limit; the factor 100 is a choice. G1 is untouched. |
| W14 | `7e447a43` | Unknowns are not rescaled, so a residual may say little of very small ones. | K8 | True limit of a residual. |
| W15 | `d2dbb188`, `9165ae2c` | etcd's folders, put back without `restore`, can give stale answers: newer jobs denied, deleted ones shown. X9 left the known issues in `8a997482`. | B14, G20, G35 | **An open bug became a limit.** It is true only given the choice to restart without one site. The horizon of 32 coordinators is the code's. |
| W16 | `d2dbb188` | That a backup costs no file rests on one disk having heard more. That no number repeats rests on clocks, or else on chance. | B6, RB8 | Choice. It is stronger than W5, which let numbers repeat. |
| W17 | `9165ae2c` | With every disk full, changes are in etcd alone. A site with one well disk has one replica. | RB1, B15 | Choice, so that a deletion can make room. It is worded for all changes. |
| W18 | `db770da5` | A destroyed site takes uncrossed results, unfinished jobs' inputs, and models without a result. A rack with over four fifths keeps both copies. What is shown lags a failure. | B15, B16, CP1 | The time to cross and the lag are true limits. Never sending an uploaded model or right-hand side away until it has a result is a choice. All is stronger than before. |
| W19 | `9abd12df`, `2b31750b` | "A guest's key opens neither etcd nor the API" became "that key can do all that an operator can". | GU7, X2, US3 | **Bug** (N532, open), also written into the guarantees. Workers never ask which certificate a caller showed. |
| W20 | `20f7d69f` | `--accept-loss` may undo a revocation. Without etcd for 7 s, named tokens get 503. Tokens hide and ration nothing. | US7, WA1 | The first two are true limits, given revocation within 10 s. The last is a choice. |
| W21 | `3c9f7361` | An overtaken result stays ten minutes beyond `--keep-last`. | S11 | Choice, and fair (N113). |
| W22 | `29f895ef` | A late request with no version or number is safe only for six hours and 10,000 deletions. | G25 | True limit of bounded memory (N107). Our clients are not affected. |
| W23 | `cf3153bc` | `gauss-seidel` on a dominant matrix is not given up for being slow: "Give it a `--time-limit`". | G41, K5 | Choice, after a failing run (N57). A hopeless job may now run on unless limited. |
| W24 | `8a997482`, `9c3f70c2`, `6f842fcb`, `0e792b2d` | Named methods may not certify overdrawn wells, rainless slopes or thin layers (N116, N134, N175). A small `aquifer.npz` in several blocks may fail by default. Named methods certified 83 of 140. | K15 | **Bugs**, listed as open. |
| W25 | `80b18ac0`, `5fbcf05f`, `c0bd6c09` | Overdrawn aquifers creep (N126). A search for a witness stalls (N523). `delta` at 24 million cells or more was unfinished after 200 s, where an earlier build took 35 s on other seeds. | K15, B8 | **Bugs.** `delta` has no known cause, and is not among the known issues. |
| W26 | `64cfecff` | Dry ground that gets no water may keep the fences a metre apart. | K12 | Close to a true limit, since those heads are free. But it denies a bound to the wet cells too. |
| W27 | `8ebfb94a`, `9abd12df` | A late loss of guests can more than double a job (N430). A guest's disk may be wiped only "afterwards": it exits with 1 if its folder is deleted. | GU2 | **Bug**, open, of time only. The second is a choice. |
| W28 | `15149919` | Free levels rest on the survey, and `verify` does not check them. The rule misses coincident balances and perched water. Of two bodies that spill into each other, only one may reach its level. | OS1, OS3 | A flow under the tolerance is a true limit. The rest are **gaps** written as limits. |
| W29 | `af4f79ae`, `bc84fb1f` | A job with another `conductivity` uses no amplification. A job with blocks at a sick site is refused or waits. | G26, G47 | The first is a true limit: it is another matrix. The second is a choice. |

## Contradictions

| | One says | The other says |
| --- | --- | --- |
| CD1 | The brief: a node with an old or empty disk catches up before it votes or answers. | docs/operating.md: such a member of etcd may break agreement, and needs an operator. docs/guarantees.md: workers may give stale answers (W15, W30). |
| CD2 | The brief: confirmed or irreplaceable data is never lost. | docs/guarantees.md: a destroyed site takes acknowledged inputs, uploaded models with no result, and uncrossed results (W18). |
| CD3 | The brief, and README.md: nothing waits for the slowest link or machine. | docs/guarantees.md and docs/nonlinear.md: Krylov and Newton steps need every block. One sick disk can stop every site (W1, W9). |
| CD4 | The brief: if every copy of a block's state is lost, the job pauses and reports it. | docs/guarantees.md: it pauses only for rows or right-hand sides. It carries on without a lost checkpoint or guess. |
| CD5 | The brief: the residual is below the requested tolerance. docs/commands.md: `solve` certifies 1e-8. | docs/accuracy.md: by default an aquifer may settle for up to 1e-4 of its flows (W12). |
| CD6 | docs/guarantees.md: a submitter cannot change another's work, and "tokens keep others out". docs/guests.md: a guest has no token. | The same pages: a guest's key can make an operator's token (W19). |
| CD7 | CHANGELOG.md: the default method settles on deltas, 1.5 to 8 times as fast. docs/known-issues.md lists the open bugs. | docs/results.md: `delta` did not finish, and `coast` and `mountains` took two to three times as long as before, on other seeds and workers. None is listed. |
| CD8 | README.md: the worst run took 24 s. docs/results.md: the benchmarks recompute each answer. | docs/results.md: a run with a machine destroyed took 27.4 s. Neither it nor the run of 23.9 s was recomputed. All are of the province, the quickest landscape. |
| CD9 | docs/watching.md: a reader's token will do for `/metrics`; alert when `etcd_readable` is 0. | docs/users.md: after 7 s without etcd every named token gets 503, so that 0 is hardly ever scraped. |
| CD10 | docs/guarantees.md: only time steps and right-hand sides from a file do not move by themselves. | docs/operating.md: nor do jobs with over 16 KiB of edits, or an unmeasured `reduction`. It also says that a batch moves, and docs/series.md that steps are a batch. |
| CD11 | docs/guarantees.md: every request is safe to repeat. | docs/api.md: only if a job has a `key`, and some only for six hours. |
| CD12 | docs/guarantees.md: crashes never make a job give up. docs/python.md: a fault is waited out. | docs/operating.md: two aborts end a job, and four outside kills can fail a submission. docs/stores.md: a minute without the object store stops a simulation. |
| CD13 | docs/guarantees.md: nothing is deleted but what it lists. | docs/operating.md: uploads of a stopped coordinator go by themselves. The same paragraph says that workers delete only what etcd records as deleted. |
| CD14 | docs/copies.md: with `off_site_mbit = 0` nothing leaves its site. CHANGELOG.md offers that where data must stay. | docs/sizing.md, docs/stores.md and docs/operating.md: borders, chunks on borders, the catalog and rebalanced blocks cross, and no exception is made. |
| CD15 | docs/accuracy.md: a job that cannot be certified ends by itself. | CHANGELOG.md: give `gauss-seidel` a `--time-limit` (W23). |
| CD16 | docs/groundwater.md: "No cell is ever taken out", in every model, MODFLOW's too. | docs/python.md and docs/modflow.md: `modflow.solve` and `import` take out the cells that MODFLOW would. docs/groundwater.md admits it further on. |
| CD17 | docs/sizing.md: a kept job takes 40 bytes an unknown; allow twice as much for spares. | docs/series.md: a result takes 16. docs/operating.md: spares take "over half as much again". |
| CD18 | docs/stores.md: nothing is ever written over. | docs/flows.md: a single file replaces any of its name. So Z4 holds only for stores and folders. |
