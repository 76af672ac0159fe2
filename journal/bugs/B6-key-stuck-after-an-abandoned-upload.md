# B6 After an abandoned upload, its key takes no other vector for hours

Status: open

Tests: `crates/simulator/src/story/scenes/uploads.rs::a_key_whose_upload_was_abandoned_takes_another_vector`

**How it showed.** One machine of two is rebooting, and the user interrupts `submit --rhs b.npy --key tonight`. Over a minute later a corrected vector under the same key ends with "the cluster did not answer in time". By reading, `--stresses` and `--edits` go the same way.

**Cause.** A job's draft expires, but its key's reserved datasets stay (`coordinator/drafts.rs`). The second vector gets the same number and another manifest, and the leads keep the first.

**Proposed fix.** Drop the reservation whenever its draft is dropped, so that a number never has two manifests.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test is in the simulator, where the minute costs nothing.
