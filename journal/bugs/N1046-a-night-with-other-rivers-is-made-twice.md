# N1046 A night with other rivers is made twice, and starts late

Status: fixed

Found by: a warm night of two billion real cells on 54 machines.

Tests: `tests/test_mended_nights.py::test_so_does_a_night_with_other_rivers_and_it_is_made_once`

**How it showed.** It cost time only. The night's blocks first swept 27 s after the request, and its time limit ran out 19 s later than its user expected.

**Cause.** Every night was begun on the guess that it replaces no boundary, and real nights have other rivers. That run and the hashing of the store slowed each other for 6.6 s, and the run was then given up.
The right forcing took 12 s, of which half was a tail of second copies, and the job did not begin on it until it was all stored. By then the wasted run had moved the heads, so neither blocks nor upper tiers could resume, which took 8 s more.
Some blocks also began on the first forcing, which had the same dataset, so the run was ordered once more.

**Fix.** The store's list of variables and its seals say what is likely to be replaced, and the night is made for that at once. If only rivers, drains or evapotranspiration differ, the job begins on each block as it is made.

**Cost.** One listing of the night's store before its making. An unsealed night that repeats one of its model's boundaries, and is no whole model, is now the one that is made twice.
