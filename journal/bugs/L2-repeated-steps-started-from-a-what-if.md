# L2 Time steps that were run again started from somebody's what-if

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_origins.py::test_steps_from_the_last_job_go_on_from_it_until_they_have_ended_and_a_night_has_come`, `tests/test_origins.py::test_steps_take_no_job_of_another_series_for_the_last`

**How it showed.** `series STEPS --from-job last` was interrupted, a batch ended, and the same command wrote heads 14.5 m away over its first run's files.

**Cause.** The command worked `last` out anew each time, and the result was part of the series' identity.

**Fix.** A series is known by what was asked, and its origin is a fact that the cluster holds.

- A batch's plan says `from_last`, and its name leaves the origin out. The route fills that in once, and the record keeps it.
- Steps that are given as edits have no record but their jobs. Their keys carry the origin's number and the hash of its heads (`client/trail.rs`).

**When do steps begin anew?** The same command is also a nightly forecast, which must follow the nights.

| Rule | Why not |
| --- | --- |
| Never | A forecast would give its first night's heads for ever |
| Once they have ended | A repeat after a what-if would still write over the files |
| Once they have ended, and any job but a member is newer, and then from the newest of all | Built first, to keep the documented `last`. An independent test broke it: a first run still took a what-if for its past, and the start that a batch solves for itself counted as a night |
| **Once they have ended, and a job that was submitted by itself is newer, and then from that** | Chosen. If a newer job is passed over, a warning names both |

**Cost.** Steps from `last` list the jobs that are newer than their model, and share no job with a series that begins alike.
A what-if by `submit --edits` cannot be told from a night, so steps that have ended do follow it.

**Independent attempt.** Thirty steps were killed four times, with a what-if and a night that deleted their start after each, with and without `last` and `--discard`. They ended within 1e-12 m of a calm run. Two copies of the same steps ran at once, and both ended well.
Steps that had ended did start again from a what-if, if that had solved its own start or a night had come before it. That has been mended.
Of two copies of one batch with `--discard`, one printed every result and the other ended with "there is no job".
