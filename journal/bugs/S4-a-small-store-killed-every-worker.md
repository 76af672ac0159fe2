# S4 A store of a few kB killed every worker, and in a batch did so for ever

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_containment.py::test_a_small_store_that_claims_all_memory_is_refused_as_a_night_and_as_a_member`, `tests/test_containment.py::test_a_member_whose_making_fails_is_refused_with_the_reason_and_its_batch_ends`, `tests/test_containment.py::test_a_member_that_has_workers_killed_for_its_memory_fails_after_a_few_deaths`, `tests/test_containment.py::test_a_chunk_of_a_sixth_of_the_memory_or_more_is_read_and_kills_nobody`, `tests/test_containment.py::test_a_submission_that_is_watched_is_refused_although_it_kills_whichever_worker_takes_it`

**How it showed.** A night's store that claimed 2^30 wells, or had a chunk that unpacked to 2 GiB, killed every worker. As a member of a batch it did so again after every restart.

**Cause.** A read was limited to 8 GiB whatever the worker had, and a chunk was unpacked before its size was checked. And a death looked like a passing fault, so it was tried again without end.

**Fix.** Each size that a store claims is held against the process's memory before it is allocated (`layered/src/memory.rs`). Blosc, gzip, zlib and zstd stop at the chunk's declared size (`unpacking.rs`).
A worker counts on its disk the crashes of each request, and of each recipe for blocks (`node/src/containment/crashes.rs`). After two it refuses that work as a `defect`, which fails the member with the reason.
A kill for memory gives no signal, so a request that allocates a sixteenth of the memory in one array notes a crash beforehand, and withdraws it afterwards.
So does one that is refused such an array: in a build with line tables the last test failed, since its workers were killed while they printed a backtrace, and had noted nothing.
The count is kept by the worker and not in the series, since only the worker can tell its own crash from a fault, and since it then covers a plain `submit` too.
Two cases of the first test were run on `9350df9`, and fail there. In the review's reproduction no worker dies now. The last test kills by resident size, as a control group would; no real one was used.

**Cost.** A compressed chunk, or a file, of over half a worker's memory is refused, though it might have fitted. Each worker counts for itself, so one bad member may cost each a few deaths.
A refusal lasts ten minutes on that worker, for that submission. A worker that is killed four times by faults, each time while one request holds so large an array, refuses that request too.
A kill for memory that was taken in many small arrays is not counted.

**Attempt to break it.** An independent review solved sound stores in twelve layouts (shards, stacked compressors, checksums, Zarr 2) under a limit of 1 GB, and none was refused. It found three ways past the bounds, now closed:
a Blosc chunk that is read in part was not checked, so one damaged byte still aborted workers; a large chunk was copied once more; and several were unpacked at once, so a sound one of a sixth of the memory aborted workers too. Chunks of over a sixteenth now take turns.
Under `ulimit -d` the allocator's reserve of 1 GB counted too: with 1.5 GB, a chunk of 600 MB was let through and killed workers. Under a ulimit nothing is reserved now, and that chunk is read. That faults could get a sound request refused was [N10](N10-kills-are-taken-for-want-of-memory.md).
A second review read the pledge for an allocation that fails, and reran the test of kills for memory. The pledge takes no lock and allocates nothing, and is withdrawn like any other if the request survives. It staged nothing new.
A third review found that `submit --wait` escaped the count. Its submission is carried out in the body of the answer, where it was nobody's, and each restarted worker took it for a new one.
With a night too large for every worker, that cost 82 deaths in 61 s and ended in "does not answer"; without `--wait`, 10 deaths and the reason. That work is now its request's, as an export's is.
A fourth review planted a panic and an abort in a watched submission with edits. They ended with the reason, after no death and 9, and a sound job then converged. What it found next is on [H2](H2-a-panic-crashed-every-worker.md)'s page.
