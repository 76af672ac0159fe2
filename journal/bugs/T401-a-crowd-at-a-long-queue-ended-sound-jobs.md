# T401 A crowd at a long queue ended sound jobs

Status: fixed

Found by: an independent test of a shared cluster.

Tests: `tests/test_heavy_use.py::test_a_crowd_looks_at_a_long_queue_of_large_jobs`

**How it showed.** Thirty nightly commands on a long queue took a worker to three times its limit. The job that was running was blamed, and ended.

**Cause.** To find one key, list one page or count states, each request read and decoded the record of every job in the queue.

**Fix.** A listing reads only keys and revisions. Records are read a few at a time, in turns that the worker's memory bounds, and what is shown of each is remembered by its revision.

**Cost.** A second read of etcd where a job has changed since the worker last saw it.
