# N742 A client of 1,000 workers gave up, in a run that kills one

Status: open

Found by: timing `a1239967`.

Tests: none. It showed in 1 run of 3 of `bench/nightly --workers 1000 --blocks 8000 --kill worker --no-resolve --seed 27012290`, and in none of 3 on `c0bd6c09`.

**How it shows.** `submit --wait` ended with "gave up after 61 s: etcd answers, but too few workers ha". The rest of the message and the logs were not kept.

**Cause.** Not known. Three runs cannot tell whether it is new.

**Tried.** Nothing.
