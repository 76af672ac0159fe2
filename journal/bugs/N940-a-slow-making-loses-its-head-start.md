# N940 A night whose forcing is slow to store begins twice

Status: open

Found by: [a run at full size](../where-the-time-goes.md#3-does-real-ground-fit-now-and-what-does-a-night-take).

Tests: none.

**How it shows.** It costs time only. One warm night of three took 29 s, for 17 to 19. Its forcing took 9.2 s to make and store, beside the last night's spares. When it was then submitted, a second run was ordered, and the first was wasted.

**Cause.** Not traced. By reading, a making lapses after 8 s without news.
