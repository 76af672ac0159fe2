# N546 The shortfall of an edited job lost its well

Status: fixed

Found by: an independent test.

Tests: `tests/test_what_ifs.py::test_a_well_that_falls_short_in_an_edited_job_is_named_and_whole`

**How it showed.** A screened well asked for 300 and got 154. After any edit in its block it had no name, asked for 150 and got 4.

**Cause.** That of [N544](N544-gradient-of-an-edited-job.md): bare values have no wells, and an edited withdrawal no longer had the rate by which its well is found.

**Fix.** The list takes the wells as edited, and the model's if the job has bare values.

**Cost.** One more local read for an edited block that has a failing well.
