# N1036 After a lead was lost, no ring crossed one of its site's links for 15 s

Status: fixed

Found by: destroying a lead among 216 real machines, in a night of two billion cells.

Tests: `crates/protocol/src/post/link/tests.rs::set_up_letters_that_are_sent_again_let_the_rings_go_first_and_still_arrive`

**How it showed.** It cost time only: 28.5 s, for a calm 11.6 to 13.3. The heir led after about a second, but moved no unit for two more. The blocks on one border between sites then kept their discord to three digits from 6 s to 21 s.

**Cause.** By reading, since the links were not metered. Every letter is sent again when its next hop changes, and the forecast puts the set-up's at up to 16 MB a link. Those had eight times the weight of rings, and the manifests that a new lead needs queued behind them.
To last so long the link must have carried under 2 MB/s of its 25. We do not know why.

**Fix.** Between sites, set-up letters that are sent again have a class of their own, with half the weight of rings. No fleet has run that.

**Cost.** On a full link, a successor of the lead's blocks that has no standby waits longer for its far neighbours' set-up.
