# J50 A lost chunk of an unsealed store was solved as no river

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_a_lost_chunk_of_a_river_is_refused_in_a_model_and_in_a_night`, `tests/test_stated.py::test_a_lost_variable_is_missed_by_the_list_that_xarray_writes`, `tests/test_sealing.py::test_chunks_that_the_writer_left_out_are_refused_until_the_store_is_sealed`

**How it showed.** A store lost a chunk of `river_stage`, and was certified 3.83 m off.

**Cause.** Only `recharge` and `well_rate` refused an absent chunk. Other variables warned at a load, and not at all in a night.

**Fix.** `Variable::read`, through which every door goes, refuses it, and names `freewheel seal`. A variable that the consolidated metadata lists must be there. [The decision](../stated-and-absent.md) has the exceptions.

**Cost.** A store with wholly empty chunks must be sealed, or written with them.
