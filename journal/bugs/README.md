# The bugs

Independent reviews of `9350df9` and `c3f1440b` looked for ways to lose data, give a wrong answer, crash, hang, get in, or break [a promise](../list-of-promises.md).
Each bug that they found has a page [in this folder](.), named `ID-some-words.md`. It says whether the bug is fixed or open, who found it, which tests show it, how it showed,
its cause, the fix and what that cost, and any attempt that failed.

An open bug has a line in [the known issues](../../docs/known-issues.md), and a test that is expected to fail, with its ID in the reason, if one can be written.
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

## What is open

We know of no loss, and of no wrong answer that has been shown. Begin with the suspicions below that could be one.

| | Bug | What was tried | Expected to fail |
| --- | --- | --- | --- |
| A night is not certified | N708, an overdrawn delta; N773, a faint doublet | Traced in part, with no fix | Yes |
| | N1074, a very stiff river | Nothing | Yes |
| | N1015, a border that flares up | A fix was undone | Yes |
| | J9, a sealed aquifer; N800, a long row | Mended in part | Yes |
| A cluster waits or refuses | N654, a dead reader holds discarded members. The recorded check meets it most often | Mended in part. Its page has two cures | Yes |
| | J91, a simulation stays with a lost site | Mended in part. Each cure costs a promise or the speed of steps | Yes |
| | N742, commands give up while syncs are slow | Mended for watchers | Yes |
| | J8, a former id; N707, a wrong site; N719, an old simulation's folder | Mended in part | Yes |
| | N757, a drain beside a crawling machine; J89, endless faults | No fix | Yes |
| Only slow | N126, an overdrawn aquifer; N430, a late loss of guests | See their pages | Yes |
| | T1406, tiny steps | Mended in part | No: it is only time |
| | N874, a tiny aquifer; N732, a late crowd in the simulator | Neither can be reproduced now | No |

[The marks that were missed](../missed-marks.md) are a list of their own.

## Seen or read, and not followed up

These have no page. The first row could be wrong answers.

| | |
| --- | --- |
| Input | A model in degrees that states no unit takes a night in feet. A lazy `Dataset` of a damaged store is not checked. A GeoTIFF with a compound projection loses it. A root's projection may differ between two sites' copies |
| Refusals | Under `NEWTON`, some closed basins that begin below their roots end with 3, though they have an answer. One `drain` after a site was wiped was refused for its former folder. Python's `submit` of a `Model` gives up while one of its sites is away, though its name works |
| Levels | A hollow with balanced wells that begins at or over its rim "did not come to rest" in a step with no storage, in 19 of 36 variants, though it is certified as a steady model. So did one steady aquifer of 800 hard ones, at a residual of 8e-12. Small, mostly dry models in several blocks sometimes take 200 sweeps for 20 |
| Stores | `seal --partial` locks a store that had no seal, and the manual's way to undo that is untried. `simulate --out X.zarr` ends with 2 if it has nothing left to do |
| Operating | On shared cores workers are set aside as slow so often that `doctor` cannot gate a rolling restart. For some seconds after a drain, `doctor` says to start that machine. When all disks shrank at once, spares filled one whose report of its room was old |
| Monitors | In the simulator, with three of five voters gone at once, the list of losses was empty while a block was out of reach. Whether the API then refuses was not tried. The scene `spares_that_have_crossed_still_count_once_no_more_may` shows it, without its wait after the keeper's crash |
| Hard ground | [Europe's drought with a quarter of its columns absent](../other-ground.md) costs nine times as much in four blocks as in one. One random aquifer of 300 outlasts 20 s. One admitted job of nine ran to its limit of 90 s at the least memory, for no known reason |
| Fleets | After a lead was destroyed, one link carried no rings for 15 s. Its slowness is unexplained. In a night of two billion real cells, one block waited 17 s between sweeps. A year of days on 25 million cells had not ended and been checked in 13 minutes |
| Sharing | A job of low priority seemed to gain nothing for 8 s, in [one recorded run](../audit.md#on-1dd066cb). Users get no fair shares, so a what-if waits behind another's batch |
| The live page | Jobs have no dates, only one job's blocks are shown, and events name a worker by its address ([N840](N840-the-live-page-hid-danger-and-showed-old-news.md)) |
| `freewheel.solve` | The worst gap against SciPy, a well-mixed graph at four or five times, is [measured and not mended](../any-matrix.md#against-scipy-and-pyamg) |

## What nobody tried

- **Under the recorded check:** what [its list](../../bench/promises/audit/LIST.md) holds by `none` or by a test alone. Nor have gateways, upgrades, object stores, yearly statistics, a coupling's windows, dry ground or real ground been under its faults.
  Its largest site has six workers, so deputies, relief among many hosts and the choice of a lead's machine meet faults only in the simulator and in single runs on fleets.
- **At size:** real ground under faults or on other seeds; 768 machines; a forcing that a holder of the rows makes in place of their new home, which no test stages either; a lost lead since N1036's fix, the shorter silences among 1,000 processes, and the lower estimates of memory at the least limit that admits a job.
- **Eighteen [old reproductions](../old-reproductions.md#not-staged)**, for which tests stand.
- **The live page** with a full disk, guests, gateways or over 1,000 blocks.
- **Long queues:** a night behind 5,000 queued jobs, or beside 10,000 kept results of the month's model.
- **In Python's tests:** a model that moves back by default, and a site that returns after a simulation has left it. The fault tests keep the former wait of 300 s before a move.
- **In the simulator:** an operator who does not forget lost voters. Two tests of lone machines went with the old rule, and have no successor.
- **A test that fails without them,** for the growth, the record, the cut and the resumed leap of [joint solves](../slow-places-at-full-size.md).
