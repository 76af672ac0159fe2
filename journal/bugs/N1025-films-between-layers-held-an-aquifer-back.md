# N1025 Films between layers held a whole aquifer back

Status: fixed

Found by: tracing the rounds of `deep`, and of Europe in four layers.

Tests: `crates/iteration/tests/hard_ground.rs::a_water_table_that_cuts_across_many_layers_is_not_held_back_by_the_films_where_it_does`

**How it showed.** A model with many convertible layers took up to a third more sweeps, and solved nearly every column locally at each. The answer was right.

**Cause.** A film's steepness is given to the cycle as ground. A water table is thin wherever it passes from one layer to the next, so the cycle took all those lines for drains.

**Fix.** The layers beneath a film stand in for its steepness. [The journal](../other-ground.md#false-ground-under-many-layers) has the measurements.
