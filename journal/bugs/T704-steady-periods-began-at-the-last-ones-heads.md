# T704 Imported steady periods began at the last one's heads

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_imported_models.py::test_a_pond_stays_where_the_period_before_left_it`

**How it showed.** A pond that nothing holds in the first of two steady periods stood at 30 m, its level in the second. MODFLOW leaves it at 45 m.

**Cause.** Any steady step may turn out to be a spin-up, so each one's heads became `initial_head`.

**Fix.** If no transient step follows, and the steps differ, the store has the first one's heads.

**Cost.** None.
