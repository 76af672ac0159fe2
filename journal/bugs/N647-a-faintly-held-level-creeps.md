# N647 A level that is faintly held may creep until the time limit

Status: open

Found by: tests of the fixes of N638 and N639.

Tests: `tests/test_budgets_of_parts.py::test_tiers_brings_wide_thin_cells_down_from_their_drains`

**How it shows.** `--method tiers` had not ended after 150 s on [N638](N638-idle-drains-excuse-an-open-budget.md)'s wide, thin cells, which it used to certify wrongly. The default method takes under a second.
By default, two jobs of six on [N639](N639-a-fed-pocket-is-told-no-solution.md)'s pocket in nine blocks had not ended after 30 s. In one block it is certified at once.

**Cause.** Not confirmed. An idle drain keeps a small slope, and 264 of those may far outweigh the one true boundary, so that each sweep closes little of the gap. The pocket may have another cause.

**Tried.** Longer limits, and other methods and cuts. No fix yet.
