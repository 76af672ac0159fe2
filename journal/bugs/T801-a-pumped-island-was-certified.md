# T801 An island with a well and no inflow was certified

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_invariance.py::test_what_cannot_balance_is_never_certified_and_the_job_says_why`

**How it showed.** Its cells were 5 km by 2 m, at 1,500 m. Its budget was open by 100%, and `verify` passed. At a datum of 0 it was called inconsistent.

**Cause.** An island had a budget only if some flow was 1,000 times the rounding of its cell's row, which includes the faces within the island and grows with the datum. And that budget was asked for only where the tolerance had given way,
so a well under `rtol` of the mainland's flows passed at any datum.

**Fix.** An island's sources are summed by themselves, with the most that its outlets could take. If no heads can balance those, to the relative tolerance of their own sizes, no vector passes, in a job or in `verify`. The job ends at its first snapshot and names the place.
An island that can balance must close its budget under every tolerance, and only the rounding of its outer flows is allowed for. An aquifer at rest had no budget either, and is now held to the sum of its rows' rounding.
An anchor that carries water under the rounding of a stiff lake is found by the open budget, and let go. [The journal](../datum-and-budgets.md) has the design.

**Cost.** The rows of a linear model's islands are read once more in each tally. A small island may ask for more sweeps than the mainland needs. One whose sources nearly balance needs an `rtol` as large as the miss.
