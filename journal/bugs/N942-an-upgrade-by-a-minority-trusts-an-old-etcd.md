# N942 An upgrade that a minority finalizes trusts an etcd that was put back

Status: fixed

Found by: an independent test of [the voters](../one-majority.md).

Tests: `tests/test_waiting_upgrades.py::test_a_machine_that_missed_the_upgrade_cannot_repeat_it_on_an_old_copy_of_etcd`, `tests/test_waiting_upgrades.py::test_an_emptied_disk_does_not_vouch_for_an_upgrade`

**How it showed.** A cluster is upgraded to format 12 without one worker, and a job is deleted. etcd is then put back to a copy from before the upgrade, and that worker starts alone. It advises `upgrade --finalize`, and after that it serves the deleted job.

**Cause.** The write that raises the format named the first voters among those that wait, however few. It is what is left of N704.

**Fix.** An upgrade is a change of voters like any other, from a set that the roster alone decides. So any two upgrades of one catalog share a disk. Without most of that set, `--finalize` needs `--accept-loss`.
Most of the roster would not do: the voters are few, and a majority of them can lie in the part that is left out.
The first fix counted a machine by its address. An independent test emptied one's disk, and got the deleted job again. Now only a disk that has kept its lineage counts.

**Cost.** A pair cannot be finalized without its first machine by name and that machine's disk, unless a loss is accepted.
