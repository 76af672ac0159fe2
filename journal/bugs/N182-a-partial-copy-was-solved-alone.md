# N182 An unsealed partial copy was solved by itself

Status: fixed

Found by: an independent attempt to break the readers, with files from other programs.

Tests: `tests/test_saved_stores.py::test_a_partial_copy_is_not_solved_by_itself_though_no_seal_misses_its_chunks`

**How it showed.** A copy was cut down, declared by `seal --partial`, and then solved on one machine or loaded at one site. The chunk of `fixed_head` that it left out was read as empty.
The heads were certified 0.74 m out, with only the usual warning of an unsealed store. A sealed copy was refused.

**Cause.** A declaration was read only to excuse a copy that another site was compared with.

**Fix.** A declared copy is refused unless some copy that is read has one of the chunks which it leaves out (`Inventory::check_completed`). All of them cannot be asked for, since with no seal
the declaration also lists those that are empty everywhere. A chunk that every copy lists is [N160](N160-a-chunk-that-every-copy-left-out.md).
