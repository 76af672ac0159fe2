# N709 A pocket whose well is under the rounding was certified at any level

Status: fixed

Found by: an independent test.

Tests: `tests/test_budgets_of_parts.py::test_a_pocket_whose_faint_rain_exceeds_its_well_runs_over`, `tests/test_budgets_of_parts.py::test_faint_flows_leave_a_pocket_at_its_initial_head_only_if_they_cancel`

**How it showed.** A confined pocket that no boundary holds gets 1.2e-8 a day from a ledge, and its well takes 1e-8. It should run over at 10 m. It was certified between −275 and 10 m, by the guess.

**Cause.** The surplus is under the rounding of the pocket's rows, and the well is under the survey's noise, so it gets no anchor. [N703](N703-two-runs-of-a-random-aquifer-differ.md)'s brink does not lift it, since a confined well is a way out at any depth.

**Fix.** The tally sums the stated sources of each pocket, and of those that spill into it. If some cancel, the survey anchors faint confined wells too. If none do, a pocket that is not overdrawn has a surplus. Such a well is then no way out, and the pocket's heads are shown no lower than its brink.

**Failed first.** A seventh mark, to which only the next run's guess was lifted. The method carried the pocket off again.

**Cost.** None that was seen. [Some cases remain](N745-some-faint-pockets-have-any-level.md).
