# N640 A model was called lost while its spares were on a hung disk

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_model_whose_spares_are_on_a_disk_that_hangs_is_not_called_lost`

**How it showed.** A site was destroyed and forgotten while a disk at the other hung, or gave errors. `doctor` called the model lost for good, and took that back once the disk answered.

**Cause.** The verdict on a forgotten site's blocks asked only whether every worker was there. A worker can be there and its disk not.

**Fix.** Each lead also tells the coordinator whether all its disks have answered, by the rule that the other verdicts use.

**Cost.** None.
