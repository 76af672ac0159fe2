# J68 FloPy's simulation was solved as FloPy had misread it

Status: fixed

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_misread_input.py::test_what_flopy_misread_as_it_loaded_a_simulation_is_not_solved`

**How it showed.** Of 19 odd files that FloPy was given, one that MODFLOW takes gave other certified heads: an array whose rows end in a further number.

**Cause.** FloPy reads on where MODFLOW skips to the next line, and we read what FloPy writes.

**Fix.** An array or list that differs from the files in the simulation's folder is loaded from them afresh by FloPy. If that differs from our reading too, it is refused (`modflow/misreading.py`).

**Cost.** The folder is read too, and FloPy loads it once for each solve of a changed simulation. There is nothing to compare with if the simulation has been moved or written since, or if we refuse the folder's files.
