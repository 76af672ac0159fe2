# V8 The province diverged in half of its runs on four quick workers

Status: fixed

Found by: regional models tried as a new user would.

Tests: `tests/test_regional_models.py::test_drains_do_not_turn_for_ever`

**How it showed.** At side 800 with a water table, five of ten runs diverged in their first second and stepped down. They took four times as long.

**Cause.** The slopes were softer than what a step would meet, as in [V6](V6-the-default-method-never-settled-on-drained-hills.md). Its changes ended this too. We did not find which of them does.

**Fix.** That of V6. Ten runs of ten, each on a new cluster, are certified with no step down. It depends on timing, so the test is of V6's models, which failed every time.
