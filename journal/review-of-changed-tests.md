# A review of the tests that format 7 changed

An independent review read the changes to existing tests, stories and auditors from `cf76650f` to `96fdd1b7`. It ran Python's tests, and only read those in Rust.
**One change hid a bug.** The others had a cause in the product, but some check less than before.

## Made strict again

| Test | The change | Now |
| --- | --- | --- |
| `test_exports`, taking up a store | It dropped `atol=0.0`, to agree with Python | That hid [N410](bugs/N410-python-could-not-take-up-its-old-export.md), which a real upgrade then showed. The test is as it was |
| Seventeen tests of disks, drains and losses | They run without spares, with the same assertions | Two new tests fail a disk and drain its worker with third copies on |
| `test_gradients`, `only_borders_cross` | Spares were turned off to count bytes, and so for its death and deletion too | It runs both ways |
| `test_batches`, other conductivities | Equal hashes became heads within 1e-7, since a member has no matrix of its own | Hashes are compared again where a linear member is stored as a model |

We ran the seventeen once with spares on. Of their 20 cases 13 passed. Four found no block with just two copies, and two waited for a loss that spares prevent.
The last kills every holder of a block, and then waited in vain for two copies of the others: with three holders, one machine is left. So the fixture is needed, and it stages a state that every result passes through.

## Still weaker

| Test | What it no longer shows |
| --- | --- |
| `test_batches` | That a variation has a store's equations to the bit. `model/tests/tiles.rs` shows that of a difference in boundaries only |
| The grid's transfers | They agree to 1e-4, for 1e-6, as weights of 15 bits must. New checks hold their symmetry and their sums. The finest level's product lost its check with its function |
| `--disaster` | A result whose filed manifest is gone counts as not whole, and is excused from having spares. A storm may take every copy. Since [N331](bugs/N331-a-filed-manifest-has-no-spares-at-its-site.md), the manifest's own spares are checked |
| `--chain` | Taking a run up had to keep every certified step. Now a chain is excused once a user has *asked* to delete its latest, even if that was refused |

## As strict, or rightly gone

| Test | Why |
| --- | --- |
| The rest of `--chain` | It runs the real state machine, and also checks each step's input, each extract, and that no job loses its model |
| The auditor's leave to delete a needed blob | Only on a disk that was made short, and with two machines left |
| The scenes of a drain and of a late worker | The first now requires the hand-over and the way back. The second has the same assertions, with seven workers for three copies |
| `test_keeping_data` | Its count is still exact |
| `test_failing_reads`, `test_room` | The first would have deleted the loaded model, and still compares both hashes. The second gives a member its key |
| Two deleted tests of steps' leftover models | Those steps have no models now, which `test_simulations` asserts. A batch's are still tested |
| The test of a wiped cluster's notes | There are no notes now |
| `test_requests`, `test_import`, `test_missing_values` | Each refusal that went is a feature, with a test of its answer |

## Changed after the review

A second independent review read the changes from `96fdd1b7` to `d4852355`, that commit's included.

| Test | The change | Verdict |
| --- | --- | --- |
| `test_page` | Its cluster copies nothing off a site, since a job would get a lost block from there and not pause | As strict. The assertions are the same, and are of how a paused job is shown |
| `test_spares`, a narrow link | It halts the copying, and destroys a site that alone has some rows | As strict. The old one only assumed that of the third site. The copies must now outlast a restart too |
| `test_gradients`, a stale store | With screens, the refusal comes earlier and in other words | Stricter. Both refusals are now demanded |
| The simulator's audit of spares | Filed manifests are judged too | Stricter. But it had always asked for too few machines, which is [N490](bugs/N490-a-second-disaster-came-before-the-repair.md) |
| `test_rebalancing`, and the scenario `lost-site` | A warm start is judged by the job's starting residual. A count of sweeps depends on timing, and a guess near rounding cannot be reduced a hundredfold | As strict for a job with a `reduction`, which must wait for its guess. **Weaker** for any other, which may pass over it, and which neither now tried. **Mended:** plain sweeps from a guess must end under 1e-4 when asked for 1e-2. They end at 2e-8 or less, and from zero at 6e-3 or more |
| `test_every_writer` | It gained the gradient, with one expected failure | As strict for every other writer |
| The test of a full queue | It connects again, twice at most, if a connection is reset before its request is sent | **Weaker.** That happened in two runs of the whole suite. It was [N450](bugs/N450-a-busy-worker-resets-its-users-connections.md), and the test is now as strict as before |

