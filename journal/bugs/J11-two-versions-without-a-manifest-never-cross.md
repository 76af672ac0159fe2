# J11 A block with two versions and no manifest never crosses

Status: open

Found by: an independent reading of the journal and the manual.

Tests: `tests/test_spares.py::test_a_block_with_two_versions_crosses_though_its_manifest_was_lost`

**How it showed.** An archived result that had not crossed lost all three copies of its manifest, and a block had a second version. It could be read, and never came to survive its site. `status` said so.

**Cause.** Only the job's record has the hash that tells the versions apart, and neither leads nor the archive's index have that.

**Fixed in part.** A worker that has rebuilt a lost manifest for a reader files it again, and the result then crosses.

**What is left.** A result that nobody reads. Shipping both versions would break the rule that a site can trust what it has of another's. The index would have to store a hash for each dataset.

**A read does not always mend it.** In one run of the whole suite, a result that was read just after a restart had not crossed 90 s later. That is not traced, and the test's case is marked, not strictly.
