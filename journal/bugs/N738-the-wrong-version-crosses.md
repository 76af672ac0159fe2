# N738 The wrong version of a block crosses while the right one is on a silent disk

Status: fixed

Found by: J11's test, in which a result now and then crossed with no manifest.

Tests: `tests/test_spares.py::test_no_other_version_crosses_while_the_right_one_is_on_a_silent_disk`

**How it showed.** An archived result had lost its manifest, and the worker with its block was down. Another version of that block was shipped, and `status` said that the result survived its site.

**Cause.** With no manifest, a lead took the only version in sight for the pinned one.

**Fix.** It does so only once every disk of its site has answered. Otherwise it waits for the manifest to be made again (J11).

**Cost.** That wait needs a coordinator.
