# The archive: what a long history may cost

**The problem.** An independent review wrote into etcd the hash lists that a year of full-size nights would leave. A new coordinator could
then not read the catalog within its timeout, and nothing was ever acknowledged again. Reading the code showed five things that grew with every job kept:

| What grew | For 10,000 jobs of 8,000 blocks, by arithmetic |
| --- | --- |
| Manifests in etcd, two a job | 5 GB, where etcd's quota is 2 |
| The records that a claim reads | 30 MB or more |
| The list of live datasets, in every briefing of every worker | 60 kB, several times a snapshot |
| Each worker's list of its blobs, sent whole at every save | 4 MB |
| The lead's census, sorted at every plan | 100 million entries |

The review's case needed only the first two mended. The others would have been the next to be found.

## Choices

These were weighed on paper, and only the chosen ones were built.

**Manifests become blobs.** A manifest's bytes hash to the very hash that the record already has, so it is an ordinary blob, kept twice at each of the model's sites.
They still go to etcd first, and leave only when four later jobs have ended, so a job's end waits for nothing new.
- *Shorter hashes* would not do: four bytes a block are still 640 MB.
- *No manifest at all*, with the reader rebuilding it from what the workers hold, fails as soon as one site is cut off or one block has two versions.

**Records move aside, and an index stays.** The coordinator must know each old key and which datasets are alive. That is about 50 bytes a job, in pages of 128.
It reads an old record only when it is asked about, along with its next write. A claim reads the manifests in a second step, by name, from the nearest member alone.

**The lead looks through a window.** The first plan had workers report their old blobs in pages that seldom change. But the lead would still have held
every page, and a new lead would have waited for them all. Instead it asks about a range of numbers, repairs and collects there, and moves on. Its price is that
repair after a loss takes a round of windows, during which the site is shown as short of copies; and that an old result costs a few more trips to read.

**etcd keeps 100 revisions, not 10,000.** Nothing reads an old one, and each may hold half a megabyte of manifests.

## Wrong guesses

The simulator archives at once in half of its workers, so that its short stories reach the archive.

- A guess from the archive was at first awaited like an upload. Series seed 1 destroyed two machines, and its job was then refused for ever, where a lost guess should cost only time.
  Now the lead holds a new run back only until its workers have said which blocks of the guess they have.
- Seed 2196: the lead heard that a job was deleted before it heard the orders that said so. It had the manifest deleted, and then filed again. It now takes no list that is ahead of its orders.

## What it costs now

`bench/age`: real jobs of 6 blocks, each with a right-hand side of its own, on 9 workers behind 40 ms links. One run, on a heavily loaded machine. It lasted
13 minutes, and so ran past etcd's compactions.

| Jobs kept | Acknowledged after the coordinator is killed | A job | The oldest result | Copies in place again | Largest worker | etcd's file | Manifests in etcd |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.49 s | 0.57 s | 0.53 s | 0.6 s | 5 MB | 0.1 MB | 8 |
| 1,000 | 0.64 s | 0.84 s | 1.17 s | 4.2 s | 11 MB | 21 MB | 10 |
| 10,000 | 0.65 s | 0.86 s | 0.84 s | 13.1 s | 38 MB | 103 MB | 10 |

Before, 300 such jobs left 606 manifests in etcd. Nothing that etcd keeps of an archived job depends on its number of blocks, and with a year
of hash lists of 8,000 blocks written into etcd by the review's script, a new coordinator acknowledged in 1.0 s.

### With 8,000 blocks a job

`bench/age --blocks 8000 --workers 27`, one run on a quiet machine. Each worker has 300 tiny blocks, a hundred times as many as at Riverbend.

| Jobs kept | Acknowledged after the coordinator is killed | A job | The oldest result | Copies in place again | Largest worker | etcd's file | Manifests in etcd |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.08 s | 1.61 s | 1.17 s | 0.9 s | 76 MB | 0.6 MB | 8 |
| 16 | 1.69 s | 1.51 s | 0.82 s | 5.1 s | 181 MB | 2.4 MB | 12 |

**Ten thousand such jobs were not run.** They would be 320 million files on one computer. So the two sizes have been tried apart, and the mark for both together rests on arithmetic.

A first run, on 9 workers of a machine that was overloaded threefold, took 4, 7 and 10 s to acknowledge with 1, 10 and 40 jobs kept. Most of that was each worker choosing among its 900 blocks. But the profile also showed a sixth
thing that grew with every job: each save searched all the blobs of its disk for a twin. They are now kept in an order that puts twins side by side.
