# N1045 A job that runs out of time has no vector to offer

Status: fixed

Found by: N708's second night, in 30 s, and [two billion real cells](N959-two-billion-real-cells-are-not-certified.md), in 130.

Tests: `crates/simulator/src/story/scenes/long_work.rs::a_job_whose_sweeps_are_long_has_a_vector_to_offer_when_its_time_runs_out`, `crates/simulator/src/story/scenes/long_work.rs::so_has_one_whose_last_checkpoint_was_spoilt_by_a_takeover`

**How it showed.** `--uncertified` had nothing to give, although the residual had fallen by many digits.

**Cause.** A time limit shortened only the least time between checkpoints. But a checkpoint is every third snapshot for status at most, and those keep within 1.25% of the compute: one in 160 sweeps.
A first one comes sooner, after 30 s or 50 sweeps, and is not kept. We suspected a regression, but `3ea999a3` has the same rules, line for line.

**Fix.** A job with no checkpoint in the last half of its limit takes one when an eighth of it is left, or six sweeps if those take longer. `--status-share 0` still takes none.
Our first fix counted the call. On 54 machines a move of blocks spoilt that snapshot at once, and no other was called. It now counts only one that was tallied.

**Cost.** One snapshot, in a job that is near its limit. If the last snapshot falls due meanwhile, it replaces that one. A limit shorter than about ten sweeps may still leave no vector.
