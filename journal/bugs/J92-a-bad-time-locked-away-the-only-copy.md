# J92 A bad time locked away the only copy

Status: fixed

Found by: an independent test.

Tests: `tests/test_growing_stores.py::test_a_bad_time_far_from_the_end_can_be_mended_and_the_heads_open_meanwhile`, `tests/test_growing_stores.py::test_a_store_opens_wherever_its_growth_stops`

**How it showed.** A year was appended to a simulation, with one bad day. The mended store was refused for having changed, and the store of heads no longer opened.

**Cause.** Older steps shared one digest, so a mended step could not be told from a certified one beside it. The store's description was removed as soon as its last state was to be replaced.

**Fix.** The record also has a short digest of each step. The state that replaces the last is written after all others. Before that, and before the coordinates are written again, the description is made to show fewer times, and copies of the coordinates.

**Cost.** Under six bytes a step in etcd. A reader that ignores the consolidated description may find the variables' own descriptions at odds, if a worker dies just between them. The same command mends that.