**The seventeen** are sound as they are, since every result passes through the state that they stage. What they lacked was absent disks, and drains that meet a stopped worker, under the default settings.
`test_last_copies.py` now has those, and the telling of a loss. It waits for third copies, stops every worker, and leaves one copy. All passed at the first try.

## The simulator's excuse for a stall in peace

The simulator passed any setback that also came with no fault. So a job that stalled by itself passed too. That excuse is gone: a job that ends as stalled now fails its seed, with or without faults.
We first listed what was being excused, in 350 seeds that were known to have some. Of 14 setbacks, 13 were tolerances under float64's rounding, and one was a step down after divergence. So we guessed that the excuse hid nothing.
**That was wrong.** Within 15,000 seeds the new rule found [N492](bugs/N492-tiers-stalls-on-the-equilibrated-residual.md).

Its first form was wider, and was narrowed twice after seeds had failed. In both cases the same setback must still recur in peace.

| Still passed | Why |
| --- | --- |
| A stall where rounding alone takes over half of the tolerance, as in `--chain` 2730020869 | [Chance decides there](bugs/N41-tolerance-just-above-rounding.md), and the job names a tolerance that can be met |
| A job that outlasts its user's minute, as in `--chain` 2730013634 and `--hollows` 2740004915 | No promise is of speed. It must still end within the story. The second was certified after 64 s |

## Three that were loosened before `c3f1440b`

| Test | What happened | Now |
| --- | --- | --- |
| `test_wells_that_can_just_be_fed_do_not_fail` | `cdc48404` let a job in several blocks start again from above, and end by another method | Stricter than at first, since `568a23a3`: `nonlinear-tiers`, with no second try, in 1, 4 and 9 blocks |
| `drying_ss_dis_150` | `39ec8217` had it fail with "heads have run away", where it had to differ from MODFLOW with a warning | Stricter than at first, since `6c1f8384`: it has no exception, so it must have MODFLOW's heads to 1e-6 |
| `test_series`, the first time step | `d7f648f9` asks the steps for 1e-10, and still holds the first to 1e-7 of the steady equations | The old test was wrong. A step is certified against its own right-hand side, which storage makes 2,000 times `b`, so at 1e-8 it was promised only 2e-5 of `b`. The other two steps are now checked a hundred times more closely |

## Changed with the mends of dry ground

| Test | Change |
| --- | --- |
| `test_time_steps_on_high_hills_are_certified` | While it was expected to fail, it asked for the verdict `unaided`. Its third step, never reached before, has more rounding than 1e-8, which the bench counts apart. It now asks each step to be certified by the first method with no restart, and recomputes each to 1e-8. It allows workers to have begun the next step too soon |
| `bench/regional`'s judge | **Looser.** It called seed 70049 wrong at 1.03e-8, where the job had settled for 1.3e-7 as documented. It now allows twice the bound on rounding, up to 1e-4 |
| The test of thin beds | Its limit of 8 s only bounded the wait for the failure, and is now the file's 120 s. It has a second model |

An independent review read those three. The first is as strict about answers. The judge is looser just as the promise is, and takes the bound on rounding from the job itself.
The third still forbids a restart, but no longer shows that thin beds are quick.

It also read the other changes to older tests from `d4852355` to `511f27c2`. No fault test lost a seed, a limit or a fault. The auditor's change for N335 is sound, since what it lets stay must also not be deleted.
N320's expected failure wanted a model out of the catalog, and its scene bounds the bytes of a change instead. The new test beside it ignored whether its fetches and deletions succeeded, and now does not.

