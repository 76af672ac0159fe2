# J58 An admitted job aborts a worker that knows its limit

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_tight_memory.py::test_no_worker_dies_of_a_job_with_a_load_beside_it`

**How it showed.** Three workers knew their `ulimit` of 200 MB. They admitted a `transport` job, and a load beside it. Within ten such jobs one aborted with "memory allocation failed".

**Cause.** A block's coarse part is a letter of about 15 MB there, and nothing on its way looked at the limit. Backtraces showed three places: the protocol's thread as it decoded the letter, the upper unit as serde
doubled the array of entries to 34 MB, and the sum of those entries. The load was in none of them. A matrix that doubled its capacity was looked at only afterwards, too.

**Fix.**
- A task looks before it encodes or decodes a part, and before a matrix takes more capacity. Capacity counts only against `ulimit`, since it may never be touched.
- A link refuses a long message for which there is no room. The worker then sheds its work, and the sender repeats the message if it is still wanted.
- Two threads may each have seen room. So an allocation that the system refuses has the tasks given up and the work shed, and is tried again for 2 s.

**Measured.** With limits from 100 to 230 MB, 5 workers died under 60 submissions before, and none under 90 after.

**What is left.** An array that is larger than the reserve, and that nothing announces, still ends a worker if shedding all else does not make room for it. No such array is known. A control group gives no second try.

**Cost.** Letters of the set-up are measured before they are encoded, which is one more pass over them. It was not timed.
