# N490 The simulator's second disaster came before the first was repaired

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/tests/seeds.rs::results_outlast_racks_and_sites_and_their_spares_give_way`

**How it showed.** In `--disaster` 2730004006, a block of a model's right-hand side was on no disk after two losses of two machines each.

**Cause.** The simulator was wrong. The block had two copies at its site and one at another. The first loss took one, and the second came 3 s later and took the others.
The story waits for all spares between two disasters, but took any two machines for enough. No promise covers three holders within the time of a repair.

**Fix.** The story now demands three machines wherever there are two sites, and fails if they do not come within its minute.

**Cost.** None. The check asks for more than it did.
