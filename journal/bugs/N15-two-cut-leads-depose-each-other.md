# N15 Two leads with no route out depose each other, and no job ends

Status: open

Tests: `tests/test_detours.py::test_a_job_goes_round_two_leads_that_have_no_way_out`

**How it showed.** In [the outside check](../../docs/promises.md#the-outside-check) at `8e4aaeb` (`sick`, seed 27011002), one worker of three at each site lost its route to the other sites. Two of them were leads.
They took the coordinator's seat from each other 36 times in the 60 s that the cut lasted, and no job, load or export ended. All went on once it was mended, and nothing was lost.
That breaks promise G34, as the list has it. The guarantee speaks of a way round through one other worker, which these two lack; but each site had two well workers that could have led it.

**Cause.** By reading: a detour has one relay (`post/detour.rs`), and between these two it would need one at each end. So each finds the coordinator silent and claims its seat (`worker/offices.rs`).
Their own sites still hear them, so neither is replaced as lead.

**Proposed fix.** A lead that reaches no other site directly, while a worker of its own site does, hands its seat to that worker.

**So far.** No fix has been made. The test failed in four runs of four, and as often on `9350df9`. Given 25 s it failed too, with 16 terms of coordinators. With only one lead cut it passed, twice.
