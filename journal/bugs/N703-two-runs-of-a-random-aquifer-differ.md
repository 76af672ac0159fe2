# N703 Certified heads of one random aquifer differ by metres

Status: open

Found by: `bench/one-answer --seeds 9053:9054 --runs 4`.

Tests: `tests/test_levels.py::test_four_runs_of_one_random_aquifer_agree`

**How it shows.** Its runs differed by 0.9 to 1.6 m in three of three tries, and by 2.8 m in one on `95704dc2`.

**Cause.** Not traced.

**Tried.** Nothing of its own. The fixes of N678 and N692 do not cure it.
