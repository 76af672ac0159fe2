# N942 An upgrade that a minority finalizes trusts an etcd that was put back

Status: open

Found by: an independent test of [the voters](../one-majority.md).

Tests: none.

**How it shows.** A cluster is upgraded to format 12 without one worker, and a job is deleted. etcd is then put back to a copy from before the upgrade, and that worker starts alone. It advises `upgrade --finalize`, and after that it serves the deleted job.

**Cause.** The write that raises the format names the first voters among those that wait, however few. It is what is left of N704.

**Not tried.** Asking for most of the roster, or else `--accept-loss`. But the manual lets an operator finalize while workers are stopped.
