# N547 A tight wall made water

Status: fixed

Found by: an independent test.

Tests: `tests/test_what_ifs.py::test_a_tight_wall_makes_no_water`

**How it showed.** Between lakes at 350 and 351 m, `scale_couplings` of 1e-12 to 1e-20 gave heads from 0 to 423 m, with a proved error under a millimetre.

**Cause.** Each coupling was taken off the diagonal in turn. The rounding of the old diagonal remained, and acted as a boundary at head 0 beside far weaker couplings.

**Fix.** A row whose sum is within the rounding of its diagonal gets the sum of its new couplings as its diagonal. Summing exactly would not have done, since the stored diagonal was rounded when it was assembled.
A row with a real boundary is treated as before. Models with walls have new names, so that one of an earlier release is not reused.

**Cost.** In a scaled row, a true sum of under about 3e-15 of the diagonal is dropped.
`tests/random_forms.py` judges certificates against equations that it rounds as the editor does, so it now follows this rule. Its seeds and its exact judgement are the same.
