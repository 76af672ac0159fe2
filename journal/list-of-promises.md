# Everything that is promised, at commit 9350df9

One line a promise, close to its source's words. IDs are stable: add new ones at the end of a section, and never renumber.

**Held by:** `check` is `check.py`, [the outside check](checks-of-the-promises.md#the-outside-check), which names the ID in its output. `check:NAME` needs that scenario, and `=G1` is judged under that ID.
`own:` is the project's own check, as docs/promises.md or the name of a test claims (not re-examined here). `none` is nothing that we found.

**Weakened** marks a limit or exception that was written into the documents after a run had failed, or in place of a stronger promise.
Those do not count: the promise stands as it is given here. They are gathered [at the end](#weakenings).

## B. The customer's brief

| ID | Promise | Held by |
| --- | --- | --- |
| B1 | Only a certified result is reported as converged. A test that recomputes the residual of the returned vector must find it below the requested tolerance. | check =G1 |
| B2 | An acknowledged job and its certified result survive any single machine crash. | check =G8, G9 |
| B3 | If every copy of some block's state is lost, the job pauses and reports it. It never guesses. | check:blackout =G11 |
| B4 | A paused or slowed process never stops other processes from iterating. **Weakened (W1).** | check:stall =G13 |
| B5 | Crashes and partitions may delay certification but never produce a wrong one. | check =G1, G14 |
| B6 | Status reports carry strictly increasing snapshot numbers. **Weakened (W5).** | check =G17 |
| B7 | Each reported residual belongs to one consistent snapshot. | check =G18 |
| B8 | The run ends once, at the right moment, with a result that can be trusted. | check =G7, G14 |
| B9 | It never waits on the slowest machine or link. | check:sick =G34 |
| B10 | A newer message for the same data replaces an older one, so that update floods do not grow queues or leave data minutes stale. | own: bench/flood |
| B11 | The snapshot and its reduction do not block the iteration, do not rely on ordered delivery, and do not steal the compute. | own: simulator, bench/detection |
| B12 | It works with up to 1,000 processes under injected delays, bandwidth caps and slowed nodes. | own: bench/scale |

## G. docs/guarantees.md

| ID | Promise | Held by |
| --- | --- | --- |
| G1 | If a job is `converged`, the vector that `fetch` returns has `‖b − A x‖ ≤ max(rtol·‖b‖, atol, reduction·‖b − A x₀‖)` in the job's norm, exactly and for anyone who recomputes it. For a nonlinear system read `f(x)`; in groundwater `rtol` is of the outer flows. | check; own: bench/faults, simulator |
| G2 | With `max_error`, `A` is nonsingular and `max abs(x − A⁻¹b) ≤ error_bound ≤ max_error`. So for the `error_bound` of any report. For a nonlinear system it is the distance to some exact solution. | check; own: bench/faults --exacting |
| G3 | Where no bound can be proved none is given, and a job that asked for one ends `not-certified`. | own: test_tolerances |
| G4 | `A` and `b` are the stored ones, whose hashes are in the certificate. | check =G1 (against what was sent), check:reuse |
| G5 | Blocks that own a row twice, or disagree about halos, get no job certified. | own: test_miscut |
| G6 | `certified` is true exactly when the state is `converged` (api.md). | check |
| G7 | A job ends once: after `converged`, `not-certified` or `cancelled` its record never changes until it is deleted. | check; own: bench/faults |
| G8 | An acknowledged job (and a loaded model) survives the loss of any one machine: `submit` returns only when its data is synced on two machines and its record is in etcd. | check; own: bench/faults, simulator |
| G9 | Nobody hears `converged` until the same is true of the result; it survives the loss of any one machine. | check; own: bench/faults, simulator |
| G10 | Copies that are lost are made again. | check, check:archive; own: bench/faults |
| G11 | If no copy of some block's rows or right-hand side can be reached, the job is `paused` and names the blocks. It never guesses. | check:blackout; own: bench/faults |
| G12 | It resumes when a copy returns or the same data is loaded again. | check:blackout; own: bench/faults |
| G13 | A paused or slow process never stops the others from iterating. **Weakened (W1).** | check:stall; own: bench/faults, simulator |
| G14 | Crashes and partitions only delay a certificate: once they heal, every job ends. | check; own: bench/faults |
| G15 | They never make a job give up; only your own `--time-limit` can end a job that is waiting. **Weakened (W2).** | check; own: bench/faults (**open**: --exacting 5270008) |
| G16 | They never make a job step down to a slower method. **Weakened (W2, W3).** | check; own: bench/faults, simulator (**open**: --crowd, four seeds) |
| G17 | Reports carry strictly increasing snapshot numbers. A report is repeated, unchanged, when something else in the record changed. **Weakened (W5).** | check; own: bench/faults |
| G18 | Each reported residual is that of one consistent vector. | check; own: bench/faults |
| G19 | A report exists only once it is committed to etcd: one version is one record. | check; own: bench/faults |
| G20 | `status` and `jobs` are linearizable reads, or are refused. | check; own: bench/faults |
| G21 | In a `watch` stream the record's `version` strictly rises. | check; own: bench/faults |
| G22 | With `--audit` the vector behind each of the latest 256 reports is stored. | check; own: bench/faults |
| G23 | The same `--key` gives the same job until that job is deleted. | check; own: bench/faults |
| G24 | The same key with another model, right-hand side or options is refused. | check; own: bench/faults |
| G25 | Every request is safe to repeat, and a sound one is not called wrong. **Weakened (W4)**, and since restored. | check; own: bench/faults |
| G26 | An amplification is proved once: after a job on a linear model or a contraction is certified with `max_error`, no later job solves for a witness, and every report of theirs has an `error_bound`. **Weakened (W7, W8).** | check; own: bench/faults |
| G27 | A time step goes on from the certified heads before it, whose hash is part of its certificate. | check; own: bench/faults --transient |
| G28 | No step of a simulation is lost, or certified twice. | check; own: bench/faults --transient |
| G29 | A vector that is not certified is given only on request. | check; own: bench/faults |
| G30 | Jobs on one model and of one priority start in the order in which they were submitted, once acknowledged. **Weakened (W7).** | check; own: bench/faults |
| G31 | Reads are checked: a block of a result is served only if it matches the certificate's hash, which is of the very numbers fetched (never under nine digits). So a result never changes. | check; own: bench/faults |
| G32 | A worker that returns with an old, corrupt or empty disk hashes what it has, counts only as a copy of what matches, and is sent the rest. No process ends by itself. | check; own: bench/faults |
| G33 | A copy that rots is replaced, even if nobody reads it, within two rounds of `--scrub-interval`. | check:rot; own: test_keeping_data |
| G34 | One sick machine at a site is not waited for while two others are well: not a disk that hangs, fails or is full, a processor that crawls, or a cut path with a way round. **Weakened (W6).** | check:sick; own: test_sickness, simulate --sick |
| G35 | An etcd that has forgotten what it confirmed is refused: a worker that knows better stops, says why, and deletes nothing. **Weakened (W5).** | own: test_keeping_data |
| G36 | A worker that drains leaves only when all that it holds is on two other machines. | check; own: scenes/storage.rs |
| G37 | A full disk loses nothing. Others take the copies; if none can, a new job or model is refused with the reason, and a running job says what it waits for. | check:full; own: simulator |
| G38 | Nothing is deleted except the datasets of deleted jobs and models, superseded checkpoints and snapshots not kept. Nothing is cancelled unasked, and what is deleted stays so. | check; own: bench/faults |
| G39 | Iteration carries on without a majority of etcd. | check:stall; own: scenes/store.rs |
| G40 | A lost checkpoint or guess costs time only (a job with a `reduction` may pause). A lost witness costs nothing. | check =T5 (a batch whose origin is deleted); own: simulator |
| G41 | A job that fails ends as `not-certified`, by itself. | check, check:islands; own: test_endings |

## S. docs/sharing.md

| ID | Promise | Held by |
| --- | --- | --- |
| S1 | A cluster runs up to 16 jobs at once, and up to six on one model or of one batch. | check (six of each priority) |
| S2 | The highest `--priority` starts first. Among equals, the model with the fewest jobs running, and then the oldest job. | check (priority only); own: none under faults |
| S3 | Jobs of one priority get equal time; one gets 32 times the time of a level below; every job gets a turn within two seconds. | check:stall (every job advances); own: bench/sharing |
| S4 | A job starts beside others only if all would fit with a quarter to spare; otherwise it stays `queued`. A later job passes it only if that does not make it wait longer. | check:memory (nobody is killed) |
| S5 | A job that finds no room takes that of a paused job or of a lower priority. That one is `queued` again, says so, and later goes on from its checkpoint. | check =G14 |
| S6 | Paused jobs hold nobody up. | check:blackout |
| S7 | A model of up to 250,000 unknowns is loaded at one site unless `--blocks` is given. Set-up is kept for the next job. | none |
| S8 | A time limit counts the time for which a job has been running. | none |
| S9 | With `--one-job-at-a-time` each job has the whole cluster, in the order of submission. | check:in-turn; own: test_in_turn |
| S10 | `submit --rhs B.npy` makes one job of each column, with keys `K-0`, `K-1`... `solve` writes `X` only if every column is certified. | check (submit) |
| S11 | A job and its result stay until somebody deletes them, unless it had `--keep-last N`. Then the newest `N` results among that model's jobs with the option are kept, and the older ones deleted. | check |
| S12 | `--from-job last` is the model's newest certified job, or no guess if it has none. | check (only that the nightly command works) |
| S13 | The nightly command keeps only `N` results, also where nights need models of their own. ("counts as that model's" can be read both ways: see P6.) | check |

## T. docs/series.md: edits and batches

| ID | Promise | Held by |
| --- | --- | --- |
| T1 | Edits (`add`, `scale`, `set`, `add_diagonal`, `scale_couplings`) apply in order to the model as stored, and the certificate is of the edited system. | check |
| T2 | Edits pass over inactive cells. A `set` that reaches a fixed head is refused. Of a nonlinear model only `b` can be edited. | own: test_series |
| T3 | A step solves `(A + S/Δt) x = b + (S/Δt) x₀`, with `x₀` the certified result of the step before. Run again, a series finds its jobs by their keys and goes on. | check; own: test_series |
| T4 | Edited data is synced on two machines before the job is acknowledged, and `verify` works as usual. | check =G8, A5 |
| T5 | The cluster sees a batch to its end, whatever becomes of the client, the coordinator or any worker. | check; own: test_batches |
| T6 | Each member has its own certificate or its own stated failure, and none is solved into two results. | check; own: test_batches |
| T7 | With `keep_only_observed` the cluster stores those values with the certificate, and deletes the rest. | check |
| T8 | The same plan again is the same batch, and solves only the members that have no answer (openapi.json). | check |
| T9 | Cancelling a batch ends it and its unfinished members; what was certified stays. Deleting it deletes its extracts, jobs and the models made for them (openapi.json). | check |
| T10 | A member may have another `night`, `stresses` or `conductivity` (zones or a field), which multiplies `k` and `k_vertical`; its rows are assembled anew. | check (stresses, conductivity) |
| T11 | With `--discard` each job, and any model that its edits made, is deleted once read. | own: test_series |
| T12 | If every copy of an edited block is lost, loading the original and repeating the submission with its key cures it. | none |

## Y. docs/python.md and docs/groundwater.md

| ID | Promise | Held by |
| --- | --- | --- |
| Y1 | A Python call returns what is certified, or raises `BadInput`, `NotCertified` or `Unavailable`. Ctrl-C ends a `solve`. | own: test_python |
| Y2 | The certificate of a layered model is of MODFLOW 6's equations for the variables of the store, and of the very heads returned. Any other variable is refused. | check (no barriers, evapotranspiration or dry cells); own: test_layered |
| Y3 | No cell is ever taken out; a dry cell can wet again; where a cell could balance either way it ends wet (nonlinear.md). | own: test_several_solutions |
| Y4 | A budget is summed from what is stored with the job, whatever has become of the store. | check; own: test_layered |
| Y5 | The cluster takes a simulation's steps by itself. It goes on when your process or any one machine dies. A fault is waited out. | check; own: bench/faults --transient |
| Y6 | A step that is not kept is deleted once the next is certified. The last is always kept. A kept step holds on to the heads before it, for `verify` and its budget. | check; own: bench/faults --transient |
| Y7 | Bad input or an uncertified step stops a simulation at that step. After a cancel the kept steps stay, and the same plan goes on from there (`--help`). | check (cancel), check:swap |
| Y8 | A night from `--stresses` has exactly the equations that loading that night would give; wells may come, go and move. | check; own: test_nights |
| Y9 | A night's store whose other variables differ from those loaded is refused. | own: test_nights |
| Y10 | A load finds groups of cells whose level nothing holds, and warns. | own: test_islands |
| Y11 | In a sealed store a lost or changed chunk is refused; unsealed, an absent chunk of recharge or wells is; copies that differ between sites are refused. | own: test_sealing |
| Y12 | `modflow.solve` refuses by name any package, option or form of input that it does not support or would misread, and under the standard formulation gives MODFLOW's heads or a refusal. | own: test_modflow, test_modflow_drying, bench/against-modflow |
| Y13 | `heads`, windows and wells give the certified heads with their coordinates; inactive cells are null there, NaN in zones, and 0 in a vector. | check |

## Z. docs/stores.md

| ID | Promise | Held by |
| --- | --- | --- |
| Z1 | An exported store has the certified `head` along `layer`, `y`, `x` (and `time`, for each kept step), NaN where inactive, with the model's coordinates and attributes that name the job and its certificate. It is sealed. | check; own: test_exports |
| Z2 | A store that opens is finished: `zarr.json` is written last, once every chunk is durable. | check; own: test_exports |
| Z3 | If a worker dies, another writes its chunks. If the command dies, the very same command takes the store up again. | check; own: test_exports |
| Z4 | Nothing is ever written over: a store or folder with anything in it is refused. | check; own: test_exports |
| Z5 | A writer that sees another place by that name fails the command and is named. `--by-site` parts say that they are parts. | own: test_exports |
| Z6 | Any store may be `s3://`. A failing server is tried for a minute; run the command again to go on. | own: test_exports |

## O. docs/operating.md, docs/architecture.md, docs/watching.md, CHANGELOG.md

| ID | Promise | Held by |
| --- | --- | --- |
| O1 | Stop everything, by SIGINT or SIGKILL: nothing that was acknowledged is lost, and a job resumes from its checkpoint. Processes start in any order. | check =G8, G9, G14; own: bench/faults |
| O2 | With three members, etcd outlives the loss of any one site. A wiped member is cured by `etcd --replace`. | check =G14; own: bench/faults |
| O3 | A machine can be added, even in mid-job. | check =G14; own: test_operating |
| O4 | `drain` or SIGTERM retires a machine: its workers exit once their data is on two others. | check |
| O5 | A site that is silent for 10 s is absent: its running jobs are paused. Loading the same data moves its share elsewhere, and unended jobs move too. | check:blackout, check:relocation; own: test_losses |
| O6 | A result with no sound copy: reads fail at once and say so, as do `status` and `doctor`. Nothing else is reported as lost. | check (no false loss); own: test_losses |
| O7 | A model or job that does not fit in memory or on disk is refused, with what each site needs and has. Takeover keeps within each worker's memory; if too many are down the job waits and says so. | check:memory; own: test_room |
| O8 | A job that kills workers all the same is ended as not certified, with that reason, and the next one starts. | check:memory; own: test_room (**open**: 106 kills) |
| O9 | A sick worker is set aside, and tried again after 10 s, doubling up to five minutes. After a hang of 20 s its models and recent results are copied once more. | check:sick =G34; own: test_sickness |
| O10 | A job that has waited for some seconds says for what and for whom. | check:full |
| O11 | `doctor` answers within 10 s, and exits with 1 if there is a problem: a silent worker, a sick disk, a cut, a crawling processor, a loss, a paused job. | check; own: test_operating, test_trouble |
| O12 | A dead worker stays visible until `forget`, which deletes no data. | own: test_operating |
| O13 | Old jobs are archived, so that a long history slows nothing and etcd stays small. | own: test_archive, bench/age |
| O14 | The page fetches nothing from elsewhere and draws only certified heads. `/metrics` describes the whole cluster. | own: test_page |
| O15 | The files for systemd and Slurm work as written. | own: test_systemd, test_deploying |

## A. docs/api.md, docs/openapi.json, docs/commands.md, `--help`

| ID | Promise | Held by |
| --- | --- | --- |
| A1 | Every worker serves the whole API, as openapi.json describes. Every refusal is `{"error": {kind, message}}` with a documented status. Unknown fields are refused. | check; own: test_api |
| A2 | Models, batches and simulations are read linearizably too, or refused. | check |
| A3 | A quiet event stream has ten heartbeats a second. A worker waits 4 s before it answers 503. | own: test_api |
| A4 | Exit status: 0 done or certified, 1 could not be done, 2 bad input, 3 not certified, 130 interrupted. A command neither hangs nor crashes; it goes to the next worker for up to `--patience`. | check; own: bench/faults |
| A5 | `verify` recomputes the residual from what is stored, and a certified result is verified. | check |
| A6 | A fetched file appears whole or not at all. `solve` writes `--out` only if certified. | check (fetch); own: test_solve |
| A7 | A range, a zone or a map of a result has the certificate's values. | check (range, zones) |
| A8 | `delete` takes only a job that has ended, or a model with no jobs. Cancelling an ended job leaves it as it was. | check |
| A9 | A worker checks every block against the layout before it stores it. Bad input is refused with where and what to do. | own: test_bad_input, fuzz |
| A10 | `cluster up` brings back the models and jobs that `cluster down` left. | own: test_cluster |

## K. docs/accuracy.md, docs/methods.md, docs/nonlinear.md, docs/fixed-points.md

| ID | Promise | Held by |
| --- | --- | --- |
| K1 | If `b` is 0, `--rtol` alone returns 0. | own: test_tolerances |
| K2 | With no `rtol` named, a groundwater job may settle for twice the bound on rounding, shown as its `atol`, never over the greater of `1e-8·‖b‖` and 1e-4 of the outer flows. An `rtol` that is named is met, or the job is not certified. | check =G1 |
| K3 | `fetch --witness` gives a vector by which anybody can check the bound. | own: test_tolerances |
| K4 | When `inspect` says `guaranteed`, the last method converges under any delays, in float64, and the error can be bounded. | own: test_inspect |
| K5 | A job that cannot be certified ends by itself and names the cause, the best residual and its row. | check =G41; own: test_endings |
| K6 | `--method NAME` chooses that method and no other. | check |
| K7 | `x = M x + c`, PageRank and decision processes are certified as the systems that the documents describe. | check (decision processes); own: random_forms |
| K8 | Physical units do not matter; the certificate is of the system as given. A system with no fixed value gets a solution or is told that it has none. | check (scaled rows); own: test_awkward |
| K9 | What a right-hand side, guess or edit gives for an inactive cell is ignored. With removed cells the rows keep your numbers. | own: test_layered |
| K10 | A mistake in a kind's `slopes` costs time, never a right answer. | own: test_nonlinear |

## L. docs/library.md and freewheel.h

| ID | Promise | Held by |
| --- | --- | --- |
| L1 | The solver object's certificate is a cluster's: the tolerance holds exactly, and for anyone who recomputes it, also after new values. | own: test_solver_object |
| L2 | It works on one core, starts no thread, opens no file and leaves your allocator alone. | none |
| L3 | `direct` takes any nonsingular matrix whose factors fit in 2 GB. A singular system gets a solution near the guess, or is not certified. | own: test_solver_object |
| L4 | The same calls give the same bits on the same machine. | own: test_solver_object |
| L5 | A C call returns 0 or the command's exit status. On bad input nothing was changed. An uncertified solve leaves its best vector in `x`. Any thread may use a solver, one at a time. | own: test_languages |
| L6 | Under PETSc a solve has converged only if certified to `-ksp_rtol` or `-ksp_atol` in the true residual; any program that calls `KSPSetFromOptions` can use it unchanged. | own: test_languages |

## M. docs/modflow.md

| ID | Promise | Held by |
| --- | --- | --- |
| M1 | `freewheel modflow` runs any MODFLOW 6 simulation: every package, several models, Newton, transport. A library that lacks what is needed is refused by name. | own: test_hosting_modflow, bench/modflow |
| M2 | A solve counted as certified is proved to meet `INNER_RCLOSE` in the file's norm, for the very heads returned. | own: test_hosting_modflow |
| M3 | The exit status is 0 only if MODFLOW converged in every step and each last solve is certified or at rounding; otherwise 3, also under `CONTINUE`. | own: test_hosting_modflow |
| M4 | `import` carries over what its table lists, refuses the rest by name, checks each boundary against MODFLOW's flows, and leaves your folder alone. | own: test_import |
| M5 | With `--on-cluster`, a cluster that fails for longer than `--patience` ends the run at that step. | own: test_hosting_modflow |

## X. Security (guarantees.md, api.md, operating.md, stores.md)

| ID | Promise | Held by |
| --- | --- | --- |
| X1 | TLS and the token keep others out: every route but `/v1/health` and the page's own files needs the token. | check; own: test_api |
| X2 | Only the holder of a certificate from the cluster's authority is trusted as a worker, or reaches etcd. A user's files (`authority.pem`, `token`) give only what the API allows. | own: transport tests |
| X3 | An object store's credentials are never sent to another process of the cluster, nor stored. Of a server's refusal only the code is passed on. | own: test_exports |
| X4 | The token lets its holder have the workers read *models* from, and *create* stores in, any place that they reach. (So: not read other files, and not overwrite; see Z4.) | none |
| X5 | A worker listens on loopback unless told otherwise. A new token takes effect when the workers restart. | none |

## R. What format 7 adds (guarantees.md, copies.md, operating.md, series.md, python.md)

`claims`, `rebuilt`, `restores` and `moving` are [scenarios that were added to the outside check](checks-of-the-promises.md#format-7s-promises-together). G26 now excepts a job with another `conductivity`.

| ID | Promise | Held by |
| --- | --- | --- |
| R1 | Once racks are named, a result that is `converged` can be read after the loss of any rack, unless one has over four fifths of its site. | claims; own: disasters |
| R2 | With a third copy or one at another site it can be read after the loss of any two machines, and with both, of any three. | claims |
| R3 | Once its values have crossed it can be read without any one site, the same to the bit. Once its equations have, it can be verified too. | claims, rebuilt; own: disasters |
| R4 | What `status`, `doctor` and `GET /v1/survival` say that a result would survive is so, but for the seconds that it takes to notice a failure. | claims (the API only) |
| R5 | Spares are made unasked, and nobody waits for them. | rebuilt |
| R6 | Nights cross first. Copies keep to their share of a link, and with `off_site_mbit = 0` nothing leaves its site. | own: test_spares, simulator |
| R7 | A spare gives way to a short disk only while two other copies are left. | claims; own: simulator |
| R8 | A site that comes back empty gets its blocks back, as far as they had crossed. | rebuilt |
| R9 | A deletion reaches every copy, at every site that is in reach or comes back. | restores, rebuilt, moving |
| R10 | After `restore`, every confirmed model, job and result is as it was, even if all of etcd was lost and there is no backup. | restores, rebuilt; own: disasters |
| R11 | After it nothing deleted comes back, and no number is given out again. An old backup or an etcd that was rolled back changes neither. | restores; own: disasters |
| R12 | It refuses if a change may be missing. With `--accept-loss` it still deletes no file. | rebuilt; own: test_restoring |
| R13 | It refuses a cluster that is answering. One that is interrupted is simply run again. | own: test_restoring, simulator |
| R14 | Unfinished jobs and series go on after it. | restores |
| R15 | A site whose disks hang or fail is not waited for after two seconds, as long as another is well. | own: disasters |
| R16 | Work that waits for a lost site moves to the others with no operator, but for time steps and right-hand sides from files. | moving; own: disasters |
| R17 | `rebalance` gives a model a twin with the same data, and the old one keeps its results. | moving |
| R18 | Time steps given as edits go on without their client. No member is lost, or solved into two results. | check, restores |
| R19 | A series deletes only its own jobs, and the models that were made for it. | check =G38, T9 |
| R20 | A simulation grows by appended times, and solves only those. A changed past is refused, with the variable and the step. | own: test_growing |
| R21 | Its store of `--out` grows with it, and then holds what one run would have written. No other store is written over. | own: test_growing |
| R22 | It can start from any certified job or export on the same grid, and refuses one that lacks a head in an active cell. | own: test_growing |

## Weakenings

From `git log -p -- docs/guarantees.md`. The first version is `6768c00`. Its limits are the fault model, and they stand: one machine of a site loses data at a time, with time for the repair;
a site needs two live machines; disks honour `fsync`; etcd needs a majority, and a member that lost its disk is replaced; workers are trusted; convergence is not guaranteed for every matrix.

| | Commit | What was added | After |
| --- | --- | --- | --- |
| W1 | `9d022a1`, `575990a` | "A step of the Krylov method needs every block... the residual stands still." | The simulator's check of promise 3 failed under `krylov`. The others must still sweep, so G13 holds for every method. |
| W2 | `1108cb3` | "At float64's floor, timing decides how a job ends, and a fault changes the timing", and "a method that only just copes may be given up at one timing and not at another, with or without faults." | Fault runs and seeds in which jobs gave up or stepped down. A job that is certified by its first method in peace must be so under faults. |
| W3 | `6bc0c38`, `1108cb3` | "A known defect: a takeover during a step of Newton's can make a job step down", later "A step of Newton's is taken again". | One fault run of 204. Taking a step again is only a delay, and is fair; stepping down is not. |
| W4 | `6db70f9`, `3ed0b3a` | "A late repeat of a `submit` whose job has been deleted makes a new job, or is refused if its model has been deleted too." | The long fault runs. It follows from G23's "until that job is deleted", which was there from the start, so `check` allowed it after the user's own delete. Since the fix it allows a refusal only of a command that the deletion overtook, and never two jobs for one command. |
| W5 | `3ed0b3a` | A worker that was down, or returns after 32 more coordinators, "cannot miss" something in a restored etcd. "A backup that lacks only reports may be accepted, and then their snapshot numbers are given out again." | Written with the first test of a restored etcd. It is an exception to B6. |
| W6 | `de0bd00` | "One exception is known and not yet explained: ... a disk that hangs just as a job is submitted keeps it from being acknowledged." | `simulate --sick 9160101` failed. docs/promises.md calls it mended in `75de0e6`, but the exception is still in guarantees.md. |
| W7 | `d846717` | "Jobs run one at a time, in order" became "jobs on one model and of one priority start in order"; "no later job" became "no job that is submitted afterwards". | No failure: jobs now run side by side. The old promise is S9. |
| W8 | Since this list was made | "A job whose `max_error` that amplification cannot prove, even at float64's floor, tailors a witness to its own answer before it would fail." | The mend of K3. Such a job used to fail, and [its page](bugs/K3-second-job-cannot-prove.md) says why both cannot be had. |

docs/promises.md also lists four failures as **Open** (G15, G16 twice, O8), and one in which the hand-over from `nonlinear-tiers` to `grid-tiers` for `max_error` is taken for a step down. An open failure is no exception.
