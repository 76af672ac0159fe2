# H2 An island of one cell crashed every worker, as any panic in a unit would

Status: fixed

Found by: the independent review of hangs and crashes at `9350df9`.

Tests: `tests/test_containment.py::test_a_block_whose_only_free_cell_is_an_island_in_a_sea_of_fixed_heads_is_solved`, `tests/test_containment.py::test_a_panic_in_a_unit_ends_its_job_with_the_reason_and_kills_nobody`, `tests/test_containment.py::test_an_abort_in_a_unit_ends_its_job_after_a_few_deaths_and_for_good`, `tests/test_containment.py::test_no_number_of_kills_from_outside_is_counted_against_a_job`, `tests/test_containment.py::test_a_panic_ends_a_job_that_has_waited_while_many_later_ones_failed`, `tests/test_containment.py::test_an_export_whose_writing_fails_ends_with_the_reason_and_leaves_no_store_that_opens`, `tests/test_containment.py::test_a_request_whose_handler_fails_is_answered_with_the_reason`, `tests/test_containment.py::test_a_panic_in_the_making_of_a_step_ends_its_simulation_with_the_reason_and_kills_nobody`, `tests/test_containment.py::test_a_job_that_is_refused_for_its_models_rows_is_told_why_although_its_upload_is_dropped`

**How it showed.** A coast with one free cell out at sea aborted `solve`. On a cluster all nine workers crashed, 106 times in 40 s, while the job said `running`.

**Cause.** A cell on a coarse line followed point 0 in place of an end that is no point, and this frame had no points. And every panic aborted the process, whose units then went to the next worker.

**Fix.** A follower's end may be absent. A task runs within a boundary that catches a panic (`node/src/containment`). The task owns its unit, which is dropped with it; the host does no more for that job, and reports the reason (`protocol/src/defect.rs`).
The coordinator ends the job, and no later job takes over its set-up. A worker that aborts or touches bad memory notes its task's job from the signal's handler, and reports that at its next start. Two such deaths end the job.
A signal from outside leaves no note, so faults count for nothing. A failed allocation that is within the worker's limit is left to [the lesson of growth](../room.md), since another job may have taken the memory.
The test of the island fails on `9350df9`. The others plant their failures through `crates/cli/examples/defective.rs`. The review's reproduction finds no abort in 8 solves, and no crash on its cluster.

**Cost.** Profiles and sites' states have one more field on the wire. A panic that only some rare order of events provokes now ends its job, where a successor might have got past it. A panic in the protocol's own thread still ends the process.

**Attempt to break it.** An independent review found that only the 16 culprits with the highest numbers were remembered. So a job that had waited while 16 later ones failed was forgotten at each panic: it panicked 70,000 times in 30 s, and did not end.
Now no culprit whose work is still wanted is forgotten. It also planted a panic and an abort in an export's write: each ends with the reason and leaves no store that opens, and the next export works.
It read the tasks and the handlers for state that a caught panic could leave half changed, and found none.
A second review added the planted failures that no test had: an abort in a sweep, and a panic and an abort in a handler. The last found a hole: an upload whose check aborted the coordinator came back under a new dataset, so its crashes never added up, and it ended only when the client gave up.
They are now counted by the rows. The review also put extreme values in each field of 22 requests, one at a time, and no worker died or panicked.
A third review planted a panic in the making of a time step. The simulation failed with the reason and nobody died, which is now a test. An abort there ended it with the reason after 13 deaths among three workers.
A third review planted that abort in every one of 3 and of 12 blocks. The loads ended with the reason, after 11 and 15 deaths. But once a worker had panicked in opening a model's rows, a job with edits was tried for two minutes, and told that its upload was forgotten.
The refusal had dropped the upload, and the worker that was asked had asked again before it answered. It now passes on the first refusal, and so it does one for memory, which was not staged. A fourth review staged both, with a right-hand side, a guess and edits, and the defect through every worker. Each was refused at once with the cause, and solved once the name meant a sound model that fitted. Jobs on such a model stayed refused after the planted defect had gone, until the workers were restarted.
It also found [N64](N64-deaths-before-the-commit-do-not-add-up.md).
