# The journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses. A figure is of the code as it
was then; [docs/](../docs/README.md) describes it as it is, and [explains the words](../docs/architecture.md#words).
*The design* means the plan on paper that we started from, with its small numerical model.

If you read only four: [the job](the-job-and-the-target.md), [snapshots](snapshots.md), [the upper tiers](upper-tiers.md) and [full size](full-size.md).

| The job | |
| --- | --- |
| [the-job-and-the-target.md](the-job-and-the-target.md) | What is timed, the rivals, and the baseline |
| [lab.md](lab.md) | Three sites on one computer |
| [full-size.md](full-size.md) | Two billion unknowns: each bottleneck in the order found |
| [tally-in-lanes.md](tally-in-lanes.md) | Tallying a tile many rows at a time, to the same bits |
| [tally-of-real-ground.md](tally-of-real-ground.md) | Lists of boundaries and bodies of water in lanes, and why each row keeps its bits |
| [around-the-sweeps.md](around-the-sweeps.md) | What set-up, the end, a warm start and a load wait for at full size |
| [where-the-time-goes.md](where-the-time-goes.md) | Each phase of a night at full size: its tail, and what the machines did meanwhile |
| [local-relaxation.md](local-relaxation.md) | Solving round the few columns that hold a block's residual |
| [resting-blocks.md](resting-blocks.md) | Why finished blocks took half of a real night's compute, and how they keep the rounds going without sweeping |
| [cheaper-nights.md](cheaper-nights.md) | A night on real ground by phase: fewer builds and strays, local solves in lanes, and an interior that is frozen where it is |
| [futile-sweeps.md](futile-sweeps.md) | Blocks that are ahead of their neighbours wait, and why the next night had no local solves |
| [first-snapshots.md](first-snapshots.md) | Why the first snapshot missed in tight ground, and the estimate that sees it |
| [one-majority.md](one-majority.md) | One majority that both confirms and vouches for the catalog |
| [ten-seconds.md](ten-seconds.md) | The runs at 2 billion cells since `c3f1440b`, and the bottleneck that each found |
| [slowest-machines.md](slowest-machines.md) | A large job goes at the pace of its slowest sound machine, so blocks move by measured pace |
| [province-at-full-size.md](province-at-full-size.md) | The same with a coast and a water table |
| [a-thousand-processes.md](a-thousand-processes.md) | What stopped a thousand workers on one machine |

| The record | |
| --- | --- |
| [earlier-results.md](earlier-results.md), [earlier-runs-at-scale.md](earlier-runs-at-scale.md), [other-systems.md](other-systems.md) | Every timed run of earlier builds: in the lab, at full size, and on other matrices |
| [missed-marks.md](missed-marks.md) | The marks that were missed, and why |
| [checks-of-the-promises.md](checks-of-the-promises.md), [list-of-promises.md](list-of-promises.md) | Every long run under faults, and the promises that it was judged by |
| [final-audit.md](final-audit.md) | The last sweep of seeds, faults, known bugs and fuzzing, and what it left |
| [earlier-changes.md](earlier-changes.md) | Every fix that a user could notice, up to format 4 |

| The numerics | |
| --- | --- |
| [columns.md](columns.md) | Multigrid on a graph of columns, for coasts and islands: the main job's path |
| [dense-levels.md](dense-levels.md) | Dense sheets in its place: three times as fast with one layer, no faster with eight, and kept as a patch |
| [thin-channels.md](thin-channels.md) | Why gravel in clay stalled it: four faults, none of them in the blocks |
| [frame-set-up.md](frame-set-up.md) | What its set-up and its cycle cost, for any number of layers |
| [frame-instructions.md](frame-instructions.md) | Fixed neighbours, regular squares and explicit vectors, and why its cycle hardly gained |
| [lean-frames.md](lean-frames.md) | Scanning only the layers that switch, 16-bit levels, the cost of a narrow column, and admission's estimate |
| [vectors-across-columns.md](vectors-across-columns.md) | Filling the lanes for one or two layers with the same layout, AVX-512, and the extra columns of stretched cells |
| [unfinished-squares.md](unfinished-squares.md) | Time steps with no cycle: over-relaxing only the squares that hold residual, and why steady ground keeps its cycles |
| [layered-grids.md](layered-grids.md) | The stencils that came before it, and the weights that it kept |
| [slow-places.md](slow-places.md) | Why some seeds were slow, and sweeps by residual |
| [algebraic-multigrid.md](algebraic-multigrid.md) | The cycle for any matrix |
| [algebraic-hierarchy.md](algebraic-hierarchy.md) | A coarse level agreed one bit at a time |
| [algebraic-cost.md](algebraic-cost.md) | Where that path's time and memory go |
| [networks.md](networks.md) | Aggregates in front of it, for a third of the set-up |
| [runaways.md](runaways.md) | Why the tiers diverged, twice, and the brake |
| [upper-tiers.md](upper-tiers.md) | Middle blocks and tops |
| [cheap-tiers.md](cheap-tiers.md) | Cheaper cycles above the blocks, revisions that build nothing again, and why set-up is still a barrier |
| [tall-trees.md](tall-trees.md) | Rehearsing four tiers, an estimate that holds under them, and why drains are not opened gradually |
| [tall-trees.md](tall-trees.md) | Rehearsing four tiers, an estimate that holds under them, and a first trial of soft drains |
| [successors-guesses-and-rounding.md](successors-guesses-and-rounding.md) | Joining a run late, warm starts, and the floor |
| [the-floor.md](the-floor.md) | Rounding that makes water, and why the dead band went |
| [awkward-matrices.md](awkward-matrices.md) | Badly scaled and singular systems |
| [nonlinear.md](nonlinear.md) | Newton's steps as runs, value iteration, and wells that run dry |
| [adjoints.md](adjoints.md) | Gradients by one ordinary job: conductivities that a tile has forgotten, still water, and frames on a skewed matrix |
| [nonlinear-tiers.md](nonlinear-tiers.md) | Drains and water tables in one run: leeways, carrying the ground down, and shares that travel with their matrix |
| [local-solves.md](local-solves.md) | Why that run failed on ordinary ground, and the safeguards that make it find the answer |
| [other-ground.md](other-ground.md) | Other recipes and landscapes: false ground under many layers, local solves that stop at an aquitard, and MODFLOW on real ground |
| [real-ground-models.md](real-ground-models.md) | Europe and India at any size: mirrored sheets, rivers by tiles, and a store of hard links |
| [real-ground-solves.md](real-ground-solves.md) | Overdrawn hollows and basins on real ground: the focus, the leap, and bodies of water on borders |
| [water-on-borders.md](water-on-borders.md) | The slowest places of real ground: what mended the leap, why ties and alerts went, and what did not cure borders |
| [joint-solves.md](joint-solves.md) | Why a few places on borders never converged: rings that followed other water, and one owner for a pond |
| [slow-places-at-full-size.md](slow-places-at-full-size.md) | What stalled two billion real cells: a leap that swung, bodies that did not grow, inertia, and upper levels that diverged |
| [dry-ground.md](dry-ground.md) | Why the tiers swung and flung heads where cells dry, and the floors, holds and ties that end it |
| [cheaper-local-solves.md](cheaper-local-solves.md) | What hard aquifers cost beyond the province, and what took that down |
| [opening-drains.md](opening-drains.md) | Soft drains in a cold start, and how soft they may be |
| [balances-from-the-tile.md](balances-from-the-tile.md) | The laws in lanes, and one pass in place of groups, leeways and lag |
| [folded-terms.md](folded-terms.md) | Storing a tile's terms in a third of the bytes, evaluating them eight rows at a time, and why memory and not arithmetic is the cost |
| [one-assembler.md](one-assembler.md) | The groundwater equations in one place, dry cells, and upstream weighting |
| [ground-in-shares.md](ground-in-shares.md) | Upper tiers that follow switches without being built again, three stalls, fences in one method, and the race with nested Newton |
| [several-solutions.md](several-solutions.md) | Cells that balance both wet and dry, and how the tiers end at the solution that MODFLOW finds |
| [capped-faces.md](capped-faces.md) | Giving the equations one solution, in place of choosing among several |
| [hard-aquifers.md](hard-aquifers.md) | 2,000 random aquifers, and a last resort that settles them |
| [flows.md](flows.md) | Transport, on a coarse level of aggregates |
| [pagerank.md](pagerank.md) | Graphs with no short cuts, against the power iteration |
| [pagerank-again.md](pagerank-again.md) | Reading a huge ring once, the sum of the scores, and letters that are not copied |
| [krylov.md](krylov.md) | A step down for indefinite systems |
| [partitioning.md](partitioning.md) | Reading a matrix and cutting it into blocks |
| [inactive-cells.md](inactive-cells.md) | Tiles that hold only active cells, cut by a census |

| The protocol | |
| --- | --- |
| [snapshots.md](snapshots.md) | Markers that carry the data, made safe by hashes |
| [ownership.md](ownership.md) | Showing that each row has one owner, when nobody holds them all |
| [timing-snapshots.md](timing-snapshots.md) | When to call one, freezing on one set of coarse values, and supervision |
| [strategy.md](strategy.md) | Taking the outer loops out of the coordinator |
| [the-end-of-a-job.md](the-end-of-a-job.md) | From "good enough" to the answer: an earlier call, and a faster tally that was not kept |
| [a-method-that-crawls.md](a-method-that-crawls.md) | Stepping down after a dozen laps, from the live residual |
| [error-bounds.md](error-bounds.md) | From a residual to metres, and the test in exact arithmetic |
| [row-scales.md](row-scales.md) | One meaning of `rtol`, however the rows are scaled |
| [outer-flows.md](outer-flows.md) | One meaning of `rtol` for groundwater, whatever the datum |
| [fences.md](fences.md) | Bounding the error of drains, rivers and a water table |
| [the-numbers-returned.md](the-numbers-returned.md) | A certificate of the very heads returned, and MODFLOW input that was misread |
| [giving-up.md](giving-up.md) | Ending soon, and saying why |
| [replication-and-takeover.md](replication-and-takeover.md) | Copies, successors and seats |
| [storing-less.md](storing-less.md) | Trimmed and packed vectors, and the rest of a job's end |
| [keeping-data.md](keeping-data.md) | The scrub, and an etcd restored from a backup |
| [deleting-on-record.md](deleting-on-record.md) | Deleting only on a record, and numbers that outlast a restore |
| [complete-restores.md](complete-restores.md) | Why a complete restore needs every disk, and what becomes of one that turns up later, from before there were voters |
| [founding-etcd.md](founding-etcd.md) | How empty members agree on a new etcd, into which no old member gets |
| [restoring-etcd.md](restoring-etcd.md) | Replicas of the catalog on the workers, restoring from them, and passing over a site whose disks hang |
| [waiting-upgrades.md](waiting-upgrades.md) | Why a newer worker waits, and how the last one knows that it is the last |
| [packages-and-alerts.md](packages-and-alerts.md) | The `.deb`, telling a missed night without a clock, and a scrape of 3,000 machines |
| [named-tokens.md](named-tokens.md) | Roles and owners, and the doors by which one submitter could have undone another's work |
| [losing-a-site.md](losing-a-site.md) | Pausing for a site, going on without it, and telling lost from out of reach |
| [rebalancing.md](rebalancing.md) | Moving work off a lost site unasked, and giving a new site its share |
| [counting-copies.md](counting-copies.md) | One rule for enough copies, and why a spare with nowhere to go stays |
| [spares.md](spares.md) | Racks, third copies, and plain copies at another site against parity and an object store |
| [archive.md](archive.md) | Ten thousand kept jobs, and what they may cost |
| [room.md](room.md) | Memory and disk: refusing, waiting, shedding work, and learning a limit from being killed |
| [pacing.md](pacing.md) | Floods: a relay or none, newest first or in order |
| [detection.md](detection.md) | What snapshots cost |
| [placement.md](placement.md) | Runs of neighbours, by speed, and one rule for moving them |
| [sick-machines.md](sick-machines.md) | Disks that hang, processors that crawl and paths that are cut: lateness, quarantine and detours |

| The runtime and the fronts | |
| --- | --- |
| [large-sites.md](large-sites.md) | What grew with the square of the fleet, and the deputies that spare a lead |
| [more-machines.md](more-machines.md) | Seats, noticing and relief on hundreds of small machines |
| [whole-machines.md](whole-machines.md) | One worker for each machine: its threads, its one heap, and the folders that it takes over |
| [gateways.md](gateways.md) | One opening in each firewall |
| [guests.md](guests.md) | A scheduler's nodes, which compute and keep nothing |
| [transport.md](transport.md), [storage.md](storage.md), [runtime.md](runtime.md) | Sockets, disks, memory and threads |
| [etcd-and-libraries.md](etcd-and-libraries.md) | What we depend on |
| [the-manual.md](the-manual.md), [the-methods.md](the-methods.md), [changes-in-formats-5-to-11.md](changes-in-formats-5-to-11.md) | The site and its budget of words; what it leaves to contributors |
| [api-and-client.md](api-and-client.md), [python-package.md](python-package.md) | What people touch |
| [coupling.md](coupling.md) | BMI and XMI: how another model's arrays reach the blocks, and what an exchange costs |
| [library.md](library.md) | The solver object: when to factorise, when to set up again, and one library for every language |
| [any-matrix.md](any-matrix.md) | Graphs, long rows and large indefinite matrices, against SciPy and PyAMG |
| [under-modflow.md](under-modflow.md) | Taking the place of MODFLOW's linear solver |
| [following-modflow.md](following-modflow.md) | Giving MODFLOW's heads where its iterations dry cells |
| [nights.md](nights.md) | Another night's recharge and wells, without the aquifer |
| [national-models.md](national-models.md) | Systems of boundaries, screens, dates and degrees, and what `import` takes |
| [routes.md](routes.md) | Why two routes were slower than MODFLOW, and what still is |
| [stress-periods.md](stress-periods.md) | Periods, steps that repeat, boundaries relisted from the stored tile, and what a load waited for |
| [variations.md](variations.md) | Other boundaries and properties as a job's forcing, and what members observe |
| [stored-tiles.md](stored-tiles.md) | Storing the aquifer and not its rows, with its forcing apart |
| [packed-tiles.md](packed-tiles.md) | Nothing for absent cells, float32 where it is exact, and what else real ground held |
| [crossings.md](crossings.md) | Crossings outside the iteration: a night that begins before it is submitted, witnesses, and the last call |
| [simulations.md](simulations.md) | Time steps that outlive their client, and cost a right-hand side each |
| [one-series-machine.md](one-series-machine.md) | Batches, steps and simulations as one state machine in the coordinator, and how a simulation grows |
| [members-an-hour.md](members-an-hour.md) | Where a member's and a step's time goes, and how many are made ahead |
| [resting-models.md](resting-models.md) | Derived models that only archived jobs use, kept out of the orders |
| [marching.md](marching.md) | Time steps that go on by themselves and are committed in groups, and statistics through them |
| [transient-runs.md](transient-runs.md) | Time steps as one series, with a predicted start and no pause between them |
| [sealing.md](sealing.md) | Telling a lost chunk of Zarr from an empty one, and a stale copy from a true one |
| [complete-stores.md](complete-stores.md) | A store is read only if it is sealed or provably complete |
| [reading-projections.md](reading-projections.md) | Three libraries against what pyproj writes, and what is still read by hand |
| [stated-and-absent.md](stated-and-absent.md) | Units, projections and absent chunks are understood or refused |
| [missing-values.md](missing-values.md) | One reader decides what is missing, and refuses what tools disagree on |
| [suspicions.md](suspicions.md) | Every lead: shown, not there, or not tried |
| [audit.md](audit.md), [weakened-promises.md](weakened-promises.md) | The check of the promises: where the product was wrong, where its judge was, and its runs |
| [deletions.md](deletions.md) | When a result may go: references, kinds, safe successors and readers |
| [sharing.md](sharing.md) | Jobs side by side on tracks, batches, and why scenarios are bound by their sweeps |
| [series.md](series.md), [zarr-windows.md](zarr-windows.md) | Edits, time steps and Zarr, all made where the blocks lie |
| [clients-and-memory.md](clients-and-memory.md) | Budgets for slow readers, stalled uploads and waiting clients |
| [dates-of-results.md](dates-of-results.md) | A step's job records its time, since its store may be written over |
| [flows-come-out.md](flows-come-out.md) | Flows from the stored equations, zone budgets, and other programs' files |
| [files-to-files.md](files-to-files.md) | Budgets that read no model, heads that the workers write, and object stores |

| The checks | |
| --- | --- |
| [the-critical-path.md](the-critical-path.md) | Starting a warm night block by block, and sending most of its result before the end |
| [ten-billion-cells.md](ten-billion-cells.md) | What one machine showed of that size: the census, 32-bit counts, memory and disk against admission |
| [standbys.md](standbys.md) | Keeping units ready on a second worker, so that a lost or slow one costs a tenth of a night |
| [faults-in-the-forecast.md](faults-in-the-forecast.md) | What a lost or slow machine costs a night, two mends, and pacing the rings that a lead relays |
| [moving-from-a-lost-site.md](moving-from-a-lost-site.md) | How long to wait for a site, and moving back |
| [forecast.md](forecast.md) | Three thousand machines on one, and how far to trust the figure |
| [the-origin-of-a-step.md](the-origin-of-a-step.md) | Why a takeover spoilt Newton's steps, and the cure that hid it |
| [simulator.md](simulator.md) | The simulator, the model check and the deliberate bugs |
| [wrong-answers-review.md](wrong-answers-review.md) | A hunt for wrong answers on the way in and on the way out: what was mended then, and what later |
| [datum-and-budgets.md](datum-and-budgets.md) | Budgets of an aquifer's parts, and a floor, that no datum changes |
| [budgets-of-parts.md](budgets-of-parts.md) | Finding the separate parts of an aquifer at each snapshot, and what is asked of each |
| [free-levels.md](free-levels.md) | Islands and hollows: a survey of the solution, in place of each method's own rules |
| [exact-levels.md](exact-levels.md) | Pumped water that nothing holds: an exact solve that must confirm the certified vector, in place of a search |
| [review-of-one-answer.md](review-of-one-answer.md) | An independent review of the proof, the bounds and the changed tests, and ten other families |
| [review-of-changed-tests.md](review-of-changed-tests.md) | Independent reviews of every test and auditor that has changed since format 7 |
| [review-of-the-doors.md](review-of-the-doors.md) | An independent review of gateways, guests, tokens and upgrades |
| [places-for-users.md](places-for-users.md) | Where the workers open stores for named users |
| [bugs/](bugs/README.md) | A page for each bug, fixed or open, and the list of what is open and what nobody tried |
| [old-reproductions.md](old-reproductions.md), [what-the-fixes-cost.md](what-the-fixes-cost.md) | Which of the reviews' scripts can no longer be staged, and the tests that stand for them; timings round the fixes |
| [one-way-in.md](one-way-in.md) | The API as one-way crates, a request apart from the cluster's notes, knowing a job by its problem, and having the leads make every dataset |
| [test-suite.md](test-suite.md) | What makes the tests slow to build and run |
| [bugs-found-by-the-simulator.md](bugs-found-by-the-simulator.md), [bugs-found-by-the-fault-runs.md](bugs-found-by-the-fault-runs.md) | What they caught |
