# One majority confirms and vouches

**This is not merged.** It is kept in [one-majority.patch](one-majority.patch), which applies to commit `79ee5752` (`git apply --3way journal/one-majority.patch`).
Until then the old rules hold, and N704 and J88 are open. The patch also mends T1408 (behind gateways, etcd 3.7 cannot start) and T1409 (`etcd --replace` refuses a new disk for its `lost+found`).
The files and tests that this page names are those of the patched tree.

## What is left to do

1. **Give it a format of its own, if format 12 has been released.** The patch assumes that format 12 may still change: it adds its records to that format, and names the first voters in the upgrade to it. A cluster that is already at 12 would get no such upgrade. That takes format 13, with its fixtures, and `FIRST_FORMAT_WITH_VOTERS` in `node/src/format.rs` raised to it.
2. **Settle the two tests that fail** in the simulator's `tests/seeds.rs`. Neither was run on `79ee5752` itself, or on the patch before the coordinator learned to move.
   - `the_seeds_in_which_a_job_once_stepped_down_or_stalled_are_clean` fails at one of its 23 seeds. In `simulate --replay 2056370`, `plain` is called stalled after 115 s of solving for a witness, though the residual has fallen at every report since the 36th second.
     That fleet has one site, and its one fault ends at 4.5 s. A recent build without voters passes the seed, but its job takes 335 s, and its retrial without faults is called stalled too. So the likely cause is the rule for a stall, and the patch only changes the timing. That is not proved. The seed has [depended on timing before](sick-machines.md#three-old-seeds).
   - `no_job_of_that_crowd_waits_long_for_a_lucky_fence` is the expected failure of the open bug N732, and its seed now ends in time. Nothing in the patch aims at that bug, so the test probably needs another way to show it. It takes some ten minutes on a busy machine.
3. **Run what has not been run.**
   - Every test on real processes, on the patch as it is now. About 480 Python cases passed before its last rebase, and before the coordinator [learned to move](#the-coordinator-behind-a-slow-link). The rest never ran.
   - The planted bugs of `bench/sabotage`, and `bench/audit put-back`.
   - The unit tests of the forecast and of the node, and those of the other crates but the protocol and the simulator.
   - The tests of N704 and J88 without their fix, to see them fail.
   - All of `make lint` but rustfmt and Clippy.
4. **Time the main job.** Each read asks the voters, with no lease, and nobody has measured what that costs.
5. **Have the changed tests checked independently.** The patch changes many, and none has had that check.
6. **When it is merged,** delete the patch and this list. In the journal's index, say that `complete-restores.md` tells of the time before the voters.

What passes with the patch as it is: `cargo check` and Clippy on all targets; the protocol's 60 unit tests; the simulator's 125 unit tests and scenes; its `exact`, `false_convergence` and `model_checking` (but for the one that is ignored); and 38 of the 40 tests in `seeds.rs`.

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
