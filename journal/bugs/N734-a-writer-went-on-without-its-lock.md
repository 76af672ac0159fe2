# N734 A simulation went on without the lock on its folder

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_rival_simulations.py::test_no_step_is_replaced_while_a_paused_command_is_replacing_it`

**How it showed.** By reading: after 20 s a command wrote and discarded its steps without N718's lock. The holder, which had asked and was then paused, would replace one on waking. The test holds the lock in its stead.

**Cause.** The lock was on the whole folder and lasted through a download, so nobody could be made to wait for it.

**Fix.** A step is fetched first, with no lock. A free name is taken by a hard link, which fails if another was quicker. A file that is there is itself locked while it is judged and replaced. After 20 s of waiting for that, the command fails and keeps its step. The receipt is now written before the name, so a kill leaves no file unguarded.

**A limit.** Where a file system has no locks, or no hard links, two commands that name the same step in the same instant may both pass.

**Cost.** A command that is paused in that instant stops others at that step.
