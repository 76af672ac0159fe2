# N285 Leads answered for a store that nobody trusted yet

Status: fixed

Found by: the process tests, before the change was released.

Tests: `tests/test_passing_over_disks.py::test_a_worker_that_was_not_waited_for_does_nothing_with_a_backup_until_others_have_started`, `tests/test_witnessing_machines.py::test_a_sick_disk_on_each_machine_stops_nothing_if_the_voter_is_well_and_those_workers_cannot_start_the_cluster`

**How it showed.** etcd was restored from a backup, and only a worker that had missed the last job was started. Asked for that confirmed job, it answered 404 instead of 503. No file was deleted.

**Cause.** To save a crossing, a client's own lead had begun to say that a read was witnessed, from the other leads' word. The coordinator had always said so, and answers nothing until enough machines
have started to vouch that the store is no backup. The leads did not wait for that. Some 5,500 simulated storms had not shown it.

**Fix.** A lead counts nothing as witnessed until the present coordinator's orders show that it trusts the store.

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
