# N28 A dead blob could stay on a disk, after a review in which its worker could delete nothing

Status: fixed

Found by: the simulator.

Tests: `crates/simulator/src/story/scenes/repair.rs::what_could_not_be_collected_in_one_review_of_the_archive_is_in_another`

**How it showed.** In one storm of the simulator (seed 1780, before later changes moved its play), a crash brought a deleted file back, and it was still there after 90 s. Only room was lost.

**Cause.** A worker deletes nothing under orders that are older than its own lineage, or from a coordinator that does not trust the store yet. It still answered the lead's review of the archive, which then counted as done.

**Fix.** Such a worker has the archive reviewed again, once it has orders that let it delete. The test fails without that, and the storm was clean with it.

**Cost.** One more round of the archive in that case.

**Attempt to break it.** An independent review only read it, looking for a review that repeats itself for ever on a busy cluster. The lineage that a worker compares moves only with its orders, not with what it tells clients,
so it asks for another round only after a restart or under stale orders, and once each time. It found nothing.
