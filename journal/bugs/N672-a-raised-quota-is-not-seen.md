# N672 The first job after etcd's quota was raised was refused

Status: fixed

Found by: a trial of a lowered quota.

Tests: `tests/test_space_in_etcd.py::test_the_first_job_after_the_quota_is_raised_is_taken`

**How it showed.** etcd was restarted with ten times the quota, and `submit` was refused with the old one.

**Cause.** Before a refusal the coordinator measured the space again, but not the quota.

**Fix.** While space is short it reads both.

**Cost.** While space is short, each write also reads etcd's metrics.
