# N1072 Under a new coordinator, a simulation chose the model at a lost site

Status: fixed

Found by: two tests of `tests/test_rebalancing.py`, on a machine so crowded that their coordinators changed.

Tests: `tests/test_rebalancing.py::test_a_simulation_goes_on_at_its_twin_just_after_the_coordinator_has_changed`

**How it showed.** A site was lost, and the model had a twin without it. `simulate` gave up after a minute: "no worker at site0 can read the store". Nothing was lost.

**Cause.** Each coordinator counts a site's ten seconds of silence afresh. Until then the site is not absent, so the client went on with the first model, and never chose again.

**Fix.** Where there is a twin to choose, the client waits until each site of the first model has either answered or become absent.

**Cost.** Up to ten seconds.
