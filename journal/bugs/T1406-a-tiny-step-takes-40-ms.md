# T1406 A tiny step takes 40 ms

Status: open

Found by: an independent test against MODFLOW.

Tests: none yet. It is a matter of time alone.

**How it shows.** A year of daily steps on 400 cells takes `simulate --here` 14 s, and MODFLOW 0.15.

**Cause.** Not traced. A step has a fixed cost of 40 to 120 ms.
