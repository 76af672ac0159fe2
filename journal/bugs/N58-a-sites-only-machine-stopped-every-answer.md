# N58 A sick disk on a site's only machine stopped every answer

Status: fixed

Found by: an independent review of the fix of [X9](X9-confirmation-told-before-it-is-remembered.md).

Tests: `tests/test_passing_over_disks.py::test_a_sites_only_machine_is_not_waited_for_and_does_not_start_the_cluster_on_a_backup`, `tests/test_passing_over_disks.py::test_sick_machines_with_most_votes_are_still_waited_for_once_their_site_has_grown`

**How it showed.** One site had two machines and the model, and another had one machine, whose disk became read-only. After the next `submit`, that and `jobs` were refused until they gave up. On `9350df9` the job ended within a second.

**Cause.** The fix of [X9](X9-confirmation-told-before-it-is-remembered.md) let any site vouch for etcd after a restart. So every site in reach had to be a witness, even one that is too small to keep two copies.

**Fix.** While some other site has two machines on the roster, a site with one is a *bystander*. It does not vouch after a restart, and so its sick disks are not waited for (`lead/witnesses.rs`).
The test fails before the fix, at the deletion. It also puts a backup back and starts the sick machine alone, which must wait.

**Cost.** After a stop of the whole cluster, a lone machine answers nothing until a larger site has started or been forgotten. Its lead reads the roster at each check of the seats.
If the larger site is a pair, and one of those is dead, nothing is answered after a restart until that one is forgotten. Before, the lone machine vouched.
A cluster in which every site has one machine waits for them all, as before.
Two tests of X9 had a lone machine accept a backup. Their second site now has two machines, and their assertions are the same.

**Attempt to break it.** An independent review **broke it**. With one machine at each of two sites, a disk hung and a backup was made. The other site then grew, and a deletion was confirmed without that disk. Started alone on the backup, its worker served the job again.
Such a disk is now waited for until it has something from after the site grew. The second test fails without that. At first only the lead remembered this, so a disk that stayed sick through a restart of its worker, or a change of lead, was passed over as before.
It also put a backup under sick lone machines, with the larger site down, and then paused each worker and etcd, and killed a lead that had a successor on its machine. None answered. With sites of 2, 1 and 1 machines, a restart of all answered, and so did the lone ones when the pair died under them, and when they were then restarted in turn.
A restart without one or both of the pair waited, and went on after one `forget`. The two changed tests of X9 ask as much as before, of a far site that still vouches.
A second review reproduced that remainder: the sick worker was restarted after the other site had grown, and later served the deleted job from the backup. The roster now records when the cluster grew, which mends that, as X9's page says.
A third review checked the second's change to the tests. The second test's staging moved into two helpers, step for step, and its assertions are the same. It is as strict as before.

**Why a lone machine cannot vouch again**, as it did on `9350df9`, which had no wait. A backup is made, its disk hangs, and a deletion is confirmed without it. Everything stops, the backup is put back, and it starts alone.
That leaves the same bytes as a stop before the deletion, with etcd as it was. If it goes on in the second case, it takes back the deletion in the first. So either every answer waits for its disk, or a restart waits for another site.

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
