# M8 `import` followed links for ever

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_import.py::test_links_to_folders_are_followed_once`

**How it showed.** Two folders each had a link to `..`, and the temporary copy doubled at each of 40 levels.

**Cause.** The copy followed links to folders, and did not remember where it had been.

**Fix.** Each folder is copied once, and a second way to it becomes a link to its copy. A folder above the simulation's is not copied, but read where it is, which [M1's fix](M1-import-emptied-results.md) makes safe.
The test fails on 9350df9, and the review's reproduction ends.

**Cost.** Output that is named through a link to a folder above is refused.

**Attempt to break it.** An independent review imported a folder with two links to each other, links to `.`, `..` and `/`, and a named pipe. Each import ended at once.
