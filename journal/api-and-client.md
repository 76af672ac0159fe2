# The API, its client and the live page

All figures are from one 32-core machine that was shared with builds and other experiments (load 55 to 100), so times are
rough. Counts of bytes are not affected by that.

## One client for a cluster and for `solve`

`solve` needs a cluster's load, submit and fetch, without its services. The choices were a second path straight to the
workers, or a trait over both, or the HTTP client calling the same routes in process. We took the last: the client's
transport is either TLS or a function call into the router, and bodies pass by reference. So `solve` exercises the upload
checks, the event stream and the hash checks, and there is nothing to keep in step.

It costs an extra decode, check and hash of each block. In a profile of `solve` on a basin of 2.9 million unknowns from
files, these took 0.7% of the samples, beside 0.7% for cutting the same blocks and 1.4% for the kernel clearing their
pages. That run was slow (155 sweeps), so expect about 3% of a good one. We left it. On the client's clock, the whole
way from submit to answer added at most 5 ms to the job's own time.

For the same reason the routes that do much in one call (`values`, `map`, `verify`, loading a gallery model) hold no
logic: each runs that client against its own worker.

## No needless trip in a submission

A trip between sites is 80 ms. The obvious client makes a linearizable read to turn the name into a number, submits, and
then watches, which begins with another read: a status read takes 0.19 s in the lab, process start included.
`POST /v1/jobs?watch=true` makes neither. Model numbers are never reused, so a worker may trust a remembered name: if it is
stale the coordinator refuses, and the name is read again. The acknowledgement is itself a committed record, and starts
the stream.

A watch cannot tell a quiet job from a worker that is cut off, since both hear nothing. So a linearizable read runs
beside it every 2 s, and its failure ends the stream. It is never in the way of the answer.

## A paused worker must not cost the client seconds

A killed worker resets its connections. A paused one accepts them and says nothing, and no one time limit suits a status,
a load and a 30 MB block on a slow link. The first client therefore probed a slow worker's health, and moved on when that
failed. It was correct, but it gave up after 2.9 s, where a takeover begins after 0.25 s: with a stalled worker, the
*client* could have been the slowest part of the job.

Every request is safe to repeat, so there is no need to be sure. The client now hedges (Dean and Barroso 2013): after
three missed heartbeats, or 0.7 s of a read, it asks a second worker too, and hears whichever speaks.

Our first hedging of blocks was wrong. It raced to *finish*, and when the link is the limit every block is slow, so many
were fetched twice. It now races to *begin* an answer. Ranges at first moved whole blocks, so that the client could hash
them. Now the holder checks the hash of the whole block and sends the part. Whole blocks are still hashed by the client.

In the lab, basin of side 1,100 (77 MB of heads, 36 blocks, 9 workers, 200 Mbit/s), three runs each. "Before" is commit
08ae11d.

| | Before | After |
| --- | --- | --- |
| `status`, first worker paused | 2.89 to 2.96 s | 0.88 s |
| `watch` of an ended job, first worker paused | 2.89 s | 0.53 s |
| `fetch`, first worker paused | 5.4 to 6.1 s | 3.0 to 3.3 s |
| `fetch`, no fault: bytes between sites | 71 to 93 MB | 57 MB |
| `fetch`, no fault | 3.4 to 4.8 s | 3.4 to 4.2 s |
| 80,000 values from the far site | 1.4 to 1.5 s, 21 MB | 0.56 to 0.72 s, 0.7 MB |

Saving bytes did not speed up the plain fetch, which pointed at the number of blocks in flight. With 4, 8, 12, 16 and 32
the medians were 3.75, 2.65, 2.19, 3.46 and 3.23 s, where the fullest link needs 1.25 s. Few leave it idle, and many
overflow its queue (3,400 packets dropped at 32, 800 at 12). The least is now 12. A client with many cores still takes
one a core, up to 32, since the same number serves for cutting blocks; one connection a site would be better.

`verify` on that model moves 2.3 MB between sites and takes 1.1 to 1.8 s. Borders pass through the client, in two rounds,
which spares each worker from finding its neighbours. At 8,000 blocks of full size that is some hundreds of megabytes
(an estimate), and workers should then exchange them directly.

## Uploads are forgotten, often

An unfinished upload lives only in the coordinator's memory. We allowed five fresh starts, and thought that generous. On
the overloaded machine measured speeds swung tenfold, there were 8 coordinators in 10 s, and a load failed. Starts are now
limited by the user's patience. A client that is still sending blocks is not told that its upload is gone, so after any
failed round it repeats the call that opened it and compares the answers.

A test that pauses a worker in mid-upload passed, but took 19 to 65 s. We first blamed the client for sending more blocks
to the paused worker, and stopped that. The larger cause was on the *healthy* workers: each held back its answer until
its mirror had taken the block, or for 5 s if the mirror was the paused one. They now wait half a second, which still
keeps a fast client from filling their memory. The test now takes 14 to 15 s on two cores, of which 8.7 s is how long a
block's transfer may be silent.

## The page

It is plain modules, SVG and two canvases, compiled into the binary. One chart did not justify a vendored library. The
only new traffic is about 12 bytes a block in the pulse that a worker already sends its lead. Nothing more crosses sites
unless a page is open, and heads are sampled by the workers that hold them.

With 8,000 blocks iterating on 9 workers, in headless Chromium, a survey was 0.6 MB and took 43 to 75 ms. Frames came every
17 ms, with a longest gap of 72 ms in 4 s. The page has not been tried with thousands of *workers*.

Metrics are gathered when scraped, from the same survey, so they cost nothing otherwise. The price is that they describe
the whole cluster: scraping every one of 3,000 workers would be quadratic, and the documents say to scrape one a site.

## Showing trouble

An independent review found that a dead lead vanished from the metrics, and that `doctor` hung with a worker's disk. A lead knows only the workers that it has heard from, so the
list of workers is now compared with the registrations in etcd, read from the nearest member. The price is that a machine which is gone for good must be forgotten by hand.
`doctor` has two deadlines, and what misses one is a finding. It still cannot see a cut between two workers that have nothing to say to each other: it reports detours, and probes no paths.
On a heavily loaded machine it also missed a worker and a coordinator that were 20 times slower, at times when they were not set aside. Its slowest answer, with every worker frozen, took 6.9 s.
