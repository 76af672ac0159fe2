# N861 `seal` blesses a lost variable

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_a_lost_variable_is_missed_by_the_list_that_xarray_writes`, `tests/test_sealed_meaning.py::test_nor_is_one_sealed_that_lost_them_earlier`

**How it showed.** An unsealed store had lost `k_vertical`, which its consolidated metadata still listed. `seal` said nothing of it, and the heads were then off by metres. The changelog tells users to seal every store.

**Cause.** `seal` looked only at the folders that were there.

**Fix.** A first seal is refused while the list names a variable, or a `.zattrs`, that is gone.

**Cost.** Whoever deletes a variable on purpose from an unsealed store must update its list. To seal a sealed store again still vouches for every change, a lost variable too, and does not name it.
