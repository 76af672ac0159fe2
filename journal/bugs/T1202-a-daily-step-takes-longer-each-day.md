# T1202 A daily step takes longer each day

Status: open

Found by: a simulated month of use.

Tests: none yet. It is a matter of time alone.

**How it shows.** Appending a day took 9 s after five days, and 71 s after 365.

**Cause.** The client asks in turn for the status of each earlier step, discarded ones included.

**Fixed in part.** The client no longer asks about steps that the simulation says are deleted. A year of appending was not timed again.
