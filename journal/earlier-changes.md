# Changes up to `c3f1440b`

Every fix that a user could notice, as it was written down at the time. [The changelog](../CHANGELOG.md) keeps what users must do.

## 0.1.0, not yet released

Until there is a release, the formats on the wire and on disk may change. What is stored carries its format's number, and a build that cannot read it stops and changes nothing.

**Formats, and whose a folder is**
- The stored format is 4, in etcd and on disk, and the wire's version is 5. What `9350df9` (format 2) or `6d137ec4` (format 3) stored is read, and is closed to those builds once one new worker has started.
  An old worker may then say that etcd no longer holds its records: upgrade it, and do not empty its folder.
- A worker refuses a data folder that holds another site's data, or files that are no worker's. It makes its folder private to its user.
- An address may pass to a worker of another site. Before, that could put a model's blocks at the wrong site: load again any model that `doctor` finds short of blocks. A worker refuses a block of another site.
- A member of etcd that is added to a running cluster's file is refused, a new cluster begins only once all its members answer, and `doctor` finds two clusters behind one file.
- A backup of etcd is refused if it lacks even a report, or a reservation of numbers, which every new coordinator makes. After an earlier build accepted a backup, a gallery's model or night may have been certified on another's blocks.
- A site whose workers have all restarted deletes nothing until most of its own machines are back, or the rest are forgotten. Before, a site that had been down could accept a backup of etcd, and have another delete results that the backup lacked.
  What was being stored when it stopped is kept until all of its workers are back or forgotten; `lineage.json` has a new field for that. `workers` and `doctor` say why a site frees no room.
- A client hears of a model, a job, a report, an ending or a deletion only once the workers' disks have it, which takes a round trip between sites and a sync more. Running workers answer nothing from a restored etcd.
  One sick machine is not waited for while two others are well. **But while the disks of most of a site's machines hang or fail, requests about models and jobs are refused at every site**, until those disks are mended or their workers stopped. So it is with one of two, if the cluster has no other machines. The refusal says why. Data folders have a new file, `lineage.spare`, so that a full disk can take it.
- After a stop of the whole cluster, no job runs and nothing is told of models or jobs until more than half of some site's machines have started, or one if the cluster has only two. A machine with several workers needs two of them. A site of one machine does not count while another has more, and its sick disk is not waited for. `forget` those that are gone for good.
  A disk that has been sick since its machine could start the cluster without others, say as one of only two, is still waited for after machines have been added. **So is one that is sick and behind when you upgrade to this version.** Mend it, or stop its worker.
- A worker is not drained while it keeps files that a backup of etcd could lack, at a site that has restarted without some worker. `drain` says why a worker stays.
- A load waits up to ten seconds for a site that has just fallen silent. Before, a change of its lead could leave it with no share of the model.
- A worker that has another data folder than before is not drained while a block from before has no copy. One that gets SIGTERM before it has joined never ends with 0, even with an empty folder.
  Labels and the roster now name the folder.
- `drain` could say that a machine was not drained when it was. A drained worker now waits up to 4 s for a client that is between two tries.
- `status`, `doctor`, `/v1/losses` and the metrics count the blocks at an absent site as missing, and as lost once the site is forgotten. Reads of those then fail at once.
- `doctor` says when etcd is so full that new work is refused.
- `doctor` measures for longer on a busy machine, where it could miss a worker that crawls.

**MODFLOW, and the solver object**
- `import` cannot change a file outside its temporary copy, and refuses input that would. It fails if a steady first period is not certified, and copies no folder twice.
- A closed part whose flows balance stays near its guess in `Solver`, `freewheel modflow` and `import`, and in a matrix that the command or a cluster solves (load it again).
  **Earlier heads there may have had any level**, and so may a store that was imported with them. `import` fixes one head of each such part of a steady model.
