# F3 Claims to a lead's seat did not back off

Status: fixed

Found by: an independent review of what a real fleet needs, at `c3f1440b`.

Tests: `crates/simulator/src/story/scenes/succession.rs::a_vacant_seat_is_claimed_once_while_the_store_is_away_and_taken_soon_after`

**How it showed.** On a crowded site of 300 workers, 5,376 claims kept etcd timing out for eight minutes. In the test's minute without a store, each of eleven workers made 69 to 99 claims.

**Cause.** A claim that got no answer was made again after a fixed 200 ms.

**Fix.** After one such claim a worker only reads the seats, which writes nothing to etcd's log, until it gets an answer. The pause between reads doubles, with jitter.
For the three heirs it stops at half a second, since the site waits for them. For the others it stops at half a second for each member, or a minute, so the site's rate does not grow with its size.
A plain backoff for all would have left the seat empty for as long as the outage had lasted.
