# N43 A job that is moved to a reloaded model loses the vectors of its audited reports

Status: open

Tests: `tests/test_reloads.py::test_a_job_that_moves_keeps_the_vectors_of_its_audited_reports`

**How it showed.** In [the outside check](../../docs/promises.md#the-outside-check) at `bcbbcd86`, `relocation` 27011304, against promise G22. Job 14235 had `--audit`, and had stored snapshot 14245 when a site went away.
The model was loaded again, and a repeat moved the job. Its record still had that report, but `audited` was empty, and nothing said why. No result is lost, only the means to check an earlier report.
The test failed in four runs of four. On `9350df9` the vector stayed on the list, but was called lost when it was fetched, with every site back.

**Cause.** A dataset is sought where its job's model has its blocks, and copies never cross sites. So `relocate` (`coordinator/relocation.rs`) drops the audited vectors, since the fix of [N16](N16-moved-job-leaves-a-site-short.md).

**Fix.** Not yet tried. Each audited vector could name the model on which it was stored, and stay with it as the results of the old model's jobs do.

**Cost.** None yet.

**Attempt to break it.** There is no fix to try.
