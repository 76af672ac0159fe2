# N694 The last resort starts afresh at a high floor

Status: fixed

Found by: tracing [N647](N647-a-faintly-held-level-creeps.md).

Tests: `crates/strategy/tests/jobs/newton.rs::the_last_method_does_not_start_afresh_from_a_high_floor`

**How it showed.** Two small aquifers with stiff boundaries were solved to their rounding, but for one part's budget. `gauss-seidel` then threw that vector away and crawled from the start, one of them for eleven minutes, to the same refusal.

**Cause.** A vector counted as a bad start if its relative residual was over 1e-6, even if that was all rounding.

**Fix.** One that has met the floor is no bad start, unless its heads may have run away.

**Cost.** Such a job loses one more chance to be lucky.
