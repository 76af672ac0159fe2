# N115 `tiers` by name no longer certifies an overdrawn island on a dry slope

Status: fixed

Found by: the author of the last mends of [N72](N72-a-partly-dry-island-under-a-drain.md), on a tester's random islands.

Tests: `tests/test_islands.py::test_an_overdrawn_island_on_a_dry_slope_is_certified_by_the_tiers`

**How it showed.** One of 110 random islands with wells, which `--method tiers` had certified in 4 tries of 5, is not certified since N72 was fixed. The default method certifies it at once.

An independent tester then found two more among 114, which were not traced either, and have no test. A drained island with two balanced wells is no longer certified by the default method in 3 blocks, 7 times of 7, though it is in 1 or 2.
Another is certified at its drain, 150 m, where `dd2d9d99` gave 52 m, and its initial head is 14 m. Both levels solve its equations.

**Cause.** Not traced.

**An earlier attempt.** None was tried. N72's fix stays, since that bug gave wrong levels, and 90 of those islands are now certified for 82.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Fix.** Two things kept Newton's steps from settling. The rules for islands took a dry row to be solved and lifted cells onto their supports, and are [deleted](../free-levels.md). And a dry cell's slope is a millionth of its slope under the thinnest film, so each cell down a slope magnified the trickle from the one above. A step that wets a dry cell ends at its bottom. The test also asserts the head at the well.
