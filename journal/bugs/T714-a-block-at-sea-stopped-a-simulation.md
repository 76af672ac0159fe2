# T714 A block that is all sea stopped a simulation

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_coasts.py::test_a_block_may_be_all_sea_in_any_step`

**How it showed.** The second step of a model that is 60% sea ended with "the heads before this step do not fit its rows", by every route.

**Cause.** A tile gets its storage from its first free cell. One with none looked like a steady model's, which can take no past.

**Fix.** A tile with no free cell has reservoirs that hold nothing. Nothing that is stored changes, so models that are loaded already work too.

**Cost.** None.
