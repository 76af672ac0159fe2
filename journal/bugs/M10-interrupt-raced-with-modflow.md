# M10 Ctrl-C raced with MODFLOW

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_import.py::test_an_interrupt_ends_modflow_cleanly_and_leaves_no_stray_file`, `tests/test_import.py::test_an_import_that_is_interrupted_as_it_writes_leaves_nothing_half_written`

**How it showed.** An interrupt sometimes left `fort.1004` in the user's folder, or ended in a crash. One that came while `import` wrote left its draft.

**Cause.** The process exited, and closed Fortran's files, while MODFLOW's thread was still at work.

**Fix.** That thread is stopped first (`crates/modflow/src/interruption.rs`). It stops at its next solve or time step. If it reaches neither in a second, the process ends without Fortran's clean-up.
A copy or a draft that is being made is waited for, and removed. Both tests failed on 9350df9, though the first depends on a race. The review's reproduction had 151 clean interrupts with each of 6.2.1 and 6.7.

**Cost.** An interrupt takes up to a second, or as long as the draft of a store takes to finish.

**Attempt to break it.** An independent review read how the thread is stopped, and ran the reproduction's interrupts again with 6.7. It found nothing, and staged no case of its own.
