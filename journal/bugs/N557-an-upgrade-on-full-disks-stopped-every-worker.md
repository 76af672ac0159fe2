# N557 An upgrade on full disks stopped every worker

Status: fixed

Found by: an independent test of upgrades.

Tests: `tests/test_upgrading.py::test_a_folder_with_no_room_for_a_new_label_is_served_and_gets_one_later`

**How it showed.** The format rose, and each worker then ended with "No space left on device". The earlier build was refused too, so no job could be deleted to make room.

**Cause.** A new format needs a new label in each folder, and a failure to write it was fatal.

**Fix.** On a full disk a worker starts with its earlier label, if that names the same cluster and site, and the folder. It tries again whenever it records the lineage.

**Cost.** None. The oldest labels name no site or no folder, and still need room for one file.
