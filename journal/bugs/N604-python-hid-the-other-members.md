# N604 Python's `scenarios` hid the other members when one was lost

Status: fixed

Found by: an independent test.

Tests: `tests/test_own_answers.py::test_nor_does_it_in_python`

**How it showed.** It raised at the lost member, and gave none of the answers that it had read. With `discard` their jobs were gone.

**Cause.** Members were turned into outcomes one by one, up to the first error.

**Fix.** It still raises, as its callers rely on. The error names every member with no answer, and has the others as `outcomes`. So it is for `steps`.

**Cost.** None.
