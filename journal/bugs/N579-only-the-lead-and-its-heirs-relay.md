# N579 A way round a cut is found only through the lead or one of its heirs

Status: open

Found by: the first test of [N559](N559-a-cut-between-racks-stops-every-job.md), in the simulator. It has not been staged with processes.

Tests: `crates/simulator/src/story/scenes/copies.rs::any_worker_can_be_the_way_round_a_cut`

**How it shows.** A site is cut in two, but for one machine that reaches all. With some choices of that machine, a job sets everything up anew after 30 s, and has not ended after a minute.

**Cause.** From reading the code: `Worker::relays` offers only the lead and its heirs as relays within a site.

**What was considered.** Nothing was built. A search that those do not answer could go on to the worker's other peers.
