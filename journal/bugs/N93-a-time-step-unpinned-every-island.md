# N93 A time step unpinned every island

Status: fixed

Found by: an independent tester of the clients and connectors, and another of the core.

Tests: `tests/test_pins.py::test_a_closed_part_keeps_its_level_in_a_time_step_unless_it_has_storage`, `tests/test_edits.py::test_an_island_keeps_its_level_unless_a_river_or_storage_is_in_its_own_cells`

**How it showed.** With storage in the top layer only, `series.steps` certified an island of a lower layer at −7,767 m. The same edits as a scenario gave 18.5 m. A matrix's closed half reached 5.6 million.

**Cause.** Any step took out all pins, as if every cell had storage. A part that has none is still singular. [N14](N14-an-edit-unpins-closed-parts.md) had mended that for `add_diagonal` alone.

**Fix.** Storage counts as an addition to the diagonal, and a pin goes only if a row of its own part gets one, as [N94](N94-an-edit-beside-an-island-unpinned-it.md) decides.
Edited models have new names, and series a new edition, so that no earlier answer is given again but to a repeat of its key.

**Cost.** That of N94. The first job on an edited model takes one more request. A model that an earlier version edited, and whose pins would now differ, cannot be restored by a repeat once every copy is lost: use a new key.

**Attempt to break it.** An independent tester held 278 certified random steps and scenarios on layered models and matrices against a direct solution, and none was wrong. But a step that loses both copies of its start puts an island without storage back at its initial head: it was certified 4 m too low in 5 runs of 5, and in neither of 2 with nothing lost.
So a step that is given as edits now waits for its start, as [a sent one](N96-a-sent-step-started-again-from-time-0.md) does; that page's second test has the case. Its model's record has a new kind of difference, `stepped`.
Another independent tester saw that step pause in 2 runs of 2, and ran 13 series of steps again after kills, lost disks, an absent site or an upgrade, with and without `--discard`: none had a wrong head. But a job that is no step, and loses both copies of its guess, still puts the island at its initial head, in 3 runs of 3.
