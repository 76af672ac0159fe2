# D5 The same batch on new files at the same paths gave last night's heads

Status: fixed

Found by: the independent review of durability at `9350df9`. Also by the review of groundwater (as G2).

Tests: `tests/test_changing_data.py::test_a_batch_on_new_files_at_the_same_paths_is_solved_anew_and_one_on_the_same_files_is_not`, `tests/test_changing_data.py::test_a_member_whose_store_changes_before_its_turn_or_is_missing_fails_alone`, `tests/test_changing_data.py::test_time_steps_on_a_new_field_at_the_same_path_are_solved_anew`, `tests/test_changing_data.py::test_every_answer_is_of_the_data_that_was_meant_whatever_is_rewritten_and_reloaded`

**How it showed.** With new `stresses` and a new `field` at the old paths, `series` ended with 0 and gave 60.1 and 57.4 m for 96.2 and 85.4 m. It was found again as G2.

**Cause.** A batch was named by the hash of its plan, which had only paths.

**Fix.** Each store that a member names is hashed when the series is begun, and the hashes are part of the plan (`client/pinning.rs`). Other contents are another batch,
and the same contents solve nothing twice. A member whose store has other contents at its turn is refused, so no batch mixes two nights. A store that cannot be read fails
only its members. Time steps with a `field` have the hash in their keys. The tests fail on `9350df9`. The reproductions of D5 and G2 now give the right heads.

**Cost.** Beginning a batch reads each of its stores once more. Each takes its path and 70 bytes of the plan's 768 kB, of which a conductivity's empty fields give back up
to 52. If one store is changed or mended, all members are solved again, as another batch.

**Attempt to break it.** An independent review ran the reproductions again on the merged code: gone. It found that the same batch after an upgrade gave the answers from before: [N11](N11-a-series-from-before-an-upgrade.md).
By reading, it found no store that a member can name and that is not hashed.
