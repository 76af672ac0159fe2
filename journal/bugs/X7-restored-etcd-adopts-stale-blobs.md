# X7 After a restore, a job was certified on another dataset's blocks

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`.

Tests: `crates/simulator/src/story/scenes/identity.rs::blobs_of_another_history_are_not_taken_for_what_a_recipe_makes`, `tests/test_backups.py::test_a_backup_that_would_take_numbers_back_is_refused`

**How it showed.** After a backup was accepted, a night took an old snapshot for its right-hand side, and a gallery's model took another seed's blocks. Both were certified.

**Cause.** Numbers were given out again ([X6](X6-restored-etcd-repeats-numbers.md)), and a dataset that is made from a recipe was pinned by whatever blob had its number.

**Fix.** That of X6. Besides, each worker tells its lead which blobs it has itself made since it started, and only such a version of a recipe's block counts. So a stale blob does no harm even on a disk that has lost its lineage.
The scene plants such blobs, and fails when that rule is taken out. The review's reproduction finds the bug gone.

**Cost.** A worker's holdings are longer by what it has made. A block whose maker dies before it is pinned is made again.

**Attempt to break it.** An independent review killed three of six workers at five moments after the start of a gallery's load, since only a living maker's word now counts. Every load ended, with the same hash. It read the other places that take a hash from the census, and found nothing.
