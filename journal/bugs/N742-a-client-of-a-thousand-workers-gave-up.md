# N742 A client of 1,000 workers gave up, in a run that kills one

Status: open

Found by: timing `a1239967`.

Tests: `tests/test_unconfirmed_news.py::test_a_command_is_answered_while_every_sync_takes_seconds_and_a_job_reports`

It first showed in 1 run of 3 of `bench/nightly --workers 1000 --blocks 8000 --kill worker --no-resolve --seed 27012290`, and in none of 3 on `c0bd6c09`, nor in one on `a598f807`.

**How it shows.** `submit --wait` ended with "gave up after 61 s: etcd answers, but too few workers ha". The rest of the message and the logs were not kept.

**Cause.** Not known. Three runs cannot tell whether it is new.

**Tried.** Three workers whose every `fsync` takes 2.5 or 5 s give the same message, in two ways. One is [N743](N743-a-watcher-chases-the-newest-version.md), which is fixed. In the other a single version takes longer to be witnessed than the client's patience, which is what that limit is for.
By reading, a site's witnesses include every worker that is alive and whose disk seems well, so of 1,000 on one machine the most starved sets the pace. The run was not repeated, so it is not known which of the two it met.

**What is left.** N743's chase can still use up the patience of any other command. With syncs of 2.5 s, `status` is mostly answered within 10 s, but about once a minute it gives up after 20. The test shows that, and may pass by luck.
By reading, so can a watcher whose own job is quiet while others change the catalog.
