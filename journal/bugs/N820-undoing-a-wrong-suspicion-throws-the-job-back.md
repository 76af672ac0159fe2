# N820 Undoing a wrong suspicion threw the job back to its start

Status: fixed

Found by: an independent study of faults and scale.

Tests: `crates/simulator/src/story/scenes/takeovers.rs::a_host_that_was_wrongly_given_up_brings_no_unsettled_values_back`

**How it showed.** A worker paused for a second or two, and got its units back. The live residual rose from 1e-6 to 0.1 in the simulator, and from 6e-5 to 10 in the forecast. The answer was right.

**Cause.** The deposed successors had told each other values that had not settled. Those letters outranked the old host's, which wrote only the letters of the run's start again. Its neighbours swept on the successors' values.

**Fix.** It writes its latest live values again too. [The figures](../faults-in-the-forecast.md).

**Cost.** A reference to each latest letter, which the mailbox holds anyway.
