# N682 Another user's job closed a field to everybody but its owner

Status: fixed

Found by: an independent test of `95704dc2`.

Tests: `tests/test_places.py::test_a_field_stays_open_when_another_user_has_used_it_too`

**How it showed.** Bob ran a job with a field of Ada's. Readers then lost the screened heads of both jobs, and his same submission was refused.

**Cause.** A field was read by the right of the owner of the latest job that named it, and Bob had none of his own.

**Fix.** The owners of all such jobs count, as those of models do.

**Cost.** A user who reads another's field has the worker look through all jobs, at most once in five seconds.
