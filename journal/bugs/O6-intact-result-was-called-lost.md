# O6 After a restart an intact result was called lost

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `crates/simulator/src/story/scenes/repair.rs::nothing_is_called_lost_while_a_worker_on_the_roster_has_yet_to_start`, `crates/simulator/src/story/scenes/repair.rs::nothing_is_called_lost_by_a_worker_that_leads_again`, `crates/simulator/src/story/scenes/repair.rs::a_worker_that_was_written_off_under_an_earlier_lead_holds_no_verdict_back`

**How it showed.** A site was restarted, and two workers came over 15 s late. `status`, `doctor` and `fetch` said that a result was lost, and told the user to delete it.

**Cause.** After 15 s a new lead took the workers that had called on it for all that there were.

**Fix.** Whenever something is missing, the lead reads the roster. Nothing is lost until every worker of its site on that has said that it lacks the block. The timer is gone.
The test fails with the lead of `9350df9` put back. The review's reproduction says that the bug is gone, in 4 runs of 4.

**Cost.** While a block is missing, its site's lead reads the roster every 3 s. A dead worker that a lead has never heard keeps a loss from being called final until it is forgotten.

**A second way.** [The outside check](../checks-of-the-promises.md#the-outside-check) at `c6999fa` (`bounds`, seed 27010911) saw at least four intact results called lost for good, as a former lead took the seat again while two workers of its site were down.
They were fetched later. The lead took what a worker had told it in an earlier term for its present holdings, and those lack every later result.
`Lead::is_lost` now believes only what was said in its own term. The second test stages this, and failed before.
So that this costs no true verdict, a worker that is off the roster and has said nothing in the term is no longer waited for. The third test fails without that. The review's reproduction still says that the bug is gone, in 4 runs of 4. It did not recur in the outside check at `8e4aaeb`.

**Attempt to break it.** An independent review ran the reproduction four times with each of the two fixes, and it was gone each time. It only read the second fix, and staged nothing against it.
By reading, a worker that comes back without its disk still has an intact result called lost, since that cannot be told from a new disk: see [N8](N8-worker-started-without-its-disk.md).
A second review read the last parts, the term and the workers that are off the roster, and staged nothing. Every worker on the roster must still say in this term that it lacks the block, and it found no way round that.
