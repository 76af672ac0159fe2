# N544 The gradient of an edited job was wrong at screened wells

Status: fixed

Found by: an independent test.

Tests: `tests/test_what_ifs.py::test_the_gradient_of_an_edited_job_shares_its_screens_anew`

**How it showed.** An edit that added 1e-9 in a far corner changed a derivative by `k` from 0.74 to 2.52. One that turned the well off, beside `changes`, gave -2.25 for -0.47.

**Cause.** An edited right-hand side was stored as bare values. The budget then fell back on the model's wells, but the gradient took there to be none. Where the wells were stored, they kept their rates after `scale` and `set`.

**Fix.** An edit that reaches a well stores, for each of its cells, what the well still asks, the factor on its share, and whether that can fail. Bare values have the model's wells, but for cells where other numbers were uploaded.

Scaling the stored rates would not have done. An edit may reach one layer of a screen, whose shares still follow the unedited rates. And the flows show a confined well as it was, with the rest as `edits`.

**Cost.** A block whose wells are edited has other bytes, so such a job's key from an earlier release is refused as a conflict. An earlier job with an edit in a well's own cell did not record it, and must be solved again for its gradient.
