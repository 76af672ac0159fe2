# T910 A gap in the observed heads changed the objective

Status: fixed

Found by: an independent test with files that libraries wrote.

Tests: `tests/test_places_and_gaps.py::test_a_gap_in_an_objective_is_refused`, `tests/test_places_and_gaps.py::test_a_gap_in_a_frame_of_flows_does_not_mean_all`

**How it showed.** pandas writes a gap as `"observed": null`. `gradient --of` then added weight times head to the misfit, and a derivative had the wrong sign.

**Cause.** A null was read as a field that was left out.

**Fix.** A null `observed` or `weight` is refused, and so is a null system or window of a flow. Python refused the first two, but took a gap in the others for "all". It now refuses those too.
