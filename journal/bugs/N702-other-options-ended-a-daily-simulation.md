# N702 One run with other options stopped a daily store's growth for good

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_rival_simulations.py::test_at_another_pace_it_is_the_same_simulation`, `tests/test_rival_simulations.py::test_one_that_has_stopped_goes_on_at_another_pace`, `tests/test_rival_simulations.py::test_one_that_has_discarded_steps_gives_way_only_when_given_up`

**How it showed.** After `simulate m.zarr --priority high`, or `--keep-last`, the daily `simulate --out heads.zarr --discard` was refused for ever: "its state 0 is from another run".

**Cause.** A model has one simulation, which was known by its whole plan. Any other plan took its place.

**Fix.** Priority, time limit and status share no longer tell simulations, or what they write, apart. They apply to the steps that are left. Other tolerances, starts or kept steps are refused while the simulation has discarded steps and can still go on.

**A limit.** A simulation with all its steps still gives way, and a store that it wrote must then be written anew.

**Cost.** To solve such a model with other options takes another name, or the deletion of its last job.
