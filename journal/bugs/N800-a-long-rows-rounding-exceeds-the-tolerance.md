# N800 A long row's bound on rounding can exceed the usual tolerance

Status: open

Found by: the fix of [T1404](T1404-a-bordered-matrix-was-called-singular.md).

Tests: `tests/test_any_matrix.py::test_a_larger_box_with_large_heads_meets_the_usual_tolerance`

**How it shows.** A closed box of 30,000 cells or more has its mean fixed by one equation, and random sources. It is solved, but ends as not certified at 1e-8, and names a tolerance that can be met.

**Cause.** A certificate holds for anyone who recomputes the residual with its terms in any order. Whoever adds all of a long row's positive terms first may lose a rounding of that large sum in each addition.

**Tried.** Our own sum is compensated, which lowered the bound two to four times. The rest is the checker's, and for some values the worst order loses nearly all of it.
A promise only to exact arithmetic and to accurate sums would end this. Dividing the row by its length does too, and users can do that.
