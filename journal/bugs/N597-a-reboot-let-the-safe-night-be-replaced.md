# N597 A reboot let the only safe night be replaced

Status: fixed

Found by: an independent test of the fix of E2.

Tests: `tests/test_retention.py::test_a_result_is_not_replaced_while_the_machine_with_its_spares_reboots`

**How it showed.** One night had crossed, and the next was crossing. A machine at another site was down for 6 s, and `--keep-last 1` deleted the first night. When the first site was destroyed, neither could be read.

**Cause.** A spare at another site has one copy. While its machine was down, the old result counted as no safer than the new one. Only a whole silent site was allowed for.

**Fix.** A lead says with each count whether a silent disk may have what it lacks, which holds for the datasets that there were when a disk last went. Such a result is taken to have crossed. So is one from before the coordinator's time, while a site is silent.

**Cost.** With `off_site_mbit = 0`, the results from before a machine went stay until it is back or forgotten. Later ones replace one another.
