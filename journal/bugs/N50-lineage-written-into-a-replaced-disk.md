# N50 A worker wrote its lineage into a disk that had replaced its own, and then refused that disk

Status: fixed

Found by: an independent review of the fix of [X9](X9-confirmation-told-before-it-is-remembered.md).

Tests: `tests/test_absent_disks.py::test_a_disk_that_is_replaced_under_a_running_worker_is_left_empty_and_is_taken_at_its_next_start`

**How it showed.** An empty folder took the place of a running worker's, as when a new disk is mounted there, and a job was solved. At its next start the worker stopped, since the folder "has other files in it". On `9350df9` it started.

**Cause.** It wrote `lineage.json` by its path, into the new folder. A folder with that file and no label counted as somebody else's.
By reading, the write also counted as a witness's ([X9](X9-confirmation-told-before-it-is-remembered.md)), although the disk with the blobs lacked it.

**Fix.** The file is written only while the blobs' folder is in its place. Otherwise the lineage goes to `lineage.spare`, which is held open on the real disk, and the worker says what is wrong.
A sealed lineage is also known as a worker's own file, for folders that earlier builds left so. The test fails on `6d137ec4`.

**Cost.** Two looks at a folder before each write of the lineage.

**Attempt to break it.** An independent review swapped a running worker's folder for an empty one, solved a job, and put the real folder back with a backup of etcd. The empty folder stayed empty, the worker refused the backup, and both jobs verified with the true etcd.
