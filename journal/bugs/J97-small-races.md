# J97 A load left a site idle, a drain was called a failure, and a tiny quota filled

Status: fixed

Found by: reading the pages of N70, N71 and N67.

Tests: `tests/test_shares_of_sites.py::test_so_does_one_whose_second_machine_is_still_starting`, `tests/test_draining.py::test_a_drain_is_told_as_done_although_the_worker_got_sigterm_too`, `tests/test_space_in_etcd.py::test_a_quota_that_one_burst_could_fill_is_refused_at_the_start`

**How it showed.** Just after a restart, 8 loads of 10 gave one of two sites no blocks. A worker that was asked to drain, and got SIGTERM too, left without telling the client. One burst of batches filled quotas of 2, 4 and 8 MiB.

**Cause.** A load waited for a silent site, but not for one whose lead was still alone. A drain on a signal ended the process at once. One write may have megabytes.

**Fix.** A load also waits for a site that cannot store while one of its workers is silent. Such a worker stays up to 4 s for the client's next request. A member of etcd is not started with a quota under 16 MiB.

**Cost.** While one of a site's two machines is down, each load of a large model waits ten seconds.
