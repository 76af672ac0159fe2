# L10 Every kept model slows the coordinator

Status: fixed

Found by: an independent review under heavy, ordinary use, at `c3f1440b`.

Tests: `tests/test_kept_members.py::test_the_model_of_an_archived_member_leaves_the_working_set`

**How it showed.** A batch of conductivities that keeps its results takes quadratic time: about 80 ms of processor a member at first, and 230 to 270 by the thousandth. With wells it stays level. No answer is wrong.

**Cause.** Each such member or step is a model, and only jobs are archived. The coordinator's orders and every lead's plans go through all models each time.

**Fix.** Such a member or step makes no model: its rows are in its forcing, which is archived with its job. The reproduction went from 64 to 37 ms a member, and says gone.
Edited coefficients and steps that a client sends still make models, which is [N320](N320-kept-edited-models-slow-the-coordinator.md).
