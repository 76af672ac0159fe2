# Named tokens, and whose work is whose

**The problem.** One token served three institutions and the metrics scraper. In a trial of `c3f1440b`, deleting a result left no line in any worker's log.

## Where the tokens are kept

| Option | Verdict |
| --- | --- |
| A file on each worker | Revoking would mean reaching 3,000 machines at three institutions within 10 s |
| Signed tokens with a short life | Needs a service that renews them, and a nightly job's client runs unattended |
| Keys of their own in etcd | The least code. But only the catalog has replicas and a lineage, so a restore would lose every token, and an old snapshot would bring back a revoked one unnoticed |
| **One entry of the catalog** | Chosen. Backups, replicas and the refusal of late requests all came with it |

Workers do not poll. One reads the entry when a named token is shown to it, trusts that reading for 7 s from *before* it asked, and renews it in the background from 3 s on.
So an idle fleet costs etcd nothing, and a cut-off worker fails closed. Calls between workers carry the cluster's token and the user's name in a header, so a job's fan-out reads nothing either.
A relay passes on its caller's own token: before, it put the worker's in its place, which with roles would have made every reader an operator.

## Where owners are checked

The first thought was a check in each route: read the job, compare, then ask. That costs a trip between sites, races with a name passing on, and cannot see drafts, which live only in the coordinator.
So a request is wrapped with its user, and the coordinator checks it in the step that carries it out. The match names every kind of request, so a new one does not compile until somebody has decided.
Whatever gets a number in that step is given its owner in one place.

Cancelling and deleting were the easy doors. Reading every request for what else it can undo found these:

| Door | What another submitter could have done | Now |
| --- | --- | --- |
| `keep_last` | Deleted everybody's nights on a shared model | Counted by owner. The archive's index is binary, so owners follow a page's jobs, and pages without any are as they were |
| A batch is named by its plan | Joined the same plan, and discarded its members | The name ends in its user's |
| Derived models, adjoint jobs and origins are found by a hash | Stored other equations under the name first, for which the victim would get a true certificate | The same, and such names are refused to others |
| A member's key follows from its place | Taken the key, so that the member is refused | It is the series' owner's |
| An unfinished load or upload | Begun another under that name, which drops the first | Drafts have owners. At first an operator's load joined a submitter's like it, who then owned the model; an independent review found that. It now begins afresh |
| `PUT` of a block, and makings | Planted a block in a dataset whose hashes the workers have yet to report | One question to the coordinator for each worker and dataset, asked only for submitters |
| An export's token is written in its store | Taken the store up, or grown it | Hashed with the user's name. Nor may it lie within another store. We first thought only of exports: an independent review wrote one into a model's `k`, whose hash then changed, and its owner's `--changes` were refused |

A model has one simulation, so that is the model's owner's: otherwise anybody could have blocked it by simulating first.
`--from-job last` stays anybody's job. Limiting it to one's own would silently pass over the nightly run, which is what most people want to start from.

## The log

Logging at the coordinator would give one line for each change, but only when it answers, and a change can commit after its client has gone or the coordinator has died.
The worker that is asked writes a line before it sends the request, so no change lacks one. A log in etcd was rejected: it would fill the store whose filling stops the cluster.
