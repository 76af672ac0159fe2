# N15 Two leads with no route out depose each other, and no job ends

Status: fixed

Found by: the outside check of the promises at `8e4aaeb`.

Tests: `tests/test_detours.py::test_a_job_goes_round_two_leads_that_have_no_way_out`, `crates/simulator/src/story/scenes/sickness.rs::two_leads_with_no_way_out_are_not_waited_for_beside_a_third_site`, `crates/simulator/src/story/scenes/sickness.rs::two_leads_with_no_way_out_are_not_waited_for_though_there_is_no_third_site`, `crates/simulator/src/story/scenes/sickness.rs::a_site_that_is_cut_off_as_a_whole_keeps_its_lead`

**How it showed.** In [the outside check](../checks-of-the-promises.md#the-outside-check) at `8e4aaeb` (`sick`, seed 27011002), one worker of three at each site lost its route to the other sites. Two of them were leads.
They took the coordinator's seat from each other 36 times in the 60 s that the cut lasted, and no job, load or export ended. All went on once it was mended, and nothing was lost.
That breaks promise G34, as the list has it. The guarantee speaks of a way round through one other worker, which these two lack; but each site had two well workers that could have led it.

**Cause.** By reading: a detour has one relay (`post/detour.rs`), and between these two it would need one at each end. So each finds the coordinator silent and claims its seat (`worker/offices.rs`).
Their own sites still hear them, so neither is replaced as lead.

**Fix.** While some site is silent, a lead calls on up to three other workers of it, from the roster (`lead/way_out.rs`). If all that answers from outside does so only through a member of its own site,
it hands its seat to that member. That needs no third site. A site that is cut off as a whole hears from nobody, and keeps its lead. The first three tests fail on `6996431`, and the first on `9350df9` too.

**Cost.** A lead reads the roster once each time that a site falls silent, and sends a few more pings. The wire is unchanged.

**Attempt to break it.** An independent review simulated every lead losing its route out, inwards, outwards or both, at staggered moments and twice over, on two and three sites: 36 runs.
Every job ended within 20 s, and the seats then stayed put. By reading, the seat still changes only by the store's comparison, so there cannot be two leads of one term. Nothing was found. The test lost only its mark as an expected failure.
