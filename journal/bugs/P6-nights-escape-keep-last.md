# P6 Nights on models of their own escape `--keep-last` and `--from-job last`

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_repeats.py::test_nights_with_other_wells_in_a_water_table_run_on_one_model`, `tests/test_repeats.py::test_edited_wells_count_as_their_parents_and_no_other_job_or_model_goes`

**How it showed.** The nightly command runs on a valley whose wells pump from a water table and change each night. With `--keep-last 2`, five of five results stay, each with a whole model, and every night is told that there is no last job to start from.

**Cause.** `coordinator/expiry.rs` and `client/src/lib.rs` compare the job's own model, and nothing records which model that was made from.

**Fix.** A model that was made for other wells, by a night or by edits and outside any series, [stands in for](../../crates/protocol/src/catalog/derivation.rs) its parent under both options, and is deleted with its last expired job. The fix of G7 had brought edited wells under this bug too. Jobs with other coefficients still count on their own model, which they share: the document could be read either way, and this reading deletes nothing that was kept before.

**Cost.** `--from-job last` lists the models. Nights that an earlier build ran have no record of their parent, and stay until they are deleted.

**Attempt to break it.** An independent review found nothing deleted that should stay. With `--keep-last 1` it repeated each night's command and got the same job. A night without the option kept its result and model, and was fetched and verified after a restart.
A plain night started from a stand-in, and replaced it. Two queued jobs whose origin expired, model and all, were still certified, also with `--reduction`, which needs the guess.
By reading only: jobs with the same edited wells share a model, so one that is submitted just as that expires may be told that there is no such model. Nothing is lost, and a repeat makes it again.
The first test has the same conditions as when it was expected to fail. Its wait is now the usual 60 s, for 4 s, and no document promises a time.
