# N821 A model that had moved back came back when it was deleted

Status: fixed

Found by: an independent test, of a site's short outage.

Tests: `crates/simulator/src/story/scenes/expiry.rs::a_model_does_not_move_back_again_once_the_twin_that_did_is_deleted`

**How it showed.** After a move and a move back, `delete --model NAME` succeeded, and within 6 s there was a new twin of that name, 6 times of 6. Other data under the name stayed refused.

**Cause.** The deletion gave the name back to the twin that lacks the site. Beside the first twin, that looked like a model which had yet to move back.

**Fix.** The coordinator notes which model gets its name back by a deletion, and does not move that one back. At first it noted this in memory only: see [N823](N823-a-new-coordinator-remakes-a-deleted-twin.md).

**Cost.** Such a model needs `rebalance` to get its share at the site.
