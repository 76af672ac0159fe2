# Upgrades that wait

**The problem.** The first worker of a new build raised the format in etcd, which every transaction compares. In a trial, one new worker among eight old made all eight exit within 13 s,
with no way back. A node that boots a newer image would have done that to three institutions.

| Option | Verdict |
| --- | --- |
| Adjacent builds work together, as CockroachDB's do | No stop at all. But messages are binary and change in every release, so each would need two forms, and the simulator both |
| New workers run by themselves on the old format, until it is finalised | One could try the new build and still go back. But every change to a stored form would need a switch, and one that is forgotten makes data that the old build misreads |
| **New workers wait** | Chosen. Going back is safe because nothing was written. The price is that the new build cannot be tried on the real cluster first |

**Who is new?** Asking the old workers fails for those that are down, which may come back old, and would be every worker calling every other. So a waiting worker leaves a note in etcd, outside the catalog.
A note alone is wrong once its machine has gone back: when the last other machine then tried the new build, the format would rise under eight old workers. Old builds cannot remove notes, and leases are what we avoid in etcd.
But every build rewrites its entry on the roster as it starts, so a note counts only if its revision is later than that entry's. That needs no clock and no heartbeat.

Each worker counts the roster after it has left its note, so the last to come sees all. Meanwhile the others compare one key, twice a second, at the nearest member.
A worker also stands for those whose folders it is about to take over, since one for each core gave way to one for each machine and those never start again.

Three more things had to change:

- A worker binds its API's port before it joins. While it waited, a client would have hung there until its probe gave up, and learnt nothing. It now answers 503 with the reason.
- `restore` wrote its own build's format, and `backup` put that in the file's title. So an operator's newer command would have shut the old workers out. Both keep the format that they find.
- `systemctl restart` drains a worker, which takes it off the roster. The first version then did not count it as waiting, so the note names its machine.
