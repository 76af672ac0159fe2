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
So a process that has tunnels listens to a byte from each of the site's gateways every 0.2 s. Silence is counted in the *other* gateway's beats, five of them, and not by the clock:
a full link, a partition or a pause of the listener silences both alike, and breaks nothing.

## Strangers

A worker gives each address a fair share of its handshakes, but all that comes through a gateway has the gateway's address. A stranger's flood would have displaced the other sites' calls.
So a gateway asks for a hash of `authority.pem`, which every user and machine has already. A second layer of TLS would hide that hash, at the price of another round trip, and of a key on the most exposed machine.
