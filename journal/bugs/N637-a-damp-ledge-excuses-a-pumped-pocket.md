# N637 A damp ledge excuses any well in a pocket

Status: fixed

Found by: an independent test of `13e6f4f4`.

Tests: `tests/test_budgets_of_parts.py::test_pockets_get_no_more_than_their_ledge_can_spare`

**How it showed.** One cell of [N571](N571-a-pumped-pocket-is-certified.md)'s pocket was a ledge, whose rain was half the well's rate. It was certified at −152 m, and with a loose tolerance at −3e7 m.

**Cause.** Any shore by which a body could get water counted as an endless supply.

**Fix.** Tallies report those shores, and a maximum flow shares out what the bodies above can spare. Joining the bodies would not do, since a ledge may also spill towards the sea, which gives nothing back.

**Cost.** A block reports at most 256 such shores, those of its overdrawn bodies first. Any further one still counts as endless. Nor is it asked whether a shore is wide enough for what can be spared: the residual alone judges that.
