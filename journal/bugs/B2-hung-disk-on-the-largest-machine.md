# B2 A hung disk on a site's largest machine stops its jobs

Status: open

Tests: `crates/simulator/src/story/scenes/sickness.rs::a_hung_disk_is_not_waited_for_though_most_of_the_workers_share_it`

**How it showed.** A site has one machine of 6 slots and two of 2, and the large one's disk hangs. No worker is set aside, and a job had not ended after 60 s. By reading, a processor that crawls goes the same way.

**Cause.** `sick_disks` (`protocol/src/lead/health.rs`) holds each wait against the median over workers. Slots share a disk, so the sick machine sets the median.

**Proposed fix.** Take one figure for each machine, and the median of those. Count machines in `quarantine.rs` too. Set aside any disk that has hung for long, whatever the others do.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test is in the simulator. With one slot on that machine it passes.