## The reviewer's own changes

Somebody else read these.

| Change | Verdict |
| --- | --- |
| The audit of spares asks for three machines (N490) | Stricter |
| A retrial in peace has the story's fleet (N491) | As strict |
| A series may be refused for a conflict if the other user has meanwhile asked for another length | As strict. The same refusal was allowed once that request was committed |

## Two late changes

| Test | Change | Verdict |
| --- | --- | --- |
| `test_containment`, a submission that kills its worker | A newer model is loaded first, so that the rows are not read before the defect is planted | As strict, by somebody else's reading. The assertions are the same |
| `test_flows`, loosely solved steps | Some step must have a residual above rounding, and no longer the first. On an overloaded machine that one had swept on | As strict, by somebody else's reading. Every step's balance is checked as before, and one must still be loose |

## All that was still weaker, and some changes of format 9

An independent check went through these, and its verdicts replace those above. Its own changes are checked in the next section.

| Test or check | Verdict | Why |
| --- | --- | --- |
| `test_nonlinear`, a killed worker | Strict again | It submits once. One site is paused after each 30 ms of computing until the first residual is heard of. The kill comes then, and that residual must be over 1e-7. A first try asked for the status while the site was paused, but the answer waited for that site |
| The 19 tests that ran only without spares | Stricter | Each also runs with the default settings, where it takes away all copies. The assertions are the same. Taking spares from other sites needs their restart, after which the tests wait until the stopped site is called absent: a loss was final only then |
| Of those, the witness of a job that moves | Tried five times, until the next section, to stop a site between witness and certificate | It fails if it never does, and no failed assertion is tried again |
| `bench/regional`'s judge | Stricter | It measures rounding itself, by moving neighbouring heads 32 roundings apart, and allows no more whatever the job claims. On one model of each family, jobs claimed 0.06 to 0.83 of that. A test forges a claim |
| `test_memory_limits` | Strict again | The tenth over is gone. Workers that were told of 23 MB took 18.3 |
| `test_batches` | Stricter | A member's heads must also have no larger a residual in the store's own equations, but for rounding. That holds for a water table too. It is still not to the bit |
| Thin beds, and N63's island | Stricter | Each must end within 500 sweeps, in place of the few seconds that depended on the machine. They take 44 to 66 |
| `test_confinement`, a gateway's 404 | Strict again | A sealed store that lacks a chunk gives the heads of a whole one, and a 404 is refused there too |
| `test_missing_values` | Strict again | A packed night that is masked over fixed heads gives NumPy's head. The old one was wrong to take missing recharge for none |
| `random_forms.edited` | Strict again | It had come to copy the solver's rule. That is now held to the manual's, in exact arithmetic |
| `--chain` | Strict again | Steps are excused only once the job is really deleted. The seeds of the tests are clean, with 13 refused deletions or more |
| `test_requests` | As strict | Both refusals are demanded. A step still outlives its model, but is no longer a batch's, since that keeps its model |
| `test_capped_faces`, `test_terrains`, `test_levels`, seed 49910 | Stricter | Expected failures must now pass. `test_levels` has 180 s for 10, which bounded only the wait for a failure, and now compares heads |
| A spare that is switched off | As strict | The assertions are the same. The pause only keeps another spare from being made |
| `test_kinds`, a what-if of format 8 | The old one was wrong | It left the night a kind, which format 8 never wrote. With neither known, `last` must be refused, and no old job may go too soon |
| `bench/sabotage` | As strict, by reading | Each of the three changed bugs matches one place, and breaks the same rule. They were not planted |
| The scenes of expiry | Stricter | One was added, and none changed |
| `--lost-store` | As strict as can be | A version is excused only if the story destroyed its replicas, and the restore then needs `--accept-loss`. More restores now count as not whole, and just those are refused without it |
| The auditor's leave to delete another version of a block (J80) | The old one was wrong | It compares with its own copy of the manifest. No version that a manifest names is excused, and nor is a blob of which that says nothing |
| `--disaster`, a filed manifest | **Still weaker**, in part | The blocks need their spares though the manifest is gone, unless one has a rival version. A lost manifest is not filed again, and that is excused |
| A job that is set up anew | Sound, by reading | It is excused only after a fault of over 10 s, and for 10 s of calm. A run must stand still for 30 s first, so one that stops in peace fails |
| The simulator's operator | Narrower than was listed | Only the wait of 8 s is left. It forgets retired workers alone, and only while nobody coordinates |
| The simulator's limits on time; `audit/queue.rs` | Left | Slowness in peace breaks no promise. The coordinator's word is taken only for jobs that the store does not have yet, and only to excuse an order of starts |
| `krylov` during a pause | Left | Its inner products need every block |
| `test_untold_limit` | Left | It does not hold N31's fix. The scenes on that page do |
| The checkers of aquifers | Left | `random_aquifers` has the solver's supports. `terrains/balance.py` has none, and sees any water that they carry |
| The grid's transfers, `stall` 27108603, and tests that need root | **Not checked again** | |

