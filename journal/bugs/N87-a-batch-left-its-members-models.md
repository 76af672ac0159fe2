# N87 A finished batch left its members' models behind after its coordinator died

Status: fixed

Found by: an independent tester who checked a record of clients' requests against the promises.

Tests: `tests/test_tidying.py::test_a_members_model_that_has_outlived_its_job_goes_before_the_batch_ends`

**How it showed.** A batch of 60 conductivities with `keep_only_observed` lost its coordinator 8 times. It finished, and 11 whole models stayed.

**Cause.** A member's job is deleted before its model. The last sweep for what a death between the two leaves was made only for simulations.

**Fix.** Every series is swept before it ends. The test fails on `dd2d9d99`.

**Cost.** A batch reads the list of models once more before it ends, and tries to delete each of its own.

**Attempt to break it.** An independent tester ran the first case again, with 8 deaths of the coordinator, and no model was left. A batch of 60 that keeps its results kept all 30 of its models, and the 10 results that were verified were sound.