- A closed part through which something drifts is pinned downstream. `Solver` may leave it with no pin if the drift goes round in circles.
  Where its rates are uneven a load finds the pin by sweeps, which take some 20 processor seconds for a million rows. A small world gets none, and may have no pin. [A few such parts](bugs/N54-a-closed-box-with-a-current-was-pinned-upstream.md) are not certified.
- A part stays near its guess too if its only boundaries are drains or evapotranspiration that take nothing, in `modflow.solve`, a layered store or an `aquifer.npz`, on any night and after any edit. Unless the part is at rest, such a job may now start again in Newton's steps by `tiers`, which are slower, whatever method of the grid was named. A store with a part that only such boundaries hold is assembled twice. Load an earlier one again, under another name. `modflow.solve` no longer refuses an island at rest in its second step.
- Under PETSc, `-pc_type eisenstat` is an error if it is set again after the first solve. **Such solves were wrong, and were called converged.**
- `Solver` makes no LU of over 2 GB, solves large closed domains, returns 0 for `b = 0` unless the guess gives a closed part a level, and works on a thread that outlives the main one.
- `max_error` always returns, and the time limit, Ctrl-C and `-ksp_max_it` reach the search for its witness, whose steps now count.
- `modflow.solve` reads MODFLOW's files itself, and FloPy's simulation as FloPy would write it. It refuses files that were cut short, and input whose meaning is in doubt.
  **Earlier heads may be wrong** for surplus values in rows, an array given twice, rows after `OPEN/CLOSE`, `IRCH` with a `FACTOR`, a period given as `None`, or `newtonoptions=False`.
- `freewheel modflow` keeps to `STRICT`, and may take more outer iterations for it. **Earlier runs met only `OUTER_DVCLOSE`.**
- **`modflow.solve` had other heads than MODFLOW's where two cells of a DISV grid share several edges.** It and `import` refuse a barrier beside an `ICELLTYPE` that MODFLOW misreads, and warn of two cases in which its versions differ.
- `freewheel modflow` ends with 3 where rounding could move the heads, as in a lake of cells with a huge K. **Earlier runs that were "at rounding" or "left to MODFLOW" there may be wrong.**

**Stores**
- A negative `convertible` in an active cell is refused. **It was taken for confined.**
- Nothing outside a store is read or written. A link that leads out of a store or nowhere is refused, as is a store within a data folder or the credentials.
  If somebody whom you do not trust has had the token, make new credentials, and change the workers' keys for the object store.
- An export claims its place, and a late writer changes nothing. A store that two exports wrote at once, or that was finished after tries which failed, may hold other heads or lack some: `freewheel seal --check` it.
  An export that an earlier build left unfinished cannot be taken up; remove it. At an object store a chunk takes three requests, and writes are conditional.
- A variable that could not be examined, or a chunk for which a gateway answered 404, was left out of a model that was not sealed. Both are now errors, and so is a chunk that is listed but not found.
- A mask that was a coordinate was ignored if it could not be opened, as with a NaN among its attributes, or if it was called `idomain`. It is now obeyed or refused, as is any part of a model that Python dropped because it was a coordinate of strings or `Decimal`s.
  Widths that contradict the centres are refused, and so is a variable with both a formula and chunks. `at_wells` read the wrong cell where `dx` or `dy` was a data variable, or a falling axis was unsigned.
- The workers' systemd unit lets them write under `/data`, and no longer in a private `/tmp`: install it again. An error that its sandbox causes names the cure.
- An export, a budget or a check whose job is deleted ends at once and says so, and holds up nobody else.
- A store or an upload that is slow is waited for as long as it advances. A worker gives up a request that has stood still for four minutes, and says so. `AWS_TIMEOUT` now limits a silence, and not a whole request.

**Edits, inputs and outputs**
- On a layered model, `add`, `scale` and `set` change the recharge and the wells, also in a water table. **Solve again any scenario that edited a water table, or used `scale` or `set` beside a fixed head or a general head.**
  `add_diagonal` no longer moves a fixed head. An `aquifer.npz` refuses the edits that cannot mean that.
