# N320 Every kept model with edited coefficients slows the coordinator

Status: open

Found by: reading, while [L10](L10-kept-models-slow-the-coordinator.md) was fixed.

Tests: `tests/test_kept_members.py::test_the_model_of_an_archived_member_leaves_the_working_set`

**How it shows.** As L10 did, but only for members with `scale_couplings` or `add_diagonal` of their own, and for the steps of `simulate --send`. `bench/kept.py walls` measures it. No answer is wrong.

**Cause.** Each of those is still a model, and only jobs are archived. The orders, every lead's plans, each write and each look-up by name go through all models.

**Why it is not fixed.** Two cures were designed, and neither was built. A model that is archived with its job can no longer be submitted on, or deleted after that job, as users may do today.
One that only rests must be woken, with its layout told again, and the accounts of numbers must never take its datasets for deleted. The better cure is for these edits to go into a job's forcing, as conductivities did.
