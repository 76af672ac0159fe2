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
| 3 | The coordinator drafts a job from its recipe, and the leads have forcings made, as they do for gallery models. Anticipation goes | Not begun |
| 4 | Loads, derived models, initial states and moves take that path. `/v1/makings` goes | Not begun |
| 5 | One plan for simulations, batches and series, and one owner of an output | Not begun |
| 6 | The simulator runs the real client and the real preparation | Not begun |

Step 3 is the risk, since it is on the main job's path. Until then a night still has its blocks asked for twice, and one worker calls every other.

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

## What it gains

No speed: the calls that went were within one process. A record is about 80 bytes longer.
