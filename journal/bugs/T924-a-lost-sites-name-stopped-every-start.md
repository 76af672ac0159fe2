# T924 A lost site's name stopped every start elsewhere

Status: fixed

Found by: an independent test of what is assumed of other programs.

Tests: `tests/test_networks.py::test_a_name_that_went_with_its_site_stops_nothing_but_a_founding`

**How it showed.** A lost site's name for its member of etcd no longer resolved. No worker and no member could then start at another site, so one restart cost the majority.

**Cause.** Every use of the cluster file looked up every member, and failed with the first that had no address.

**Fix.** Workers, `backup`, `restore` and a member that has run before go on with a majority of the names. A guest needs one of its site's. Founding a cluster, and a new member, still need all.
Names are looked up side by side, since a dead name server keeps each question waiting.

**Why a majority.** A worker looks names up only as it starts. Any majority that answers later has a member that it knows.
