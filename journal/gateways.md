# One opening in each firewall

**The problem.** A review put firewall rules between the lab's sites. With one address and port open at each, nothing ran: any worker may become its site's lead, clients call every holder of a block, and
etcd's members call each other. Institutions also use the same private ranges, and a worker's id was its bare address.

## Naming a worker

| Option | Verdict |
| --- | --- |
| Add the site to `WorkerId`, as the review proposed | Not built. The id is in etcd's keys, in every layout and in most messages, so all stored data would need migrating |
| Keep bare addresses, and look their sites up in the cluster file | Not built. It fails on overlapping ranges, and every process would need the newest file whenever a machine is added |
| **An alias: a private IPv6 address made of the site's hash and the IPv4 address** | Chosen. The id stays a `SocketAddr`, so the protocol, the simulator and the stored forms are untouched. It costs readable ids, and machines with only IPv6 |

## Naming the target

| Option | Verdict |
| --- | --- |
| In TLS's server name | Not built. It saves a round trip, but the gateway could not say why it refuses. The protocol wants to know a dead worker from a dead gateway, and an operator wants to know of a stale file |
| **HTTP's `CONNECT`** | Chosen. Its answer tells those apart, and etcd already speaks it |

A broken connection used to hint that its worker was gone. Through a gateway only a refusal by the worker's own machine does, or killing a gateway would look like the coordinator's death.

## etcd's peers

The review would have had members advertise their gateways' addresses. Those are stored in etcd and named in its certificates, so moving a gateway would need both changed.
Instead `freewheel etcd` stays as etcd's parent and its proxy on loopback, with the same forwarder that a gateway runs. etcd gets the same failover as the workers.
A member keeps its bare address among its peers unless another has the same. So a running cluster can be put behind gateways without new certificates.

## Noticing a gateway that is silent

One that hangs still acknowledges every packet, and one that has lost power would be noticed after 2 s on a connection for frames, 15 s for a blob, and 30 s or more for a call of the API.
So a process that has tunnels listens to a byte from each of the site's gateways every 0.1 s. Silence is counted in the *other* gateway's beats, and not by the clock:
a full link, a partition or a pause of the listener silences both alike, and breaks nothing.

| A gateway is given up after | Worst cost of a hang, where the mark is 3 s | Why |
| --- | --- | --- |
| Five beats of 0.2 s | 3.2 s, in 6 | With reconnecting, etcd's members were apart for 1.3 s, which is past their election timeout. One then answered nothing for 2 s more, and the coordinator changed |
| Three beats of 0.1 s, and the time that the other took to answer | 4.8 s, in 12 | A gateway that had just been restarted had taken a second to answer, so the allowance grew to 1.5 s. A new coordinator's first write was then lost on its way to etcd's leader, and waited out 2.5 s |
| **The same, by the quickest answer seen** | 1.5 s, in 12 | The members are apart for about 0.85 s |

That is still near the leads' own patience: the coordinator's seat moved in 12 of 27 faults, within those times. With 2% of packets lost, a sound gateway was given up five times in nine jobs,
which took 2.6 to 7.6 s, against 3.7 to 9.2 s on open networks.

## Strangers

A worker gives each address a fair share of its handshakes, but all that comes through a gateway has the gateway's address. A stranger's flood would have displaced the other sites' calls.
So a gateway asks for a hash of `authority.pem`, which every user and machine has already. A second layer of TLS would hide that hash, at the price of another round trip, and of a key on the most exposed machine.

## A process that names the wrong site

The first build trusted `FREEWHEEL_SITE`. All workers share a certificate, so a user at east who said north reached east's machine of the same address, and `drain` began on the wrong one ([N420](bugs/N420-wrong-site.md)).
Now a hello and an HTTP request each name the alias that was meant. A worker or a member of etcd with no folder yet also calls its own alias through the public gateways, and stops if another answers.
Asking the site's own gateway to vouch for it was rejected: one on the same machine has the same wrong setting.

## What it costs

`bench/consortium --only gateway_cost`, on 32 cores that ran nothing else: 24 workers, 24 million unknowns, and links of 200 Mbit/s and 40 ms. Five fresh clusters of each kind, in turns.

| Seconds: median (range) | Open networks | Firewalls, NAT and a gateway a site | Ratio |
| --- | --- | --- | --- |
| Load | 2.16 (1.76 to 2.21) | 1.98 (1.92 to 2.23) | 0.92 |
| The main job | 2.25 (2.13 to 2.39) | 2.27 (2.17 to 2.46) | 1.01 |
| The next night | 1.87 (1.75 to 1.88) | 1.85 (1.68 to 1.96) | 0.99 |
| Fetching all heads | 6.02 (5.71 to 6.63) | 6.13 (5.67 to 7.10) | 1.02 |

So the round trip of `CONNECT` does not show, since the leads' connections are warm. Sending TLS's first message without waiting for the gateway's answer would save it, and was not built.

The three gateways together took 15 processor seconds in each of those runs, far more than copying their bytes should. A profile of fetches has 85% in the kernel, in sending and waking:
the lab's links deliver single packets, and a gateway with a core to itself wakes for each. On a shared core it finds more waiting at each wake, and took 6.7 ms a megabyte, the lab's routing included.
That is two thirds of a core for two full links in both directions. `splice` would save only the copies, so it was not tried.

| The busier of a site's two gateways, in mid-job | Seconds added to a job of 1.1 s, in 12 trials of each |
| --- | --- |
| Is killed | 0.32 to 0.77 |
| Loses power | 0.81 to 1.69 |
| Hangs | 0.40 to 1.53 |

Beside 20,000 silent and babbling callers, a gateway had 1,011 more sockets and 2 MB more memory, and the slowest of 22 jobs took 1.2 s. Those two trials ran on three cores of a busy computer.

## What a gateway costs

On 32 cores of an AMD EPYC, behind links of 200 Mbit/s and 40 ms each way, a basin of 24 million unknowns is certified in 2.27 s through firewalls and gateways, and in 2.25 s without. Those are medians of five,
by `bench/consortium --only gateway_cost`. Losing one of two gateways adds 0.3 to 0.8 s to a small job if it is killed, and up to 1.7 s if it hangs or loses power (36 faults as in `--only gateways`, on three cores). Allow a gateway one core for two such links.
