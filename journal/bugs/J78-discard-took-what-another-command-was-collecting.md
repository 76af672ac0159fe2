# J78 `--discard` took what another command was collecting

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_discard_takes_nothing_that_another_command_is_collecting`, `tests/test_retention.py::test_gradients_that_discard_take_nothing_from_each_other_nor_when_they_are_refused`

**How it showed.** Two commands ran one file of scenarios, one with `--discard`. The other failed, with files missing.

**Cause.** The cluster did not know who was reading a series.

**Fix.** Readers are recorded. A discarded member is only released, and goes when each reader has passed it. See [the rules of deletion](../deletions.md). A gradient whose adjoint has been discarded by another solves it again, and one that fails deletes no adjoint that it found.

**Cost.** Two more writes for each command. A reader that is killed holds its members for ten minutes, or until the same series is read again on its machine.
