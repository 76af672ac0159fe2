# N400 A grown simulation took its first store again, and then lost its exported heads

Status: fixed

Found by: an independent review of growing simulations.

Tests: `tests/test_growing.py::test_one_that_has_grown_refuses_the_store_that_it_began_with`, `tests/test_growing.py::test_a_store_that_cannot_grow_stays_as_it_was`

**How it showed.** A simulation grew from three times to five. Its store was put back to the three, which was accepted, and then given another fourth time. The finished store of `--out` was written over.
With `--discard` it no longer opened, and the error advised removing it, although it had the only copy of those heads.

**Cause.** A store with the model's own hashes was never held against the series' record, so the shorter one replaced that. And an export took a finished store apart before it knew that it could finish it again.

**Fix.** A shorter store is refused. A finished store's state is replaced only if the state before it is of the same run.
