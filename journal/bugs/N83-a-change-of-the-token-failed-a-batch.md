# N83 A change of the token failed a running batch's members

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_changing_the_token.py::test_no_member_of_a_batch_fails_while_the_workers_have_different_tokens`

**How it showed.** The workers were restarted in turn with a new token, as the documents say. 212 of 300 sound members ended as `unauthorized`, and once a simulation stopped.

**Cause.** The worker that feeds a series calls the others with its own token, and took their refusal for a lasting fault of the member's input.

**Fix.** That refusal is waited out, as any fault is. The test fails on `dd2d9d99`.

**Cost.** A series waits, and says why, for as long as the workers' tokens differ.

**Since.** Members are now made through the leads, so plain edits no longer wait for the token. The test uses wells on a model with inactive cells, which are looked up at each site.

**Attempt to break it.** An independent tester ran the first case again, and twice changed the token at two sites under a simulation and 450 members with conductivities, stresses and edits. No member failed, no simulation stopped, and the batches of 450 left no model behind.
