# N874 A tiny aquifer with a trace of rain takes 35 s

Status: open

Found by: an independent test of random landscapes.

Tests: none can be written, since the aquifer was not kept. We drew 41 others of 144 cells, as `rough` in `bench/cascade_models.py` does, and solved each in 4 blocks from a guess. None stepped down within 4 s, though four had not ended by then.

**How it shows.** One aquifer of 144 cells, in 4 blocks and from a guess, steps down to `gauss-seidel` after 1.3 s and ends after 35. `3ea999a3` takes 3 s. The answer is right.

**Cause.** Not traced. It is probably N871's fix, which gives aquifers of up to 256 cells their last resort sooner.
