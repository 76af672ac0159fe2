# N54 A closed box with a current was pinned upstream, and no longer solved

Status: fixed

Found by: an independent review of the fix of [M2](M2-closed-parts-got-any-level.md).

Tests: `tests/test_solver_object.py::test_a_closed_box_with_a_current_is_solved_near_its_guess`, `tests/test_solver_object.py::test_so_is_the_generator_of_two_queues_in_tandem`, `tests/test_solver_object.py::test_so_is_one_whose_rates_are_only_uneven`, `tests/test_solver_object.py::test_so_is_the_transpose_of_a_spiral`, `tests/test_solver_object.py::test_so_is_a_long_channel_with_eddies`, `tests/test_solver_object.py::test_so_is_a_chain_on_a_small_world_whose_sweeps_a_pin_would_stall`, `tests/test_solver_object.py::test_so_is_any_such_channel`

**How it showed.** [M2](M2-closed-parts-got-any-level.md)'s fix caused it. Of 45 closed systems of advection and diffusion that conserve their mass, `Solver` gave up on 17, where 9350df9 gave up on one. Others were certified with unknowns of 1e8 for 1.
The command did much the same. The generator of a Markov chain is such a matrix.

**Cause.** Only the columns of such a part sum to zero, and its undetermined vector falls by a factor at every cell upstream. It was pinned at its largest diagonal, where that vector may be 1e-50 of its peak, and so the pin held nothing.

**An earlier attempt.** The vector is estimated by detailed balance along a tree of the links, and the pin goes where most flows (`crates/model/src/remedy/drift.rs`). That serves `Solver` and the load alike.
That alone mended all 45, but not spirals, in which there is no detailed balance. So a part whose estimate contradicts itself gets no pin, as on 9350df9, unless its rows sum to zero. Then it keeps its firmest. A load now tries sweeps before it gives up: see below.
Every case of the first test passes on 9350df9 and fails on 6d137ec4. In those 45, their transposes, and 32 other singular matrices with theirs, no route now fails that succeeded on 9350df9.

**Cost.** One more pass over such a part, for each set of values. In `Solver`, a part with a strong circulation whose rows do not sum to zero has no level to keep, and ends up to 1e4 from a guess of 0, as on 9350df9.
A closed matrix that is not symmetric may be stored with other bytes than 6d137ec4 stored, and then cannot be restored by loading it again under its name.

**Attempt to break it.** An independent review solved 56 Markov generators and their transposes in all, beside 9350df9: births and deaths, rings, stars, random graphs and queues in tandem. It **broke the fix**: `Solver` gave up on 7 of 32 tandem queues
that 9350df9 solved, since it left a circulating part with no pin even if its rows summed to zero, where a load did not. The two now share one rule, and none of 192 fails. The second test failed before.
A leak of 1e-9 from every row was tried in place of that pin, and still failed 2 of the 192.
A second review gave `Solver` 84 more (three queues in tandem, feedback, one-way tori, two parts at once, and their transposes), and all were solved.
By its author: of 240 closed Newton basins with dry hills, under `freewheel modflow`, the 100 that MODFLOW finishes near their initial heads ended as before, but for one more that is now certified.
A third review **broke the fix** for the command and the cluster. Rates that are merely uneven contradict the tree's estimate too, so such a part lost its pin, and the tiers ran away on it. Two of 300 random matrices that `9350df9` and `6d137ec4` solved were not certified.
A load now makes 50 sweeps of Gauss-Seidel, to and fro, on such a part, and pins it where most then flows. That takes 100 more passes over it, on one thread. The third test fails without that.
Of 400 further closed boxes, with spirals, gyres, several sinks and random currents, 398 were then certified in 3 s, for 386 before and 391 on `9350df9`, which failed those two as well. One of 200 earlier boxes, which only the unpinned run had solved, was lost.
`Solver` solved all those 200, and is unchanged.
Their transposes, whose rows sum to zero, kept their firmest row, and two of 300 that `9350df9` solved were not certified in 20 s. The sweeps now serve those too, and the fourth test fails without that.
Of 600 transposes, 567 were then certified in 3 s, for 559 before and 562 on `9350df9`. None was lost, but two that `9350df9` had finished in that time by a later method still were not.
A fourth review **broke those two mends**. Of 240 closed meshes, rings, graphs, cubes, boxes and channels, 228 were certified with small unknowns, for 203 before. But three long channels with uneven rates were lost: 50 sweeps leave the flow in an eddy on the way, whose true share of it was e^-17 to e^-65.
So the sweeps now start from the tree's estimate, and evenly only if they come to no rest from there. The fifth test fails without that. Of 240 more runs, by `tiers` alone, 206 were certified with small unknowns, for 191, and one box was lost.
The sweeps are now up to 150. On a busy machine they took about 23 processor seconds for a million rows, where 50 took 11.
Four such matrices that `9350df9` or `6d137ec4` had stored were submitted after a worker lost its folder, and again after another did. All were certified but one of `6d137ec4`'s, which keeps the pin that this bug gave it. Loading them again under their names was refused, with the cure, and under new names it can be repeated.
A fifth review found that the sweeps **slowed chains on random graphs**. With 160,000 states and uneven rates, their pin stalled `plain` in several blocks, and the job took 18 processor seconds for 4.5 on `9350df9`.
A part with more rows near its firmest than any mesh has now gets no sweeps, and is treated as before them. That job takes 3.3, and its transpose 9, for 18 before and 3.6 on `9350df9`. The sixth test fails without that.
A mesh of a million such states still takes 23 processor seconds to start, for 9 on `9350df9`. `--pagerank` on a million pages took 0.7 for 0.6.
A sixth review gave that mend 46 chains with uneven rates, half of them transposes: random and dense graphs, and meshes with faint short cuts or a faint hub. 44 were certified in 6 s, as at `a75dfef3`, for 45 on `9350df9`.
It **found that a hub makes a mesh pass for a small world**, which loses the pin that the sweeps gave it: see below.

**What that left.** Where several eddies are deep, the pin may still fall in the wrong one. Of 24 such channels, 3 are not certified in 4 s, for 8 before the last mend, and none on `9350df9`, which pinned nothing. The last test is one, and is expected to fail.
Of 100 other channels and swirls, 4 are not certified in 6 s, and 4 were not on `9350df9`, which also left 17 with unknowns over 1e4, for 2. No certificate was false. In a model of the sweeps, 3,200 of them still missed one channel's peak.
A mesh of 45 by 45 rows whose columns sum to zero, with a link of about 1e-6 from every row to one hub, gets no sweeps and no pin. Of the eight worst of 14, run again in two blocks, six had unknowns over 1e4 for a few units, for one with the sweeps (`e6199b36`) and six on `9350df9`.
One of them was given up for rounding in 2 runs of 6, for none with the sweeps, and 5 both at `a75dfef3` and on `9350df9`. No fix was tried, and this case has no test of its own.

**Fix.** The sweeps are replaced by multilevel aggregation (`crates/model/src/remedy/stationary.rs`), which makes neighbours of the eddies. On 40 channels, 8 uneven meshes, 12 spirals and 12 spirals with a hub, it chose, when run by itself, a row with at least a third of the true largest flow every time, by elimination without subtraction.
An uneven mesh of 160,000 rows took 0.8 s. The mesh with a hub is not mended: [N133](N133-a-hub-hides-where-a-closed-matrix-should-be-pinned.md).

**A shift in place of the pin was tried, and is worse.** `A + 1e-10 diag(A)` solves all 40 channels. But of 40 transposes of five families, 20 were not certified in 4 s, against 1 with pins, and of the 40 others 5 had unknowns over 100, as with pins.