`--chain` 295 and 363 then failed, since a discarded step stayed. We guessed that it was only late, but it was there 40 s later. It is on an uploaded model, with three copies, and the last step on a derived one, with two.
So it stays by [the rule](deletions.md), and the story now allows just that case. The next section narrows that.

Two stagings failed under a load of 150, and were mended with the same assertions. The next section checks both. A guest that measured an eighth of its speed rightly got no work, so `test_guests` waits for the next measure. Every block of a result had a third copy, so `closest_holders` then takes one away.

## The rest of format 9, and the first changes of format 10

Another independent check read the changes below, from `c0bd6c09` to `95704dc2`, and then all to `1909b9e7`. A verdict is by reading, unless the test was mended. The mends have had no second reader.

### Weaker, and mended

| Test or check | What it had lost | Now |
| --- | --- | --- |
| `--chain`, a discarded step that stays | It took the product's word for which step is safer, and let any number stay | One may stay beside the last. The disks must show it on more machines, and the last on fewer than three. Seeds 295 and 363 are in the suite |
| The witness of a job that moves | It tried five times | One job. Its site is paused whenever the test asks, and is killed while still paused. It passed four runs of four, in 2 to 3.5 minutes each on a loaded machine |
| Moving jobs with `--rhs` | `d2f67245` put them all in a queue, so none was running when its site went | The earlier test is back beside it, word for word. A first try ran all four jobs with no queue. Its exact count of five vectors with spares was never met, and we did not trace why |
| `test_nights`, a well in an inactive cell | `well_y=0` had become `0.0` | As it was, and it passes |
| `test_levels`, N134's test | The count of restarts is stricter, but its limit of 180 s went | The named method has both |

### Still weaker

| Test or check | Why |
| --- | --- |
| `test_stated`, two lost constants | Flags by layer are refused again in Zarr 3. In Zarr 2, and `bottom=-20` in both, they stay [N586](bugs/N586-a-lost-flag-reads-as-false.md). Zarr 2 had dropped out of the test, and is back. Each case must now first show that its files and folders are those of a sound store, byte for byte, so no other failure can hide there |
| `--disaster`, a filed manifest | The excuse for J11 has gone with its fix. A lost manifest still need not be filed again |
| `a_crowd_on_two_slow_machines` | The median raised this seed's limit from 471 s to 584 s after it had failed. The old limit was wrong, since four of eight runs in peace broke it too. The new one is still 1.25 times peace, but judges only one run in the storm, and the run with a delay of 4 ms failed. That was [N693](bugs/N693-a-fence-waits-for-a-lucky-step.md), and has its own test now |

### As strict, or stricter

