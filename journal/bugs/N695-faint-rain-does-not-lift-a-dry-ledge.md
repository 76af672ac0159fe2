# N695 Faint rain does not lift a dry ledge

Status: open

Found by: tracing [N647](N647-a-faintly-held-level-creeps.md).

Tests: `tests/test_budgets_of_parts.py::test_faint_rain_wets_a_dry_ledge`

**How it shows.** [N639](N639-a-fed-pocket-is-told-no-solution.md)'s pocket is fed by 1.2e-8 m³/d of rain on a ledge, 1,505 m above the datum. In nine blocks about one job in five comes down the ladder, for minutes, and is not certified, though it has an answer.

**Cause.** In such a job the ledge's head is exactly its bottom, so the pocket counts as cut off, and its budget stays open by the well's rate. In the others the water is about 1e-10 m deep.
The method does wet it: in a traced job that stuck, the block had 2.1e-11 m of water there at every snapshot, while the frozen vector had exactly the bottom.
By reading, `Trimmer::trim` rounds the film away, since it alone comes between the two, and the stiff boundary allows it much noise. A new job from the stuck vector was certified, in 1, 2, 4 and 9 blocks.
The verdicts come slowly because blocks with nothing to do step once a second, while those at the stiff boundary keep sweeping their rounding.

**Tried.** Starting again from the best vector, Newton's steps and `gauss-seidel`: none moves it. The job's futile last run is gone ([N694](N694-the-last-resort-starts-afresh-at-a-high-floor.md)).
A smaller slope for the support of a cell that gains water was not tried. It would change every model with dry ground.

No fix for the trimming was built. The next thing to try is to leave alone any head that trimming would move by more than a small part of its height above its cell's bottom.
