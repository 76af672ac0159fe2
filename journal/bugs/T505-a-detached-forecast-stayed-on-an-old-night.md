# T505 A detached forecast stayed on an old night

Status: fixed

Found by: an independent test.

Tests: `tests/test_kinds.py::test_a_detached_forecast_follows_the_nights_after_one_was_interrupted`

**How it showed.** One forecast was interrupted. Every later `series --from-job last --detach` then got that old one, with no warning.

**Cause.** Steps kept their start until a command had read them to the end, which a detached one never does.

**Fix.** They are kept only for a command that waits for them. A detached one begins anew from a newer night, and warns like any other.

**Cost.** None.
