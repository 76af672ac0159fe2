# N99 An archived result whose blocks were all intact could not be read

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_archive.py::test_an_archived_result_whose_manifest_is_lost_is_read_by_the_names_of_its_blocks`

**How it showed.** Two machines of four lost their disks, and the other two had every block. 22 to 26 of 30 results could never be fetched, and `doctor` said that all was well.

**Cause.** An archived result's manifest is a blob whose two copies need not lie with any block's. Nothing made it again, or called it lost.

**Fix.** If no site has it, the reader makes it from the hashes in the blocks' names, and checks it against the hash in the job's record. The test fails on `dd2d9d99`.

**Cost.** Each worker that reads such a result asks every site where its blocks are, once.

**Attempt to break it.** An independent tester ran the first case again, and all 30 results were fetched. With every stored manifest of 14 jobs at two sites removed, old results could be verified, exported, summed and started from, and all 14 were read bit for bit after a drain and two more lost disks.
