# N494 A deposed coordinator hung for good

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/src/story/scenes/store.rs::a_lead_that_has_yet_to_learn_that_it_no_longer_coordinates_does_not_hang`

**How it showed.** Seed 2740007655 never ended, and its clock stood at 6.03 s. A real worker's protocol thread would have spun until it was killed.

**Cause.** A worker was its site's lead and the coordinator, and was cut off in the midst of a write. It then heard its successor's delta for the same version, before it knew that it was deposed.
As the coordinator it told itself its own delta, and as the lead the successor's. Both have one topic, so each was news, and the worker's poll never returned.

**Fix.** A coordinator tells its own worker no delta once that has one of a later term. The seed no longer meets the case. The scene hangs with the fix taken out.

**A wrong guess.** Four other seeds had run out of processor time, all on [the edge of rounding](N41-tolerance-just-above-rounding.md), and we first took this for a fifth. A sweep needs a limit on time, and each seed that meets it needs a look.
