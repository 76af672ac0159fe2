# N622 A hopeless job by `gauss-seidel` ran for ever

Status: fixed

Found by: an independent review of the promises.

Tests: `crates/strategy/tests/jobs/faults.rs::gauss_seidel_that_would_crawl_for_ever_is_given_up`

**How it showed.** On a dominant matrix that is nearly singular, a job that named the method ended only at its time limit.

**Cause.** [N57](N57-a-ragged-residual-was-taken-for-a-stall.md)'s second fix gave it up only if its residual did not move by 1e-7 of itself.

**Fix.** Its residual, or the sum of that, must halve in 100,000 rounds. That stretch is a hundred times the usual one, so a lucky snapshot no longer decides it.

**Cost.** A job that would have been certified after some millions of rounds is not.
