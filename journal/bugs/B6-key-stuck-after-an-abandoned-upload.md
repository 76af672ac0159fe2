# B6 After an abandoned upload, its key takes no other vector for hours

Status: fixed

Found by: the independent review of machines of several slots and races between users at `9350df9`.

Tests: `crates/simulator/src/story/scenes/uploads.rs::a_key_whose_upload_was_abandoned_takes_another_vector`

**How it showed.** One machine of two is rebooting, and the user interrupts `submit --rhs b.npy --key tonight`. Over a minute later a corrected vector under the same key ends with "the cluster did not answer in time". By reading, `--stresses` and `--edits` go the same way.

**Cause.** A job's draft expires, but its key's reserved datasets stay (`coordinator/drafts.rs`). The second vector gets the same number and another manifest, and the leads keep the first.

**Fix.** One function gives up a draft, and it frees the datasets for which that draft had a manifest. So no number ever has two. The test fails without the fix, and the reproduction finds the bug gone. It is in the simulator, where the minute costs nothing.

**Cost.** A client that is still sending to those datasets begins its upload again.

**Attempt to break it.** An independent review reran the reproduction (gone), and read each place where a draft or a reservation is dropped. It found nothing.
The auditor's forgetting of the abandoned order is right, and no less strict: it then judges the job against the second vector.
