# Places for users

**The problem.** The workers opened any path that a request named ([T406](bugs/T406-a-submitter-used-any-path.md)). Paths come in loads, nights, changes, multipliers, zones, weights, exports and plans, and in the
requests that workers make of one another. Some are opened days later, by another worker, for a batch whose client has gone.

| Option | Why not, or why |
| --- | --- |
| Check the paths in each route | It is a list made by hand, and T404 was a route that such a list had missed. A link can also be changed after the check |
| Open files as the user's Unix account | Tokens have none, the workers are not root, and it says nothing of an object store |
| **Check where a store is opened** | There is one such place. Chosen |

Rights are entered on the thread that does the work, and go along to other threads and workers. A thread of a worker that has entered none opens nothing, so a path that was forgotten fails a test and is no hole.
A name is checked before it is opened, so that a refusal does not tell what exists. What was opened is checked again by its descriptor.

**A loaded model's store is open to all**, since results take coordinates from it, and what-ifs read its variables. It is open only while its owner may read it. Otherwise `simulate --send`, whose layout names
any store, would open that store. Nor is it open through a link that a user who may not read there could have made. A job's fields are open in the same way.

**Named operators are confined too.** The role is about the cluster, and the files are the machine's. Whoever has the cluster's own token has a worker's key as well.
