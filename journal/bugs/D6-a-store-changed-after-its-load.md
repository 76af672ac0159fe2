# D6 An unsealed store that changed after the load was used without notice

Status: fixed

Found by: the independent review of durability at `9350df9`. Also by the review of groundwater (as G5).

Tests: `tests/test_changing_data.py::test_a_conductivity_is_refused_once_an_unsealed_store_has_changed`, `tests/test_changing_data.py::test_but_not_for_a_stray_file_that_has_come_since`, `tests/test_changing_data.py::test_nor_for_one_that_was_there_at_the_load`, `tests/test_changing_data.py::test_a_simulation_stops_where_its_unsealed_store_changes_and_goes_on_once_that_is_put_back`, `tests/test_changing_data.py::test_a_conductivity_on_a_model_that_has_one_multiplies_both`, `tests/test_tidying.py::test_a_simulation_that_is_sent_is_not_taken_up_on_a_store_whose_later_steps_have_changed`, `tests/test_changing_data.py::test_every_answer_is_of_the_data_that_was_meant_whatever_is_rewritten_and_reloaded`, `crates/layered/src/folder.rs::a_change_to_a_shard_is_seen_though_it_is_undone_before_the_reading_ends`

**How it showed.** After new recharge was written over the model's store, a conductivity times 1 gave 96.2 m for 48.0 m. As G5 it showed in the later steps of a running
simulation too.

**Cause.** Only a sealed store was compared with the hashes from its load.

**Fix.** Whoever makes blocks from a store says which bytes it read (`layered/src/reading.rs`). Those are held against the acknowledged hashes before a model or a job is
recorded, for a load, a night, a field and a time step alike. A store that a client sends or solves by itself is now hashed too. A member with `stresses` of its own is
still solved when only the store's stresses were written over. The tests fail on `9350df9`. In the reproductions of D6 and G5 nothing is made from the changed store.

Hashing the whole store before and after each step was not tried: it would cost a simulation the square of its length, and miss a change that is undone in between.

**Cost.** Each chunk that is read from an unsealed store is hashed. A shard that is read in parts is also read whole, once, by each worker that needs it.
The first member or step after a coordinator changes hashes the store once. An unsealed store that an
earlier version sent has no hashes, and must be loaded under another name for more steps or conductivities.

On 1.9 million cells and two workers, in turn with `9350df9` on a busy machine, a load took 0.49 to 0.55 s and a night's submission 0.06 to 0.08 s, before and after, sealed or not
(medians of three, twice). Large stores, shards and object stores were not measured.

**Random sequences.** `tests/random_changes.py` rewrites, seals, loads and deletes under a few paths and names, on one site. On `9350df9` 23 of its first 24 seeds fail. With the fixes, seeds 0 to 199
gave no wrong answer and no refusal without cause. Seed 37 first failed in the test's own clean-up, which asked for a batch that had gone with its last job, and passed once that was mended.

**Attempt to break it.** An independent review ran the reproductions again on the merged code: gone. After a load it dropped a variable, dropped chunks, changed a fill value and changed coordinates: each was
refused. It rewrote the same data, sealed it later, and added a mask and another variable: each gave the loaded model's heads. A change to a shard that was undone before the reading
ended went unseen. Now each part that was read is held against one whole reading of the shard, whose hash is the one that counts.
A later review ran some thirty nightly habits on `9350df9` and on the fixes. A stray file in a variable's folder, such as `.DS_Store`, now had a conductivity refused as if the store had changed. Such a file is passed over there.
A change to a variable's attributes is still refused, since they can change its values.
A third review compared that with `9350df9`. A stray file that has come since the load is passed over, sealed or not. If an unsealed store had one when it was loaded, and that had changed or gone, a conductivity was still refused, since the model's hash counted the file.
An unsealed variable's hash now leaves such files out. Two of the test's three cases failed before; the third seals the store afterwards, which still works. A hash that counts them is accepted too, and a store with one that `9350df9` had loaded took a load under its name and a night.
By reading, such an older model is still refused a conductivity once its stray file changes.
A fourth review had `9350df9` and `6d137ec4` load stores with and without stray files and seals. After the upgrade they loaded under their names and took nights and conductivities, and a night's key could be repeated, at least where the stray files had not changed.
