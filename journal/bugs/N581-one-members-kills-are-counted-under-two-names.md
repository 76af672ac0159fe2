# N581 One member's kills are counted under two names

Status: fixed

Found by: the project's own fault test.

Tests: `tests/test_containment.py::test_a_members_kills_count_together_whichever_worker_coordinates`, `tests/test_containment.py::test_a_member_that_has_workers_killed_for_its_memory_fails_after_a_few_deaths`

**How it showed.** A member whose chunk has its workers killed for their memory failed after 17 to 27 deaths of three workers, where 12 are allowed. The workers' files of crashes named two suspects for the one allocation.

**Cause.** A request's suspect was made from its whole URI. A coordinator submits a member to itself without a connection, and that URI has its own address. So each coordinator began the count anew.

**Fix.** Only the path and the query count.

**Cost.** None.
