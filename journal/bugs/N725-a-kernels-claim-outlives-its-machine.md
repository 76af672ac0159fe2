# N725 A container that is made anew is refused

Status: fixed

Found by: an independent test of J84's fix.

Tests: `tests/test_host_names.py::test_a_kernels_only_container_is_made_anew_under_another_host_name`

**How it showed.** The only unnamed worker on a kernel was drained, and started on an empty folder under another host name. It was refused, since the two hosts "share a kernel".

**Cause.** J84's claim on a kernel held until the next boot, whatever became of its machine.

**Fix.** A claim holds only while the roster has another worker of that machine. Otherwise the newcomer takes it over. A worker claims before it joins, so the newcomer watches the roster for ten seconds first.

**Cost.** Such a start takes ten seconds longer. By reading, two host names can still count twice if the first takes longer than that to join, or leaves the roster and later returns with its folder.
