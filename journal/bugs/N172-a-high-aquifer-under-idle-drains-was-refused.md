# N172 A sound aquifer under idle drains was "too near to singular"

Status: fixed

Found by: [an independent review](../review-of-one-answer.md), on a karst 4,000 m high, and by `bench/regional` on its hills.

Tests: `tests/test_terrains.py::test_idle_drains_over_all_the_recharge_do_not_keep_a_high_karst_from_being_certified`

**How it showed.** The job reached a relative residual of 5e-10 and ended as not certified. No release had this.

**Cause.** All of `b` lay in top cells whose largest entry is a stiff drain that takes nothing. So `‖D⁻¹ b‖` was tiny beside the rounding of the rows beneath, and the guard against vectors that have run away would not let that rounding count.

**The fix.** An aquifer has a better guard, its own levels. While its heads are near those, the equilibrated residual gives way to rounding. The residual as given must still meet the tolerance.
