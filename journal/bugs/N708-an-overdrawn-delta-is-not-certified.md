# N708 An overdrawn delta in a drought is not certified

Status: open

Found by: `bench/regional --seeds 73006:73007 --most-cells 50000`.

Tests: `tests/test_regional_models.py::test_a_delta_that_is_overdrawn_through_tight_clay_is_certified`

**How it shows.** The first night is certified in 100 sweeps, with heads down to −2,266 m. The second has a fifth of the rain. It steps down to `gauss-seidel`, and after 200 s its best relative residual was 0.076. `95704dc2` did not end it in 25 s either.

**Cause.** Not confirmed. Confined wells draw through very tight clay, and dry the layers above them. It may be [N126](N126-an-overdrawn-aquifer-creeps.md) at its worst. That it has a solution was not proved.

**Tried.** It stalls too with no guess, in one block or two. With 1.5, 2 or 3 times its rain it was certified from the first night's heads within 9 s, but not with 1.2 times. No fix was built.

At `6593cca4`, in one block on a loaded machine, it had stood still once within 95 sweeps, and its best was 0.032.

**In one block the cause is known.** The confined layers must sink by kilometres. The local solves' radius falls under a metre where thin cells dry, and the whole cycle is held to three times that.
[Without that link](../other-ground.md#what-failed-and-our-wrong-guesses) one block ends in 70 rounds. Two still do not.
