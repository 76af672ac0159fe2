# N1070 A steady fall after one lucky snapshot was taken for a stall

Status: fixed

Found by: the simulator's seed 2056370, once the voters had changed its timing.

Tests: `crates/strategy/tests/jobs/faults.rs::a_steady_fall_after_one_lucky_snapshot_is_no_stall_but_a_saw_tooth_is`, `crates/strategy/tests/jobs/bounds.rs::the_tiers_take_over_a_witness_on_which_plain_relaxation_crawls_but_never_the_answer`, `crates/simulator/tests/seeds.rs::the_seeds_in_which_a_job_once_stepped_down_or_stalled_are_clean`

**How it showed.** A job that named `plain` ended as not certified. Its witness's residual had fallen at each of 17 snapshots, from 6.4e6 to 2.8e6.

**Cause.** The last method must beat its best snapshot by 1% in 1,000 rounds. An earlier, ragged one had shown 2.3e6. It is [N57](N57-a-ragged-residual-was-taken-for-a-stall.md)'s cause, where neither the sum nor a proof helps.

**Fix.** If the norm has fallen at every snapshot of the stretch's second half, at least six, and by that 1%, the stretch begins anew. Each such beginning must be 1% below the last, so a saw tooth still ends. A method that has a successor is judged as before.

That alone left the story overdue. `plain` needs 16,772 sweeps and over 330 s for this witness, against the story's 400, and then 0.4 s for the answer. So any change of timing drew the lot again.
A witness belongs to the model. Once a job that names `plain` has spent 100 rounds on one, the tiers seek it, if they suit the model and fit in memory. The answer is still found by `plain`.

**Cost.** A hopeless job whose residual rises and falls may get one more stretch. A job that names `plain` may need the tiers' memory for a while.
