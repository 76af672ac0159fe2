# N575 A refusal let an old member of etcd back in

Status: fixed

Found by: an independent test of `c9e74e0a`.

Tests: `tests/test_absent_members.py::test_it_is_shut_out_before_a_refusal_advises_starting_its_site`

**How it showed.** `restore` refused while a site was off, and advised starting it. That site's old member won the election, the members held different keys, and the cluster split in two.

**Cause.** The removal of [N533](N533-an-old-member-of-etcd-undoes-a-restore.md) came only once a restore was approved. A site that is off always brings a refusal first.

**Fix.** Members that have not started are removed before the workers are waited for. One that returns sooner still is [N578](N578-an-emptied-etcd-has-the-old-ids.md).

**Cost.** A restore that is refused has removed them too. Each is brought back with `etcd --replace`, and says so when it is started.

[N578](N578-an-emptied-etcd-has-the-old-ids.md) has since mended the cause. A refused `restore` removes no member, and `freewheel etcd` goes by the ids in the folder.
