# The bugs

Independent reviews of `9350df9` and `c3f1440b` looked for ways to lose data, give a wrong answer, crash, hang, get in, or break [a promise](../list-of-promises.md).
Each bug that they found has a page [in this folder](.), named `ID-some-words.md`. It says whether the bug is fixed or open, who found it, which tests show it, how it showed,
its cause, the fix and what that cost, and any attempt that failed.

An open bug has a test that is expected to fail, with its ID in the reason, and a line in [the known issues](../../docs/known-issues.md).
A bug with any part left is open.

The line `Found by:` names the review, check or test that found the bug, or says that this is not recorded.
The letter of an ID says which review reported it. The list of promises has IDs of its own, so one of those is always written as "promise G16".

| | The review looked at | | The review looked at |
| --- | --- | --- | --- |
| A | What the cluster claims of its copies | O | Operators' changes and mistakes |
| B | Machines of several slots, and races between users | P | The promises, under faults |
| C | The certificate, and the doors to it | R | What the others had not reached |
| D | Durability | S | Security |
| G | Groundwater | W | [Promises that had been weakened](../list-of-promises.md#weakenings) |
| H | Hangs and crashes | X | Object stores, and a restored etcd |
| K | Failures that were already known | N | Bugs found since |
| M | MODFLOW | L | Heavy, ordinary use |
| F | A real fleet | Q | The roots of the wrong heads |
| U | Other people's files and programs | V | A regional model, tried as a new user would |

## What is open, and what was tried

| | Losses and wrong answers | Others |
| --- | --- | --- |
| A fix was built, and failed, was undone or is partial | | J8, J9, J91, N126, N707, N708, N719, N732, N742, N959, T1406 |
| No time for a fix | | J89, N654, N757, N773, N800, N874 |
| Nothing beyond what its page tells | | N430 |

These were seen or read, were not tried further, and have no page:
- A dry column with a dry well gets a gradient by recharge of 0, and not NaN.
- Under `NEWTON`, some closed basins that begin below their roots end with 3, though they have an answer.
- A pond with a surplus of 1e-4 m³ a day stood at 3.4 to 10 m, by the guess. A later hollow can stay filled by a bisection's trial spills.
- One `drain` after a site was wiped was refused for its former folder while all results were whole.
- By reading, arrays of zones skip the check of the projection.
- `seal --partial` locks a store that had no seal. The manual's way to undo that is untried.
- A model in degrees that states no unit takes a night in feet. A lazy `Dataset` of a damaged store is not checked. A GeoTIFF with a compound projection loses it. A root's projection may differ between two sites' copies.
- Python's `submit` of a `Model` gives up while one of its sites is away, though the model has moved. Its name works.
- The simulator's operator forgets lost voters unasked. Two tests of lone machines went with the old rule, and have no successor.
- `ledger.rs` had a wait with no limit, which we did not look at again.
- No Python test has a model move back by default, nor a site return after a simulation has left it.
