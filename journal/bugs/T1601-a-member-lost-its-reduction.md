# T1601 A member that changed `initial_head` lost its `--reduction`

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_invariance.py::test_a_members_reduction_is_from_the_heads_as_it_has_changed_them`

**How it showed.** Its first step was certified at an `rtol` of 1e-8, with no warning. It had been asked for a reduction of 1e-5, and got 2e-5 to 6e-5.

**Cause.** The heads that a first step starts from were copied from the store as it is, so the reduction was dropped for such a member.
A member that changed `fixed_head` kept it, but measured it from the old fixed heads, which loosened it.

**Fix.** The workers apply the member's changes as they copy those heads. Such a batch has a new name, so that its old answers are not given again.

**Other places.** Two more tolerances give way, both by a documented rule that the certificate shows. `--atol` alone keeps the default `rtol`, as in SciPy.
A time step at rest has nothing to reduce, and settles for twice its rounding as its `atol`. Neither was changed.

**Cost.** None.
