# O4 A Python `Cluster` silently became another cluster

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_which_cluster.py::test_pythons_cluster_stays_the_one_that_it_reached`, `tests/test_which_cluster.py::test_a_job_or_a_model_of_another_cluster_is_not_taken_for_the_one_with_its_number`

**How it showed.** After a `cluster up` elsewhere, `cluster.fetch(job)` returned the other cluster's vector.

**Cause.** `connect()` kept no address, and a `Job` was known by its number alone.

**Fix.** `connect` asks the command for the address once. A `Job` is held against the key and the result's hash of the job with its number, and a `Model` against the name and the hashes. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** One more request for each call that is given a `Job` or a `Model`, but for `status` and `watch`.

**Attempt to break it.** An independent review looked for sound calls that are now refused, with jobs from `submit`, `watch`, `jobs`, a series and a simulation, and a model from `models`. None was. The reproduction passes.
