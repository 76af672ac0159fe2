# T501 A store that was put back got its revision's heads

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_a_store_that_is_put_back_does_not_get_its_revisions_heads`, `tests/test_own_answers.py::test_other_heads_at_the_same_path_are_another_simulation_over_http`

**How it showed.** A simulation failed, and was taken up on a revised store. The first store was then put back. `simulate` gave the revision's heads, certified and 15 m off.

**Cause.** A store that equalled the loaded one was never compared with what the steps had been solved from. The client sent no survey of it, and the worker would have passed one unread.

**Fix.** A store is always held against the simulation's own account of its inputs. The client leaves the survey out only if that account is of the very same files, and says so if some step cannot be read.
Another simulation's account counts only if this one has none, and then only if it is of the store as loaded. The check is made again on the attempt that the coordinator answers with, which another request may have begun.

The same mistake was in `POST /v1/simulations` with `from_heads`: only our own client hashed those heads, so others at the same path got the first answers. The worker now hashes them.

**Cost.** A store that has been put back is read once more, and is then refused by the name of what differs.
