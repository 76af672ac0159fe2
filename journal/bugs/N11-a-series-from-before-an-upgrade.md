# N11 A series from before an upgrade gave its old answers, or could not be run again

Status: fixed

Found by: an independent review of the fix of [D5](D5-a-batch-gave-last-nights-results.md).

Tests: `tests/test_upgrading.py::test_a_series_of_a_build_whose_edits_meant_something_else_is_solved_anew_once`

**How it showed.** `9350df9` solved a batch that switches off a well in a water table, wrongly ([G7](G7-edits-miss-wells.md)). After the upgrade the same command ended with 0 and gave the
same 17.46 m, where 25.22 m is right, though the changelog says to solve it again. Kept time steps were refused every time, with the advice to choose another key, which a series cannot.

**Cause.** A batch's name and a step's key followed from the members as they are written, and those had come to mean other equations, or other derived models.

**Fix.** Both have an edition in them (`wire/src/json/series.rs`), which rises when that happens. The test uses what `9350df9` really stored, and failed before. The case above now gives 25.22 m.

**Cost.** Every batch, and all time steps that are given as edits, are solved once more when they are run again after the upgrade. An earlier batch still goes on, and `freewheel batches ID` collects it.

**Attempt to break it.** An independent review read the fix and reran both cases of its test, and found nothing. It staged no upgrade of its own.
