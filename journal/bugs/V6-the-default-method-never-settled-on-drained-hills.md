# V6 The default method never settled on hills with drains

Status: fixed

Found by: regional models tried as a new user would. V7, a drained lowland, is the same fault.

Tests: `tests/test_regional_models.py::test_drains_do_not_turn_for_ever`

**How it showed.** Hills of 20,000 confined cells, with only recharge and drains, were not certified after 65,000 sweeps. Newton's steps took half a second.

**Cause.** An over-relaxed cycle undershoots, and may switch off the last drains of a lens. Their slopes were forgotten at once, so the next cycle flooded the lens.

**Fix.** A row whose drain has come back on lets go of its slope more slowly each time. Five smaller faults were mended with it, which [the journal](../local-solves.md#first-the-switches) lists.

**An independent attempt** ([the review](../review-of-one-answer.md)) tried thin soil on steep bedrock with only rain and drains, at 20,000 cells. None stepped down.
