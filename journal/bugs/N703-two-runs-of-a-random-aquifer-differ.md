# N703 Certified heads of one random aquifer differed by metres

Status: fixed

Found by: `bench/one-answer --seeds 9053:9054 --runs 4`.

Tests: `tests/test_levels.py::test_four_runs_of_one_random_aquifer_agree`, `tests/test_delicate_levels.py::test_a_trace_of_rain_fills_each_hollow_on_its_way_out`

**How it showed.** A hollow with no storage stood at 10.5, 12.1, 12.4 or 13.1 m, by the method, the guess and the cut.

**Cause.** Rain ran towards it over dry ground that stored nearly all of it. By the equations, the trace that is left fills it to its brink, at 13.1 m. But no tolerance sees that trace.
The survey took the hollow for fed, and left it where the method had.

**Fix.** A first flood finds each cell's brink: the level from which it has a way out. A cell that is reached stands at least there, and passes water over every sill that is no higher, whether or not a head shows the film.

**Not chosen.** To take a trace for nothing. That needs a threshold, and the noise differs between runs.

**Cost.** A survey has three floods and six marks for each cell, where it had two and five.
