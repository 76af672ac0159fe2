# V1 A scenario on a transient model answered for its first step

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_requests.py::test_a_transient_model_takes_no_job_that_would_answer_for_one_step_alone`, `tests/test_requests.py::test_what_a_series_would_ignore_is_refused`

**How it showed.** A well on a model of twelve months gave a certified 21.10 m, with no time. Month 12 has 17.95 m.

**Cause.** A transient model is stored as its first step, and a simulation submitted that step as a plain job. So no route could tell the two apart.

**Fix.** Every step names its `time_step`, and `POST /v1/jobs` refuses a job on such a model without one. A series is refused before it solves its origin.
The model of a later step that `--send` made is whole, and its name says which step it is, so it still takes jobs.

Three siblings are refused too: `storage` beside `scenarios`, a `conductivity` with neither factor nor field, and `--zone row=1,row=2`. Each was passed over in silence.

**Independent attempt.** A transient model was given stresses, a right-hand side, a guess, edits, a conductivity, scenarios, steps and a batch, and through the API most of those beside a `time_step`. Each was refused with its reason. Step 0 had the right head, also from a later step's result.
