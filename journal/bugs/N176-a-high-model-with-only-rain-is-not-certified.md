# N176 A high model whose `b` is only rain may not be certified by default

Status: fixed

Found by: [an independent review](../review-of-one-answer.md).

Tests: `tests/test_terrains.py::test_a_high_hillslope_with_only_rain_and_drains_is_certified_by_default`

**How it shows.** Two of 40 small models, both 4,000 m high, end with "rounding in float64 alone may exceed the tolerance", and name an `rtol` of 3e-8 or less that can be met. `c3f1440b` does not certify them either.
A plateau with drains of 1e7 m²/d fails so at a datum of 0 or 4,000 m, and passes at −4,000 m. No wrong answer is given.

**Cause.** The default tolerance gives way to rounding, but by [a documented promise](../../docs/accuracy.md#in-a-groundwater-model) never beyond `1e-8 · ‖b‖`. There `b` is the residual of heads of zero.
If those lie under every bottom and every drain, it is little more than the rain.

**The fix.** Unless heads may have run away, the tolerance gives way up to the greater of that and 1e-4 of the outer flows. **This changes promise K2.** It still gives way only to twice the bound on rounding, and the demands on each row and on the budget stay.
The same model was always certified so at a datum where `b` is large. Lifting the limit altogether for heads that are in place was simpler, but would have left no bound that a user can state.
