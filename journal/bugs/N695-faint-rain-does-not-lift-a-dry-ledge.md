# N695 Faint rain does not lift a dry ledge

Status: fixed

Found by: tracing [N647](N647-a-faintly-held-level-creeps.md).

Tests: `tests/test_budgets_of_parts.py::test_faint_rain_wets_a_dry_ledge`, `crates/model/tests/packing.rs::a_film_of_water_is_not_rounded_away_but_deep_water_is_trimmed`

**How it showed.** [N639](N639-a-fed-pocket-is-told-no-solution.md)'s pocket is fed by 1.2e-8 m³/d of rain on a ledge, 1,505 m above the datum. In nine blocks about one job in five comes down the ladder, for minutes, and is not certified, though it has an answer.

**Cause.** In such a job the ledge's head is exactly its bottom, so the pocket counts as cut off, and its budget stays open by the well's rate. In the others the water is about 1e-10 m deep.
The method does wet it: in a traced job that stuck, the block had 2.1e-11 m of water there at every snapshot, while the frozen vector had exactly the bottom.
`Trimmer::trim` rounded the film away, since it alone comes between the two, and the stiff boundary allows it much noise. A new job from the stuck vector was certified, in 1, 2, 4 and 9 blocks.
The verdicts come slowly because blocks with nothing to do step once a second, while those at the stiff boundary keep sweeping their rounding.

**Tried.** Starting again from the best vector, Newton's steps and `gauss-seidel`: none moves it. The job's futile last run is gone ([N694](N694-the-last-resort-starts-afresh-at-a-high-floor.md)).
A smaller slope for the support of a cell that gains water was not tried. It would change every model with dry ground.

**Fix.** Trimming leaves alone any head that it would move by more than a 1,024th of its distance from its cell's bottom.
On a loaded machine 12 jobs of 30 had not ended after 8 s before. With it 500 of 500 were certified, the slowest in 11 s.

**Cost.** A block with a water table reads its rows once more before it first trims, and keeps up to 8 bytes a row. Groups with dry cells pack less well. Neither was measured.
