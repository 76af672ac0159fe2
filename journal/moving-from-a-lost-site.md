# How long to wait for a site

**The problem.** One machine died at a site of two, and a night of 4 s took 321 s. The site could no longer keep two copies, so the job waited the fixed five minutes, for a move that took seconds.
At full size a move is about half a minute. Afterwards an operator had to rebalance the model, and delete two old twins.

## The options

| Option | Why, or why not |
| --- | --- |
| Take the second copy from another site | A receipt would wait for the slow link, and every count of copies is made within a site. Not built |
| A shorter fixed time | Right for one size only. A large model would leave for each reboot |
| **Wait as long as the move would take** | An outage of any length then costs at most twice the best choice. Built |

The time of a move is reckoned, since a new coordinator has seen none: 4 µs of a thread for each unknown, over the threads that stay. That is fitted to one figure, the half minute of 2 billion cells on 36 machines of 8 threads.
Rows that can only be copied add a site's share at 200 Mbit/s. The wait is 5 s at least, so that a restarted worker moves nothing, and five minutes at most, as promised. A silent site still takes 10 s to be found absent.

**Measured** by `bench/nightly --workers 6 --side 600 --blocks 24 --kill worker`, on four crowded cores, where a calm night took 1.8 s. Every answer was recomputed.

| | Seconds, on seeds 5 and 6 |
| --- | --- |
| The wait alone | 18.8, 19.6 |
| And no second wait, of the ten seconds that a load gives a site to find its second machine | 9.0, 9.7 |

That is five times this calm night, where the mark is four: the least wait is most of it. The night of 4 s was not run again.

## Moving back

An early move is cheap only if it is undone. An earlier twin with blocks at a site where the newest has none shows that the model has left, so nothing new is stored.
Once that site has been well for twelve times the wait, and the model has no job, the coordinator rebalances it. [`--keep-last`](bugs/T1201-keep-last-fills-short-disks.md) then empties and frees both old twins.

**What failed.** The first rule asked for five minutes without a moment's silence. In 9 seeds of 60 the model never returned: where 3% of frames are lost, leads and coordinators change more often than that.
Now only a site that is absent or stuck starts the count again. A new coordinator still does.

## What is left

- Without `--keep-last` the old twins stay until somebody deletes them, and each outage under a job now adds two.
- Time steps still do not move by themselves.
- The tests of processes run with `--relocate-after 300`, since many of them watch what waits for a site. One takes the default, and `simulate --lost-site --unattended` runs it under storms.
