# N64 The deaths of a job that is not yet committed do not add up

Status: open

Tests: `tests/test_containment.py::test_an_abort_in_a_unit_ends_its_job_after_a_few_deaths_and_for_good`

**How it showed.** On a loaded machine, a job with an abort planted in its set-up killed three workers 8 times, where the test allows 6, in 2 runs of 13. It still ended with the reason, and a sound job then converged.

**Cause.** Deaths are counted by the job's number ([H2](H2-a-panic-crashed-every-worker.md)), and a job is set up while it is still being committed. If it kills the coordinator first, the client's repeat gets a new number.
In one such run the workers' notes named four numbers for the one job. By reading, nothing bounds that but a commit that wins the race, and the client's patience.

**An attempt that failed.** The coordinator started no job before its commit while any site reported a defect. One run in 24 still had 9 deaths, under three numbers, probably since the new coordinator had not yet heard from the worker that died. That was taken out.
To start no job before its commit should cure it, at the cost of a round trip for every job. That has not been tried.

**Attempt to break it.** There is no fix to attack.
