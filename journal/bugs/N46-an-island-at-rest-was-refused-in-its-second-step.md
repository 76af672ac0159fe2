# N46 `modflow.solve` refused an island at rest in its second step

Status: fixed

Found by: an independent review that ran random models against MODFLOW.

Tests: `tests/test_modflow_levels.py::test_an_island_at_rest_is_still_at_rest_in_later_steps`

**How it showed.** A model with a cut-off group of cells, and several steps in which those store nothing, was often refused after its first step: "joined to nothing that holds its level". 9350df9 did so too.

**Cause.** The assembler fixes the heads of an island only if they are exactly level, and a solve returned them uneven by 1e-13.

**Fix.** They are returned exactly as they were given, as other fixed heads are. The test fails without that.

**Cost.** Each step finds the model's connected groups.

**Attempt to break it.** An independent review ran six steps of three more models, confined, with a water table and under Newton, at datums from -431.7 to 2,999.9. Each island stayed exactly where it was.
