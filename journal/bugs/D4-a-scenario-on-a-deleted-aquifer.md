# D4 A conductivity scenario was solved on the aquifer of a model that was deleted

Status: fixed

Found by: the independent review of durability at `9350df9`. Also by the review of groundwater (as G3).

Tests: `tests/test_changing_data.py::test_what_is_derived_from_a_model_does_not_outlast_it_under_its_name`, `tests/test_changing_data.py::test_steps_with_rows_of_their_own_are_of_the_model_that_has_the_name_now`, `tests/test_changing_data.py::test_the_key_of_a_deleted_night_with_a_model_of_its_own_takes_another_night`, `tests/test_changing_data.py::test_every_answer_is_of_the_data_that_was_meant_whatever_is_rewritten_and_reloaded`, `tests/test_upgrading.py::test_the_key_of_a_job_on_a_model_that_an_earlier_build_derived_can_be_repeated`

**How it showed.** A corrected aquifer was loaded under a deleted model's name. The same scenario was certified at 49.381 m, where 27.931 m is right. It was found again
as G3. A simulation's steps, and a night under a key that was free again, were refused for the same reason.

**Cause.** A derived model was named after its parent's name, and outlives its parent.

**Fix.** Every derived model is named in one place, by the hash of its parent's number and of all else that it is made from (`client/derived.rs`). The tests fail on
`9350df9`. The reproductions of D4 and G3 give 27.931 m and 20.642 m, which are right.

**Cost.** The names have changed: `years@3` is `years@3+…`. Models that an earlier version derived get no new jobs. Repeating the key of a job on one stores its like
under the new name.

**Attempt to break it.** An independent review ran the reproductions again on the merged code: gone. On a cluster that `9350df9` had filled, the new names made it refuse to repeat the key of a job with edits or a
night's wells, and to run kept time steps again. A model that an earlier version derived now stands for one with the same hashes and layout when a key is repeated. For the steps,
see [N11](N11-a-series-from-before-an-upgrade.md).
