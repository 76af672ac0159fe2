# B2 A hung disk on a site's largest machine stops its jobs

Status: fixed

Found by: the independent review of machines of several slots and races between users at `9350df9`.

Tests: `crates/simulator/src/story/scenes/sickness.rs::a_hung_disk_is_not_waited_for_though_most_of_the_workers_share_it`, `crates/simulator/src/story/scenes/sickness.rs::a_processor_that_crawls_is_not_waited_for_though_most_of_the_workers_share_it`

**How it showed.** A site has one machine of 6 slots and two of 2, and the large one's disk hangs. No worker is set aside, and a job had not ended after 60 s. By reading, a processor that crawls goes the same way.

**Cause.** `sick_disks` (`protocol/src/lead/health.rs`) holds each wait against the median over workers. Slots share a disk, so the sick machine sets the median.

**Fix.** Whatever is usual at a site is now a median over its machines (`median_over_machines` in `lead/lateness.rs`): a disk's wait, a processor's slowdown, lateness, and the price of a move.
A disk that has hung for 20 s has stalled whatever the others do. Workers that crawl may be set aside though they are most of the site, if most of its machines are well.
Both tests fail on `6996431`, so the processor's case was real too. In the review's reproduction the six workers are now set aside, and the job and the load end.

**Cost.** A large machine that turns over 2.5 times slower than the small ones beside it now has units moved off it, where before it set the measure.

**Attempt to break it.** An independent review reran the reproduction, and simulated machines of 3, 6 and 12 slots whose disk hung, whose syncs hung, or whose processor was 30 or 100 times slower, on three seeds each. No job waited.
With 6 or 12 slots all paused at once, jobs ended within 3.4 s. Nothing was found. The scene that was generalised keeps its seeds and its limit.
