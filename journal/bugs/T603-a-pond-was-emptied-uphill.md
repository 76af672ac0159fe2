# T603 A pond was certified empty, though all heads round it were higher

Status: fixed

Found by: an independent test of `c0bd6c09`. T604 is the same cause.

Tests: `tests/test_invariance.py::test_islands_ponds_and_pockets_have_one_level`

**How it showed.** Under upstream weighting, a pond that started at 5 m among dry cells with heads of 10 m was certified at its bottom. A confined one stood wherever the guess had it (T604).

**Cause.** The survey let a pond drain into a dry cell down to the lowest outlet of the aquifer beyond. That rested on the idea that water which stands over a sill reaches the pond. But this face lets water out and none back.
Over confined rock that outlet is −∞, and the cell was left unset.

**Fix.** Nothing drains through such a face from under the level at which a source keeps the other cell. That needs to know which cells are reached, and a mark may only fall, so the survey now has two floods, one after the other.

**Cost.** A survey takes one more flood's round trips, and sends the same numbers.
