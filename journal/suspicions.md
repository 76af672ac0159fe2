# Suspicions, and what came of them

The independent tests of `c0bd6c09` left leads, by area, and suspicions from the journal, the pages and the design. Each was shown, was not there, or has not been tried.

| Source | Suspicion | Outcome |
| --- | --- | --- |
| suspected J80 | An archived result is unreadable with every block whole | Shown (J80): 24 blocks with planted second versions, and no manifest |
| services, leads 4 and 5 | The mark of an empty folder, or a filter of `<u1`, has a sound store refused | Shown: N665, N666 |
| services, lead 6 | MODFLOW's count of bytes wraps round, and cuts an array of 4 to 6 GiB short | Not there, by reading: the columns of such a matrix take 2 to 3 GiB, which is refused |
| services, lead 7 | A huge `--chunk` passes a server's limit on one PUT | No loss, by reading: the export fails with the server's refusal, and the store is not finished |
| suspected J7 | A result is called safe after it is not | Not a bug (J7): two of four spare holders were stopped, and the claim was held against the disks. It stood under 0.05 s after SIGKILL, and 0.9 and 1.8 s after SIGSTOP. Not tried with late frames |
| suspected J75 | Workers with other code for one kind certify together | Shown (J75) by reading, with a unit test of opening a block. Not staged with two builds |
| suspected J91, W10 | Simulations, and jobs with `--rhs` or long edits, never leave a lost site | Shown (J91): fixed for right-hand sides, open for time steps and long edits of the matrix |
| promises CD10 | The documents disagree on what moves | Shown: operating.md now says that batches with time steps stay |
| guarantees, rack row | The promise was weakened in this round | Not there: the diff from c0bd6c09 only drops the condition that racks were named before the load |
| admitted, lead 3 | A worker that gets SIGTERM just after a job does not drain | Shown (N594) |
| admitted, lead 4 | J90 for a starved job, and for kills in set-up | Not tried by themselves. J90's fix covers those verdicts |
| copies, lead 1 | A lost site's blocks wait for T205's eight turns | Not there: 30 results, one of three sites destroyed. All were on three machines at two sites again after 15 s |
| copies, lead 2 | Shipments take no detour | Shown (N553, N561) |
| copies, lead 3 | `/v1/losses` names whole models for some seconds | Not tried: it passes by itself |
| copies, lead 4 | A drain counts machines and not racks | Not there now: the scene `a_drain_leaves_a_result_on_as_many_machines_and_racks` |
| copies, lead 5 | `off_site_mbit = 0` has readable results called lost | Shown (N560) |
| copies, lead 6 | Renamed racks | Not there: six workers were regrouped under eight results, some archived. Once `rack` was shown, the files agreed, and all were read without one rack |
| an independent test | Mirrored nights share a `stresses_hash`; the epochs `200105` and `UTC+1` | Shown (N659, N660) |
| an independent test | A gap in evapotranspiration is solved as a value | Not there: NaN in its surface or depth, and a lost chunk of any of the three, were refused. NaN in the rate gave the heads of none, which is its documented meaning, as for a river's stage |
| an independent test | Flooding ends with 0 and every cell dry | Shown (N658) |
| pages J68, J69, J72 | FloPy's misreading, a late chunk at an object store, and a file that is being written | Shown (J68, J69, J72). By reading, a MODFLOW list that is cut at a line's end is a valid list |
| pages J73 | Transitions in the other order | Not a bug (J73): both orders are valid, and a warning now says so |
| record, lead 2 | An added variable is refused only after the discards | Shown (N663) |
| connectors, lead 1 | Two barriers on one face, which a later period removes | Not there: `mf6` 6.2.1 keeps one for good, 7.9 m from us. With one row it removes it, and has our heads to 1e-10 |
| connectors, lead 2 | Short steps after a long spin-up | Shown (N664) |
| connectors, lead 3 | `import` anchors no island if the steady periods differ | Not there (3 models: `import`, `modflow.solve` and `freewheel modflow` were all equally far from `mf6`, to 0.02 m. That was up to 0.8 m, with uneven initial heads on an island whose level nothing holds) |
| connectors, lead 4 | Transport of tiny concentrations differs from `mf6` | Not there: at 1e-9 and 1e-25 we were within 1e-10 of the scaled solution, and `mf6` 3% and 96% off |
| connectors, lead 5 | `REWET` gives other heads under `freewheel modflow` | Not shown (12 models: both failed to converge on 11, and agreed to 2e-9 on one) |
| copies, lead 6 | Gateways, short disks at a site of spares alone, large archives | Not tried |
| sharing, lead 1 | A model is deleted under another's job on an edited copy | Not there now: `test_a_model_is_not_deleted_from_under_anothers_job_on_an_edited_copy` covers it. Not run again |
| sharing, lead 4 | `POST /v1/frames` takes a path from a reader | Not there: a reader got a loaded store's frame, and was refused one that was not loaded |
| sharing, lead 6 | Long layouts pass etcd's limit on a write | Shown (N605): one with 700,000 runs of centres deposed the coordinator |
| sharing, lead 7 | An abandoned load or upload keeps its name | Not there: other data was loaded under that name in 1.2 s, and the key served for another model. Its files were not looked at |
| sharing, lead 8 | Revocation in a partition | Not there: with etcd paused for 8 s, a sound named token got 503 |
| sharing, lead 8 | The limit of 1,000 tokens | Not there: of 1,010 added eight at a time, those over the limit were refused. Revoking and solving still worked |
| sharing, leads 2, 3, 5 | Long queues and many batches are slow | Not tried: speed |
| journal J32 | An outdated `valid_range` is obeyed | Shown (J32: fixed heads near 99 or above 9999, and packed ones changed in place). `k`, `k_y`, `top`, `bottom`, wells and the surface of evapotranspiration were refused. An `active` of 100 outside its range is still missing, as CF has it |
| pages J63 | Gaps that NCO packed become fixed heads, if xarray opens the file first | Shown (J63; the file was made by netCDF4 in NCO's form) |
| pages J64 | A chunk is emptied in a partial copy that leaves it out, and another site's is certified | Shown (J64, open) |
| pages J70 | A part from `--by-site` passes for a whole store | Not there at Freewheel's own doors (both parts of an export at two sites: `seal --check` and `simulate --from-heads` refused each). xarray opens a part with NaN and its attribute, as the manual says |
| pages J76 | With no locks, two writers of a set are not kept apart | Shown (J76: files lost in 26 of 100 runs; none of 100 after the fix). Not tried: two machines on NFS, and what a kill leaves for other users |
| pages J87 | Another user's data folder is used, and a group's cluster folder trusted | Shown (J87) |
| core README, lead 2 | `--max-error` with a nonlinear island goes down to gauss-seidel | Not there since N537 (a drained island in 4 blocks ends in 0.9 s by nonlinear-tiers; N537's tests pass) |
| core README, lead 1 | a block may begin a survey's run without its heads | Not there in 24 `--hollows` seeds, but possible by reading, so host/schedule.rs now waits; no test of its own |
| W23, CD15 | a hopeless gauss-seidel job runs for ever | Shown (N622), by reading and N57's test; no real job was run |
| W28 | a well that takes just what a river leaks has any level | Shown (N623) |
| backups, lead 1 | An emptied etcd has the old ids, so an old member may win | Shown (N578) |
| backups, lead 4 | A drain while etcd is down | Not there (scene `the_last_replicas_stay_while_the_store_is_out_of_reach`; no process run) |
| backups, lead 5 | A replica of the wrong history is preferred by a later restore | Shown (N625; the leftover file was put in place by the test) |
| restoring, lead 5 | A refused restore leaves an intact etcd closed, and only `--accept-loss` opens it | Shown (N574's cost; `restore --cancel` now opens it) |
| restoring, lead 6 | `restore` does not refuse an answering cluster with no model | Not there as a loss (3 workers and a token: it goes ahead, is complete, and keeps the token) |
| services, lead 2 | etcd refuses reads once its file is larger than its quota | Not there (quota lowered to 16 KiB on 3.4.23: `jobs`, `backup` and `doctor` answer). Side find, not fixed: in 1 of 2 runs the first submit after the quota was raised again was refused on the old quota (`space.rs`, `keep_up`) |
| pages J83, W30 | An empty member votes, and elects one that is behind | Shown (N578; `test_an_empty_one_does_not_elect_one_that_is_behind` fails on the earlier build). One rolled-back member was not run |
| pages J82, W17 | With all disks full, changes are in etcd alone | Shown (N624) |
| promises CD1, W15, W30 | A member of etcd that is put back from a copy rolls etcd back | Shown (N667). An image of a whole disk cannot be told ([the proof](founding-etcd.md#what-no-member-can-know)) |
| reading | A founder that dies before etcd's first write strands another member | Shown (N668) |
| reading | Of two members that differ, neither is removed | Shown (N669) |
| an independent test | `restore --cancel` restarts a healthy local cluster; an abandoned replica is written over | Shown (N670, N671) |
| services, lead 2 | The first submit after the quota is raised is refused | Shown (N672) |
| N574's cost | A refused restore leaves a doubtful etcd closed | Still so. [No rule can open it safely](complete-restores.md#what-a-refusal-leaves): N574's two tests stage the two histories that look alike |
| pages J97 | Small races remain | Shown (J97: the idle site, the drain, the tiny quota). Not there: 150 submissions by two clients on shared edited models with `--keep-last 1`; 120 lists of 120 batches with a compaction every 20 ms. A worker with the wrong site whose twin is down: shown (N707) |
| journal J22 | Workers that share a limit each budget from all of it | Shown (J22). Long lists of jobs were not tried |
| pages J59 | An abort in a job's work kills many workers | As H2 says, and only with a planted defect. Of three workers, a panic killed none, an abort in a unit 3 or 4 times, and one in the making of a member 10 times. Each job or batch ended, a sound model was solved after each job, and the model was taken again once the defect had gone. Every worker with a block meets an abort at once, so only a process for each job would spare them. Four such jobs in a row, with 11 deaths, ended neither another's endless job nor a batch beside them |
| journal J21 | Under an untold limit, workers are killed with no job | Only at 14 MB, which leaves a worker next to nothing: nine workers with a model and no job had 59 kills in 15 s, and 3 in the next 15. At 40 MB there were none. With one worker's blobs deleted, so that they were copied, 40 s had no kills at 40 MB, 59 at 20 and 119 at 14, and none in the last 10 s of any. No fix: a worker cannot keep within a limit that it cannot see |
| pages J98 | Some fixes were never seen to cure their bug | Not there for N522: 16 loads and reloads, in 10 of which the coordinator was killed midway, all succeeded. N301's absent site, N210, N59, V8, N303 and O10 were not staged |
| journal J14 | A load of many blocks never ends | Not there: 12,000 blocks were loaded on 36 workers on four crowded cores in 95 s, though a lead took office 18 times |
| pages J86 | Weaknesses of gateways | No stop was shown: with 3,000 idle callers at a test cluster's gateway, three jobs of three were certified, and it held 27 MB. The rest are as gateways.md and operating.md say, by reading |
| journal J23 | `restore` refuses after a power cut though no client was told | Still so, by design: 63 of 300 simulated seeds. The disks look just as if a better replica were lost |
| journal J6 | Admission counts too little memory | Shown (J6; no kills) |
| journal J25 | Two sequences failed with their messages lost | Not there: seeds 1205 and 1221 each passed once on crowded cores. The refusal is as promised, since a site needs two live machines |
| journal J31 | A repeated key of a format 3 job with edits is refused | Still so, by reading tests/test_upgrading.py, which requires it: the edit now means something else, and the refusal names the old job |
| pages J54, journal J4 | Empty workers found a new cluster | Shown (J54; narrowed, still open) |
| an independent test | A passed-over replica goes unnamed once its slot is taken over | Not there (process run: `doctor` names it) |
| reading | Five empty members split over two tokens; two of five cannot be replaced | Not there (8 foundings in random order and timing; one double replacement) |
| record, "not tried" | Growing simulations at several sites go wrong under kills and pauses | Not there (67 growths at three sites, with `--keep-*`, `--discard`, `--flows`, killed clients, killed and paused workers; every store matched `--here`. The models were small enough to lie at one site) |
| record, "not tried" | A grown simulation does not recover from lost disks or a lost site | Shown (N606) |
| pages J92; series, lead 2 | A bad appended time still locks away discarded steps | Shown (N614, if the mend changes a time; N612, if the chunk was unreadable) |
| N562 | `--discard` deletes into a store that cannot be finished | Shown (N613) |
| record, lead 2 | A variable that a user added to a store of heads spoils its growth | No loss or wrong answer (5 variants). The refusal still comes only at the end, after the discards. With `--keep-last` the store then shows no time until the variable is removed; with all steps kept, it was refused again after the folder was removed |
| design 3 | A second gradient, or another `--rtol`, is mixed into a killed export | Not there (3 killed exports: another objective is refused; another rtol matched a fresh gradient, from a job and from a store) |
| design 8; series, lead 4 | Gradients with `--discard` delete each other's adjoint | Not there (4 at once, two values of `--by`, one round: all exit 0) |
| design 9 | A moved batch with `keep_only` finishes without its values | Not there (one run: 21 members of 7 kinds, site paused after 2, `rebalance`; all values matched a calm run) |
| reading, `carry` and `can_spare_guess` | Steps, ensembles or simulations from a job on the old twin lose their past | Not there (before, during and after a site's absence, and after growth: same heads) |
| reading, `origin.rs` | A cancelled forecast stays on its old night | Shown (N607) |
| design S5 | Steps or members through time reuse other equations or a false bound | Not there (15 small random models with varying boundaries, barriers and lengths, grown, with `--max-error` or `--reduction`, and 4 changed members each, against each step solved as a store of its own). A change to `initial_head` is silently void with `--from-job` |
| reading, `beginning.rs` | Batches that are cancelled, extended, killed or pruned hang or mix answers | Not there (42 histories against SciPy: 24 calm, 10 with kills, pauses and wipes, 8 with double wipes. One more passed its 100 s at a load of 150, with steps still running) |
| record, lead 4; E2 | A simulation's `--keep-last` or `--discard` deletes a step before the next has crossed | Not there (once for each option: its site was killed four steps into a growth, and the last step that had crossed was still read) |
| design S5 | Steps or members through time go wrong across blocks | Not there (10 models of 261,000 cells at two sites. The one mismatch was the reference applying `initial_head` under `--from-job`) |
| reading, `repeat_if_paused` | A step whose forcing is lost waits for ever | Not there (one run each: an ensemble remakes it; a simulation pauses until it is cancelled and run again, as its message says) |
| series, lead 8 | 199 members with a model each hang after deletions and two wipes | Not there (one run, wipes in turn: it ended in 83 s with the same values) |
| record, lead 5 | Deleting a moved batch's old model deletes the batch | Not there (refused with 409; all 30 values were still read) |
| series, lead 3 | `series --detach` does not divide long steps | Still so: 20,001 steps are refused with a reason. No loss, so no page |
| series, lead 2 | A store cannot be cut back after a bad time | Still so: refused (see N615) |
| pages J77 | A late `submit` revives a deleted job | Shown (J77) |
| an independent test | At one site, a gallery model's result survives only one machine | Not a bug, by reading: a model that can be made again has two copies, and the count includes it |
| pages J61 | Models of earlier formats keep their faults | Shown (N677: the hollow and the step on `c3f1440b`'s own data; the face and the perched cell by reading). A false amplification from before format 8 stays (J61, shown with an edited record) |
| reading | Storage, supports, cliffs and shores beyond 256 count as endless water | Shown (N676), but for supports |
| W28 | Coincident balances, perched water and two bodies have any level | Shown (N678), all three |
| W12, W31, CD5 | The tolerance and the budget give way by round factors | Not there now: each gives way to its measured bound on rounding, and 1e-4 and 5% only cap that. At 1,500 m under a sea of conductance 1e6 to 1e13, seven certified budgets were open by less than one rounding of the shore's heads. Five stiffer jobs were not certified within 8 s. commands.md now says so |
| an independent test | A confined pocket that no boundary holds, and whose rain exceeds its well by 2e-9 a day, is certified at any level | Shown: N709 |
| `bench/regional --seeds 73006:73007 --most-cells 50000` | A warm delta is not certified | Shown: N708 |
| pages J71 | A gradient is a silent 0 on dry ground | Shown (J71: fixed for dry columns, open for ponds) |
| pages J95 | `verify` trusts a fence's bound | Shown (J95) by changing the record |
| pages J96 | Sound systems are not certified | Shown for `b = 0` in `Solver` (J96). Not there: 8 aquifers wholly at rest, and 4 meshes graded by 1e6, each in four blocks. Rock 1e15 times tighter was not tried |
| journal J15 | Dry terraces get no bound of 1 mm | Still so on seeds 208, 218, 228 and 238, with no wrong answer. Three end at once and name water that nothing holds, where no such bound exists. Seed 218 stepped down to gauss-seidel and ran out its 40 s; not traced |
| journal J8 | `drain` after gateways are removed | Shown (J8), with a change of address for the change of id |
| journal J11 | A block with two versions and no manifest never crosses | Shown (J11) with planted files. Seed 5001098 is clean |
| journal J13 | A job on an older format's model stays paused after a load | Not there: `test_a_job_whose_rows_are_lost_moves_to_the_twin` passes. Not run with islands; by reading, `are_twins` compares no rows of an outdated model |
| journal J24 | Files with higher numbers hold up a drain | Shown (J24) with planted files |
| journal J27 | Files of an unfinished twin outlive all models | Not there: `rebalance` was killed at its first file, the model deleted, and every file went |
| pages J79 | Unmounted disks' results are called lost | Shown (J79) |
| pages J84 | Two workers on one host count as two machines | Shown (J84) for containers |
| reading | A drain ignores a passed-over replica | Shown (N685) |
| an independent test | A drain of one of two machines fails | It must, but it also stopped the site (N686) |
| reading | A forgotten worker is expected back | Shown (N687) |
| reading | A manifest on a hung disk is not asked for again | N688, by reading and in the simulator |
| reading | CP2 fails for models with two copies | Shown (N684). The promise and that code were the same at `c0bd6c09` |
| `lost-racks` 27010964 | `verify` of an adjoint is silent | Not repeated, and not traced: that seed was clean again. With an adjoint's rows gone everywhere and three machines destroyed, rebuilt or forgotten, `verify` failed in 0.1 s |
| `--crowd` 96658840 | It fails if its users begin 4 ms late | Shown: N693 |
| journal J3 | Fourteen seeds never end | Shown for one, and gone since N645. At `95704dc2`, with 20 minutes each, 11 were clean. `--chain` 2730016203 failed: a job at 3e-10 started afresh by `gauss-seidel`, and crawled. At `1909b9e7` that seed is clean, in 567 s. The replays agree up to the snapshots at which three jobs started afresh, where they now end and blame rounding. By reading, that is because their heads no longer count as run away. Not settled: `--chain` 2740022264 and 2730053940 were cut off in `gauss-seidel` at `95704dc2`, at 2.7e-9 and 8.4e-8. At `6593cca4` their jobs that come down to `gauss-seidel` end, not certified: after 120 and 96 simulated seconds in the first, and 42 in the second. Both replays were stopped after over 20 minutes of processor time, in their retrials in peace, so neither has a verdict |
| journal J5 | The forecast's miniature is not certified | Not settled: it needs more than the 7 GB that it was given |
| journal J9 | An aquifer in rock 1e15 times tighter does not converge | Shown: J9, which is open |
| journal J30 | PageRank at one scattered site steps down | Not there: six jobs on 40,000 pages with no local links, in 18 blocks, on nine workers of one site in three groups 40 ms apart. All were certified by `plain` in under 4 s, one after a kill |
| journal J10 | Default jobs are not certified in time | Not there: `bench/one-answer` from 9000 to about 9072, four runs each, where only named methods ran out of 20 s; 40 deltas and coasts from 30000, of up to 300,000 cells. At 9053 certified runs differed (N703) |
| journal J16 | A gradient on `delta` may hang | Not there at a million cells, seed 4914: it steps down to `plain` and takes 10 s. Nothing larger was run |
| journal J17 | A large hollow drains for ever | Not there: 250,000 cells with a rainless hollow of 40,000 took 119 sweeps |
| journal J18 | A run that dwells steps down | Not there: none of `bench/regional` 81000 to 81200, of up to 50,000 cells, did |
| journal J19 | Small aquifers run out of time | Not there: none of about 1,900 from 20000 did. Eight ended by themselves, not certified; whether they have answers is not known |
| journal J20 | Awkward matrices go on for ever | No hang shown: 169 systems of `tests/random_hostile.py`, by the command in two blocks with no time limit, all ended. The slowest was certified after 139 s. In the exact test, 32 of 2,400 jobs were still going after 90 simulated seconds, and were not followed further |
| journal J26 | A hung disk makes a job step down | Not there in one run of `bench/nightly --side 300 --sicken hung-sync` at a load near 100. The disk was not the coordinator's |
| journal J28, J29 | Sound workers are set aside; a job waits for its slowest | No hang, in one such run each: 12 workers of three threads on five cores, with none moved; one worker slowed from the start, whose units were moved |
| pages J94 | A paused block stops `krylov` | No hang: its units were taken over after 1.5 s, and the job was certified |
| pages J89 | Some jobs never end | Shown: N696, and J89, which is open. Named `gauss-seidel` is N622. A `delta` of six million cells in two blocks was certified unaided; 24 million was not run |
| core, lead 4; connectors, leads 6 and 7 | `grid-tiers` with an overlap blames the equations; the connectors' last leads | Not tried |
| reading | A single file that is given by name replaces one that had discarded steps | Not a bug: the manual promises that it replaces any of its name. The same simulation, run again or grown, is refused and leaves the file whole (run twice) |
| an independent test | NetCDF windows of one row, and axes in kilometres, open misplaced in GDAL | Shown (N627) |
| an independent test | One machine that is cut from another site delays crossing by 30 s or more | Not tried |
| reading | A twin's simulation cannot add to the old one's store of heads | Not tried since a twin is made only on request |
| an independent test | A projection that is given by code and as `esri_wkt` is lost | Not there (two systems, as GeoTIFF, after N635's fix) |
| `no_job_of_that_crowd_waits_long_for_a_lucky_fence` | The late crowd is still overdue, by chance or by a defect | Shown: N732 |
