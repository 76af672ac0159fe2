# N642 A read from a hung disk never ended

Status: fixed

Found by: an independent test.

Tests: `tests/test_losses.py::test_a_read_gives_up_on_disks_that_hang`

**How it showed.** The only copy in reach was on a disk that hung. `fetch --patience 5` had said nothing after 150 s.

**Cause.** Patience is spent on errors. The holder gave none, and went on answering probes of its health.

**Fix.** A holder refuses a read that has waited 10 s, if its disk has kept some operation waiting for 20 s. The refusal is a passing one, and names the folder.
Leaving such holders out of the list was rejected, since a disk whose syncs hang can often still be read.

**Cost.** A short patience is overrun by up to a minute. Each refused read stays as a small waiting task until the disk answers.
