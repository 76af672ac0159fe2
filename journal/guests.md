# Guests: computing on a scheduler's nodes

## The problem

Every worker kept copies, witnessed etcd's history and stayed on the roster. A review ran three allocations that each kept one of a site's three nodes. In the third, `load` and `jobs` were refused until twelve machines were forgotten by hand.
With wiped disks, the last result was unreadable. Every node also needed `worker.key`, which opens etcd.

## Decisions

Only the chosen forms were built. The others were rejected by reading the code, and have no numbers.

| Question | Chosen | Passed over, because |
| --- | --- | --- |
| How does a lead know a guest? | It sends another notice than a worker's profile, and is kept in a list of its own | A flag in the profile. Dozens of places count members, and one that forgot the flag would lose data. Now a place that forgets guests only leaves them idle |
| Where is the data? | Where it would be without guests. Each track has a second placement, for its units | One placement with guests as homes. Uploads, reads and the making of right-hand sides all go to homes, so guests would need an API, a token, the stores, and a way in through the gateways |
| Its incarnation? | A worker writes one empty key for all guests that are waiting, and they get the revision | The guest's clock. A node whose clock had been ahead would be ignored at that address for good |
| Its key? | A self-signed certificate, which only the workers' peer ports trust | One from the authority, which etcd would accept. One derived from `worker.key` needs no restart, but cannot be withdrawn |
| Who sends a result to the workers? | The guest, to home and mirror at once | One mirror, and the lead's repair for the second copy. That adds a sync and a plan to the end of every job |
| Many fall silent at once? | No longer wait. For workers the lead waits up to 16 times as long | Guests do go together |

New messages are new variants of enums, and a duty's mirror has the bytes of the `Option` that it replaced. So a cluster without guests should send the frames that it sent before, though the two were not compared. Only a survey for `/v1/cluster` asks each lead one more question.

A lost guest's blocks go by speed. The usual rule, to a worker that has the rows, would put them all on a few workers, and evening out begins only at 2.5 times the fair load.

## What went wrong

- **Links were never dropped.** Dropping one end is unsafe, since the other ignores a notice whose number is not new, and never repeats its own. A new link now counts on from all that were dropped, and a guest repeats its notices every 5 s.
- **Knowing a guest by the lead's list leaked links**, in 3 of the first 300 seeds. Its frames now say what it is. One seed in 200 still leaked, which dropping peers that never answer has cured; old routes seem to have named one. Then one in 2,000, where a forgiven lapse put the time of last hearing in the future.
- **A job that was submitted just after its guests had come could run without them.** A unit moves only once its new home has the rows, and in mid-run only when its host is late, at a price that doubles with each move.
  When newcomers bring most of the speed, units now go at once.
- **A site's only guest was judged by its own disk**, so a hang held a job for 20 s in seed 294. Guests' disks are now judged by all of the site's, and workers' by the workers' alone.
- **A guest is stranded if every worker that it knows is replaced at once** (seed 135). That stays, as a stated limit, and the story starts such a guest again.
- **A guest whose folder was deleted stayed, and was of no use**, as an independent review found. It now exits, and the batch script starts it again.
- **The guests' key is as strong as an operator's token.** The same review noted that a peer may send the coordinator any request. Refusing those would take senders that are proved, through detours too, and a guest could still forge a tally. The documents say so.

## Measured

In the lab, behind gateways, on an idle machine of 32 cores. Single runs.

`bench/consortium --only guests`: thirty allocations of one to four new nodes a site, ended in turn by SIGTERM, SIGKILL and a power cut. Guests swept in all thirty jobs. All thirty results verified after every guest and one worker a site had gone.
From the third allocation to the last, a worker grew by 1 MB.

`bench/consortium --only lost_guests --seed 1`: 24 million unknowns, two workers and eight guests a site, one core each. A calm job takes 3.21 s (3.05 to 3.59), with set-up and the sending of rows.

| Four of one site's guests | At | Seconds | Times the calm job |
| --- | --- | --- | --- |
| are killed | 34%; 62%; 88% | 3.66; 4.09; 4.92 | 1.14; 1.28; 1.53 |
| lose power | 24%; 50%; 82% | 5.02; 4.23; 4.54 | 1.56; 1.32; 1.41 |

In the simulator, where only computing takes time, four workers and sixteen guests take 8.1 s. With no checkpoint, a power cut of eight guests at 20%, 50% and 80% makes that 1.76, 1.84 and **2.08** times as long, so the mark [can be missed](bugs/N430-late-loss-of-guests-more-than-doubles-a-job.md).
A job of 37.7 s on four workers takes 5.4 s if 28 guests come just before it, and 7.3 s if they come a second into it.

Not measured: a warm night, which is shorter and so may more than double; and any site of more than 28 guests.
At full size four workers would send a site's 50 GB of rows to a new allocation, in about 6 s at 2 GB/s each, and would make every right-hand side.
