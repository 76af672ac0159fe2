# N630 With one machine dead, `--keep-last` stopped deleting

Status: fixed

Found by: an independent test of the fix of N597.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_dead_machine_keeps_no_later_result_from_being_replaced`

**How it showed.** With `off_site_mbit = 0` and a machine dead, 13 of 13 nights stayed. No release had it.

**Cause.** Every restart of another machine extended the doubt to all results so far. A model's own right-hand side, older than the death, cast it on every job that used it.

**Fix.** The doubt is kept for each silent disk, and goes when that answers. Only the result's own dataset is asked about.

**Cost.** A new lead does not know since when a disk has been silent, so the results that it finds are in doubt too.
