# T601 A water table at sea level could not come to rest, or start at rest

Status: fixed

Found by: an independent test of `c0bd6c09`. T602 is the same cause.

Tests: `tests/test_invariance.py::test_water_starts_at_rest_and_comes_to_rest_at_any_datum`

**How it showed.** A lowland that sank back to its ditches at 0 m stopped in its ninth month. A dry first day was not certified either (T602). Both passed at 30 m.

**Cause.** The default tolerance gave way to rounding only up to `1e-8 · ‖b‖` or 1e-4 of the flows. At the datum both vanish, but storage is rounded by the depth of its water. The supervisor measured by `‖b‖` too.

**Fix.** For heads that have not run away that limit is gone: a shift of the datum always lifted it, so it guarded nothing. The tolerance gives way to twice the measured rounding, and each row and each budget must still close.
Whether an aquifer is at rest now takes account of the rounding of storage, and the supervisor's yardstick is kept above the rounding.

**Cost.** The `atol` that such a job shows is no longer bounded by its `‖b‖`.
