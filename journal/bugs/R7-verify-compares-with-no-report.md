# R7 `verify --snapshot` says "as it was reported" with no report to compare

Status: fixed

Found by: the independent review of what the other reviews had not reached at `9350df9`.

Tests: `crates/simulator/src/story/scenes/audits.rs::every_audited_vector_keeps_its_report`

**How it showed.** An audited job keeps 256 vectors, but halves its history at 128 reports. For 64 of 131 snapshots `verify` compared nothing, and ended with 0.

**Cause.** `is_none_or` in `client/src/verify.rs`, and the thinning in `JobRecord::add_report`.

**Fix.** A report is never thinned away while its vector is stored, and `verify` refuses a snapshot that has no report.

**Cost.** An audited job's record has up to 256 more lines of history.

**Attempt to break it.** An independent review reran the reproduction, in which none of 131 snapshots now passes with no report. It looked for sound uses that are now refused: results under `max_error`, an uncertified checkpoint and a job that `9350df9` had stored were all verified.
