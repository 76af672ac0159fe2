# N160 A chunk that every unsealed copy left out was taken for empty

Status: fixed

Found by: trying the siblings of N182.

Tests: `tests/test_identity_across_sites.py::test_a_chunk_that_every_unsealed_copy_declares_left_out_is_not_taken_for_empty`

**How it showed.** Two sites each cut down and declared their copy, and both left out a chunk of `fixed_head`. The model was loaded without that boundary, with only the warning of an unsealed store.

**Fix.** A chunk that every copy declares is refused by name. One that some copy lacks without declaring it is empty, as in any unsealed store.

**Cost.** With no seal a declaration also lists the chunks that are truly empty. So an unsealed store that has some, and whose copies are all declared, is refused too. The cure is to seal it first.
