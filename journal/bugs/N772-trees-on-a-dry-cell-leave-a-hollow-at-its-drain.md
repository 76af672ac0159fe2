# N772 Evapotranspiration from a dry cell leaves a hollow at its idle drain

Status: fixed

Found by: an independent test of [the exact solve of loose water](../exact-levels.md).

Tests: `tests/test_levels_at_a_brink.py::test_evapotranspiration_from_under_a_dry_cell_pumps_the_water_there`

**How it shows.** A hollow's injection balances its evapotranspiration, which reaches down from a dry top layer. From a guess it was certified at its idle drain, 19.49 m, for 13.73 m. It came with the exact solve, and was in no release.

**Cause.** The survey does not ask what holds a dry cell against falling. The only pumped cell was dry, and the drain held it against rising, so it seemed pinned.

**Fix.** A cell counts as dry for this only under the lowest level from which it is pumped. Its cost was not measured.
