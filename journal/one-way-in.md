# One way from a request to the coordinator

**The problem.** No type said which problem a job solves, and the server prepared jobs by being its own client.

- One struct had 39 fields, of which 11 were the cluster's notes. A guard listed those, so that no user could set them.
- A worker filled in the notes and posted the struct to `/v1/jobs` again. On six local workers a night entered that route twice, and a simulation of six steps 11 times.
  Which path a request took depended on which of its fields had been emptied or filled by then.
- A repeat was known by the hash of the bytes that were made for it. So each change to the assembler left code behind that imitates an older build.
- JSON, client and server called one another in a circle, inside one crate of 19,000 lines. Files of the server that use a client had grown from 8 to 31.

We knew from a review of the code, and from counting a night's calls. Of 729 recorded bugs the simulator had found 36, and it cannot reach any of this.

## The plan

| Step | Build | State |
| --- | --- | --- |
| 0 | [Two tiers of tests](test-suite.md#two-tiers) | Done, but for cores of their own and one checker of faults |
| 1 | Crates that Cargo keeps one-way | Done, but for `results` |
| 2 | `JobRequest`, `Problem` and `ProblemId`; no worker posts to `/v1/jobs` | Done, but for migration |
| 3 | The coordinator drafts a job from its recipe, and the leads have forcings made. Anticipation goes | [Done](#the-leads-have-blocks-made), but the review stays with whoever asked, and stores are still hashed over HTTP |
| 4 | Loads, derived models, initial states and moves take that path. `/v1/makings` goes | They take it. The route stays, as one call to any worker. Large edits to the matrix still do not leave a lost site |
| 5 | One plan for simulations, batches and series, and one owner of an output | Not begun |
| 6 | The simulator runs the real client and the real preparation | It runs the protocol's part of a making. Its client and its recipes are still its own |

## The crates

`api` (the server) depends on `client` and `problem`, and all three on `wire`. `problem` has no I/O, and `wire` knows neither the runtime nor a server.
Three edges had to be cut: the embedded client built its own server, the JSON called the client's checks, and the error named a type of the runtime.

- **No crate for results.** Exports, budgets and gradients are methods of `Client` and `Reader`, and a simulation calls them. In another crate they would be traits that every user must import. They can move with step 5.
- **`api` keeps its name**, and passes on the client and the JSON, since the manual names `freewheel_api::Client`.

## A request, a submission, a problem

`JobRequest` is the JSON. A `Submission` adds what only a series can say, and has no JSON form. What the workers find goes into `Notes`, which only the server has.
So the guard is gone, and the request is never altered on its way. [`intake`](../crates/api/src/server/intake/mod.rs) chooses what to make, and calls `admit`. Series and rescues call it directly.

What the inner request had given unseen had to be kept by hand: trying again for a minute, giving up work that stands still, and the news that the model is moving.

| A repeat is known by | For | Against |
| --- | --- | --- |
| Its bytes, as before | Needs no list of inputs | A build that assembles otherwise refuses its own users' repeats |
| Its `ProblemId` alone | One rule | Old records have none. A store that is sealed or written again with the same values has another hash, and `night: 3` is not the gallery's name for it. Those repeats are found today |
| **Either** | Loses no repeat, and later builds need imitate nothing | An input that `Problem` leaves out would be a wrong answer. So it names every field of the request, and a test changes each |

The model counts by the hashes of its rows and right-hand side, which a twin shares. The coordinator still checks that it is the job's model or a twin, since the same data under another name is somebody else's.
A job moves to another site only with the bytes that it had.

## Wrong guesses

- **That old records could be migrated to a `ProblemId`.** They do not say what was asked: edits were never recorded, and the request is dropped when a job ends. A derived model's name is a hash, which cannot be undone.
  To refuse those keys would break a promise, and to accept them unchecked would be a wrong answer. So records before format 12 are compared by bytes, and [`older_jobs.rs`](../crates/api/src/server/intake/older_jobs.rs) stays for formats 2 to 6. It need never grow.
- **That every note could leave the request.** `"stresses_hash": null` was always written, and so is in the hashes that sign users' output folders and name shared jobs. No migration reaches a user's folder. The field stays, and can only be null.
  `with_every_limit` and `at_each_priority` stay for the same reason.

The first two steps gain no speed, since the calls that went were within one process. A record is about 80 bytes longer.

## The leads have blocks made

**The problem.** Whoever wanted a dataset made asked the leads for each block's home, and then called every home: 3,000 calls at 3,000 machines, each on a new connection of four crossings.
It also decided by itself which homes had failed, where the simulator could not see it. A night hid that wait behind an [anticipation](crossings.md#a-night-begins-before-it-is-submitted), and so had its blocks asked for twice.

**Now** there is one way, [through the orders](../docs/architecture.md#making-blocks). The cache of head starts, the matching of two requests by their JSON, and the client's rounds of homes are gone.
A job with edits to its wells begins early too, which only a night did.

| Question | Chosen | Against the other |
| --- | --- | --- |
| Who reviews the findings | Whoever asked. Its submission then pins the hashes | The coordinator's own worker would save a far client two crossings. But it would parse every job's findings and hash every store, and the checks of a repeat, a move and a late request would have to be written again for a job with no bytes yet |
| How a recipe travels | As a notice of its own, told once to each lead and each maker | Orders and briefings are sent again at every change. A blob needs two disks and a fetch, for something that nobody keeps |
| How findings travel | With the hashes, up to 8 KiB and 256 bytes a block. Longer ones are fetched from their maker | Those of an unsealed store list every file that was read. At two billion cells we estimate 100 MB, which would stop the orders on a link for seconds |
| A block that is lost once its making has ended | The asker has it made again, and reviews it again | If makings stood until their job was admitted, a lead could make a block from a store that has changed since its review |
| When a job begins early | Only on an idle cluster, as before | Other jobs fill the wait, and must not give way to one that may be refused |

**What it costs.** A making lives in the coordinator's memory and in one request. If the worker that was asked dies, or a site is silent for 8 s, all of it is made again. Before, only a new coordinator had that effect.

**What it gains.** Not time, on a small fleet. These are crossings of 200 ms, from starting `submit --stresses --wait`, for five nights from an unsealed store on six workers in the lab. The machine was crowded, and the client was at the coordinator's site.
The later build also has the voters' rule.

| Until the night is | `f0ce2ffa` | Now |
| --- | --- | --- |
| Ordered | 2.1 to 2.2 | 2.1 to 2.4, and once 4.2 |
| Acknowledged | 10.5 to 14.8 | 14.6 to 15.1, and once 16.6 |
| Certified | 19.1 to 19.4 | 19.3 to 20.6, and once 21.2 |

**A wrong guess.** We expected the acknowledgement some six crossings sooner. The making does end sooner: in the simulator a far client has the hashes after four. But the store is hashed meanwhile, and by reading that takes a look at the cluster and then a call to each site.
Nothing was measured on a large fleet, where the calls that went were thousands.

The gain that is shown is that the simulator now runs makings under its faults. Most of its own right-hand sides and half of its uploaded models come that way, and one commission in twenty fails. The first 682 seeds of eleven stories were clean, with 1,954 makings.

**What is left.**
- Stores are hashed by calls to as many as 64 workers at each site. Those seem to be the longest wait before a night is acknowledged. They could be a making with no dataset.
- The 2.7 s until a night was admitted at full size were of the gallery's basin, which never took these calls. That night stores 16 GB of right-hand side twice, beside the last one's spares. It was not run again, and this change cannot have helped it.
