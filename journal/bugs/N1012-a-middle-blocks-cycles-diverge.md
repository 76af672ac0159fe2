# N1012 A middle block's cycles diverge

Status: fixed

Found by: [two nights of two billion real cells](../where-the-time-goes.md#8-is-real-ground-certified-now).

Tests: `crates/iteration/src/tiers/upper/tests.rs::levels_on_which_the_cycles_diverge_are_built_again`

**How it showed.** The residual leapt by ten digits or more, again and again, and the warm night was not certified.

**Cause.** A large unit only adds grown links to its levels. Where a few have grown manyfold, a cycle on those levels can lead uphill.

**Fix.** Such a cycle is cut back to the least energy, and [the levels are built again](../slow-places-at-full-size.md#levels-that-diverge).
