# J61 An upgraded model took rain in other units

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_upgrading.py::test_a_model_with_no_record_of_its_units_takes_none_until_it_is_loaded_again`

**How it showed.** A model in m/d was stored under format 4. After the upgrade it took a night in mm/d, and its certified heads were 999 m off.

**Cause.** A model with no record of its units was taken for one that had stated none.

**Fix.** Such a model refuses any night or field that states a unit, and says to load it again. That records the units, also of a twin that was rebalanced from it, which a load used to leave as it was.
Reading them from the model's store was not chosen: that may since have been written over by the very night in question.

**Cost.** Such a model must be loaded again once, even if its nights state the right units.
