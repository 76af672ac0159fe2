# One majority confirms and vouches

## The problem

etcd can be put back from copies of its folders, and then looks sound. The workers' disks were the guard, by two rules: any one site could confirm a change, and any one site could vouch for etcd after a stop.
Those two sets need not meet. So a site that was down served a deleted job ([N704](bugs/N704-an-old-folder-with-no-sign-of-it-votes.md)), and a sick disk that could have started the cluster alone had to be waited for ([J88](bugs/J88-one-sick-disk-stops-every-answer.md)).
Each fix had added a case: when the roster grew, who was a bystander, a second lineage beside the credentials, a clearance for a refused restore.

No such case can end it. Let one set of disks confirm a deletion, and let another, which shares none, be enough to answer. Put etcd back, and start the second. It has the very bytes that it would have if nothing had been deleted.

## The rule

The catalog names its voters (`protocol/src/catalog/voters.rs`). A disk syncs only a lineage that extends its own.

1. A client is told of a version once most voters have synced it.
2. It is answered once most voters have answered a *roll* that was called after its request came, and none of them knows a version that the answer lacks.
3. A change of voters is confirmed by most of the old and most of the new, before the old are dropped.
4. `init`, the upgrade to format 12 and a restore with a loss name the first voters, in the write that opens etcd. So no state of etcd has a cluster without voters.

A search of every history of four steps on four disks, with etcd put back at will, found a stale answer if one voter is enough, if voters change at a stroke, or if an emptied disk keeps its vote. It found none under this rule, in 35,200 states.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How a read knows that it is fresh | A roll for each, beside the read of etcd. Both take one round trip between sites | A lease. Either a confirmation waits for the lease of every silent worker, which slows each job that loses one, or the promise assumes that putting etcd back takes longer than the lease |
| What a new coordinator waits for | Most voters' standing ballots, which it has at once | A confirmed version of its own. Every answer has its own roll, so that would only add two crossings to a failover |
| What names a voter | A random id in the file of its lineage | The folder's id. That outlives a lost lineage, and the manual has operators remove every label when credentials are replaced |
| Who counts | Every lead, from ballots that all leads send to all | The coordinator: one more crossing for a client at another site |
| When most voters are gone | The operator forgets them, which accepts a loss | Only `restore --accept-loss`. It stops every worker and revokes every token, and `forget` was already the manual's advice |
| A voter that is down, with no machine to replace it | It keeps its vote | Fewer voters. Three would become one, and that one's loss would need an operator |
| A leaver's vote | It moves once all its data has | At once. A drain that never ends would leave a site of three with one voter |
| Workers that miss a complete restore | They stay on the roster, of which the catalog now has a copy | Forgetting them, as before. Their results would be called lost, though no loss was accepted |
| etcd's stamps and anchors (`copied.rs`) | Kept | Deleting them. No answer depends on them now, but one member on an old folder would force a restore where today it catches up |

## Costs

A minority no longer answers: one site of three, one machine of three, the site of two that lacks etcd, or the machine of a pair that is not the voter. A pair whose voter's disk is sick still waits for it.
A read now needs its site's lead, so it waits while that seat is vacant.

A confirmation reaches a client at another site one crossing after its commit, where it took two (`scenes/crossings.rs`), since that site and the coordinator's are a majority.

On six workers at three sites, with 40 ms of delay on each link and on a crowded machine, a tiny night is no slower. Each figure is the median of seven commands on a new cluster, in seconds.

| | Before (`f0ce2ffa`) | With voters |
| --- | --- | --- |
| `submit` | 0.50, 0.62, 0.56, 0.56 | 0.68, 0.53, 0.64, 0.50 |
| `submit --wait` | 0.99, 1.06, 1.04, 1.05 | 0.98, 1.05, 1.06, 1.04 |
| `status` | 0.27, 0.36, 0.14, 0.29 | 0.30, 0.34, 0.31, 0.30 |

## Checks

`simulate --lost-store` puts the store back to its state after any write, while machines stop, hang, join and are cut off (`story/put_back.rs`). `bench/sabotage` plants `one-voter-confirms` and `calls-no-roll` for it. `bench/audit put-back` does the same once, on real processes under load.

## The coordinator behind a slow link

Of two sites, one has most voters. A coordinator at the other needs a round trip for every answer, and gives none if that outlasts a request's patience.
`scenes::slowness::hopeless_jobs_end_behind_a_link_that_stays_slow` found that at seed 1, with 2.2 s a round trip and 2 s of patience. Its trace shows the coordinator at the smaller site committing all along, while 185 tries of one request time out. Each try is a new request, and so calls a new roll.

Now the lead of a site that has most voters takes the seat, once its round trip to the coordinator has been half a second or more for 5 s (`worker/offices.rs`). The scene passes unchanged.
A new one, `only_a_slow_link_moves_the_coordinator_to_most_voters_and_there_it_stays`, holds that a quick link moves nothing, and that round trips of 0.6 to 4 s leave the seat at that site for good.

- It goes by the latest round trip. The least, which the rest of the protocol uses, does not rise when a link turns slow.
- The other lead allows a holder that answers one such round trip more to say that it is in office, so as not to take the seat straight back. That wait was not tested by itself.
- Moving on a quick link too was not built. Each loss of that site's lead would then change the coordinator twice, and each change repeats a step of Newton's.
- The first try moved nothing. The claimant waited for its turn, which never comes while the holder is in office.

The two limits were chosen, not measured. With three sites none has most voters, so every answer needs a round trip, and a link slower than a request's patience still stops them all. A real etcd across those sites needs that round trip too.

## What merging it found

The rule waited as a patch while two of the simulator's tests failed, and while most tests on processes had not been run.

- **Seed 2056370 was no fault of the voters.** They changed the timing, and so showed that one lucky snapshot could make a steady fall count as a stall ([N1070](bugs/N1070-a-steady-fall-was-taken-for-a-stall.md)).
- **A read could get a result deleted.** A worker counts as never having stopped since a version if its first reply had that version ([N210](bugs/N210-a-file-outlives-a-brief-coordinator.md)). The voters' replies now carried a lineage too, and they also answer for a backup on which no coordinator has yet written.
  Two restarted workers that were asked just then passed for veterans, and the files that the backup lacked were deleted. Only the coordinator's replies count again. An older test met it by chance, and `test_reads_that_wait_for_a_backup_to_be_accepted_do_not_get_its_later_results_deleted` aims at it.
- **Voters change often on a starved machine,** since a worker that is set aside counts as unwell. Each change costs two writes. No test failed for it, and nothing damps it yet.
