# N81 The scrub read part of every file from the cache

Status: fixed

Found by: an independent tester of the core.

Tests: `tests/test_keeping_data.py::test_a_copy_that_rots_on_the_device_is_replaced_though_the_cache_has_it_sound`

**How it showed.** A bit was flipped on the device, in the last page of a result's file. Twenty rounds of the scrub noticed nothing. After a stop in which the other copy's disk was lost, so was the result.

**Cause.** The scrub read as any client does. Only the aligned body of a large file is read past the cache, and each round kept the rest warm. A file that got a second name was checked in the same way. The older tests wrote their rot through the cache.

**Fix.** Both drop the file from the cache first. The test fails on `dd2d9d99`. It needs root, for a loop device.

**Cost.** The scrub reads small blobs from the disk, and so does a block that is stored again under another name. Not timed.

**Attempt to break it.** An independent tester ran the first case again, once: the flipped bit was noticed, and the result outlived the other copy's disk. No other kind of rot was tried.
