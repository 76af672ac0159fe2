# Every change in formats 5 to 11

[The changelog](../CHANGELOG.md) keeps only what a user must know or do. [Earlier changes](earlier-changes.md) have a page of their own.

## Format 11

Stop every worker, and [start the new build everywhere](../docs/maintenance.md#upgrading). Each further step is marked **Upgrade**.

### Ponds and islands

- A gradient by recharge is NaN on a still pond that nothing holds, where it was 0.
- `freewheel modflow` finds the level of a closed basin that begins among a few roots or above them all, where it dried it.
- A cell that is joined to nothing keeps its head in a step with no storage, where it went back to `initial_head`. **Upgrade:** solve such steps again.
- `modflow.solve` and `import` refuse two barriers on one face before a later PERIOD block of HFB, where MODFLOW misreads them. **Upgrade:** give one, whose `1 / HYDCHR` is the sum of theirs.
- A gradient by recharge is NaN on a still pond that nothing holds, and on a still island with an idle outlet, where it was 0.
- A pond that only evapotranspiration, a river or a drain holds closes its own budget, however large the flows elsewhere.
- Of two pumped hollows that spill into each other, the later no longer pushes the first from its initial head.
- A confined pocket with very faint wells stands at its initial head if its flows cancel, and runs over if it gets more.
- `freewheel modflow` finds the level of a closed basin that begins among a few roots, where it dried it.
- A pocket that is fed only by a trace of rain on a dry ledge is certified in many blocks too.
- A rainless aquifer with dry slopes and upstream weighting comes to rest.

### Simulations and their folders

- `series --table --discard` keeps each time step's values on the disk before the step is deleted, however many they are.
- Neither `simulate` nor a later year of `series` writes over the discarded steps that led to it.
- The steps that `simulate --discard` left in a folder are guarded also with `--here`, against a simulation with other later days, against a `series` that is under way, and beside a paused command.
  **Upgrade:** remove the files before you solve a changed model into the folder of a `--here --discard`, or a grown one, or one with `--from-job`, anew into a folder of format 10.
- Such steps stay guarded when the same ones are solved again, here or on a cluster, and the first simulation goes on. A `--from-job` of the same number on another cluster does not replace them.
- A `simulate --discard` that began in format 9 keeps its folder at another `--priority` or `--time-limit`.
- A time step is refused a `--from-job` of a model in another zone of UTM.

- A drain keeps third copies even if the only machine that can take them is set aside as slow.
- An archived result that has lost every copy of its manifest gets it back, and its spares, though nobody reads it.
- Until then, no other version of one of its blocks is taken for its copy at another site.
- A `series` does not write over the discarded steps that it goes on from. **Upgrade:** give its steps other names, or another `--out`.
- A `drain` beside a dead machine, or beside another drain, no longer stops a small site. It is put off until the site can spare the machine.

### Bounds on the error

- No new bound rests on an amplification that an earlier format recorded, since one from before format 8 could be false. **Upgrade:** give `--max-error` to one job on each stored model, and later jobs report a bound again.
- A nonlinear result with a `--max-error` keeps its two fences, and `verify` proves its bound again from them. It takes about three times the room.
- Newton's steps no longer seek fences round a step that is far rougher than an earlier one, nor wait for a finer one than the bound needs.

### Copies and drains

- After a start of the whole cluster in which some machines are late, archived results of edited models can be read, and their lost copies are made again.
- `drain` is put off beside a full or a hung disk too, so a site of three goes on working.
### etcd and starting

- A member of etcd does not vote on a folder that a move left behind, or on one from before format 10, if it has run since.
  **Upgrade:** install the new `freewheel-etcd.service`, which lets it write beside its credentials.
- A new worker or member that is told the wrong site stops also while the service at its address there is stopped.
- `doctor` names a lost result while etcd is down.
- `drain` of a machine does not wait for its worker's former id, if that had the same data folder since the machine last booted.
- `submit --wait` and `watch` do not give up on a job that goes on reporting while the disks are slow to confirm it.
- A client from before format 7 is refused when it loads an aquifer, since its rows could be certified at wrong levels. **Upgrade:** install the new build for users too, and load again, under another name, what such a client has loaded since an earlier upgrade.

### Units and maps

- A compound projection's unit of height counts. **Upgrade:** if its heights are not in the model's unit, give `top` the attribute `units`. Until then its store is refused by loads and by simulations that grow. Load again any model in degrees whose heights it puts in feet: its cells were measured in metres, so its heads will change.
- Time steps refuse to start from a job or from exported heads in another unit of length.
- GDAL opens a NetCDF in its place when a projected `x` lies between 180 and 540. Its projected axes no longer have the attribute `axis`.
- `import` takes a model with dry cells whose boundaries leave a chunk empty.

## Format 10

Stop every worker, and [start the new build everywhere](../docs/maintenance.md#upgrading). Each further step is marked **Upgrade**.

### Aquifers and certificates

- A job on a model of format 4 or earlier is not certified if it has a hollow, or an island with no stored level. A nonlinear `aquifer.npz` of those formats takes no new job. Their results still open, and their time steps observe NaN in inactive cells. **Upgrade:** load such a model again, an `aquifer.npz` under another name.
- No job is certified whose confined wells take more than can fall over a cliff or from perched water, or whose full pores get more rain.
- No guess sets the level of water under a cliff, under a confined cell with `PERCHED`, or in pumped hollows that spill into each other.
- A pond behind a dry ridge, which a boundary or a fixed head holds weakly, closes a budget of its own, so no guess or datum moves it.
- A hollow that only a trace of water reaches is full to its brink, whatever the guess or the method.
- A high mound is certified in centimetres as in metres.
- A gradient by recharge is NaN on a column that is dry to its foot, where it was 0. **Upgrade:** use `.fillna(0)` where only less rain matters.
- With `b = 0` and no tolerance named, the solver object certifies a closed part at the level of its guess.

### Jobs that did not end

- `--method tiers` certifies a weakly held part with many idle drains.
- A loose `--max-error` on a nonlinear model does not wait for a lucky step.
- A nonlinear job that is solved to its rounding no longer starts afresh by `gauss-seidel`.
- A job whose tolerance is far below rounding, or whose system is proved inconsistent, ends even while faults keep coming.

### Copies, drains and batches

- A batch that observes the store's table is solved anew once that has changed. So is one from format 9, once.
- A result on a model from Zarr or the gallery survives as many machines as any other. Such a model gets a third copy once it has a result.
- Nothing is called lost while a worker's former data folder could have it. **Upgrade:** after replacing disks, `freewheel forget` their machines before you wait for `for_good`.
- A new worker is refused if another host name on its kernel counts as a machine already, and has another worker on the roster. **Upgrade:** give workers in containers `--machine`, unless they have a cluster file.
- A simulation that has finished or was cancelled goes on from the spares of its last heads when a site is lost. Its first model is then kept for as long as its last step.
- `drain` is refused while the worker has a `catalog.passed-over-N`. It no longer stops a site of two machines, or waits for files of another history.
- `--discard` does not wait for commands that have died on its own machine.
- A manifest that is only on a hung disk is fetched again, and a lost one is stored again when its result is read.

### etcd, restores and shared clusters

- A member of etcd whose folder was put back from a copy catches up before it votes. One that dies as etcd is founded strands no other.
- One sick disk of a pair, or of what was one, no longer stops changes and lists, if its worker can write beside its credentials.
- `restore` refuses an etcd whose members differ with no majority. `restore --cancel` leaves a local cluster running.
- A worker that ran on an old copy of etcd keeps its record of that, and `doctor` names it.
- The first job after etcd's quota is raised is taken.
- A refused `restore` keeps a doubtful etcd closed even if no worker came. The workers open it themselves once every disk has shown that it is up to date.
- A field stays open to readers after another user's job has used it.
- Slow readers at several workers of one machine no longer take more than its memory.
- A load just after a restart gives every site its share. A drain is told as done although the worker got SIGTERM too.
- **Upgrade:** raise an `ETCD_QUOTA_BACKEND_BYTES` of under 16 MiB, which one burst could fill. It is now refused.
- A list of jobs shows one moment.
- An error of reading no longer has a better replica, or a backup, written over.
- A model of one layer is no longer admitted with a quarter too little memory, and a job that changes `k` on a confined grid is charged for it.

### Files and connectors

- A store whose variables disagree on the length of a dimension is refused, where a longer one was cropped. So is a night, a field or a start in another zone of UTM than its model.
- No other simulation or series writes over the steps that `simulate --discard` left in a folder. **Upgrade:** remove those files first, or give each simulation its own folder.
- A daily `simulate --send --discard --out DIR` solves only the appended times.
- A simulation goes on with another `--priority`, `--time-limit` or `--status-share`. One that has discarded steps does not give way to other options. **Upgrade:** give those another `--name`, or delete its last job.
- `modflow --on-cluster`, `submit`, `load` and `simulate --send` wait for a site's second machine as long as `--patience` lasts.
- GDAL places a NetCDF file of one row or column that has no well-known text.
- A store of heads goes on growing wherever the last run was stopped, even if times were appended since.
- `layered.simulate` takes NumPy's integers as `start`, and refuses what it used to ignore. If a series with `discard=True` fails in Python, the error names a folder with the results so far.
- `import` keeps MODFLOW's units, and the lengths of short steps after a long spin-up. **Upgrade:** import and load a model again to have its nights' units checked.
- `freewheel modflow` finds the level of an island that only evapotranspiration drains. `modflow.solve` refuses values that FloPy misread as it loaded them.
- These are refused with the cure: rain that is summed over steps, other units under `unit` or `Units`, the epochs `200105` and `UTC+1`, and a night whose layers or systems have only a label that is not the model's. **Upgrade:** correct the attribute or label as the message says.
- A field or a night is refused if a label that it shares with its model, such as `river_name`, says that it is in another order or of one system only. **Upgrade:** reorder it, or drop the label.
- GDAL's Zarr stores, recent EPSG codes, and `start_time=20200101` beside plain times are read.
- A lost chunk of flags by layer is refused where its folder is left. So are a file that is still being written through a mapping, and pandas' heading in quotes.
- A variable that xarray added to a store of heads is refused before the store grows. At an object store, a dead writer's late request adds no values to the next store.
- A night's `stresses_hash` includes its coordinates, so it differs from an earlier release's.
- Dense transitions with as many actions as states get a warning, since their shape does not show their order.
- A store opens at an object store that keeps marks for empty folders, and with a filter whose type is written `<u1`.

## Format 9

Stop every worker, and [start the new build everywhere](../docs/maintenance.md#upgrading). Each further step is marked **Upgrade**.

### Deletions

- `--keep-last`, and a simulation's `--keep-last` and `--discard`, delete a result only once a newer one would survive all that it would. `status` says when one is waiting for that.
- A job is a night, a what-if, a member or a step, and `--keep-last` counts each kind apart. On a model from Zarr, a job with `--rhs` is a what-if: give a night as `--stresses`.
- `--from-job last` is never another user's what-if, and time steps start from a night. To go on from a what-if, give its number. A detached forecast follows the nights. Only a night raises `last_certified_job`.
- Earlier releases did not record whether a job with `--stresses` or `--rhs` had edits. Such a job replaces no result under `--keep-last`. **Upgrade:** until a new night is solved, start time steps from it by its number, not by `last`.
- A repeat of `submit` never brings back a deleted job, however late it comes.
- A forecast that was cancelled begins from the newest night. `simulate` restores a model's lost blocks from a store that has grown.
- `simulate --discard` to a single file deletes no step until the file is there, so the cluster needs room for the kept steps. `--discard` takes nothing that another command is collecting.
- With `keep_only_observed`, a member that the cluster could not observe, as when its site was away, goes once its owner has collected the batch.
- `--keep-last` also applies when a job ends before etcd has its first record.
- A finished store of heads opens wherever its growth stops, any failed step can be mended, and no other simulation writes over it.
- A model is not deleted while a batch on it has results, or another user has a job on an edited copy. Delete those first.
- A refused `fetch`, `solve`, `gradient --discard` or `simulate` has changed nothing.
- `simulate --discard` deletes no step into a Zarr store that lacks a deleted one, and so could never be finished.
- A `simulate` with a bad option, heads of another grid or a forbidden `--out` no longer replaces the model's simulation.
- An ensemble follows a mended store even if the failed simulation was also tried with `--send`.
- A store of heads from an earlier release refuses other kept steps before anything changes, unless only its last time differs.

### Copies

- Results and changes to the catalog are in two racks before they are confirmed. Third copies no longer wait for the links between sites.
- A short disk gives a spare up only once another has taken its place. Spares no longer count as free room, so a site whose disks are all short refuses work sooner. **Upgrade:** allow for spares as docs/sizing.md says.
- `drain` also waits for the catalog's replica, for spares and for racks, and gives 0 only once etcd has taken the worker off the roster. What nobody misses no longer holds it up.
- The scrub finds and mends rot in the catalog's replicas.
- Nothing is called lost while a disk at any site has yet to answer. A certified job's lost right-hand side or witness is reported, with `evidence: true` in `/v1/losses`.
- A job moves off a lost site after `rebalance` too, and a moved job proves its witness again.
- Spares go by way of a third site when a link is cut. A paused job whose model has lost blocks moves to its rebalanced twin.
- A short disk keeps its site's last spare of a block even after another site has joined.
- Spares on a hung disk are made again, and one cut path within a site does not hold up drains and repairs.
- Jobs end under a cut within a site if any worker is a way round, and spares cross a link of which only the leads' path is left.
- A job with `--rhs`, `--x0` or long edits leaves a lost site by itself, once the vectors that it needs have spares. Such a job or a batch whose model has lost blocks moves to its rebalanced twin.
- A model is not called lost while its spares may be on a disk that hangs or fails. A read from a disk that hangs gives up, and names it.
- An archived result can be read without its manifest, however many takeovers it went through.
- While a machine reboots, work that needs its room waits, and is not refused as too large. After SIGTERM it is expected back for 15 minutes, so retire one with `drain`.
- A drain no longer waits for the memory of a job that has ended, nor a job for the memory of a worker that is set aside as slow.
- A worker near its limit of memory drops its work before a large letter can abort it. A member's kills count together under every coordinator.
- A worker refuses a model of your own kind if its build has other equations than the program that loaded it.
- With `off_site_mbit = 0`, spares that crossed earlier still count for the verdict of loss and for `drain`.

### Restores

- `restore` is complete only if every worker of the roster, and every machine of the cluster file, comes with its disk. Otherwise it refuses and names them. **Upgrade:** a script that restores without some machine needs `--accept-loss`. Take drained machines out of the cluster file.
- A restore that is not complete revokes every named token. Issue them again with `freewheel token add`.
- A replica or a backup with changes that a restore left out is never written over. `doctor` names such a replica, and `restore FILE --prefer-backup --accept-loss` goes back to it.
- A refused restore leaves etcd as it was, and a cluster that answers with an error, or from workers that its file lacks, is not restored. `backup` names a format that it cannot write.
- `restore` finds replicas in slots that are to be taken over, no longer fills etcd, and takes the local cluster that was last up. It no longer waits for the workers of a forgotten site. It removes a member of etcd that has another history and, once it goes ahead, one that is silent, which `etcd --replace` brings back.
- Empty workers begin no new cluster in an emptied etcd. **Upgrade:** let workers write the file `founded` in their credentials' folder; the new systemd unit does. To begin afresh with the same credentials, remove it.
- One sick disk can no longer take back a confirmed change. A site whose machines are all new waits until the old ones are forgotten. Jobs that had ended are served while changes wait for a sick disk.
- Replicas of the catalog set room aside, and so take changes while their disks are full. `restore` passes over a replica of a history that its worker was taken off.
- A refused restore keeps etcd closed if the workers that came cannot show that it is up to date. `restore --cancel` opens it as it was, unless a worker has shown that it lacks changes.
- A member of etcd from before the others were emptied never gets in, and one on an empty folder catches up by itself. **Upgrade:** install this build on etcd's machines too. `cluster up` and `restore` refuse a local cluster that has only a minority of etcd's folders.
- With credentials that are over a day old, or an earlier build's, a new cluster begins only once every machine of the cluster file has started. **Upgrade:** to begin with some of them, add the rest to the file later.

### Aquifers

- An island that no heads can balance is never certified, at any datum and however small its flows: the job ends at once and names the place. That includes one with an idle drain, a part whose wells take more than its rivers or its storage can give, and a confined pocket that dry cells cut off from enough water. `verify` now fails such a result from an earlier release. **Upgrade:** balance the island's sources, give it a boundary, or make it inactive.
- No guess sets the level of a pond or a confined pocket under upstream weighting, or of water whose evapotranspiration equals its rain.
- A time step on an edited copy no longer takes a free cell for a fixed head. On a copy that an earlier release made, a step that could do so is refused: take it on the model that was loaded, with the edits.
- Coastal models: a block may be all sea in any step, and water starts at rest, comes to rest and takes rain at the datum as at any other level.
- `--reduction` measures the first step of a simulation or an ensemble from `initial_head`.
- Each separate part of an aquifer closes a budget of its own, so the datum no longer moves one that is weakly held. A job that settles for rounding leaves no budget further open than that rounding.
- `--method gauss-seidel` ends by itself on any matrix: at the latest once its residual has not halved in 100,000 rounds.
- Water whose wells take just what its rivers leak at their limit stands at `initial_head`, like other water that nothing holds.
- `--max-error` on an aquifer with an island or a pond ends soon and names the water that nothing holds. A search for a witness that has met its rounding is polished, and no longer steps down.
- A small nonlinear `aquifer.npz` is cut to suit the default method. Where Newton's steps by a named method do not settle on an aquifer, Gauss-Seidel polishes their heads, and the job's events say so.
- With `--reduction`, a time step that starts at or near rest settles for float64's floor and shows it as its `atol`, where it used to stop the simulation. `initial_head` in fixed and inactive cells has no bearing on the reduction.
- Recharge and wells that cancel within a cell, but for rounding, come to exactly nothing. **Upgrade:** if a model that an earlier release stored is said to have an island that lacks some 1e-16 of such a cell's rates, load it again.

### Reuse of work

- A simulation that failed, was taken up on a revised store, and was then run on the first store again, has the revision's heads. That is now refused.
- An ensemble that was run both before and after its store was mended may have answers from before. Run it again: it is now another batch.
- `shortfall` of a job with `--changes` to `top` or `bottom` may have missed dry wells. Ask again.
- An export or `fetch` after the model's store was written over may have that store's dates, or time 1 in `.hds` and `.cbc`. Each step now records its time. One whose time is not known has none, and those two formats are refused for it.
- A model that was stored under format 4 or earlier refuses a night or a field that states units. **Upgrade:** load it again.
- Each user has keys of their own. Another's key makes a job of one's own, where it was refused with 403, and `GET /v1/jobs?key=` gives a submitter only their own. **Upgrade:** to repeat another user's submission, use the cluster's own token and the key `KEY~NAME`.
- A submission that sets what the cluster fills in (`changed`, `matrix`, `member` and the like) is refused with 400. One whose right-hand side hides a matrix ends, not certified.
- A member whose result is lost or out of reach leaves a gap in its batch's table, and the exit status is 3, where it was 1 with no table. In Python, the error has the others as `outcomes`.
- A simulation goes on and grows after `rebalance`, with the model on which it began. Do not delete that model.
- The gradient and the shortfall of a job with `edits` have its wells, as edited. **Upgrade:** solve an earlier job again, under a new key, if an edit of it reaches a well's cell.
- `scale_couplings` by a tiny factor no longer makes or loses water. **Upgrade:** solve earlier jobs with a factor under about 1e-8 again, under a new key, and delete such a batch before running it again.
- A store of heads of an earlier release gives up its last time only if the cluster's simulation shows that it was not asked for. **Upgrade:** with `--here` and `--keep…`, write to a new store.
- An ensemble with `--from-job` refuses a member that changes `initial_head`, which had no effect.
- A simulation can also be mended if it was sent or cancelled, stopped at a chunk that could not be read, or gets other times from that step on.
- Time steps refuse a `--from-job` of a model with other coordinates.
- A what-if no longer gets the set-up of one that has the same change in another block.
- A job with a tiny `--status-share` notices a stall, and ends.
- `--by-site` waits for any site that has begun its part, also in a later run, and names it.

### Files and other programs

- A store that is not sealed is refused if it lacks a chunk that is read, or a variable that its consolidated metadata lists. **Upgrade:** run `freewheel seal` on stores with wholly empty chunks, also those of loaded models, or write them with `write_empty_chunks=True`.
- NaN in `recharge` or `convertible` is refused in a cell that needs the value, and so is NaN in `transient`. **Upgrade:** use `.fillna(0)` where none was meant, and load the model again.
- A unit that is not understood, or is of another quantity, is refused. `mmday-1` and `l/m2/d` are understood. **Upgrade:** correct or drop such a `units` attribute.
- Any geographic projection, by code or text, puts a grid in degrees, and a map's unit of length counts where the axes state none. **Upgrade:** load a model again if its degrees were taken for metres, or if an attribute puts it on another ellipsoid than WGS 84 or GRS 80. Beside an unknown projection, give `y` and `x` their `units`.
- Bounds of time and `start_time` count for plain numbers too, and bounds are refused if they are named but absent. Months are counted in the dates' time zone. **Upgrade:** simulate such a store again under a new name, and drop a `bounds` that names nothing.
- Heads near 99, 999 or 10,000 no longer vanish for an outdated `valid_range`, nor do packed ones that were changed in place. Gaps that NCO packed are refused in a dataset too. **Upgrade:** name an unusual marker, such as 10000, in `missing_value`.
- `modflow.solve` leaves an island at the mean of its initial heads, as `import` does. A well that moves into a window is in its `flow_by_well`.
- An elevation with `positive="down"` is refused. **Upgrade:** convert depths, and drop that attribute.
- GDAL places a NetCDF window of one row or column, and a map whose axes are in another unit than its projection.
- On a file system without locks, a second writer of a folder is refused, where the two could lose its files.
- Checksums are checked in chunks of any size, and all four kinds are read in any place.
- `time` may be durations, and dates in more of the forms that xarray reads. A night is aligned with its model as xarray would, and may leave out its widths and projection. A projection that is given twice, or in an attribute, is kept.
- The library returns a status when memory is short, where it aborted its host.
- A listing that an object store cuts short is an error. Marks of folders no longer fail exports.
- A null or a gap in an observed head, a weight, a well, a system or a flow's window is refused, and so is a zone that is a list. **Upgrade:** fill it in or leave the field out, and give zones by name.
- A table of links that begins with `0,1` or `0 1`, as pandas' heading does, is refused. **Upgrade:** give it the heading `from,to`.
- A right-hand side or a guess whose axes are not by row, column and layer is refused. **Upgrade:** save `array.transpose(1, 2, 0).ravel()`.
- Wells, observations and windows find their cells by one rule, in Python too. With centres in single precision, a well on an edge is now always in the higher cell.
- A window has `flow_by_well`, `for_pest` takes `lat` and `lon`, and a NetCDF file with no projection opens in its place in GDAL.
- `import` gives islands no fixed head, so none feeds a later well. They stand at the mean of their initial heads on any grid, and several steady periods begin from the first.
- A model whose dry cells or thin water `import` fitted to MODFLOW's heads refuses edits, changes, `--rhs`, other nights and changed copies. **Upgrade:** import earlier stores again. To edit such a model, import it with `--own-equations`, or drop its `fitted_to_modflow`.
- `freewheel modflow` never certifies heads that have run away, or an island that is a hundredth out of balance. It keeps a faint plume's mass under a loose closure, at the cost of more steps. With `--on-cluster`, a job that is paused beyond `--patience` ends the run.
- `modflow.run(...).heads` are that run's own. Its `.simulation` is refused once the folder has had another run. **Upgrade:** use the later run's, or give each run a folder.
- Systems have distinct names in a `.cbc`. The PETSc plug-in leaves a program its own preconditioner.
- Workers start on full disks after an upgrade.
- A link in the place of a loaded store opens no other, and a job's fields may be read for everybody, as its model's store may. A layout's names and paths have at most 128 KiB. A path makes no line of its own in a report. A gateway refuses a name that leads to loopback.

### Shared clusters

- A worker refuses a data folder of another user's, and `cluster up` a folder that another group may write. **Upgrade:** give a data folder to the worker's user, and run `chmod g-w` on a cluster's.
- **Upgrade:** the workers use stores for a named token only in the places under `[users]` in the cluster file. List them before upgrading. A reader can name no store, not even of zones.
- A guest's key can do only a guest's work.
- A member's name may have no control character. In `--table`, text that a spreadsheet would take for a formula gets an apostrophe before it.
- A folder that has only spares starts after an upgrade, new credentials, a damaged label or a take-over.
- etcd must be 3.4.17 or later. A name in the cluster file that leads only to loopback on its own machine is refused. A worker or member of etcd starts although a lost site's names are gone.

## Format 8

### To upgrade

- Stop every worker, and start the new build everywhere. [New workers now wait](../docs/maintenance.md#upgrading) for the last machine on the roster. If one cannot be started, run `freewheel upgrade --finalize`.
- With over 1,000 workers, `/metrics` [leaves out](../docs/watching.md#metrics) each one's speed, blocks and sweeps. Use `site_speed`, or `freewheel workers --json`.
- In a high model with only rain and drains, the default tolerance may now [give way to rounding](../docs/accuracy.md#in-a-groundwater-model) beyond `1e-8 · ‖b‖`. Name an `rtol` to forbid that.
- Remove any Zarr store that an earlier build's `gradient` left unfinished.

### Results to solve again

If a submission that was written by hand asked for `max_error`, and left out the `matrix` that its right-hand side had, its model's later error bounds may be too small.
Load that model under another name, and solve those jobs again. Our own clients never did that.

### Gains

- [Gateways](../docs/gateways.md): a site needs one open port, and may be behind NAT with the same private addresses as another.
- A scheduler's nodes can compute as [guests](../docs/guests.md), with `freewheel guest` or `deploy/guests.sbatch`. They need no line in the cluster file and no key to etcd, and keep nothing.
- [Named tokens](../docs/users.md) for readers, submitters and operators. A submitter changes only their own work, and each change is logged with its user. The cluster's own token is an operator's.
- One worker of a newer build no longer stops the others, and an upgrade can be undone until every machine has it.
- `make deb` builds [a package for Debian](../docs/operating.md). [Alert rules](../docs/watching.md#metrics) for Prometheus come with it.
- Models with very tight clays no longer swing between sites or machines.
- Models of over 260 million cells get larger blocks by default, and wait less for slow machines.
- Large models [load and begin sooner](around-the-sweeps.md), cold and warm.
- In layered models, the default method [certifies rainless slopes, overdrawn islands and thin beds](dry-ground.md) that it left unsolved, and high models that have only rain and drains.
- A site of a thousand workers asks far less of etcd and of its lead, and replaces a silent lead in seconds.
- A coordinator with hundreds of batches no longer resets its users' connections.
- More members with `changes` or a `conductivity` run side by side.
- Kept members with edited coefficients, and kept steps of `simulate --send`, no longer weigh on the workers once they are archived.
- A `gradient` that was cut short takes up its unfinished Zarr store.
- A change of coordinator can no longer hang the former one, or hold up a time step for 30 s. A matrix on which `tiers` stalled with a tiny residual is now certified.

## Format 7

### To upgrade

- Results, with their models, are now copied to another site, old ones too. If data must stay at its site, or the links are metered, **first set `off_site_mbit = 0`** in the cluster file.
  Those copies and the third ones take over half as much disk again, and give way when it is short.
- Stop every worker, and start the new build everywhere.
- Load each model from Zarr again to get its flows. That makes a twin under the same name. A key that was used for a night or an edit on the old model is refused on the twin.

| If you | Then |
| --- | --- |
| Run again time steps given as edits, or `simulate --send`, that an earlier build began | They begin anew, and their old jobs stay. `~/.freewheel/series` can be removed |
| Give one time step over 768 kB of edits, as JSON | A cluster refuses that. Give them as a store |
| Delete every batch | Time steps given as edits are a batch too, and their jobs go with it |
| Tell jobs apart by `model` or `matrix_hash` | Use `rhs_hash` too. A job with another `conductivity`, and a time step of any length, runs on the model that was loaded |
| Delete such a job's `model` after the job | Leave that out, since it is now the model that you loaded |
| Send `owner` with a submission | Leave it out |
| Have `y` and `x` that are said to be degrees, but are lengths | Correct the `units` or the projection. Such a store is now solved on the globe |
| Load a store of Zarr 2 with named wells again | Delete the old model, or give another name. The names now count among its data |
| Edit an imported model that has several packages of rivers, drains or general heads | Allow for a dimension such as `river_system` |

### Results to solve again

None is known to be wrong. Solve again, on the twin, those whose flows, water table or zone budgets you want.

### Gains

- A layered model takes [any number of rivers, drains and general heads in a cell, `k_y`, wells and observations with names and screens, dates, and latitude and longitude](../docs/models.md).
  Messages give a cell's layer, y and x, and a well's name.
- It gives back [every flow, budgets by system and by zone, and its water table](../docs/flows.md), as Zarr, NetCDF, GeoTIFF or MODFLOW's files. The live page has coordinates and the budget.
- `freewheel gradient` and `freewheel.sensitivity` give [gradients, capture maps and Jacobians](../docs/sensitivities.md) of a steady layered model, by one certified adjoint solve for each gradient.
- [A night](../docs/nights.md) can replace rivers, drains, general and fixed heads and evapotranspiration. A time step with other boundaries stores only what differs.
- A job or a member can [set, scale or add to any property or boundary](../docs/ensembles.md), steady or transient. A member observes up to 100,000 heads by coordinates and flows by zone or system.
  Python has every option of `submit`, `series` and `simulate`.
- A simulation [grows](../docs/transient.md#add-times) when times are appended to its store, and can start from a job or from exported heads.
- Time steps given as edits go on without their client, take `--detach`, and are listed by `freewheel batches`.
- `import` takes [`K22`, `ANGLE1`, several rivers or drains in a cell, steady periods anywhere, and steady models on DISV and DISU](../docs/modflow.md#which-route-takes-what).
  `freewheel modflow` is no longer slowed by islands under rain, and `modflow.solve` reads large files faster.
- A certified result [outlasts a rack or a site](../docs/copies.md). `status`, `doctor` and `GET /v1/survival` say what each would survive now.
- [All of etcd may be lost](../docs/etcd.md#restore-etcd). `freewheel restore` rebuilds it from the workers' replicas of the catalog, or from a `freewheel backup`.
- Once a site has been away for five minutes (`worker --relocate-after`), jobs and batches move to the others by themselves, and `submit` waits for that. Hung disks at one site no longer make the others refuse requests.
- `freewheel rebalance` gives a new or rebuilt site its share of a model, and `--from-job` still takes the earlier results.
- A layered aquifer with one water table [sweeps in about two thirds of the time](lean-frames.md), in less memory. Admission reckons with about twice as much as before for one whose layers end everywhere, as it really takes.
- In a large job, the slowest machines [are relieved of some blocks](slowest-machines.md).

## Format 6

### To upgrade

- A nonlinear kind of your own is now solved by Newton's steps, also on a grid. Leave out `--method nonlinear-tiers` for it, and delete any `linearise_batch` and `leeways` that it has.
- A worker now uses all the cores of its machine. Stop the machine's workers with SIGINT (`systemctl kill --signal=INT 'freewheel-worker@*'`, then `systemctl disable --now` them), and start one with no `--slot`, such as the unit `freewheel-worker`. It takes over their folders. Under Slurm, ask for `--cpus-per-task` in place of `--ntasks-per-node`. One worker for each core still works.
- Load each layered aquifer again, to store it in 60% of the disk and solve it sooner. That makes a twin under the same name. The old model stays solvable, and its unfinished simulations go on.
  A key that was used for a night or an edit on the old model is refused on the twin.
- A night, a time step or an edit that changes wells in a water table runs on the model that was loaded. Models like `basin+3f9c…` that such jobs left can be deleted with their jobs.

### Gains

- A layered aquifer is stored as its physical arrays. It needs about 60% of the memory and of the disk, and a cold start takes fewer sweeps. Coasts, deltas, deep basins and mountains are solved 1.5 to 8 times as fast.
- A worker computes on all its cores (`--threads`), so a site needs one process and one connection for each machine.
- A night from Zarr stresses begins while it is still being checked. A job with a hundred thousand edits is acknowledged in seconds.
- A job's forecast says when its end is unknown.

## Format 5

### To upgrade

- Stop every worker, and start the new build everywhere. Once one has started, earlier builds refuse the cluster. If an old worker then says that etcd no longer holds its records, upgrade it, and do not empty its folder.
- Load each aquifer again. That makes a twin under the same name, and needs room for it. The old model stays solvable, but lacks the `initial_head` that [still water](../docs/free-levels.md) stands at, and a load no longer repairs it in place.
  An unfinished simulation goes on. A finished one, or a series, is solved anew when its command is run again.

| If you | Then |
| --- | --- |
| Keep partial copies of a store | Seal the store, and declare each once, with `freewheel seal STORE --partial`. Until then it is refused |
| Set an island's level by a guess | Put it in `initial_head`. A matrix's closed parts still follow the guess |
| Submit jobs, edits, nights or series on a model with a `time` | They solved its first step alone, and are refused. Change a copy of the store and `simulate` it, or send `"time_step": 0` to the API |
| Observe cells that may be inactive | They are NaN, or `null` in JSON, in zones, windows, tables and extracts. Whole vectors and ranges keep 0 |
| Give `null` or `None` as a zone's or a window's limit | Leave it out |
| Name outputs freely | `--out` ends in `.npy` or `.zarr`, and `--table` in `.csv`, or has no extension |
| Have attributes that are out of date | Correct or drop them: `units` must agree, also between a night and its model, and `nodata` and valid ranges are obeyed. Reproject a model in degrees. [A doubtful value](../docs/stores.md#missing-values) is refused with its cure |
| Have a `time` of whole hours in a file | State the unit of `k`, or save the times as floats. An old xarray made such times of any durations |
| Cut a field with `.sel(layer=n)` and mean all layers | Drop its `layer` |
| Edit the stresses of an imported MODFLOW model | Import it with `--own-equations` (`own_equations=True` in Python). By default the cells that MODFLOW dries are left out |
| Use the PETSc plug-in | Build it again. PETSc sets up the preconditioner that you name, so `-pc_type none` saves time |
| Call the HTTP API yourself | A request that [could be a late try](../docs/api.md#requests-that-come-late) gets 428. Delete a model by its number, and add `?follows=` to begin again what you have cancelled or deleted |
| Keep the numbers of jobs or models in 32 bits | Widen that. They have twelve digits or more after a change of coordinator, and stay under 2⁵³. So save a batch's dataset as NetCDF 4, the default, and not as NetCDF 3 |
| Implement `Kind` in Rust | Delete its six methods that chose among roots, if you had them |

### Results to solve again

| Door | Results that may be wrong |
| --- | --- |
| Water tables | Under the standard formulation or `PERCHED`, any in which a cell was dry, a well failed, or the head fell across a face by more than the lower cell's water was deep. Under any formulation, the heads of rainless hollows and islands. A perched face of an `aquifer.npz` that named its lower cell first |
| `modflow.solve`, `import` | Any model with a convertible layer and no `NEWTON`, unless MODFLOW dries none of its cells. Import such a model again |
| Matrices, by every door | Those with penalty rows, rows of the identity beside small entries, or rows in mixed units, unless they had a `max_error`; a `symmetric` Matrix Market file with both triangles; a `b` with gaps; links with `#N/A` |
| NetCDF and Zarr | Masked values with no `_FillValue`; a valid range or `nodata`; a marker that was only the fill value; boundaries at 0 in Zarr 2; NaN that NCO packed; coordinates in degrees; mixed units, a night's too; durations under an xarray up to 2025; a copy that was changed only at the site that you asked |
| Series | A field cut to one layer; a blank row or column in a table of edits; observations in inactive cells; any on a transient model; time steps from `--from-job last` that were run again after a batch |

### Gains

- An aquifer has [one solution](../docs/one-solution.md), whatever the method, guess or cut. A face's flow is [capped at its peak](../docs/groundwater.md#the-cap), and every dry cell seals, so `dry_cells_seal` is ignored. A well that asks too much takes what can reach it.
- The default method settles on hills, coasts and deltas, a warm start is kept, and a failure is noticed within 50 sweeps. `sweeps` counts all of a job's methods. `layered.solve`, `simulate` and `night` take `method=`.
- On a grid, a running job's estimated residual is much nearer to what its snapshots find.
- A result lists each well that got less than it asked for: `freewheel shortfall JOB`.
- A relative tolerance must also hold [with each row divided by its largest entry](../docs/accuracy.md). Stored results verify by the rule that made them.
- A MODFLOW model under the standard formulation gets [MODFLOW's heads or a refusal](../docs/modflow.md). `REWET`, OBS and the options that change no head are accepted.
- Stores may have map projections, groups, stray folders and most codecs, or be zipped. Text files may have byte-order marks and any line endings. `heads --wells` and `fetch --zones` take files. S3's passing errors are tried again.
- The PETSc plug-in builds with 3.18 and 3.26, takes any `-ksp_norm_type`, and serves as a coarse solver.
- A restored etcd deletes no file and repeats no number. Files that it has no record of are kept until `freewheel delete --unclaimed`.
- No client can [kill or starve a worker](../docs/api.md#many-clients-at-once). A cluster file may list a thousand idle machines, and retired workers slow nothing.
