# C8 `max_error` never returns on some singular matrices

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_solver_limits.py::test_a_bound_on_the_error_of_a_singular_system_is_given_up`, `tests/test_solver_limits.py::test_every_hostile_system_is_given_up_or_has_a_true_bound`, `crates/solver/tests/solves.rs::the_monitor_can_stop_the_search_for_a_witness_and_the_next_solve_seeks_one_again`

**How it showed.** `freewheel.solve` of a singular matrix of three rows, with `max_error=1e-6, time_limit_s=1`, spins until it is killed. It struck about one in 4,000 small networks that are tied to no boundary and have mixed units.

**Cause.** `Search::follow` (`solver/src/search.rs`) goes on if any of three measures has fallen since the pass before, and two take turns for ever. And the search for a witness is given no monitor.

**Fix.** Each measure is held to its best so far, so every search ends. The steps for a witness count as the solve's own, and its caller's monitor is asked after each. If that stops them, nothing is remembered.
The tests fail without it, and the review's reproduction is gone. Of 200,000 further hostile systems (`tests/random_hostile.py`) none hung, and all 14,370 bounds held in exact arithmetic.

**Cost.** A solve that seeks a witness reports those steps too, and under PETSc they count against `-ksp_max_it`. A set-up or a factorisation is still one step, which is bounded beforehand by its price.

**Attempt to break it.** An independent review ran 15,000 more hostile systems. None hung, and all 1,069 bounds held. By reading, each pass must lower one of three bests by a fixed factor, which float64 allows only so often,
and a search for a witness that was stopped is not remembered. It found nothing, and the reproduction is still gone.
At `6d137ec4`, seeds 1,000,000 to 1,200,000 were run: none hung, and all 14,392 bounds held. After N54's fix, so did all 14,345 of 200,000 more.
