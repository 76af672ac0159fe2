# Losing a site, or every copy

**The problem.** An independent review killed a whole site. The job stayed `running`, named no blocks, held the queue, and was not cured by
loading the data again: only a lead said which blocks were missing, and that site had none. With both copies of a result rotten, a read
waited 60 s and then said "ask again", and `doctor` exited 0. And a key that was used again with another guess got the first job's answer.

## A site that is gone

A site that has been silent for 10 s is *absent*, and its blocks count as missing. Nothing can tell a site that is destroyed from one that is
cut off, so whatever cures the first must do no harm in the second. A script that runs `load` and `submit` every night will try the cure unasked.

| Option | Why not, or why |
| --- | --- |
| Cut the model afresh over the sites that are left | The blocks get other hashes, so a paused job's key can no longer be compared with its right-hand side, and its checkpoint does not fit |
| Keep the model, and change where its layout says the blocks are | Every cache relies on a layout never changing. Worse, if the site returns, the results that it holds are looked for in the wrong place |
| **A twin: a new model with the same cut, in which the absent site's share belongs to another** | Chosen. The same bytes, so jobs move with their keys and most of their checkpoint. The old model and its results stay as they were |

These were weighed on paper, and only the last was built. Its price is balance: with three equal sites, one survivor gets two thirds of the work.
Loading under a new name cuts evenly again.

The twin shares its name with the old model, and the name means the newest. The first plan was to rename the old one. But workers remember
what a name meant, and rely on a model being deleted before its name can mean other data. A renamed model would have broken that, and a job
could have run on the wrong matrix.

## Lost, or only out of reach

A reader should wait for a holder that is rebooting, and should not wait for one that has thrown its copy away. A lead remembers what each
silent worker last said it held. A blob is *lost* if nobody holds it, alive or silent. After a whole site restarts, the lead has not met all
its workers, so for data older than its own term it gives no such verdict until nobody new has come for 15 s.

The loss is not written in the job's record, which never changes once the job has ended. It has a route of its own, `/v1/losses`.

## Keys

The comparison now takes the submission apart, so that a new field will not compile until it is compared. A guess that is an earlier
result is compared by that job's number, since the job may have been deleted.

Reading that code showed a second fault. An upload under a key that was taken went into the first job's right-hand side. If that was a gallery
night which the workers were still making, nothing pinned it yet, and the stranger's blocks could have been taken for it. Such uploads now get datasets of their own.