| Test or check | Verdict | Why |
| --- | --- | --- |
| `test_replaced_stresses` | As strict | Reordered systems and a single time are now read, and `test_aligned_nights` checks their heads. Other names and two times are refused |
| `test_nights`, a patch with no recharge | As strict | It is 0 where it was a gap, whose refusal `test_stated` demands |
| `test_room`'s batch | Stricter | The refusal must speak of rebooting. Its member asks as a worker, as the coordinator does |
| `test_trouble` | As strict | The fault is the same, and the advice has changed |
| `steps_that_get_nowhere` | Stricter | The old assertion stays, on a fishery. An aquifer must end after an exact count of further snapshots |
| `test_invariance` | Stricter | Three expected failures must pass, in more cases. The weakly held part has a hundredth of the rain, but must be right to 2 mm, for 10 |
| `test_exports_by_site`, `test_tight_memory`, `test_growing_stores` | Stricter | Every assertion stays, and expected failures must pass |
| `test_containment` | As strict | An excuse for N581 came and went. The bound on deaths is as it was |
| `audit/series.rs` | Stricter | Only a deletion that happened excuses a step |
| The scenes of memory | Stricter | Three were added, and none changed |
| The scene of a batch's bytes | As strict | Both sides are medians of three, with the same factor. Growth with the archive would be in every sample |
| A guest's exit in `bench/disaster` | Stricter on the whole | The one excuse needs a restore, status 1 and that reason. Other exits are no longer hidden by lending again |
| The judge: keys | As strict | A borrowed key must give the borrower's own job, and a made-up one is still refused |
| The judge: a lost result, and the wait for replacements | The old one was wrong | The product's word only ends a wait of 30 s at most, and excuses nothing |
| The judge: Y6's killed command, CP3's store, G15's grid, RL1's user | The old ones were wrong | By [their account](audit.md), and the code of the store and the grid. They changed before the judge came into the project, so its history has no earlier form |
| The judge's forgeries | As strict | They pass over only records that would stay true |
| `test_nonlinear` | Stricter | One job, with the same limits, and pauses as well |
| The tests of disks, drains and monitors | Stricter | Each runs as before without spares, and again with them |
| The restagings of `test_guests` and `closest_holders` | As strict | Both come before the fault, and no assertion is tried again |

### Since `95704dc2`

| Test | Verdict | Why |
| --- | --- | --- |
| `test_restoring` | Strict again | etcd is lost with no pause |
| `test_budgets_of_parts`, `test_places_and_gaps`, `test_confinement`, `test_upgrading`, `test_starting_on_spares` | Stricter | More cases, and fewer expected failures |
| `test_absent_members`, `test_guests`, `test_passing_over_disks`, `--lost-store` | As strict | A shared staging, the wire's version, the words of a reason, and a signature |
| `test_gradients` | As strict | Two dry columns must have no derivative by recharge, where they had to have 0 |
| `test_levels`, format 4's hollow | The old one was wrong | It demanded a level that the same model has not when loaded anew. Both the refusal and the right level are now demanded |
| `test_solver_object` | As strict | A named tolerance is still refused, and the default must give the level to 1e-12 |
| `test_stated_elsewhere` | As strict | `start_time=20200101` is now read, and `test_misread_input` checks its heads |
| `test_copied_members`, the lab's reboot of a disk | As strict | Each puts the same bytes into a new file |
| `sicken_lineage` | As strict | It also blocks the second place where a lineage can now be noted |
| `test_page`, `test_monitors` | As strict | The assertions are the same. Models now have third copies to turn off, and a loss is final only after `forget` |
| The judge, and `without_their_disks` | As strict | It counts as lost wherever `for_good` did |
| `test_rebalancing`, `test_retention`, `test_regional_models`, the late crowd | Stricter | Expected failures must pass or are strict, and what is left of J91 and N654 has its own |
| `test_tiers_brings_wide_thin_cells_down_from_their_drains` | Stricter about the answer | It must pass. It has 300 s for 5, so it does not show that this is quick |

## Changed after that check

Nobody else has read these.

