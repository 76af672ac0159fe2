# D9 A batch never goes on after a lost site's model is loaded again

Status: fixed

Found by: the independent review of durability at `9350df9`.

Tests: `tests/test_reloads.py::test_a_batch_goes_on_once_its_model_is_loaded_again`, `tests/test_series_without_a_site.py::test_members_of_every_kind_move_with_their_batch_and_stay_the_same_jobs`, `tests/test_series_without_a_site.py::test_a_batch_that_keeps_only_what_is_observed_ends_without_the_site`, `tests/test_series_without_a_site.py::test_a_batch_whose_tolerance_is_measured_at_the_lost_site_stays_and_says_so`, `tests/test_rebalancing.py::test_one_whose_last_heads_have_not_crossed_stays_and_its_advice_works`, `tests/test_series_without_a_site.py::test_a_batch_whose_method_the_other_sites_cannot_hold_stays_and_says_so`

**How it showed.** Plain jobs run again after the load. The batch stays `running` for ever, and its obstacle advises the very load that was just done. By reading, a simulation stays too.

**Cause.** A plan holds the old model's number (`api/src/server/batches.rs`), and `relocate_jobs` moves only jobs.

**Fix.** The coordinator moves a running batch to the twin, as it does a job. Later members are submitted there, without their guess, and paused ones are submitted again, which [moves them](D13-moved-job-stays-paused.md).
It does not wait for an extract of a result at the absent site. That job is kept instead.

A simulation cannot move, since each step needs all of the heads before it, nor can a batch whose `reduction` is measured from a result at that site. Ending them would lose work if the site returned, so they wait, and say
what helps. `simulate` again begins anew at the other sites. The tests fail without the fix, and the reproduction finds the bug gone.

**Cost.** Promise O5 said that a load moves every job that has not ended. A simulation and such a batch do not move, and must be begun again. The record of a series has a new field, `moved_to`. The members that were certified before the move have blocks at the absent site, like any result. `series` on the new model is another batch, which solves them again.

**Attempt to break it.** An independent review lost a site in the middle of a `keep_only` batch of 90 members, and held every value to NumPy's. All were right, and deleting the batch left none of its jobs or models. The reproduction says gone.
No member was caught between its certificate and its extract.
It also saw that a batch moved even if the other sites had no room for its `--method`, which was then reproduced on `6d137ec4`. A batch's record now has its method, and it stays and says why, as a job does. One that an earlier build began does not have that, and still moves.
Another review followed that advice, and restarted the other site's workers with more memory. The batch then moved, and its members ran.
