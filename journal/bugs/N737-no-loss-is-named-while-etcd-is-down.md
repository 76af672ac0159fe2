# N737 With etcd down, `doctor` named no lost result

Status: fixed

Found by: an independent test.

Tests: `tests/test_losses.py::test_the_doctor_names_a_lost_result_while_etcd_is_down`

**How it showed.** Every copy of a block had rotted, and `doctor` said so. Once etcd was stopped, it no longer named the result.

**Cause.** `/v1/losses` reads the roster, to tell a lost disk from one that is not mounted. Without etcd the whole answer failed.

**Fix.** Without the roster each loss is still listed, as having no copy in reach.

**Cost.** It is not called lost for good until etcd answers.
