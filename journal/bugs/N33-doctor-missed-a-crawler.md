# N33 On busy processors the doctor missed a worker that crawls

Status: fixed

Found by: a test of the project's own, which failed now and then. Who ran it is not recorded.

Tests: `tests/test_trouble.py::test_the_doctor_finds_cuts_and_crawlers_that_no_job_has_met`, `crates/node/src/runtime/speed.rs::a_twentieth_of_a_processor_is_not_taken_for_much_more_wherever_its_turns_fall`, `tests/test_trouble.py::test_the_doctor_finds_a_crawler_among_workers_that_are_short_of_processors_themselves`

**How it showed.** The first test failed now and then, also on `9350df9`: a worker with a twentieth of a core was not named. With nine workers and two busy loops a core on four cores, it failed 3 times in 4.

**Cause.** A worker is named if it is ten times slower than the brisk ones, and the measurement (`present_speed` in `node/src/runtime/speed.rs`) erred on both sides. It took the best of eight probes of 60 ms, and a quota is enforced
by ticks, so a share of 5% read as up to 8%. And all workers probed at once with no pause, so those that shared a core read as little as 40% of their speed.

**Fix.** A probe goes on until it has had 30 ms of a processor, or for 0.6 s, and a poor one is repeated after a pause of random length. The crawlers now read 5 to 6%. The test, as it was, then passed 4 times in 4 under that load, and 6 in 6 under others.

The test was also wrong, in taking for granted that the other workers have their cores. With busy programs on those alone it still failed twice in two, and rightly, since they were then not ten times as fast.
It now gives every worker precedence over other programs, and passed there. Its quotas and assertions are as before, and the crawlers get all of their twentieth, which is the harder case.
With that precedence the old measurement passed too (6 in 6), so it is the second test that holds the length of a probe. Nothing but those runs holds the pauses.

**Cost.** `doctor` takes up to 1.8 s, and no longer 0.5 s, over a worker that has less than a whole processor.

**Attempt to break it.** An independent review read the fix: its longest course is 1.8 s, within the 3 s after which a worker counts as not computing at all. It found no fault.
The changed test has its quotas, cuts and assertions, and passed 3 times in 3 under a load of over 100 on 32 cores. But it no longer asked for a crawler to be found among workers that are crowded themselves.
The third test now does, with the crowding set by quotas and not left to chance: the others have half a core, and the crawler a twentieth of that. It passed 4 times in 4 under a load of about 170, and 6 times in 6 for a second review.
