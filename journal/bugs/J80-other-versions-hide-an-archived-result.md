# J80 An archived result was unreadable with every block whole

Status: fixed

Found by: an independent reading of the journal. It was then staged with planted files.

Tests: `tests/test_spares.py::test_a_result_outlasts_its_manifest_however_many_blocks_had_other_versions`

**How it showed.** An archived result of 24 blocks had a second version beside each, as takeovers leave them. Once the copies of its manifest were gone, `fetch` said that no site had a copy, though every block was whole.

**Cause.** A reader that finds no manifest tries the combinations of the blocks' versions, up to a limit ([N331](N331-a-filed-manifest-has-no-spares-at-its-site.md)). The other versions were never deleted, and were even repaired.

**Fix.** Whenever a lead counts an archived dataset it has the manifest at hand. It now has any other version of a block deleted, if the pinned one has enough copies. The blocks' names are then the manifest.
The simulator's auditor took every blob of a needed dataset for needed. It now lets one go whose hash is not that in the store's manifest.

**What is left.** The search still has to do for the seconds between archiving and that count, and for a disk that returns with other versions after the manifest has gone.

**Cost.** One more count of a dataset that has such versions.