- `scale_couplings` is refused where its zone holds the face of a fixed head. **It passed over those faces, so solve such scenarios again**, with a `conductivity` or a barrier. Load an `aquifer.npz` that has heads fixed at 0 again first.
  A series that is run again after the upgrade is solved anew once.
- A time step that is given as edits keeps the level of an island or a closed part that has no storage, as does an `add_diagonal` near one. **They were certified at any level, so solve those again.**
  Such a step also leaves fixed heads as they are. Before, they crept from wherever the job that it followed had them.
- A budget shows all that `add` gave under `edits`. `6d137ec4` took the part that fell on a well in a water table off `wells` instead. Submit such a job again under a new key, or delete such a batch and run it again.
- The PETSc plug-in reads the operator for every solve, and turns `-ksp_diagonal_scale` off. **Later solves with a nested, shell or refilled operator were of the first matrix.**
- `series` takes a `FixedPoint` or a `PageRank`, and `solve --pagerank` takes columns of weights. **Both gave wrong answers before**, as did a decision process with a matrix for each action, which is now refused.
- Python sums a matrix's repeated entries in float64, and refuses masked values, except in a guess. **It could certify another system** for such a matrix of float32 or small integers, or for what lay under a mask.
- `solve --fixed-point` takes columns. `gauss-seidel` solves a pumped water table in several blocks, and `nonlinear-tiers` one under a dry layer.
- Newly refused: a folder with two matrices or two right-hand sides, a fixed point with `terms.npz`, a Matrix Market file with no newline after its last number, a complex PETSc vector, and an array of records.
  `kind::register` panics on a name that is taken.
- On a plain matrix a zone must be given by `unknown`. **Zones by `row`, `column` or `layer` there may have reached other cells.**
- A plain matrix's result is not written as Zarr, nor drawn by layer. **Its `layer`, `y` and `x` in an earlier store were guessed.**
- `fetch --witness` gives the witness that this job's bound rests on. A model's is never replaced, and a job's record names its own. Before, jobs that ran side by side could get another's, which did not prove their bounds.
- The C library sets a host's floating-point traps and rounding aside for each call. `verify --snapshot` refuses a snapshot whose report is gone.
- `--keep-last` and `--from-job last` count the nights that needed a model of their own for other wells, so **older such results are now deleted as asked**.
- Input files are copied when they are opened, so they may be saved again meanwhile. A large one needs room in `TMPDIR`.
- `--out` and `--table` write through links, keep a file's mode, and replace it only with a whole one. Output that cannot be written ends the command with 1. `authority` replaces no file.
- The files of `gallery --out`, of `authority` and of Python's `save` functions are replaced together. **A folder whose writer was killed, ran out of space or had a rival may hold parts of two systems: write it again.**
  A writer that is killed may now leave them as links into the hidden `.freewheel-switch`. They are sound, and the next writer there clears up: do not remove that folder by hand.
- `simulate --out X.zarr` writes again the steps that it has solved again, and does not finish a store in which another run has taken over a step.
- A system whose files are replaced while they are being read is refused. **Before, such a solve could be certified for the matrix of one system and the right-hand side of another.** `--table` needs leave to write in its folder.
- Python replaces a head file or a saved problem only with a whole, synced one, and so needs leave to write in its folder. The names of new folders are synced.
- A `seal` that fails leaves the store as it was, or wholly sealed. The first sealing writes each seal twice, and earlier builds take its provisional seals for final ones.
- A flag outranks every variable in naming the cluster. A Python `Cluster` keeps its address, refuses another cluster's `Job` or `Model`, and raises every warning of the command.
- `cluster up` refuses a folder that another user owns or that all may write to. `cluster down` refuses another user's.

