# O7 Output that could not be written was cut short, with status 0

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_writing.py::test_output_that_cannot_be_written_is_a_failure_and_costs_no_result`, `tests/test_writing.py::test_help_that_cannot_be_written_is_a_failure`

**How it showed.** `fetch JOB > x.txt` on a disk that filled wrote 1,122 of 7,200 values, and exited with 0.

**Cause.** `print` ignored every error, where only a broken pipe was meant.

**Fix.** Any other error ends the command with 1 at once, before `--discard` can delete what was never told. A worker's one line of output stays exempt. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review sent seven commands' output to `/dev/full`, and each ended with 1. Only `--help` and `--version`, which the parser prints, still ended with 0. They now end with 1 too.
A second review tried eight ways of asking for help, the version or completions. Each ends with 1 on `/dev/full` and with 0 otherwise, and a closed pipe is still no failure.
