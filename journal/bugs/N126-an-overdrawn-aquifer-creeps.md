# N126 An aquifer that is drawn down under dry layers creeps

Status: open

Found by: `bench/regional`.

Tests: `tests/test_regional_models.py::test_an_aquifer_that_is_drawn_down_under_dry_layers_takes_few_more_sweeps_than_another`

**How it shows.** Where wells draw a deep aquifer down by 50 m or more, and dry the layers above it, a job in several blocks takes 60 to 150 sweeps or more. The answer is right.

**Cause.** The whole aquifer sinks by a tenth of the way at each sweep, because a water table that falls conducts less, and the symmetric slopes leave that out.
[Exact linear solves take as many steps](../dry-ground.md#an-aquifer-that-creeps), so it is not the coarse matrix, as we first believed. A cure needs levels that are not symmetric.

**What was tried.** Momentum takes off up to 40%. [The journal](../local-solves.md#the-tier-above) has what did not help.
[Cheaper local solves](../cheaper-local-solves.md) and the changes that came with them took the test's model to 43 to 49 sweeps, but `deep` at 26 million cells still takes 73.

**Now.** With [leaps, and less ground where points creep](../real-ground-solves.md), the test's model takes 46 to 49 sweeps in six blocks. In one it takes 52 to 55, where it took about 100.
That is so near the mark of 50 that the test may pass by chance, and so it is not strict.

With [joint solves](../joint-solves.md) that model takes 17 rounds in six blocks, and 31 in one. They reach only water of up to 65,536 rows, and a larger model that creeps was not run.
