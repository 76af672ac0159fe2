# D12 Commands that delete their own earlier jobs could not be run again

Status: fixed

Found by: the independent review of durability at `9350df9`. Also by the outside check of the promises (as P7), the review of groundwater (as G19) and the review of operators' changes and mistakes (as O12).

Tests: `tests/test_tidying.py::test_a_nightly_command_gives_its_job_again_whatever_has_become_the_last`, `tests/test_tidying.py::test_steps_that_are_discarded_go_on_where_they_stopped_and_give_the_whole_table`, `tests/test_tidying.py::test_a_simulation_that_is_sent_goes_on_where_it_stopped`

**How it showed.** `submit --from-job last --keep-last 1 --key K` was refused the second time (also P7). `simulate --send --keep-last` solved all again and then failed
(G19). Time steps with `--discard` began again from the first (O12).

**Cause.** `last` was worked out anew from the jobs as they were by then. A step's key had the number of the job before it, which had been deleted.

**Fix.** If the key has a job, `last` is that job's own `from_job`, also for a matrix of right-hand sides. A series that deletes has keys by place
([B1](B1-a-series-deleted-anothers-results.md)), and goes on from the latest job that is left. `series` notes each step's line in the user's home before its job is
deleted, so the lines and the table are those of one run. If a note or a file of `--out` is missing, it begins a new attempt and clears the unfinished one away. The tests
fail on `9350df9`. The reproductions of D12, P7, G19 and O12 find the bug gone.

**Cost.** A few kB of notes and one sync for each step, under `~/.freewheel/series`, which nothing removes. A job has `from_job` in the API, and the list of jobs takes
`key` and `after`.

**Attempt to break it.** An independent review ran the reproductions again on the merged code: gone. It killed `series --discard --out` about 110 times and `simulate --send` about 40 times, at random moments. The values
were those of an undisturbed run, and only the origin and the kept steps were left. Nightly commands with stresses and with edits gave their jobs again, the first night too.
