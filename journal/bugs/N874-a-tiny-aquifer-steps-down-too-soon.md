# N874 A tiny aquifer with a trace of rain takes 35 s

Status: open

Found by: an independent test of random landscapes.

Tests: none.

**How it shows.** One aquifer of 144 cells, in 4 blocks and from a guess, steps down to `gauss-seidel` after 1.3 s and ends after 35. `3ea999a3` takes 3 s. The answer is right.

**Cause.** Not traced. It is probably N871's fix, which gives aquifers of up to 256 cells their last resort sooner.
