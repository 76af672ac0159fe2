# N49 A load that joined another was confirmed by that one's old receipts

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/src/story/scenes/storage.rs::a_load_that_joins_another_is_not_confirmed_on_a_machine_that_died_before_it`, `crates/simulator/tests/seeds.rs::a_load_is_confirmed_by_receipts_of_its_own`

**How it showed.** In the new seed 96007492, a user began a load 76 ms after a machine had been destroyed, and was told that the model was stored while one block had a single copy. Nothing was lost.

**Cause.** A receipt counts only if its holders have shown life since it was asked for. A second load of the same model joined the first one's draft, and took receipts that were older than itself.
That can pass only until the dead machine is missed, and the copy is then made again.

**Fix.** A load that joins another asks for new receipts (`coordinator/models.rs`). The first test fails without that.

**Cost.** All who wait for that load may wait for one more round trip between sites, for each that joins.

**Attempt to break it.** An independent review began 24 loads of one model 50 ms apart, twice, on three sites without delays. All got the same model, and none waited long. Slow links were not tried.
