# M6 `modflow.solve` misread FloPy's objects

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_modflow_reader.py::test_flopys_simulation_is_solved_as_flopy_writes_it_and_nothing_is_written`

**How it showed.** A period given as `None`, or removed, turned the wells off. `newtonoptions=False` meant `NEWTON`. A package named `storm_drains` raised `AttributeError`.

**Cause.** We read FloPy's memory by rules of our own, which were not those by which it writes.

**Fix.** A copy of the simulation is written, package by package, to temporary files, and [those are read](M5-reader-misread-valid-files.md) (`python/freewheel/modflow/objects.py`). The five such cases of the test fail on 9350df9.
Of 400 randomly changed simulations, built or loaded, 392 gave the heads of the files that FloPy then wrote. Four were refused, and FloPy itself failed on four.
The review's reproduction is gone with 6.7. **With 6.2.1 it still reports 0.0154 m** in its two transient cases, where it had 2.7 m. That is not the reader: the same model with plain wells, read from its folder,
differs by the same 0.015356920707 m, on 9350df9 too, and both differ by 1e-9 m once `SS` is 0. Our specific storage under a water table is that of later versions of MODFLOW, as `import` warns.

**Cost.** The simulation is copied and written once for each solve. What FloPy misread as it *loaded* a simulation is part of that simulation, and only some of it is noticed, as before.

**Attempt to break it.** An independent review checked the 0.0154 m without any of our code: on the files that FloPy writes, `mf6` 6.2.1 and 6.7 differ from each other by 0.01535692 m. `modflow.solve` is within 1e-9 m of 6.7. So it is not the reader.
