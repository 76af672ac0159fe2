# N561 Spares may never cross a link that is cut but for its leads

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::spares_cross_a_link_that_is_cut_but_for_its_leads`, `crates/simulator/src/story/scenes/copies.rs::they_do_so_with_no_third_site_and_from_a_lead_that_has_no_copy`

**How it showed.** Of three sites of two machines, two lost three of their four paths, and kept that between their leads. In two of three runs a result had not crossed after 100 s. `status` said truly that it would not survive a site.

**Cause.** [N553](N553-spares-take-no-detour.md) asked a third site only if the leads themselves needed a detour. And the sender and the taker of a late shipment changed turn together, so only two of the four pairs were tried.

**Fix.** A sender that cannot even offer a shipment tells its lead, which tells a cut from a backlog. The blob then crosses between the two workers by which the leads' own frames do, after a copy within its site if it needs one.
If it is late even so, a third site is asked as well.

**Not chosen.** To go through all pairs takes hours, since each turn is twice as long as the last, and the one open path may have no copy at its end.

**Cost.** Under such a cut the two leads' disks take more spares than their part, as long as they have room.
