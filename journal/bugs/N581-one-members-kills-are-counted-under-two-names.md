# N581 One member's kills are counted under two names

Status: open

Found by: the project's own fault test.

Tests: `tests/test_containment.py::test_a_member_that_has_workers_killed_for_its_memory_fails_after_a_few_deaths`

**How it showed.** A member whose chunk has its workers killed for their memory fails after 17 to 27 deaths of three workers, where 12 are allowed. It does fail, with the right reason.
The programs of `c0bd6c09` do the same on the same machine.

**Cause.** The workers' files of crashes name two suspects for the one allocation, and each is refused only after four deaths of one worker. What tells the two apart was not traced.

**Not fixed.** No fix was tried. The test keeps its limit and all its other checks, and is an expected failure in a run that passes the limit.
