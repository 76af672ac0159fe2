# N741 A drain leaves blocks on two machines of three

Status: open

Found by: an independent test.

Tests: none. Nothing is known to force it.

**How it shows.** Four times, `drain` gave 0 with blocks on two machines of their site that had been on three, though a fourth was alive and had room. Nothing was lost.

**Cause.** By reading: a worker that is set aside as slow counts as having no room for a spare. The one log that was kept says that one was.

**Tried.** Nothing.
