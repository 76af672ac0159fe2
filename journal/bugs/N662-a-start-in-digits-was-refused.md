# N662 `start_time=20200101` was refused beside times in days

Status: fixed

Found by: a trial of a lead that an independent test had left.

Tests: `tests/test_misread_input.py::test_a_date_in_digits_only_labels_times_that_are_numbers`

**How it showed.** A model with the times 1 and 2 was refused, because its start was not before them.

**Cause.** Every number was taken to be on the clock of `time`.

**Fix.** A date in eight digits with no unit is a label, as any other date is beside plain numbers, if the first time has fewer digits. Any other late start is still refused.

**Cost.** None.
