# J11 A block with two versions and no manifest never crosses

Status: fixed

Found by: an independent reading of the journal and the manual.

Tests: `tests/test_spares.py::test_a_block_with_two_versions_crosses_though_its_manifest_was_lost`

**How it showed.** An archived result that had not crossed lost all three copies of its manifest, and a block had a second version. It could be read, and never came to survive its site. `status` said so.

**Cause.** Only the job's record has the hash that tells the versions apart, and neither leads nor the archive's index have that.

**Fix.** A lead reports each archived dataset of which it has the blocks and no manifest. The coordinator reads the job's record, asks all leads for the names of the blocks that they see, and finds the choice with the record's hash. The leads file that. Nothing stored has changed.

Until then a site ships none of its own blocks of that dataset while one of its disks is silent, since the only version in sight may be the wrong one.

**What failed.** Readers filed the manifest that they had rebuilt. That left out unread results, and now and then one that was read. It is deleted.

**Cost.** The coordinator tries at most a million hashes for one dataset. With 1,000 blocks, that is ten which have a second version. Such versions are deleted soon after archiving.
