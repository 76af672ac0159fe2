# etcd, and the other libraries of the runtime

**The problem.** A few small things must be agreed: seats, records, certificates. One commit stands at each end of a job,
so its latency is part of the number. Figures are from the lab, with 80 ms between sites, on a shared machine.

## Why etcd, and why so little of it

A Raft library would have saved a service, but left us its log, its transport and its membership to get right. Neither
that nor the gRPC client was built. The JSON gateway needs only the HTTP and TLS that we have anyway, and no `protoc`.

We use transactions and nothing else. Debian's 3.4.23 has known faults in leases and watches, and without them the whole
store has a twin of 30 lines for the simulator. A test runs the same 120 transactions on both and compares every answer.
Another shows that both of etcd's ports refuse a caller with no certificate, or with another authority's.

- A write whose outcome is unknown is never sent again. One that never left the process goes to the next member.
- Every transaction also compares a random identity key, so an emptied etcd stops the workers instead of being believed.
- An answer from an earlier revision than one already seen is ignored. That does not protect a worker which starts after
  etcd was restored from an old backup; [keeping-data.md](keeping-data.md) tells what does.

## Where the leader is

| Asked of | Write, ms | Read, ms | Read through the log, ms |
| --- | --- | --- | --- |
| The leader | 86 | 86 | 86 |
| A follower | 167 | 248 | 168 |

(Ten reads a second. A follower handles one batch of reads at a time, so each waits for the one before.) The coordinator's
worker therefore asks for the leadership to be moved to its own site.

**The first version cost far more than it saved.** It moved the leader just after a catalog write, which meant just after
a load and so just as the job was submitted. One run took 12.8 s by the client's clock and 9.4 s by the job's. etcd drops
proposals in silence while it hands over: in three trials, the writes begun within about 0.15 s of it were lost, at every
member. The lost write timed out after 2.5 s, and the coordinator had to resign. Now the move is made once the seat is
won, in a lull, and the worker's own writes wait for it.

We suspected that reads would hang for long after a change of leader, and that sending them through the log would cure it.
Neither was so. When the leader was killed, 1 or 2 plain reads failed at each member, but 8 to 16 of those through the log,
as did all writes begun in the next 0.9 to 1.9 s. Reads stay plain.

**A member that failed was shunned for ten seconds**, even if it had only been slow to start listening, and then did not
get the leadership. A test that failed once pointed to it. It is now asked last for eight times as long as it wasted.

## A member that lost its disk

It must not be restarted under its old identity: it has forgotten its votes and what it acknowledged. With the other two
running, `etcd::replace_member` removes it and adds it anew, and it is then started on an empty folder with
`--initial-cluster-state=existing`. By hand, that is `etcdctl member remove` and `member add`. etcd refuses for the first
five seconds after a member has connected, so the function tries again. The test then kills a second member, so that the
new one must vote.

## The rest

| For | Library | Note |
| --- | --- | --- |
| Sockets and timers | tokio, on one thread | an idle worker has three threads |
| TLS | rustls with ring; rcgen | name the curves: see [transport.md](transport.md). ring has no post-quantum key exchange |
| HTTP to etcd | hyper, without a pool | we must know whether a request left the process, which a pool hides |
| Large arrays | mimalloc | see [runtime.md](runtime.md) |
