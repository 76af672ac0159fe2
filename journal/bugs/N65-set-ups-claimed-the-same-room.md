# N65 Set-ups that began together each claimed the same memory

Status: fixed

Found by: a test of [H3](H3-admitted-at-a-tenth.md)'s, on a loaded machine. Who ran it is not recorded.

Tests: `crates/simulator/src/story/scenes/memory.rs::set_ups_that_begin_together_do_not_each_claim_the_same_room`

**How it showed.** With three jobs on workers of 80 MB, one of them far over its estimate, one worker dropped its set-ups again and again, for as long as it was watched. No job ended, not even the sound ones.
That was so in 6 of 28 plays of a test of [H3](H3-admitted-at-a-tenth.md)'s, on a loaded machine.

**Cause.** A lead placed each set-up in the room that the others' *running* units left. A worker sheds every set-up at once, so they all began again in one plan, and none saw the others. The worker was given 107 MB each time, whatever it had learnt.

**Fix.** Units that have been placed earlier in the same plan count too. Without that the scene gives a worker two and a half times what it said it could take. The process test then passed 14 times of 14 under load.

**Limit.** In one more of the 28 the large job was still waiting for memory after 30 s. By reading, a worker was set aside as slow, and a job is called too large only while none is.

**Cost.** None.

**Attempt to break it.** An independent review only read it. Nothing is counted twice, and it saw no way for a job that fits to be refused. Units that move between hosts in the same plan are still not counted.
A second review ran 18 jobs on three models, each of a fifth to two fifths of the memory, and killed every worker so that all set-ups began together, and then one again. All 108 jobs of six runs were certified, some after giving way.
