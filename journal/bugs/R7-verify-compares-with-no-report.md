# R7 `verify --snapshot` says "as it was reported" with no report to compare

Status: open

Tests: `crates/simulator/src/story/scenes/audits.rs::every_audited_vector_keeps_its_report`

**How it showed.** An audited job keeps 256 vectors, but halves its history at 128 reports. For 64 of 131 snapshots `verify` compared nothing, and ended with 0.

**Cause.** `is_none_or` in `api/src/client/verify.rs`, and the thinning in `JobRecord::add_report`.

**Proposed fix.** Keep the residual beside each audited vector, and never say "verified" without it.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. Real processes need ten minutes for so many reports, so the test is in the simulator. It looks for the report where `verify` does.
