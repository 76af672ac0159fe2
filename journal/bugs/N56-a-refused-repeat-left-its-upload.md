# N56 A repeat that was refused left its upload on the disks

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/src/story/scenes/uploads.rs::what_a_late_repeat_has_uploaded_is_collected`, `crates/simulator/tests/seeds.rs::the_upload_of_a_repeat_that_is_refused_is_collected`

**How it showed.** In the new seed 96024359, which fails on `6d137ec4`, a guess was still on the disks 90 s after the last job had ended.

**Cause.** A user repeated a submission, and uploaded its guess again, just as the job was deleted. The repeat was rightly refused, but the datasets that its key had reserved stayed alive for their six hours.

**Fix.** That refusal gives them up (`coordinator/admission.rs`). The first test fails without that.

**Cost.** A new command that is uploading under the same key at that moment must send its vectors again, which it does by itself. So must a user of the API who tries again with `replaces`.

**Attempt to break it.** An independent review raced a deletion against four repeats of a submission with a guess, fifteen times, on real processes. Repeats were refused as late, and the command then ran again under the same key. It did not look at the disks.
