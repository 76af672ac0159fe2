# J84 Containers on one machine count as several

Status: fixed

Found by: an independent reading of the journal and the manual.

Tests: `tests/test_host_names.py::test_containers_on_one_kernel_count_as_two_machines_only_if_they_are_said_to`

**How it showed.** Workers with neither a cluster file nor `--machine`, under two host names on one kernel, joined as two machines. Under one host name they counted as one.

**Cause.** The default is the host's name, of which each container has its own.

**Fix.** The first such worker of a site claims its kernel's boot id in etcd. One with a new folder and another host name is refused, and told which `--machine` to give. Taking the first one's name unasked was not chosen: after a reboot another may be first, and a restore goes by those names. A name that the operator gave is believed, as local clusters need. Virtual machines and shared storage cannot be seen at all.

**Cost.** One small key for each boot of such a machine. Workers that have joined already are not refused.
