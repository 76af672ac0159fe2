# N58 A sick disk on a site's only machine stopped every answer

Status: fixed

Tests: `tests/test_passing_over_disks.py::test_a_sites_only_machine_is_not_waited_for_and_does_not_start_the_cluster_on_a_backup`

**How it showed.** One site had two machines and the model, and another had one machine, whose disk became read-only. After the next `submit`, that and `jobs` were refused until they gave up. On `9350df9` the job ended within a second.

**Cause.** The fix of [X9](X9-confirmation-told-before-it-is-remembered.md) let any site vouch for etcd after a restart. So every site in reach had to be a witness, even one that is too small to keep two copies.

**Fix.** While some other site has two machines on the roster, a site with one is a *bystander*. It does not vouch after a restart, and so its sick disks are not waited for (`lead/witnesses.rs`).
The test fails before the fix, at the deletion. It also puts a backup back and starts the sick machine alone, which must wait.

**Cost.** After a stop of the whole cluster, a lone machine answers nothing until a larger site has started or been forgotten. Its lead reads the roster at each check of the seats.
By reading, it can still be misled by a backup from a time when no other site had two machines, if its disk has been sick since then. A cluster in which every site has one machine waits for them all, as before.
Two tests of X9 had a lone machine accept a backup. Their second site now has two machines, and their assertions are the same.

**Attempt to break it.** Not yet made.
