# N943 One rack of three could hold most voters

Status: fixed

Found by: an independent test of [the voters](../one-majority.md), before they were released.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_site_of_three_racks_works_without_any_one`

**How it showed.** At a lone site with three racks of two, the voters were the first three machines by name. Losing the first rack stopped every answer, though `status` said that results would survive it.

**Fix.** A lead gives a replica to one machine in each rack first, and the coordinator chooses voters likewise. The tester's script failed before that and passes now. The scene was not run without it.

**What let it through.** The simulator's stories ask the product which faults its voters can bear, so a bad choice of voters passes them. That is still so.
