# R2 An input file that was saved again during a command gave a certified mixture

Status: fixed

Found by: the independent review of what the other reviews had not reached at `9350df9`.

Tests: `tests/test_solve.py::test_a_file_that_is_saved_again_during_a_run_does_not_change_its_answers`, `crates/model/src/storage.rs::a_file_that_is_being_written_over_is_refused_or_read_as_one_version`

**How it showed.** 39 of 40 columns answered the next file, a shorter file gave SIGBUS, and a load stored blocks of two matrices.

**Cause.** Files were mapped for as long as the command ran, and `numpy.save` writes in place.

**Fix.** `read_file` (`model/src/storage.rs`) copies each file when it is opened, and refuses it if its size or time changed meanwhile. Every reader goes through it. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** One copy of each input: in memory up to a thirty-second of what is free, and else in `TMPDIR`, which must have room. A file that has only just been written is read up to 20 ms later.

**Attempt to break it.** An independent review reran the reproduction, and then had a thread overwrite `b.npy` all the time, without truncating it as `numpy.save` does. Of 30 solves 13 were refused, 15 had one version, and 2 had parts of two.
A write that had begun before the file was opened moves neither its size nor its time. So the copy now waits for the lock that such a write holds, and until the file's time is 20 ms old, since its clock is coarse.
A writer that has paused between two writes, or writes through a mapping, leaves a file that is itself a mixture, and a `.npy` has no checksum to show it.
A second review overwrote `b.npy` in place, with pauses of 0 to 60 ms, on a disk and in memory. Of 50 solves 3 were refused and 47 had one version.
