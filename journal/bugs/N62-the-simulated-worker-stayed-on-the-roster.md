# N62 The simulated worker stayed on the roster after its drain

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/tests/seeds.rs::a_worker_that_has_drained_is_not_waited_for_to_delete`

**How it showed.** In the new seed 96050669, a worker that had restarted during a load still had that model's blocks 90 s after it was deleted.

**Cause.** The simulator was wrong. A worker keeps what was being stored when it stopped, until its site has once had every worker on the roster at hand. This site's first lead had drained in its first third of a second.
A real worker then takes itself off the roster (`node/src/runtime/handle.rs`), and the simulated one never did.

**Fix.** It now does, but only once garbage has lain for 45 s, so that all else is still tried with drained workers on the roster. If a real worker's write fails, it is listed as silent until it is forgotten.

**Cost.** None to the system. The check no longer sees garbage that only a drained worker's name on the roster keeps.

**Attempt to break it.** An independent review found the old check wrong, since it asked for tidiness in a state that a real drain does not leave. The new one excuses only drained workers, and 45 s later than a real one goes.
On real processes it killed all four workers in a load, started three, drained one and deleted the model, three times. The drained worker was off the roster at once, and the last file went within a second of the fourth's return.