**No job takes a cluster down**
- A panic ends only the job, member or request that met it, with the reason, and so does work that has aborted workers twice. The API has a new kind of error for that, `defect` (500). Workers keep a file `crashes`.
  Deaths are held against the submission, so they add up even before its job is committed. A job's record has a new field for that.
- A series is stored in pages, and the coordinator compacts etcd as it writes. A series that was stored whole is still read. New work is refused once etcd is half full, counting up to 32 MiB for compacting, and a batch may keep 10 million values at most.
  `doctor` names a full etcd, and `freewheel etcd --make-room` or `cluster up` brings it back.
- A new coordinator reads no batch's plan, and reads the rest in pages.
- A job ends, with the reason, if one of its blocks is unsound or lists a neighbour that does not list it. Both used to wait for ever. A layered model whose recharge or conductance overflows is refused.
- A worker keeps within its limit on memory whatever a job was estimated to take: it drops the work, which is then dealt out otherwise or ends with that reason. What it learns so, or from kills, binds only that model and method.
  A worker with under 100 MB sets 10 MB aside, and an overlap of many blocks' widths is counted, so a little more is refused. Workers' notices have new fields, and `POST /v1/makings` has `asker`.
- A free cell alone among fixed heads no longer crashes the solver, nor does a simulation's store that loses some of its times.
- What is read from a store is bounded by the reader's memory, and a chunk is unpacked no further than its shape. A compressed chunk that needs over half of a worker's memory is now refused, and large ones are unpacked in turn.
  So are requests for exports, pieces, blocks and gallery models that ask for more than could fit.
- Connections without the token cannot keep clients out.
- A long queue no longer stops the coordinator. It has 5,000 places, of which a running batch takes up to 16, and further work is refused with the reason. A few more are kept for jobs of normal and high priority.
- A `connection.json` that is another user's is refused, unless `HOME` is that user's too. A bucket's name with anything but letters, digits and `.-_:` is refused.

**Which data is solved, and what a series deletes**
- A model's name such as `+7` is not taken for a number. **Jobs with vectors or edits on such a model may have been solved on another.**
- `delete --model` is refused while a simulation on it runs. The API refuses unknown names in a query.
- `from_job` of another model is refused if its blocks own other unknowns. **Where an inactive cell had moved, earlier time steps and jobs with `reduction` from such a start may be wrong.**
- A load checks the whole sealed copy at the site that is asked. **If you changed only that copy, and did not seal it again, earlier answers may be of the old data.**
- A member's relative `stresses` or `field` is from the current folder of whoever runs the series. **It was from the workers', and may have been another store.** The API refuses a relative path.
- A batch on new files at the same paths is solved anew. A `conductivity` is of the model that has the name now, and all that is read from a store later is held against its hashes from the load.
  **Earlier results may be of other data** if a batch's stores, a model's store or a model of the same name were replaced, or if the sites' copies of a small model differed.
- Newly refused: a `conductivity` or a time step from a store that has changed, a `conductivity` on a model that edits or a night made, a whole night that lacks a boundary,
  a sealed store that changed and was not sealed again, and a copy at the asked site that differs. `simulate` fails if a step that `--out` lacks was deleted.
- A series deletes only its own jobs and models, and a job moves only to a model of its own name. `series --discard`, `series --from-job last`, `simulate --send --keep-last` and `submit --from-job last --key` can be run again.
- A model's record says what it was derived from and for which series. Derived models have new names,
  and those of an earlier version stay until you delete them. An unsealed store that an earlier version sent needs a new name for more steps or conductivities. An earlier version's batches, and its time steps from edits, are solved once more when `series` is run again.

**Faults only delay a job**
- A change of coordinator no longer makes a slow job by `gauss-seidel` give up.
- A nonlinear job that goes astray from its guess starts again without it, before it would step down. One whose tolerance is a few per cent above rounding, and out of its reach, soon ends, and names a tolerance that can be met.
- A repeated `submit` could be told that its job was running just after it had ended. A load that joined another could be confirmed on a machine that had died a moment before.
  A drain could end just after new copies had reached the worker.
