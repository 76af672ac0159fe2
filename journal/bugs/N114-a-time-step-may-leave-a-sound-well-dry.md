# N114 A time step may leave a sound well dry

Status: fixed

Found by: a search of random drying models, made to check the fix of [N101](N101-a-time-step-certified-a-sound-well-as-dry.md).

Tests: `tests/test_pasts.py::test_a_failed_well_is_wet_again_once_it_takes_less`

**The fix.** [Capped faces](../capped-faces.md) let a dry cell fill from the side, so the well is wet again as soon as it can be fed. The rest of this page tells of the time before that.

**How it showed.** Under the standard formulation, in two ways.
- A well has failed, and later takes less. If no water beside it rises in that step, Newton's steps leave it dry, where `nonlinear-tiers` find it wet at 14 m. That is the test. By reading, it is the same for the tiers if the well is under a dry layer, and where the water rises only in another block.
- Wells compete, and not all can be fed. A well that one method keeps wet, another may leave dry, up to 11 m lower. Of N101's 67 models, two were drier by `grid-tiers` and one by default.

**Cause.** A cell that was dry before the step is lifted only if water beside it has risen, and a block does not know the rates of the step before. And wells of one grade are lifted together, so one that must fail can take the other with it.

**Attempts.** Lifting in every step, whatever the past, leaves no failed well untried. But it made each step by `grid-tiers` take about three times as long for as long as any well had failed, so it was not kept. To lift when a step's wells differ from the last one's is still to be tried.
N101's grades mended most cases of the second sort, and a lift that leaves more wells failed is undone. One that wets as many as it dries is kept. To lift wells one at a time would take a solve for each.
