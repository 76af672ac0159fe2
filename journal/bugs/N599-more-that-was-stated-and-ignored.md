# N599 More that a store stated was neither understood nor refused

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated_elsewhere.py::test_a_map_that_may_be_in_feet_is_not_taken_for_metres`, `tests/test_stated_elsewhere.py::test_the_figure_of_the_earth_counts_in_projs_words_and_json`, `tests/test_stated_elsewhere.py::test_what_follows_a_unit_is_not_dropped`, `tests/test_stated_elsewhere.py::test_a_factor_in_per_cent_is_refused`, `tests/test_stated_elsewhere.py::test_a_start_time_counts_beside_numbers_and_durations`

**How it showed.** Each of these gave certified, wrong heads: a map in feet by PROJ's JSON or an unknown code, degrees by an attribute `srs`, `+R=`, `m/d (log10)`, `m below surface`, a multiplier in `%`, and `start_time` beside plain times.

**Cause.** Each reader took what it knew, and passed over the rest.

**Fix.** PROJ's words and JSON give their unit and figure, under more names. An unknown projection beside a stated length needs units on the axes. Nothing but a few idle words may follow the unit of a rate. A length may still name any datum, but not a depth or a period. `start_time` is taken off any times.

**Cost.** A harmless remark, as in `m3/d (negative is out)`, is refused too.
