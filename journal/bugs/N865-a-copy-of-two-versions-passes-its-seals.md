# N865 A copy with variables of two versions passes its seals

Status: fixed

Found by: an independent test.

Tests: `tests/test_sealed_meaning.py::test_a_copy_whose_update_stopped_between_variables_is_refused`

**How it showed.** An update of a copy stopped between variables, and left Monday's `k` among Tuesday's others. It solved to 30.8 m, where Monday gives 23.5 and Tuesday 25.9, and `seal --check` passed.

**Cause.** Each variable has its own seal, and they shared only the list of names.

**Fix.** Each seal records the hash of all the variables. A store whose seals disagree on it is refused when it is first named.

**Cost.** Every seal changes when any variable does, so all must be copied. A store is refused for the moment in which it is being sealed anew. Older seals, and those of written results, have no such record.
