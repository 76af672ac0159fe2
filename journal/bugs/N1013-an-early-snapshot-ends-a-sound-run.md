# N1013 An early snapshot ends a sound run

Status: fixed

Found by: a profile of a night of 9 million real cells on crowded cores.

Tests: `crates/strategy/tests/jobs/levels.rs::a_first_snapshot_with_dry_cells_ends_the_run_only_if_that_has_had_its_sweeps`

**How it showed.** It cost time and memory only. A snapshot for status, two sweeps before the end, led to two surveys of the water. The night took 456 processor seconds for 200.

**Cause.** The nonlinear tiers were taken to be draining a pond at their first snapshot that had a dry cell, whether or not they had stopped gaining.

**Fix.** That needs a mean of 100 sweeps now. Before that, it takes a second snapshot that shows no gain.
