# N86 A job on a model named `+N` was solved on model number N

Status: fixed

Found by: an independent tester who checked a record of clients' requests against the promises.

Tests: `tests/test_changing_data.py::test_a_name_with_a_plus_before_its_digits_is_not_taken_for_a_number`

**How it showed.** With `--rhs`, `--x0` or `--edits`, a job on the model `+2200` was certified on the model whose number was 2200. Its true residual was 8.9.

**Cause.** A load refuses only names that are all digits, but the look-up used Rust's parser, which also takes a leading plus.

**Fix.** Only digits are a number. The test fails on `dd2d9d99`.

**Cost.** None.

**Attempt to break it.** An independent tester ran the first case again, with 12 right jobs, and tried 12 more names that look like another model's number. Two were refused at the load, and the other ten were solved and deleted as themselves.
