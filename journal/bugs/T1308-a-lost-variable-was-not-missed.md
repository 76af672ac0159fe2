# T1308 A lost variable was not missed

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_a_store_that_does_not_list_its_variables_needs_its_seal`

**How it showed.** An unsealed store with no consolidated metadata lost the folder of `recharge`, and was certified without rain.

**Cause.** Its files are those of a model that never had any.

**Fix.** [One rule](../complete-stores.md): an unsealed store must list its variables, and have just those.

**Cost.** A store that was written with `consolidated=False` needs its seal.