- A job steps down or gives up only after an attempt that no fault touched. Any other attempt that ends badly is made again, so a hopeless job may take longer to end while faults go on.
- `gauss-seidel` in several blocks is far less often said to stall because its processors are starved.
- Jobs that begin together are no longer given the same memory, which could keep a worker dropping all of them for ever. Under a limit of 40 to 160 MB, a worker keeps up to 16 MB in reserve.
- Methods are judged by how often news has gone to and fro, which letters now carry (wire 4), so a slow or lossy link makes no job step down. Behind one, a method that really stalls is given up later than it was.
- A job whose `--max-error` is beyond its model's amplification tailors a witness of its own, **although it was promised that no later job solves for one**: it would otherwise fail. A method that was named is polished too. Newton's steps try fences as soon as they stop gaining, so a loose `--max-error` may get a looser bound than it did.
- The error that a refusal names is three times one that the job has proved, and so larger than it was.

**Series, and commands that are repeated**
- An export with `--by-site` that stopped between two sites' last writes is taken up. A `layered.State` refuses another cluster's job.
- A worker that wakes from a pause answers 503 to an older request that would change a model, a simulation or a batch. Before, one could delete a model that had since been loaded under the same name.
- A series goes on after one of its jobs was cancelled. `submit --from-job last` finds another start if that job is deleted meanwhile. A finished batch leaves no model without a job.
- A batch or a simulation waits while the token is being changed. Before, its members failed.
- A command that follows a batch returns only once the batch has ended, so that it can be deleted or run again at once.
- A batch moves with its model when that is loaded again for an absent site. **Not every job moves by itself, as was promised.** A simulation stays, and says what it waits for. A job with edits, stresses or `--rhs` stays until its submission is repeated, and so resumes if the site returns.
  A job that moves leaves its guess and its checkpoint behind. The records of jobs and series have new fields, and older records are still read.