| Test | Change |
| --- | --- |
| `test_counting_copies`, late machines | The late machines happened to have every replica, so nobody could name them. The disks now say which of the two refusals is due |
| `test_delicate_levels`, spilling hollows | **Weaker.** Three blocks are expected to fail now and then (N729) |
| `test_restoring` | etcd is lost at once again, without the pause of a second |
| `test_estimates` | Its case of a changed `k` must now pass |
| `test_limited_water`, a cliff | **Looser** about the figure in its refusal, which once came out as 7.6e-9 in nine blocks. Any under 1e-7 now passes. Why it varies was not traced |
| `test_odd_drains`, a former id | Expected to fail, since J8's fix was undone (N730) |
| `test_passing_over_disks`, a site's only machine | Its disk now hears of the cluster's growth before it hangs, as in the tests beside it. Once it hung with only its first version, and a deletion waited for it. By reading, that is the open rest of J88 |
| `test_spares`, a lost manifest | Both cases must pass, and the other version must go. The unread one waits 90 s like the other, where it waited 10 s to fail |

## The first changes of format 12

An independent check read every change to an existing test from `3ea999a3` to `3fb93f25`. No fault test's limits, timing, workload or seeds changed.

| Test | Verdict | Why |
| --- | --- | --- |
| All that write a store, the audit's too, and `rainless-slope.zip` | As strict | They write every chunk, or seal. The archive's old files have the same bytes |
| All that start workers by hand | As strict | They run `init`. Nothing else changed |
| Four tests of founding in `test_complete_restores` | Stricter | `test_founding` has their cases, and two were expected to fail. A worker now waits where it ended, and `init` refuses |
| `test_islands`, `test_sealing`, `test_stated`, `test_stated_elsewhere`, `test_saved_stores` | Stricter | A refusal is demanded where a warning or nothing was, and the heads after a seal |
| `test_identity_across_sites` | Stricter | A change to a partial copy must fail or be refused, and J64's case must pass |
| `test_confinement` | As strict | Its stores are made readable, so that the guard is still what refuses them |
| `test_fixed_points`, `test_text_files`, `test_places_and_gaps`, `test_ensembles` | As strict | They follow `--heading`, and two expected failures must pass |
| `test_page`, `test_python_tutorials`, `test_shares_of_sites`, `client.rs`, the simulator's literals | As strict | Moves and names. More pages are run |
| `test_regional_models`, N126 | **Weaker** as a record | Its mark is no longer strict, since it takes 52 to 55 sweeps against a mark of 50. What it asserts is the same |
| `test_delicate_levels`, hollows that spill | As strict, of **another rule** | The higher hollow now wins, as the changelog says, so the expected levels moved by up to 15 m. The tolerance is the same, and three blocks must pass |
| `test_budgets_of_parts`, `test_lingering_faults` | Stricter | Expected failures must pass |
| `hard_ground.rs` at two sites; `test_containment`, a million layers | Mended | They failed for want of a seal, and got one |

The checker also changed `test_stated`, which nobody else has read: `seal` must now refuse a lost variable that is still listed ([N861](bugs/N861-seal-blesses-a-lost-variable.md)).

The check then went on to `464c0b99`.

| Test | Verdict | Why |
| --- | --- | --- |
| `conftest.py`, and the simulator's `--lost-site` | As strict | They keep the former wait before work moves. The new default has one test on processes and a story of its own, so the other fault tests do not try it |
| `test_rebalancing`, and the judge's RL4 with its forgery | As strict, of **another rule** | `--keep-last` now counts across twins |
| The judge, models that stay | **Weaker** | An earlier twin may go if its name has any `--keep-last`, without proof that it was empty. Its jobs are still checked one by one |
| `test_containment`, kills from outside | Stricter | An expected failure must pass |
| `seeds.rs`, the late crowd | **Weaker** as a record of N732 | The expected failure may now be any breach of progress. Its seed is the same |
| `test_cascades`, a confined pocket | **Weaker** | Only 15 of its 30 solves must be certified, in 30 s each, where all had to be. That makes room for a regression, N812, which has its own expected failure. Every certified level must still be right |
| `test_fleet`, the rehearsal of `iteration` | As strict | A safer teardown, and a new way to begin |
| `etcd/tests.rs`, a crowd of clients | Mended | It joined a cluster that nobody had founded |

