# N579 A way round a cut is found only through the lead or one of its heirs

Status: fixed

Found by: the first test of [N559](N559-a-cut-between-racks-stops-every-job.md), in the simulator. It has not been staged with processes.

Tests: `crates/simulator/src/story/scenes/copies.rs::any_worker_can_be_the_way_round_a_cut`

**How it showed.** A site was cut in two, but for one machine that reached all. With some choices of that machine, a job set everything up anew after 30 s, and had not ended after a minute.

**Cause.** `Worker::relays` offered only the lead and its heirs as relays within a site.

**Fix.** From its third knock on, a search also goes through the site's other members, three at a time. A relay that serves for one peer is tried at once for the next.
In a site of over 64, most workers are not told the members, and learn of a relay when their lead uses it to reach them.

**Cost.** Three more small packets for each knock at a peer that is dead, which is at most one knock in 2 s after a while. In a site of 300 the only relay may take minutes to find.
