# T1203 A crowd of what-ifs deposed the coordinator

Status: fixed

Found by: an independent test, under ten times the load.

Tests: `crates/node/src/etcd/tests.rs::a_crowd_of_clients_opens_few_connections_and_the_protocol_waits_for_none_of_them`

**How it showed.** With 200 small what-ifs at once on two cores, etcd took 14,927 new connections, the coordinator changed twice, and a night of high priority took 76 s for 3.

**Cause.** A worker made any number of calls to etcd at once, and kept four connections. Each other call was a TLS handshake, and one timeout dropped the connections that the coordinator used too. A watcher that was refused asked again every 10 ms.

**Fix.** A worker makes eight calls at a time for its clients, and eight more that need no majority, on connections that stay open. The protocol has its own, and waits for no turn. Watchers back off.

**Cost.** Users get no fair shares.

**Measured** once afterwards, on two crowded cores: no command failed and the coordinator stayed. The night took 16.5 s, and 1.8 alone, so the mark of 1.5 times is missed.

The night's own reads waited in line with the crowd's, eight to a round trip. Now all reads that wait go together in the next call, so none needs a priority.
On 16 shared cores the night took 3.5 s beside the crowd, for 1.1 alone. It now takes 1.9, 2.3 and 2.0 s in one run, for 1.2, and etcd uses 5 s of processor for 9. The mark is still missed.
