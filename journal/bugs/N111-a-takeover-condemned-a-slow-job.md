# N111 A change of coordinator made a slow but steady job give up

Status: fixed

Found by: an independent tester who checked a record of clients' requests against the promises.

Tests: `tests/test_takeovers.py::test_an_old_jobs_snapshots_stay_as_far_apart_when_its_run_begins_again`

**How it showed.** A `gauss-seidel` job that is certified in 13 s in peace ended as stalled within a second of its coordinator's death, 8 times of 8.

**Cause.** Snapshots thin out with a run's age, and a method must gain 1% between two that are 1,000 rounds apart or more. So an old run has more patience. A new coordinator, and the calm retry, each began a young one.

**Fix.** A run that is taken over, or begun again by the same method for the same aim, keeps its age. The test fails on `dd2d9d99`. It checks the spacing, since whether so marginal a job ends in peace depends on the machine. The tester's job is now certified, 3 times of 3.

**Cost.** Reports after a fault are as sparse as before it. A hopeless job may take a few seconds longer to be given up.

**Attempt to break it.** An independent tester's slow job was certified after each of 6 faults: a killed coordinator, worker, site or cluster, a pause and a drain. It still gave up, 3 times of 3, after giving way to a job of higher priority, and once in 6 while it only shared the processors with such jobs.
So every run that a job begins now has the job's age, and the tester's job is certified after giving way. That a job with little of the processor can be given up is [N57](N57-a-ragged-residual-was-taken-for-a-stall.md), which is open.
A second tester's run of the slow job was certified after giving way, 3 times of 3. The test's two cases passed 18 times of 18, ten of them on a shared core.
