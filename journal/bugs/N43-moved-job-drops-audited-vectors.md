# N43 A job that is moved to a reloaded model loses the vectors of its audited reports

Status: fixed

Found by: the outside check of the promises at `bcbbcd86`.

Tests: `tests/test_reloads.py::test_a_job_that_moves_keeps_the_vectors_of_its_audited_reports`

**How it showed.** In [the outside check](../checks-of-the-promises.md#the-outside-check) at `bcbbcd86`, `relocation` 27011304, against promise G22. Job 14235 had `--audit`, and had stored snapshot 14245 when a site went away.
The model was loaded again, and a repeat moved the job. Its record still had that report, but `audited` was empty, and nothing said why. No result is lost, only the means to check an earlier report.
The test failed in four runs of four. On `9350df9` the vector stayed on the list, but was called lost when it was fetched, with every site back.

**Cause.** A dataset is sought where its job's model has its blocks, and copies never cross sites. So `relocate` (`coordinator/relocation.rs`) dropped the audited vectors, since the fix of [N16](N16-moved-job-leaves-a-site-short.md).

**Fix.** A job's record lists its `former_models`. The vectors that it audited on one stay there, with its right-hand side, as the results of that model's jobs do. `fetch` and `verify` read them by that model's layout.
Since nothing is given up, an audited job moves by itself again. The test has a job with the model's right-hand side, one with a gallery's night and one with an upload. It fetches and verifies a report of each from before the move, and one from after. It fails on `6d137ec4`.

**Cost.** The stored format is 4 and the wire's version 5, and `tests/test_upgrading.py` reads what `6d137ec4` stored. Vectors that it has already dropped are gone.
The old model cannot be deleted before such a job, and the job is never archived, since a line of the archive's index has one model.

**Attempt to break it.** An independent review moved three such jobs twice, for the loss of two sites in turn. At the first of those it then emptied two disks, one after the other, and drained the third machine. It restarted the cluster, and ran 80 more jobs.
After each stage all nine vectors, one of each job on each model, were fetched unchanged and verified. `--keep-last` then deleted the jobs, and only then could the two old models be deleted. It held. The changed test is stricter than the old one.
