# N23 `authority` and `seal` can leave half a set of files in the way

Status: fixed

Found by: the test of every writer.

Tests: `tests/test_every_writer.py::test_a_command_that_is_killed_leaves_the_old_or_the_new`, `tests/test_every_writer.py::test_a_store_that_could_not_be_sealed_for_want_of_space_is_still_solved`, `tests/test_sets_of_files.py::test_credentials_appear_whole_and_private_or_can_be_made_again`, `tests/test_sets_of_files.py::test_part_of_a_set_of_credentials_is_left_alone_and_is_not_called_usable`, `tests/test_sets_of_files.py::test_a_store_whose_sealing_is_killed_is_as_it_was_or_is_wholly_sealed`

**How it showed.** After `authority` was killed as it wrote, the next try said that the folder "already holds credentials; use them", though it had no `authority.pem`. After `seal` had run out of space,
a store that had been sound was refused. Nothing is lost, and neither passes for whole.

**Cause.** Each gives one file after another its final name, before the rest are written.

**Fix.** `authority` writes its files as one set, as in [N20](N20-gallery-mixes-two-systems.md), also in a folder that has other files. Part of a set that is there already is left alone, and is called what it is.
`seal` hashes everything before it writes. In a store without seals it then gives every variable a provisional seal. Those count for nothing until the first is replaced by a final one, so one write seals the whole store.
Drafts alone would not have done against a kill between their renames, nor at an object store. The tests of every writer were expected failures until this fix.

**Cost.** The first sealing of a store writes each seal twice. Final seals are byte for byte as before.

**Attempt to break it.** An independent review killed `seal` at four of its renames, before and after the first final seal. Each store was read by xarray, solved, and sealed again.
It killed `cluster up` just after the switch of its credentials was turned, and the next `cluster up` solved a model. It found nothing. CI's table again tries each name that `authority` makes: see [N20](N20-gallery-mixes-two-systems.md).