The checker changed `test_room` too, and nobody else has read that. Its batch's member could no longer be posted from outside, so the same refusal is awaited in the workers' logs, with the same limit.

## With format 13

Each was read by somebody who had not written the change.

| Test | Change | Verdict |
| --- | --- | --- |
| `a_tile_has_the_tally_of_its_rows` | Nine sums may differ by 1e-12 | Strict enough: zeros stay exact, and the worst seen was 3e-14 |
| `test_overdrawn_hollows.py` | No longer expected to fail, with a limit of 120 s for 15 | Stricter on the whole |
| `seeds.rs`; the auditor's check of stored forcings | A required count was dropped; repeated forcings were skipped | Both weaker, and both restored |
| `test_series_without_a_site.py` | The simulation now moves. The old assertions are in `test_rebalancing.py` | As strict |
| `scenes/guests.rs` | A loss at 80% must now pass, and the expected failure is at 90% | Stricter |
| `scenes/polishing.rs` | It tries one more bound to find a job that is polished | As strict |
| `test_space_in_etcd.py` | It counts 900 commits until compaction, which 300 steps used to make | As strict |

## From `91e25c29` to `a598f807`, the rest

Read by somebody who wrote none of them.

| Test | Verdict | Why |
| --- | --- | --- |
| `scenes/standbys.rs`, `hard_ground.rs` | Stricter | Three tests and two were added, and no line of an older one changed but its imports |
| `story/chain` | As strict | The short story draws what it did, in the same order, and still has eight members. The long one is new, and has the same checks |
| `audit/series.rs`, a step that may go | As strict | A job that has not ended may also go once the next step is certified, unless it is kept |
| `seeds.rs`, transient runs | **Weaker**, for `--chain` | It no longer demands a seed in which a step's sequel was called off. `--march` demands the same count, under its new name |

## Since `a598f807`

Read up to `1dd066cb`, by somebody who wrote none of them. No test was deleted. One scene's timing changed after it had failed, and no other's limits, timing, workload or seeds.

| Test | Verdict | Why |
| --- | --- | --- |
| `test_statistics`, mended times | Stricter | N980's expected failure must pass, in four cases, and other kept steps must be refused |
| `hard_ground.rs`, `rehearsal/stores.rs`, `upper/tests.rs` | As strict | Models moved into functions, with the same values and limits |
| `abdication.rs`, `link/tests.rs`, and the simulator's requests for places | As strict | New signatures, and the same claims |
| `spares_that_have_crossed_still_count_once_no_more_may` | As strict about spares. **It no longer meets the state in which it failed** | A wait now parts its faults, which had come to take three of five voters at once. Without most voters a request may be refused, so the old scene asked too much. But the coordinator answered that nothing was out of reach, which is [not followed up](bugs/README.md#seen-or-read-and-not-followed-up) |
| The simulator's distance to the store | As strict | It differs only where a scene asks |
| `scenes/seats.rs`, which is new | Its first form was wrong | It failed a seed whose storm had wiped both copies of a block. The user now loads again, and the job must converge |

The same reader changed the recorded check, and somebody else read those changes.

| Check | Change | Verdict |
| --- | --- | --- |
| The judge, CP13 | A lost right-hand side is a breach only if it had been said to have crossed | The old one was wrong. As strict as the promise |
| `dwindling` | The operator forgets a destroyed site if most voters are gone | The same |
| `full` | No model moves for 300 s, as when it was written | As strict. The default's move off full disks is not tried there |
| The judge, Y6 | A discarded step may stay if a later one was lost with its site, and no later one is left | As strict as the promise |
| The new expected failures of N742 and N1074 | They may pass, since timing decides. The first did so in CI | Nobody else has read this |
| The judge's own steps, and `sampler` | Doubles, to 1e-8 m; eight statistics for two; three more errands | Nobody else has read these |
