# N659 Mirrored nights had one `stresses_hash`

Status: fixed

Found by: a trial of a lead that an independent test had left.

Tests: `tests/test_misread_input.py::test_mirrored_nights_have_hashes_of_their_own`

**How it showed.** Two nights with the same array of rain, along a rising and a falling `y`, reported the same hash. No answer was shared, since a repeated key goes by the forcing itself.

**Cause.** The hash left out the coordinates, which count since nights are aligned by them.

**Fix.** It has the night's coordinates of cells, layers and systems.

**Cost.** The same night has another hash than under format 9.
