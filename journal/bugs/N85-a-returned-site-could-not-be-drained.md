# N85 A site that returned could not be drained after a night had moved from it

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_reloads.py::test_a_site_that_returns_can_be_drained_though_a_night_has_moved_away_from_it`

**How it showed.** A job with `--night` moved to a twin while a site was away. After the site's return `drain` never ended there, and advised deleting the model.

**Cause.** The generated right-hand side kept its dataset's number, unless the job was audited. So its old blobs stayed alive at a site where its model now had no blocks.

**Fix.** It always gets a new number, and the old dataset dies. The test fails on `dd2d9d99`.

**Cost.** None known.

**Attempt to break it.** An independent tester moved 14 jobs and 3 batches from an absent site in 6 runs, with nights, uploads, edits, stresses, guesses and an audit. After the site's return all 6 drains ended with 0.
