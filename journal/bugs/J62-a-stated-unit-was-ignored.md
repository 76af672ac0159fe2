# J62 A stated unit that the table lacked was ignored

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_no_stated_unit_is_ignored`, `crates/layered/src/measure.rs::a_millimetre_a_day_is_known_however_it_is_written`

**How it showed.** Rain in `mmday-1` or `l/m2/d` beside `k` in `m/d` was certified, 999 m off.

**Cause.** The first known word of a unit stood for all of it, and a unit with no known word was trusted.

**Fix.** `measure.rs` multiplies a unit's terms out, and holds its powers against those of the variable. What it does not understand is refused. See [the decision](../stated-and-absent.md).

**Cost.** A variable that inherited the unit of another quantity, such as a conductance in `m/d`, is refused until that is corrected.
