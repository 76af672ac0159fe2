# Snapshots: markers that carry the data, made safe by hashes alone

## The problem

A residual means something only if it belongs to one vector. Blocks iterate on stale values, so each can see a tiny
residual while the vector made of their values has a large one. We need one frozen vector and its exact residual without
stopping anyone, over links that replace and drop messages, while blocks are taken over on mere suspicion.

## Options

These were weighed on paper. Only the last was built, because the others fail on their assumptions, not on a number.

| Method | Why not |
| --- | --- |
| Local flags, or a reduction of live residuals | It is the false convergence that we exist to prevent. Kept as a hint for *when* to look. |
| Chandy-Lamport | Needs every message delivered in order. Ours are replaced on purpose. |
| Lai-Yang, Mattern | They count or log messages in flight. A replaced message is in flight for ever. |
| Markers that carry the frozen border, with each block's incarnation named in the snapshot | Right, and our starting design. But the coordinator must then know the incarnation of 8,000 blocks, and safety rests on placement being agreed. |
| **The same, with nothing named, and a checksum of the borders** | Chosen. |

## The decision

Each block adds a hash of every border that it *sent* to one sum, and of every border that it *used* to another. Both
sums ride up the reduction. If the two agree, every row was evaluated on the very values that its neighbours froze, so the
residual is that of one vector. A third sum does the same for the stored rows and right-hand sides.

That makes a snapshot self-checking. Two processes may both believe that they hold a block, two leads may both believe
that they lead, and a successor may freeze under a number that its predecessor used: the tally is either of one vector or
void. So placement needs no agreement, etcd holds no placement, and a takeover costs no crossing of the slow link.
Everything that a result relies on is `crates/certificate` and one function, `Coordinator::conclude`.
(That was too strong: see [ownership](ownership.md).)

**Numbers.** A snapshot's number must be reserved durably, and a write to etcd takes 80 to 160 ms between sites. So each
write reserves a hundred numbers, derived from its revision, and calling a snapshot costs no write. Job, model and dataset
numbers come from the same sequence, which is why they are not consecutive.

**Rounding.** Each row adds `(k + 2) · ε · (|b| + Σ|a||x|)` to a bound, which covers our evaluation and a checker's ([since halved](outer-flows.md#what-the-stricter-meaning-uncovered)). The
norms are summed in three ranges of size: the square of 1e-170 is 0 in float64, and a naive sum would certify anything for
a system scaled that small. A test holds that at 1e-200 and 1e200.

**Storing overlaps tallying.** Syncing the result on two machines takes about as long as the snapshot's own three
crossings. A snapshot that is expected to pass is therefore stored from the moment it is frozen. One that passes
unexpectedly is stored afterwards, under the same number.

## A trap avoided

A snapshot that is not being kept has no blobs, and it was natural to leave its number out of the list of live datasets.
But a number that is absent from that list is dead, and a worker holding an old list deletes its blobs. Had the snapshot
then passed, a mirror could have given its receipt and deleted the result. A number is now live from the moment that it
is given out, and a dead one never comes back.
