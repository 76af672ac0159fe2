# N757 A drain beside a machine that crawls leaves blocks on two machines of three

Status: open

Found by: an independent test of N741's fix.

Tests: `tests/test_lingering_faults.py::test_a_drain_keeps_three_copies_beside_a_machine_that_crawls`

**How it shows.** At a site of four, one machine ran for 15 ms in every 0.4 s. `drain` of another gave 0 after 2 s, with blocks on two machines that had been on three, in 5 runs of 7. Nothing was lost. Later, on a less loaded machine, neither the finder's script (3 runs) nor the test (7) showed it. With pauses of up to 0.18 s three copies were kept.

**Cause.** The drain's own copies to that machine take so long that `sick_disks` calls its disk stalled. Such a worker is given no spare, so the leaver is released at once.

**Tried.** Nothing, for want of time. A fix must not let a disk that really hangs hold up a drain.
