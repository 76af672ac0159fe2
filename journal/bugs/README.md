# The bugs

Independent reviews of `9350df9` looked for ways to lose data, give a wrong answer, crash, hang, get in, or break [a promise](../../docs/list-of-promises.md).
Each bug that they found has a page [in this folder](.), named `ID-some-words.md`. It says whether the bug is fixed or open, which tests show it, how it showed,
its cause, the fix and what that cost, and any attempt that failed.

An open bug has a test that is expected to fail, with its ID in the reason, and a line in [the README's known issues](../../README.md#known-issues).
A bug with any part left is open.

The letter of an ID says which review found the bug. The list of promises has IDs of its own, so one of those is always written as "promise G16".

| | The review looked at | | The review looked at |
| --- | --- | --- | --- |
| A | What the cluster claims of its copies | O | Operators' changes and mistakes |
| B | Machines of several slots, and races between users | P | The promises, under faults |
| C | The certificate, and the doors to it | R | What the others had not reached |
| D | Durability | S | Security |
| G | Groundwater | W | [Promises that had been weakened](../../docs/list-of-promises.md#weakenings) |
| H | Hangs and crashes | X | Object stores, and a restored etcd |
| K | Failures that were already known | N | Bugs found since |
| M | MODFLOW | | |
