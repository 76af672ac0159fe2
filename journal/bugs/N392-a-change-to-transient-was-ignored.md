# N392 A change to `transient` was ignored

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_transient_cannot_be_changed`

**How it showed.** A member with `{"variable": "transient", "set": 0}` was certified with the heads of the unchanged model.

**Cause.** The flags are read when the store is opened, before any change is attached. Every variable counted as changeable unless it was listed.

**Fix.** It is refused, like `convertible`.
