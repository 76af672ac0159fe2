# N1048 A job that never fitted waits for memory without end

Status: fixed

Found by: a tester, who submitted a job just after all workers had restarted with less memory.

Tests: `tests/test_room.py::test_a_job_that_cannot_start_on_a_whole_site_ends_with_that_reason`

**How it showed.** The job was admitted, and said that it waited for workers that were down, though all were up. Half a minute later the same job was refused.

**Cause.** By reading: admission passes over a site that has yet to tell its room. A running job was ended for lack of memory only if it had outgrown its estimate or changed its method.

**Fix.** A run that has not got under way, at a site with all its workers, ends after 10 s if admission would refuse it for good. Members of a series still wait.

**Cost.** A job whose workers all come back with too little memory now ends, where it used to wait for another restart.
