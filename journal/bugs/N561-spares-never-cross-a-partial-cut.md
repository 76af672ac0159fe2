# N561 Spares may never cross a link that is cut but for its leads

Status: open

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::spares_cross_a_link_that_is_cut_but_for_its_leads`

**How it shows.** Of three sites of two machines, two lose three of their four paths, and keep that between their leads. In two of three runs a result had not crossed after 100 s. `status` says truly that it would not survive a site.

**Cause.** From reading the code: [N553](N553-spares-take-no-detour.md) asks a third site only if the leads themselves need a detour. And the sender and the taker of a late shipment change turn together, so only two of the four pairs are tried.

**What was considered.** Nothing was built. Asking a third site for every late shipment would send an ordinary backlog over three links. The leads must tell a cut from a backlog, or go through all pairs.