- A batch outlives the job that it starts from. If it has a `reduction`, that job cannot be deleted while it runs. A new batch whose `from_job` has no result is refused.
- Deleting a batch deletes the jobs of its earlier attempts too. A key whose upload was abandoned takes another vector.
- A file in `--out` stands for a deleted job only if it is of the same data. **With `--discard`, a folder that two clusters wrote to could keep the other's heads.** Earlier receipts are passed over.
- A batch with `--discard` that is run again tells of its deleted members from notes in `~/.freewheel/series`, as time steps do, and does not solve them again, even if another member failed (`spared`, in the API's plan).
- A job does not move to sites that have no room for its `--method`.
- A sealed copy that has lost a chunk is refused at the site which is asked, even if that gets no blocks. **Before, a small model could be solved from another site's older copy.**
- The copy at the site which is asked is refused if a variable has [a hole](../docs/stores.md#partial-copies) away from that site's blocks, sealed or not. **Before, a patch that was set to the fill value there was solved with another site's old chunk.**
  A partial copy at that site which leaves out only a few chunks of `recharge` or a boundary is now refused too.
- A file in a sealed store that is neither a chunk nor a description, such as `.DS_Store`, stops no load, night or repeat. `seal --check` still names it. Nor does one count in the hashes of a store that has no seal, so it may come, change or go after a load.
- A job with `--audit` moves to a reloaded model by itself, and keeps its earlier vectors with the old one, which cannot be deleted before the job. A batch does not move to sites that have no room for its `--method`.
- A late repeat of a submission no longer brings back a deleted job. etcd keeps a tombstone for six hours, which each new coordinator counts afresh, and **a program that calls the API itself must send `replaces`** to use the key again within that time.

**Repair, and draining**
- A series waits for memory while a machine reboots. Before, its members failed as too large.
- An archived result can be read though both copies of its manifest are lost.
- The scrub reads all of a file from the disk. Before, the cache hid rot in small blobs and at the ends of files.
- A forgotten worker that returns without a restart is put back on the roster. Before, `drain` passed over it.
- Two lost members of five in etcd can be replaced, and a site that returns can be drained after a night has moved from it.
- Loads, nights, batches, simulations, exports, uploads and fetches go round a cut path through another worker, as jobs do.
- Archived results are repaired and deleted while jobs run. **Before, they could stay at one copy**, so run `freewheel doctor` after the upgrade.
- A read error deletes nothing. The copies on a disk that fails or hangs are made again elsewhere, and a worker that cannot read its last copies cannot be drained.
- `drain` waits for a machine's workers that are down, and a worker that gets SIGTERM while it starts hands over too. **Status 0 from either did not always mean that the data was safe.**
  One worker of several must now hand over to two machines other than its own. `forget` warns while blocks have no copy in reach, and `GET /v1/workers` gives the roster.
- Loading a model again says "Stored" only on receipts. A `finish` that no load of the present coordinator's stands behind gets `upload-expired`.
- A worker stops with 1 if another folder takes the place of its own, as when its disk is mounted late.
- `short_of_copies` takes in the blocks that have no copy in reach. Once they are lost for good, it keeps only those of models, results and unfinished jobs. A drained worker leaves `workers` and the metrics, and `doctor` names one that died in mid-drain.
- Nothing is called lost while a worker on the roster has not been heard from by the present lead in its present term. Workers' notices have new fields.
- Work that does not fit while workers are down is no longer refused as `too-large`, but as `unavailable`, so that clients try again. Write off dead workers with `freewheel forget`.
- A method that stalls a little above float64's floor is polished, where it stepped down.

**Who waits for whom**
- Jobs that use a site with one live machine, or one that cannot store, give way to jobs that can end, and compute at the lowest priority.
- No more than six jobs of a priority run on one model, even under a new coordinator or when paused jobs resume. The others are `queued` again, and say so.
- A sick disk or processor is set aside even if its machine has most of the site's workers. A lead with no route out of its site hands over to a worker that has one, if some site is silent to it.
- If `tiers` runs away on a symmetric system, it starts again with shorter steps before the job steps down. It no longer does so on a network that is cut into tiny blocks at several sites.
- Updates that take a detour between sites are sent less often, so that they do not crowd the links that they share.

**Water tables**
- **Under the standard formulation a time step could certify a sound well as dry**: the first of a simulation, any by `grid-tiers`, or one with a well under a dry layer. Run again those in which wells failed. Such cells are now tried wet again, which takes time.
- A step of `simulate --send` keeps to its past. **Before, it could start again from the heads of time 0, and certify a sound well as dry.** An island that is cut off during a simulation no longer goes on rising.
- A dry cell [passes no water sideways](../docs/groundwater.md#dry-cells), unless it is in the top layer of a store, on a confined cell, the store lacks the new `dry_cells_seal`, and that layer is mostly under 100 times as transmissive as the rest. It may rest at its bottom, on a new term, and under `PERCHED` gives none up or down. Cells that share a side and a top use both faces.
  **Earlier heads may be metres out** in tight rock under dry gravel, under `PERCHED` where cells dried, and at such pairs of faces. Load those models again: their terms have new numbers where there were zeros.
  Import again what was imported. A model in which dry cells shut water in was certified with heads thousands of metres high, and now fails.
- Under the standard formulation, `gauss-seidel` could certify dry cells that should be wet, and so could `nonlinear-tiers` where several lay side by side over wells in confined rock. Solve such models again. The second are now solved twice.
  So could a job that had stepped down from `nonlinear-tiers`. If it has dry cells beside water, it now starts again from above.
- An island of a layered model stays near its guess or its `initial_head`, and must close a water budget of its own. That holds by `gauss-seidel` too. An island whose level is too low to feed its wells is not certified by it. A closed part of a matrix keeps its level when another part is edited, or its columns are scaled.
  **Earlier heads there may have had any level.** Load such models again, under another name or after deleting them: their stored rows now say where their closed parts lie.
  It holds for one that is partly dry too, but not for a guess that the job [sets aside](bugs/N92-a-guess-that-is-set-aside-loses-levels.md).
  But a partly dry one with no boundary [may still drift](bugs/N73-an-island-drifts-by-centimetres.md): by centimetres, or with wells by metres.
- A model that an earlier version stored with dry cells that now seal, islands or closed parts cannot be restored under its own name. The refusal says so. Load it under another: the old one keeps its results.
- When `nonlinear-tiers` goes round a cycle, as on a small island that rain lifts to its drains, the job steps down in seconds and not in minutes.
- Cells that are dry at the foot of a cliff, or where a thin water table runs out, no longer make `nonlinear-tiers` give way to Newton's steps. Nor does a pit that a well must dry, unless it is near the border of a small block, or reaches far across that of a large one.
- `nonlinear-tiers` could certify cells dry that should be wet, tens of metres low, over drains under their bottoms or over wells where cells are far thicker than their water. A job now [starts again from above](bugs/N36-a-cell-over-a-well-was-certified-dry.md) unless such a cell is seen to dry again, so more of these end by `grid-tiers`. Solve such models again. A wide pit in very thin water may still be missed.
- A job with no guess also starts again from above if a dry cell has water on every side. **Earlier heads over a well in thin confined rock may have been 150 m low.**
- A water-table cell with no cell beside it may begin to lose water in a later night or step, once its model is loaded again.
- A job that ends with dry cells that could be wet starts again from above, by `grid-tiers` even if it named `nonlinear-tiers`. So a guess may save nothing where water stands beside a dry cell. **Earlier nights that began from failed wells may have been certified too dry.**
- The default tolerance no longer gives way to rounding while the budget is open. **Earlier results whose `atol` was set for them, with absurd heads or an open budget, are wrong.**
- `nonlinear-tiers` no longer stands still where blocks disagree about a dry cell. Blocks and tallies say more on the wire.

**Problems**
- Sparse linear systems, from SciPy, Matrix Market and PETSc files. The [method](../docs/methods.md) is chosen from the matrix, and steps down by itself, within a few dozen sweeps if a grid does not suit its multigrid.
- [A cheaper hierarchy for networks](the-methods.md#two-algebraic-hierarchies) of conductances on any mesh, and a brake that keeps the tiers from running away.
- The fast path for layered grids takes [coasts, islands and layers that end](columns.md), and [thin channels of gravel in clay](thin-channels.md). One awkward tile no longer sends a model to a slower method.
- Gravel in clay converges to [the limit of double precision](the-floor.md).
- [Linear fixed points and PageRank](../docs/fixed-points.md).
- [Nonlinear kinds](../docs/nonlinear.md): groundwater, decision processes, and a trait for others.
  A grid with drains, rivers or a water table is [solved in one run](../docs/nonlinear.md#how-they-are-solved), with no barrier between linearisations.
  Its tiles are stored as stencils with [folded terms](folded-terms.md), in under half the bytes, and are evaluated in batches.
  Its upper tiers [follow the switches](ground-in-shares.md) without being built again, and it finds its own fences for `--max-error`.
  Where a cell could balance wet or dry, it [ends wet](several-solutions.md), as in MODFLOW.
- [MODFLOW 6 models, and layered models](../docs/python.md) that the workers read from Zarr, with heads and water budgets.
  A budget is summed from what the workers hold, whatever has become of the store.
  The workers [write heads as Zarr](../docs/stores.md#writing-heads), and any store may lie [at an object store](../docs/stores.md#object-stores), with a server at each site.
  A stored model takes [another night's recharge and wells](../docs/nights.md) from Zarr.
  The cluster takes [a transient model's steps](../docs/transient.md) by itself, with no pause between them and from a predicted start, and keeps those that are asked for.
  A load warns of [cells whose level nothing holds](../docs/models.md#islands).
  A store can be [sealed](../docs/stores.md#seal-a-store) against lost chunks, and a site's stale copy is refused at load.
- [Inactive cells](../docs/methods.md#inactive-cells) are neither stored nor solved for, and blocks and sites are balanced by the active ones.
  The grid is found in a matrix from which they were removed, or is given with `--cells`. Water passes through cells whose `IDOMAIN` or `active` is -1.
- [Jobs run side by side](../docs/sharing.md), by `--priority` and within the workers' memory. A paused job holds nobody up. With `--one-job-at-a-time` they run strictly in turn.
  Scenarios are [one durable batch](../docs/series.md#batches), with other conductivities by zone or by field, and come back as one table. `solve` and `submit` take a matrix of right-hand sides, and `submit` takes `--from-job last` and `--keep-last N`.
- [One assembler](../docs/groundwater.md) for layered and unstructured grids, with upstream weighting, evapotranspiration, and dry cells that wet again.
- Where Newton's steps do not settle, each block [solves its patch by continuation](hard-aquifers.md).
- [Scenarios and time steps](../docs/series.md), as edits to a stored model.
- [A solver object](../docs/library.md) in the caller's process, for Python, Rust, C, Fortran and PETSc. It keeps its set-up, and takes zero diagonals. `make wheel` builds a wheel.
- `freewheel modflow` and `modflow.run` run [any MODFLOW 6 simulation](../docs/modflow.md) in the user's own libmf6. What was `modflow.run` is now `modflow.solve`.
  `freewheel import` [turns a simpler one into a store](../docs/modflow.md#importing-a-model), by MODFLOW's own reading of it.

**Certificates**
- [Tolerances](../docs/accuracy.md) that are relative, absolute or of the starting residual, in the 2-norm or the max norm, with rounding allowed for.
- In a groundwater model, by every door, `rtol` is the imbalance over the outer flows, whatever the datum.
- Proved bounds on the error, by `--max-error`, also for nonlinear groundwater.
- The certificate itself establishes that each row has one owner, and that each halo is the neighbours' rows.
- A MODFLOW run is certified for the very heads that it returns. `inspect` tells what holds in float64 from what holds in exact arithmetic.
- `inspect` before a job, `verify` after it, and a named cause when it cannot be certified.

**Clusters**
- Two copies of all that is acknowledged; takeover, repair, scrubbing and draining; [four promises](../docs/guarantees.md).
- A job whose site is gone is paused, and goes on at the other sites once its model is loaded again. A lost result is reported as lost.
- Old jobs are archived, so that a long history slows nothing and etcd stays small. Lists of jobs are paged.
- [A machine that is sick but not dead](../docs/architecture.md#machines-that-are-sick-but-not-dead) is set aside, and a cut in the network is gone round.
- What does not fit in memory or on disk is refused, and takeover keeps within each worker's memory. A job that kills workers all the same is ended.
- A job says what it waits for. `doctor` answers within 10 s, finds cut paths and crawling processors even in an idle cluster, and a dead worker stays visible until `freewheel forget`.
- Placement by measured speed, and paced slow links on which the newest value wins.
- A command, a Python package and an HTTP API over TLS; a live page, metrics and a doctor; files for systemd and Slurm.

**Known gaps**
- On one even machine we are [slower than lockstep solvers](other-systems.md), except on layered grids, flows that pass through and PageRank of a crawl.
- A MODFLOW model passes through the machine that runs Python, and [many of its packages are refused](../docs/modflow.md#solving-without-modflow).
- Copies never cross sites. There is one token, no command to renew certificates, and no rolling upgrade.

## `baseline`

The tag of the first commit that ran [the main job](the-job-and-the-target.md#the-baseline) from end to end, with no coarse level. It is kept to measure against.
